# Hops and packets of a sharded transaction

All figures are single runs on networked 8-core VMs. "The cluster" is 12 stores, 3 log stores and 400
nodes at 60,000 tx/s of `trade`, for 5 or 6 s.

## The network

An echo test among six VMs, 100-byte messages, round trip p50 / p99 in ms on the four fast VMs. The
other two took about twice as long.

| Requests per second and VM | To one peer | To five peers | To five peers, 200 connections |
|---|---|---|---|
| 2,000 | 1.7 / 4 | 2.3 / 9 | 1.9 / 9 |
| 10,000 | 1.9 / 5 | 2.7 / 12 | 3.4 / 16 |
| 20,000 | 2.6 / 6 | 3.4 / 19 | 5.8 / 59 |
| 40,000 | | 6.6 / 35 | |

Messages of 3,000 bytes instead of 100 added 0.5 ms at 10,000 per second. So packets and peers cost
latency, and bytes hardly do.

## Roofline

| Stage | One-way hops | Mean in the cluster, ms |
|---|---|---|
| Node to store and back | 2 | 5, from the probe |
| Barrier | 2 | 6.3 |
| Store to shard and back | 2 | 7.6 |
| Node to store | 1 | 2.5, from the probe |
| Queue replication, with a sync | 2 | 9.0 |
| Drain, and the wait for a cut | 1 | Up to 5.8 |
| Sequencer to log leader, replication with a sync, and back | 4 | 6.6 |
| Verdict | 1 | 3 or more |

15 hops and two syncs are 22 ms at the idle round trip of 2.5 ms. The cluster had p50 50 ms, because a
store received 35,000 packets per second and its round trip was 6 ms. Forwarded reads were 14,000 of
those packets, and nodes' requests 10,000.

A transaction is retried if another wrote its keys between its snapshot and its resolution. That passed
1% of attempts at 30,000 tx/s. From there the p99 is a second attempt, so 50 ms needs a p50 of about 23 ms
at 60,000 tx/s. Even 13 hops take 20 ms on the idle network. The target is at the roofline, and would
need a round trip that does not grow with load.

## Overlapping the barrier and the shard read

Freshness needs a message that reaches the log after the read began, and values need one that reaches
the shards. To send both at once, something must show that older values are still current.

| Option | Verdict |
|---|---|
| Skip the barrier, and let the commit find stale reads | A transaction function would see stale values, and may never commit. |
| The log forwards its head to the shards | Saves one hop of two, and adds packets on the log. |
| A shard checks the queue entries that it has received but not applied | It needs all of 21 streams to be ahead of the head, with a margin of about 2 ms. |
| **Each batch has a Bloom filter of its writes, and the node's store checks it** | Saves two hops. A store probes only for its own reads. |

Only the last was built. 1 to 2% of reads are repeated. A log store sends 6 to 13 MB/s instead of 1.5 to
3, and 38 to 53 MB/s with 24 stores at 180,000 tx/s: the cost is the rate times the store count.

## Each change

The same VMs in turn, in ms. Every row has the filters in its batches. Rows after the first follow a
restart, so their first seconds had cold caches.

| Variant | p50 | p99 | Mean read | Packets received per store and second |
|---|---|---|---|---|
| All three changes, first and last run | 41, 40 | 96, 107 | 15.2, 15.6 | 27,000, 24,000 |
| None | 55 | 182 | 26.3 | 35,000 |
| Overlap only | 52 | 154 | 21.0 | 36,000 |
| Read groups only | 49 | 155 | 23.6 | 32,000 |
| Read groups, and frames shared for 1 ms | 45 | 114 | 19.5 | 23,000 |
| All, frames shared for 2 ms (kept) | 40 | 97 | 15.3 | 23,000 |
| All, reading one batch further back | 40 | 126 | 15.5 | 24,000 |
| All, with twice the barriers and queue records in flight | 42 | 115 | 16.4 | 26,000 |

Unchanged code on another set of VMs had 50 and 127 ms, and the new code on a third 48 and 175, so the
choice of VMs matters as much as the change.

Read groups make each of a shard's copies load the rows in use, where one copy and local readers did
before. That should nearly triple the misses after a login; it was not measured. In return, every copy
is warm when another fails.

## What failed

- **TCP's congestion control** was suspected of pacing small messages. CUBIC instead of BBR gave p50 51
  against 50 ms and the same p99.
- **Idle CPUs** were suspected of waking slowly. Spinning on all of them at idle priority raised the
  echo's round trip from 2.7 to 5.0 ms.
- **Deeper windows** for barriers and queue records shortened no stage by more than their packets added.
- **Timing runs 13 s after a restart of all stores** spoiled two 60 s runs with cold caches, and a third
  did not start. In a fourth, and in one overloaded run with a shortened gap after its step, the answer
  check could not compare the parts: they had read first or last versions that were one apart.

## Not tried

- **Verdict relays.** At 60,000 tx/s the sequencer's round trip equals a store's, and a relay would add
  a hop. At 180,000 it is 32 ms against 11, and four hops pass through it, so relays are the next step
  there.
- **Avoiding slow machines.** The slowest store's barrier takes twice the median, and its nodes are more
  than 1% of the load, so they set the p99. Nodes do not choose their store by latency.
- **The sequencer on the log leader's machine** would save two hops, but its verdicts would then delay
  every barrier. It needs relays first.

## Reads from lagging copies

With 32 stores a forwarded read took 38 ms, where the barrier took 10. A speculative read named the latest batch, and
a copy can apply that only once the streams of all 32 partitions have delivered their entries: 351 frames per second
and store waited for a batch, for 47 ms on average. The reads of about seven nodes also shared one call, which returned
with the slowest of ten peers, and was repeated as a whole if one of them was.

The filters already say which batch last wrote a key. So a part now names only that batch, or the 32nd latest, and the
copy answers from whatever it has applied. Where frames to peers are shared anyway, nodes no longer share a call.
Reading at the copy's batch without that look back was rejected on paper: every retry of a popular player would then
have been repeated.

| 32 stores of 4 cores, 10 GB, 60,000 tx/s | Mean read at the node | p50 | Failed |
|---|---|---|---|
| `630c42d`, 150 s | 90 ms | 219 ms | 15% |
| `2fef38b`, 180 s | 31 ms | 62 ms | 0.05% |

That gain is not this change's alone: the second commit also has the fixes to [tombstones and moves](large-cluster.md),
more memory and warmer caches. The figures that are specific to it, at 300 GB: a forwarded read took 9 to 15 ms, and
60 to 150 frames per second and store waited for a batch. The two halves were not timed apart.

On 24 stores of 8 cores with 4,000,000 players (`1895612`), a read took 15 ms at 60,000 tx/s and 30 ms at 180,000.
