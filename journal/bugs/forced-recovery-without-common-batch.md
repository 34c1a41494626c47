# A forced recovery refuses shards without a common batch

**Found by** model-run tests of the [new forced recovery](../forced-recovery.md).

**Symptom.** Two of the three disks with the commit log and one shard are lost, and the third is behind. Another shard has applied later batches. `cluster recover` exits with 7, and the cluster needs a restore.

**Why no fix is possible.** Let the log and shard A end at batch n, and all copies of shard B at a later checkpoint m. A transaction in between has set a key of B from x to y.

- The state at m needs that transaction's writes to A. They were only in the lost logs and the lost copies of A. An outcome has a hash of the transaction and no keys, so B cannot even tell whether there were any.
- The state at n needs x. A checkpoint keeps only the last value of a key, and the log with the write of x may have been truncated long before.

Any other state has transactions in part, so the refusal is the only answer that is not wrong. Two disks of three have lost synced data, which is outside the guarantees.

**Test.** `TestKnownIssueForcedRecoveryRefusesShardsWithoutCommonBatch`.
