# The archiver of a standby blocked every erasure after a new copy

Found by an independent model-run test.

**Symptom.** A former primary kept its archiver, fell behind the primary's log and copied again. From then on, each `erase` waited for that archiver until its timeout. An archiver that started during the copy exited, and blamed an interrupted restore.

**Cause.** After a gap, the archiver asked for its new position with a fresh read, which a standby refuses. It kept reporting the old one. A copy also sets the flag of a restore.

**Fix.** That read accepts the lag, and a starting archiver waits for the end of a copy.

**Rejected.** Accepting the lag for the head too would record the archive as current while the standby is behind.

**Limit.** The archiver takes no base on a standby, so its archive has the gap until a switch back.

**Tests.** `TestArchiverOfStandbyAdvancesAfterGap` and `TestArchiverWaitsForCopyOfStandby`.

**Cost.** None.
