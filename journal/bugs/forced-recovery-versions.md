# A forced recovery used versions again (suspect-1)

**Found by** a model's reading of the documents, which stated it. The first test below reproduced it on real processes: version 49 followed version 92.

**Symptom.** After a recovery without an intact majority, new commits got the versions of lost ones. A store that returned with the lost commits in its storage kept running on them once the log had passed its sequence.

**Cause.** Positions were compared as numbers, without their history.

**Fix.** The [first record of the new history](../forced-recovery.md) moves the version as a restore does, so lost IDs are expired and watches end with `HISTORY_TRUNCATED`. Sequences repeat and versions do not, so a sequence with its version names its history, and no stored position needs a new field. The state has the last common batch.

- Storage compares its position with that batch at each start, and checks that each batch continues its version. It exits if it has discarded commits, and restarts an import that was running.
- A read ignores a copy whose position is not in the history of the barrier's head.
- A replica that lacks the record serves no log, and one that kept running through the recovery recovers before it follows the new leader.

**What remains.** An [old disk](forced-recovery-old-disk.md) can count as intact.

**Tests.** `TestForcedRecoveryThatLosesCommitsStartsNewHistory` and the stopped store of `TestStoreWithDiscardedCommitsStopsOnReturn` fail without the fix. No test forces the restarted import or the check in reads.

`TestRecoverFromOneIntactDisk` required gap-free versions after the loss of two disks. Its survivor is the leader, but a leader cannot prove that the lost replicas had not deposed it. The test now requires exactly one jump, between two versions that it reads, and checks every other rule as before.

**Cost.** Versions jump whenever commits can have been lost, also if none was.
