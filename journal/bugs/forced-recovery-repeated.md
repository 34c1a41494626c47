# A second forced recovery hid what the first had discarded

**Found by** a model's reading of the [new forced recovery](forced-recovery-archive.md). The test below reproduces it on real processes.

**Symptom.** An archiver that was stopped through two recoveries continued an archive with commits that the first had discarded.

**Cause.** The state had only the last recovery, and the end of that archive precedes its last common batch.

**Fix.** Each recovery refers to the previous one, and `IsDiscarded` checks them all. Returning storage uses the same function.

**Tests.** `TestArchiverStopsAtCommitsDiscardedByEarlierRecovery` and `TestIsDiscarded`.

**Cost.** The state grows by about 30 bytes with each recovery that starts a new history.
