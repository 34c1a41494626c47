# Failed transactions took effect after the recovery of a queue partition (data-6)

**Found by** an independent model-run test of replication.

**Symptom.** After `cluster recover` of a queue partition, a restarted copy lost committed keys and had keys of transactions whose condition had failed.

**Cause.** The partition gave new entries the positions of lost ones, and a replay joins verdicts and entries by position.

**Fix.** A queue partition that can have lost entries is not recovered. Its replicas report it as abandoned and ask for checkpoints. Once every shard has stored the consumed entries, the leader of the commit log removes the partition at its cursor and opens another. After a forced recovery with an intact majority, the leader first compares its log with the cursor, which reveals an old disk.

**Option rejected, by reasoning.** A record that advances the position to the cursor: the survivor may have uncommitted entries that another leader had replaced, and the recovery would commit them below the cursor.

**Tests.** `TestForcedRecoveryReplacesQueuePartitionThatLostEntries` fails without the fix. `TestAbandonedPartitionStaysUntilItsEntriesAreStored` covers the wait.

**Cost.** It uses one of a cluster's 64 partitions, and needs cluster version 5. A copy that still needs the entries is rebuilt, and a watch or an archiver that does gets a truncation. If no copy of a shard has them, [the command fails](forced-recovery-missing-entries.md).
