# A recovered cluster had batches that no storage could apply

**Found by** an independent model-run test of the [new forced recovery](forced-recovery-queue.md).

**Symptom.** The only intact disk had batches, but not their entries in another queue partition. `cluster recover` exited with 7 and no key was readable, yet new commits were acknowledged. A first fix refused those commits, and the cluster needed a restore.

**Cause.** The new history kept every batch of the log without checking that its entries survived.

**Fix.** The new history ends before the first batch that a shard has yet to apply and whose entries no running replica has. The log keeps serving the earlier batches, and forgets the later ones and their write filters. `expired_through` starts again at 0, because a discarded batch may have expired keys.

That discards commits, so the leader waits until a quorum of the partition's replicas runs, and all running ones have been forced, have found a possible loss and have applied their logs. It still refuses if a running store has applied a later batch. Sequences can now go back, so a store ignores a reported state of an earlier history.

The survivor's last entries, which it does not know to be committed, [are kept](forced-recovery-unapplied-entries.md).

**What remains.** If the commit log needs no forced recovery while a queue partition and every copy of a shard lose entries, no new history starts: the command fails, and that shard stays unreadable. `TestKnownIssueIntactCommitLogKeepsBatchesWithoutEntries` shows it.

**Failed attempt.** The leader of an intact commit log marked it unverified once every running replica of a partition was abandoned and a batch lacked its entries, so that the same code would start a new history. `cluster recover` still exited with 7 in four of four runs. The stores reopened their storage in a loop, and never all reported a checkpoint at once. A store reports one only until it gets a fresh head, and the mark was only in the leader's memory, whereas every replica recognizes the term of a forced recovery. A fix probably has to force such a term on a healthy commit log, which stops the intact shards too.

**Tests.** `TestForcedRecoveryDiscardsBatchesWithoutEntries`, whose case ended with exit code 7 before. `TestNewHistoryHidesDiscardedBatches` and `TestBatchesAreDiscardedOnlyIfNoRunningReplicaCanGetTheirEntries`.

**Cost.** None outside a forced recovery.
