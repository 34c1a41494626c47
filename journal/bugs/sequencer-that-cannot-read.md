# outage-6: a sequencer that could not read kept the lease

Found by independent model-run tests of link and disk faults.

**Symptom.** The sequencer's store lost its links to all copies of one shard. Transactions that needed a read of it were aborted, and every other commit took a second. With table reads of 200 ms on that store instead, the median commit took 220 ms.

**Cause.** The holder handed over only if no prefetch at all had a result, and it always read its local copy first.

**Fix.** A store that reaches fewer shards than a ready peer, as [its nodes learn too](store-that-cannot-read.md), gives its sequencer the lowest rank. The existing handoff to a standby of higher rank follows, and a `health.Backoff` keeps the lease from returning. The store stays a candidate, in case it is the only one.

With slow table reads the lease stays, and the prefetches go to other copies. The sequencer's store often has the only disk that is being read, so a comparison with idle peers would move the lease under plain load.

**Rejected.** Handing over whenever prefetches keep timing out: if a shard is lost for all stores, or a client's reads are too large, the lease would circulate.

**Tests.** `TestLeaderThatCannotReadRanksBelowOtherStores`, `TestStoreShedsWorkOnlyIfPeerReachesMoreShards`, `TestTablesAreSlowOnlyRelativeToThoseOfPeers`, `TestTableReadLatencyMustLast`.

**Cost.** After the links return, the lease stays away from the leader of the commit log for 30 s, which adds a hop to each batch. Speed was not measured.
