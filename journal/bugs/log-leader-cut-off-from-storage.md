# A log leader that was cut off from storage kept its roles

Found by an independent model-run test.

| Symptom | Cause | Fix |
|---|---|---|
| The leader of a dedicated log lost its links to all stores with shards. Nothing committed for the whole fault of 25 s, and it stayed ready. | It compared its number of unreachable shards only with stores that have shards, and heard none. No rule moved a leadership for reachability. | A replica of a dedicated log also compares with the other replicas. After 1 s it is unready and gives up the lease, and after 2 s it hands the leadership to a ready member that reaches more shards. |
| The sequencer's store lost its links to all replicas of one queue partition. The nodes that used it committed nothing. | Only shards counted. | The lease leaves a store that has for 1 s reached no replica of an open partition, of which a ready peer reaches one. |

The longest gap is now 1.5 to 2.5 s. If the stores are down, no peer does better, and no role moves.

**Rejected.** Counting partitions in `unreachable_shard_count` would make a store of this release take itself for cut off beside an older one whenever a whole partition is down. `unreachable_names` has the facts already, so no format changes.

**Tests.** `TestDedicatedLogReplacesLeaderThatReachesNoStorage`, `TestDedicatedLogLeaderYieldsOnlyToMemberThatReachesMoreShards`, `TestLeaseLeavesLogReplicaOnlyIfAnotherReachesMoreShards` and `TestLeaseLeavesStoreOnlyIfAnotherReachesMorePartitions`.

**Cost.** The lease stays away from such a store for at least 30 s. No request is affected.
