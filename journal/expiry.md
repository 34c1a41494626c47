# Expiry

## Problem

Locks and listings were expired by client clocks and a sweeper, and a purchase committed 1.2 s after its listing had expired. Idempotency keys never expired, which is 5 billion keys a day at 60,000 per second. The sequencer must issue each delete before any transaction that depends on the key, but it cannot hold those deadlines, and a commit names only keys, ranges and a read version.

## How the sequencer knows that a key has expired

| Option | Why not, or why |
|---|---|
| Reads hide expired rows, and a compaction drops them | One version would have several states, the feed would have no deletes, and a read before the deadline would not conflict. |
| The commit carries the deadlines that its reads returned | A stock gRPC client does not send them, and conditions and adds read nothing. |
| No transaction runs until every due key is deleted | Simplest, but a million listings that end at midnight stall all commits for seconds, and so does the backlog after an outage. |
| Hold the commit time at the oldest undeleted deadline | Meets the rule only in its letter: a purchase still commits after the listing has ended. |
| Every batch reads all its keys and ranges from the store | Always right, but one key with a TTL would add a round trip to every commit and double the reads. |
| **Load the next second of deadlines; while that is incomplete, read the batch's keys** | The fifth option is the fallback, so a failover and a backlog are one case. It reuses the prefetch of operands and the window's overlay. |

A range can be too large to read. Its reader is then aborted, which is final and safe. A range delete is not, because an operator may need it to remove the backlog; it removes the expired keys itself.

All keys that a batch expires share one version. A version per key would halve the conflict window's reach at 60,000 expiries per second, and give nothing.

A fresh read could still return an expired key, and `SET NX` or a transaction function would then give up on a lock without committing anything. So the node sends a transaction that reads the key at a future version. It cannot commit, but the sequencer deletes the key first.

At first the node gave up after three rounds or 1 s and returned what it had. During a backlog, an ended session then looked valid.

| Option | Why not, or why |
|---|---|
| Leave expired keys out of the result | The node's clock may be ahead of the sequencer's. A transaction could then commit having seen a live key as absent, and another read at the same version would return it. |
| Fail whenever the node's clock says so | After an outage, a node can be without the lag, and would fail reads of live keys. |
| **Repeat up to 8 times, and then fail** | A key that the sequencer keeps is not expired, and neither is one with a later deadline. Only keys that had expired at the start of the call count, so steady expiry ends after one round. A read without expired keys does no more work than before. |

A node does not know when a version was read, so a read at a version can be held only to the 5 s for which a snapshot outlives the deletion of a key.

## Where deadlines are stored

| Option | Why not, or why |
|---|---|
| Rows under a reserved prefix | Every byte string is a valid key, and the index would not be sharded with its keys. |
| A field in the row header, and a column | 8 bytes more for every cached row; `ALTER TABLE` waits behind a backup. |
| **Bit 63 of the version, and a prefix of the value** | The cache, undo records, checkpoints, repair and the router pass it through unchanged. Other rows keep their bytes. |

| Index | Why not, or why |
|---|---|
| Exact | Each put and range delete would have to read the old rows to remove their entries. |
| **Entries are only added, and dropped by time** | The sequencer reads each key once to verify its entry. An import rebuilds the index from the rows, so exports and backups do not carry it. An obsolete entry stays until its time. |

Each store has one index for all its shards, so the part for one shard also visits the entries of the others. With many shards per store, a prefix per shard would be cheaper, but a split would then rewrite it.

## Clocks

Deadlines were first in cluster time. That steps forward in three cases, and each expired keys early: a start of all stores under a wall clock that is ahead, a PostgreSQL gateway that returns after the others have slowed down, and a store that makes up for lost time while it cannot send. Making up for lost time also shortened TTLs by up to 10%, which the checker had been told to accept.

| Option | Why not, or why |
|---|---|
| Deadlines run during an outage, and the docs warn | Loses data under a wrong clock. |
| A vote of the wall clocks | They can all be wrong, as with one bad time server. |
| Resume cluster time from the log while keys have deadlines | Needs a separate fix for each other step, and adds one: a store that was cut off during the restart returns with the true time. IDs that clients date themselves would be refused after 5 minutes of outage. |
| A hidden expiry clock, with deadlines converted by a stored offset | A key's `expire_time` would change under its reader, and reads, the feed, backups and `KEEPTTL` would all need the offset. |
| **The sequencer dates commits and deadlines by one clock that advances only by measured time** | One writer, behind the fence, for both backends and for any cause of a step. A deadline is still the commit time plus the TTL, so no stored row, read or model changes. IDs stay on cluster time. |

The price is that commit times lag after an outage that nothing measured, until an operator confirms the wall clocks or the deadlines are gone. Commit times have since [returned to cluster time](commit-times.md). To make a lag rare, a successor accepts two measurements of the gap since the last batch: the time for which its own cluster time has not stepped, and the kernel's monotonic clock, if the batch was written in the same boot.

Cluster time and monotonic time must be one reading. With two, a pause between them looks like a step. The first such reading was truncated to a microsecond, and the simulated sequencer spun on a deadline that lay within that microsecond.

The same work found two more faults. A store without a running clock answered heartbeats with its wall clock, which a sequencer would have adopted. And the simulation with restarts of all stores found a read of 5.06 s: it had waited for the stores, and then took a further second to have expired keys deleted.

A successor's clock can be behind its predecessor's. The first version raised new deadlines above the stored watermark, which made `expire_time` differ from the commit time plus the TTL, and the history checker could not model it. The commit time is now raised instead.

## Figures

The limit of expiry itself is one page of 8,192 deadlines per two reads, which is several times 60,000 per second at 10 ms per read. `BenchmarkExpiringIdempotencyKeys` runs three stores of 256 MiB and the load in one process. On an idle 32-core VM it committed 56,200 to 57,800 of the offered 60,000 per second and expired as many, at most 54 ms late, and no batch needed the fallback. So expiry keeps up with the commits, and the commits miss the rate. In a profile on a loaded machine, 13% of the CPU loaded rows that had left the small caches and 8% evicted rows. A schedule that makes up for stalls was added before those runs. Three times the workers did not help on the loaded machine (47,800). Larger stores in separate processes, and a run of days, are not measured.

## What failed

The filter that reduces entries for a shard copied the idempotency key but not its TTL, so only stores that read entries from a peer lost the deadline. The sharded run of the backend contract found it.

Expiries make long runs of deletes, and a simulated run then stopped advancing: a merge of tombstones reported its own scan as another run to merge. The base's reader counts the rows of later checkpoints, which no merge removes, so the goroutine used a whole core until the base advanced. A merge's scans now report nothing.

The checker learns an expiry's keys from the change feed. Before the log was retained for feeds, 2 of 30 sharded simulations could not be completed.
