# outage-7: nodes, watches and the archiver stayed on a store that could not read

Found by independent model-run tests of link and disk faults.

A store proved that it could serve by passing the freshness barrier, which needs only the commit log. Four faults left that intact, and their symptoms lasted as long as the fault.

| Symptom | Fix |
|---|---|
| A store lost its links to all copies of one shard, and each read of that shard through its nodes failed. | Stores report how many shards they do not reach. If a ready peer has reached more for 1 s, the store is not ready and takes the full penalty, which moves its nodes. A shard that no store reaches moves nothing. |
| A store lost its links to one queue partition, or its reads of the log hung. Its watches repeated one progress mark, and the archiver archived nothing. | A read for a watch or the archiver fails with `UNAVAILABLE` after 2 s, and the client continues on another store. |
| The table reads of one store hung. Local reads are not hedged, and the read latency counted only reads that returned. | The engine times its random reads of table files, including those in progress. If they have taken 50 ms more than four times those of the peers for 1.5 s, all stores read that copy last, for a `health.Backoff`. While a read hangs for more than 1 s, the store is also not ready and sheds its nodes. The backoff ends early if the peers become slow with the same reads. |
| A store lost its link to the leader that takes its entries, and passed the barrier through the followers. Its nodes committed nothing. No script checked this: it showed as failed commits in the output of one that passed. | It takes the full penalty after 1 s if a peer is ready. A store with the full penalty also gives it to unready peers in its nodes' view, because a node tries only its first choice. |

**Rejected.**

- A node that repeats each `UNAVAILABLE` read on another store: in an overload, or with a shard that is really lost, all nodes would reconnect without end. The penalty also moves nodes of earlier releases.
- Hedging local misses: the budget allows one read in 20, and each hedged read would still block a thread.

**Tests.** `TestStoreShedsWorkOnlyIfPeerReachesMoreShards`, `TestStoreThatLosesItsQueueLeaderSendsNodesToReadyStores`, `TestHistoryFailsWhilePartitionIsUnreachable`, `TestHistoryFailsWhileLogReadsHang`, `TestWatchLeavesStoreThatCannotReadTheLog`, `TestStoreWithHungTableReadsShedsNodesAndReadsOtherCopies`, `TestTablesAreSlowOnlyRelativeToThoseOfPeers`.

**Cost.** Three optional report fields, two clock reads per random table read, and a goroutine per chunk of the local log that a watch or the archiver reads. Speed was not measured. After a fault of its disk, a store's copies get no reads for 30 s, or up to 16 minutes if it recurs.
