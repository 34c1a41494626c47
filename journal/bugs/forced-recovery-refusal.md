# A refused `cluster recover` had already excluded the missing logs

**Found by** an independent model-run test of the [new forced recovery](../forced-recovery.md).

**Symptom.** The command exited with 7 and advised starting a missing store. That store had every commit, but exited and asked for an empty directory. The cluster stayed down.

**Cause.** The replicas fenced and elected a leader on the short log before that leader compared the log with storage.

**Fix.** A replica of the commit log that is not current reports an upper bound of its last batch, which counts each unapplied record as one. Before it forces anything, each replica refuses if storage is beyond all bounds and some shard lacks that batch. A refusal after the fence now says that the missing replicas are excluded, and that their directories should be kept.

**What remains, by reasoning.** The refusal still follows the fence if storage is ahead by no more than the unapplied records, if a shard has no running copy, if a replica runs an earlier release, or if [queue entries are missing](forced-recovery-missing-entries.md). A store that returns then still exits, and cannot contribute its commits. Its message says to keep the directory while the cluster does not serve; it used to ask for an empty one at once.

**Test.** `TestRefusedRecoveryLetsMissingReplicaReturn`.

**Cost.** A forced recovery of the commit log waits 2 s longer for reports. Reports have one more optional field. Status does not show a refusal that changed nothing.
