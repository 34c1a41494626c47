# A recovered cluster acknowledged commits that no storage could apply

**Found by** an independent model-run test of the [new forced recovery](forced-recovery-queue.md).

**Symptom.** The only intact disk had batches, but not their entries in another queue partition. `cluster recover` exited with 7 and no key was readable, yet new commits were acknowledged.

**Cause.** The new history kept every batch of the log without checking that its entries survived.

**Partial fix.** The leader reports an obstacle while a shard has yet to apply a batch whose entries no running replica has. The log then takes no commit, and the command and status name the batch and the partition.

**What remains.** The cluster needs a restore, although only the last batches are incomplete. Ending the history before them was not attempted: the state would have to be rebuilt for an earlier batch, and the log would have to serve the batches before it and hide those after it. By reasoning, the check does not run if the commit log keeps an intact majority while a queue partition and every copy of a shard lose the entries.

**Test.** `TestKnownIssueForcedRecoveryRefusesBatchesWithoutEntries` requires that no commit is acknowledged, and expects the refusal.

**Cost.** None outside a forced recovery.
