# A marker that a rollback left blocked a restart

**Found by** an independent model-run test of the [fix for incomplete logs](incomplete-log-counted-as-intact.md).

**Symptom.** Two stores were killed while they copied the log, and completed the copy under `90a87b3`. After a restart of all stores with this release, nothing committed, and status asked for a forced recovery.

**Cause.** `90a87b3` does not delete `log-N/incomplete`, and this release trusted that file at any age.

**Fix.** The file has the position that the recovery requires, and is ignored once the log has reached it. It is overwritten in place before the log is, so a new loss replaces the position, and a torn write leaves it unknown. A forced recovery saves no position, because its source may be incomplete too.

**Tests.** `TestStaleLossMarkersDoNotBlockRestart` and `TestLossEndsWhenLogReachesTarget`.

**Cost.** 24 bytes and one more sync at the start of a copy.
