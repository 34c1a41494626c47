# `cluster recover` succeeded while no shard could be read (suspect-2)

**Found by** an independent model-run test of replication, once.

**Symptom.** After a restart of all stores and a forced recovery, the stores with shards exited at each start, while the command exited with 0.

**Cause.** Their storage was ahead of the log. The command waited only for a verdict, which needs no storage. A topology that the log had lost also blocked later changes.

**Fix.** Storage reports its position while it waits for the log, so the [new history](../forced-recovery.md) continues from it, with the newest topology. The command then scans each shard at a snapshot that includes its own batch.

**Test.** The variant "restarted storage" of `TestForcedRecoveryKeepsCommitsOfStorageAheadOfLog` fails without the fix. There the old command exited with 7 after 30 s; the exit code 0 was not reproduced.

**Cost.** The command fails while any shard is unreadable, although other keys work.
