# Messages that follow the load

## Problem

With one queue partition, 12 stores on one machine still used 8.5 cores at 2,000 tx/s of `trade`. At that rate nothing
shares a packet, so a transaction caused about 44 messages and 6 syncs:

| Step | Messages before | After, with 4 transactions per batch |
|---|---|---|
| Node and store, with the verdict | 4 | 4 |
| Barrier | 4 | 4 |
| Reads from other stores | 2.6 | 2.6 |
| Entry to the leader, its acknowledgement, and the verdict to the store | 3 | 3 |
| Replication of the entry | 6, and 3 syncs | 0 |
| Replication of the batch | 6, and 3 syncs | 1.5, and 0.75 syncs |
| Entry and batch to 9 stores without the log | 18 | 0.45 |

These counts are from the code. A trace of the system calls, before the last four changes below, agreed with them: per
transaction, the stores made 4 sends for barriers, 2.6 for shard reads and 0.5 for the streams to storage.

## Method

All figures are from one 32-core VM whose other 12 cores were overloaded by builds and tests, with the stores on 14 cores
and 200 nodes on 6. There, three stores alone use 3.6 cores at 2,000 tx/s, so the figures are far above those of a quiet
machine. Single changes were switched every 2 s within a run, as in [poll-loop.md](poll-loop.md#method), with 300,000
players and no automatic placement. Rows have two or three periods each, which differ by up to 1 core.

## Each change by itself

12 stores at 2,000 tx/s. Each row starts from the code with all changes but the last.

| Change | Cores without, with | p50 ms without, with |
|---|---|---|
| Storage gets its batches every 10 ms, or on demand | 6.7, 5.9 | 2.4, 2.2 |
| Entries are sent and synced with their batch | 5.9, 5.9 | 2.3, 2.2 |
| Reports replace pings; polling loops share a timer; a few verdicts are written without a goroutine | 5.9, 5.9 | 2.1, 2.2 |
| At most one batch per 2 ms | 5.9, 4.4 | 2.2, 3.2 |
| The same with 1 ms, which was not kept | 5.9, 5.2 | 2.2, 2.7 |

The paced stream, its entries, the deferred sync and shard reads without a goroutine together took 8.5 cores to 7.2 in a
busier minute, and p50 at 20,000 tx/s from 18.6 to 14.7 ms. The split of entries and the barrier without a goroutine had
no switch, and were not timed. The split matters with more stores: a source decodes an entry once, not once per receiver.

The deferred sync gains almost nothing without the interval between batches, because the saved work becomes more batches.
The leader's store fell from 1.75 to 1.56 cores. Three stores used 3.8 cores without it and 3.6 with it at 2,000 tx/s,
and 9.3 and 9.1 at 40,000, with the same p50.

Two more were switched in other runs. With two partitions at 5,000 tx/s, collecting the entries of the second for 2 ms took
10.6 cores to 10.3 and p50 from 6.8 to 5.9 ms; 4 ms gained no more. At 10 tx/s, 1.81 cores become 1.89 with pings, and
1.98 with separate timers. `market`, whose reads at a version wait for batches, has the same CPU and p50 with and without
the paced stream, at 500 and at 5,000 tx/s.

## The result

Three runs each in turn, on the busy machine above, before the entries of other partitions were collected. All passed the
answer check.

```sh
seqkv bench --stores 12 --nodes 200 --players 1000000 --node-cores 6 --rate 20000,2000 --warmup 6s --duration 60s --skip-scan
```

| tx/s | Code | Cores of the stores | p50 ms | p99 ms | Failed |
|---|---|---|---|---|---|
| 2,000 | `b5e2587` | 11.1, 11.1, 11.1 | 7.9, 8.6, 7.8 | 32, 40, 31 | 0 |
| | New | 5.8, 7.0, 7.5 | 3.8, 4.4, 4.7 | 15, 14, 25 | 0 |
| 20,000 | `b5e2587` | 12.9, 13.0, 12.7 | 130, 97, 93 | Failed, 456, 1,034 | 14,001, 302, 3,884 |
| | New | 11.8, 12.1, 12.0 | 18, 46, 33 | 69, 199, 168 | 0, 13, 3 given up |

**Both CPU targets are missed:** 0.52 to 0.67 of `b5e2587` at 2,000 tx/s, where the target is 0.25, and 0.92 to 0.94 at
20,000, where it is 0.5. The latency target holds. At 20,000 both nearly fill their 14 cores, so that ratio says little about
a quiet machine. The rows include the choice of the [number of partitions](partition-count.md).

In a fourth pair, with all changes, the host withheld 4 to 24% of the CPU, most of it from the new code at 2,000 tx/s. That
had 8.1 cores and p50 12.0 ms against 11.2 and 11.6. At 20,000 it had 11.3 cores, p50 64 ms and 212 failures, against 12.7,
190 and 34,801.

All these runs are worse than those with switches, probably for two reasons. The bulk load opens a second partition, which stays
open for most of the first minute. And automatic placement copied 57 shards in the one run whose logs were read, after
which reads miss the cache.

## Why batches may wait

A speculative read needs the batches that write its keys, and the filters through the barrier's batch. So a late stream
costs nothing if the barrier's answer has the filters, and if a read that does need a batch can demand it.

| Option | Verdict |
|---|---|
| Send a batch only to the stores that it writes to | Not built. A trade and its outcome touch 58% of 12 stores, and a batch of four nearly all. |
| A fixed interval without demands | Not built. Scans and reads at a version would wait for it. |
| The follower adds its batches to its answer to a barrier | Not built. It may not yet know that the leader's last batch is committed. |
| **An interval, demands, and filters from the leader** | Chosen. Above 4 KiB of filters the reads wait, so they demand, and the stream is immediate as before. |

A copy can be ahead of the barrier. Waiting for those filters would demand, which would put more copies ahead. So such a
part is accepted if all its keys have values that are older than the barrier.

## What failed

At 20,000 tx/s the stores use the cores that they get, because fewer messages only make rounds and batches more frequent.

| Option, with 2 ms between batches | Cores | p50 ms |
|---|---|---|
| None | 11.2 | 9.1 |
| Receive rounds of 1 ms instead of 250 µs | 10.8 | 9.5 |
| Rounds of 2 ms | 10.4 | 8.9 |
| Also 2 blocks and 1 barrier in flight instead of 3 and 2 | 10.3 | 9.1 |
| Reads for a peer share a frame for 1.5 ms | 11.4 | 8.8 |

Rounds of 2 ms save 7%, but on an idle machine they would add that time to every transaction, so they were not kept.
GOMAXPROCS 1 saved 28% at 2,000 tx/s, and raised p50 from 8 to 28 ms. `runMonitor` is 1.4% of the profile at that rate, and 7% at 10 tx/s.

## The floor

A third of the profile is the kernel waking threads and switching to them. The stores made 31,000 sends, 55,000 `epoll`
calls and 39,000 `futex` calls per second, and used about 200 µs per send. The 15 messages that remain belong to one
transaction each, except 2, and heartbeats add 2 more at 2,000 tx/s. A quarter of `b5e2587` would be less than three
stores use for the same load, without any shard read. What is left is the cost per message: a read still passes from the
receive loop to a worker, which each reply wakes again.

An idle cluster is not nearly idle yet: 1.8 cores at 10 tx/s. Its 7,600 sends per second are mostly the heartbeats of 200
nodes with their barriers, the reports, and the sequencer's announcements. It also makes 21,000 `getsockopt` calls for the
loss rates, and in its first 30 s about 300 connection attempts per second, probably from the log's replicas to the seeds
that have none.

## On an idle machine

Alternated runs of 60 s per rate. None failed.

| Flags | Code | Cores of the stores | p50 ms | p99 ms |
|---|---|---|---|---|
| `--stores 12 --nodes 200 --players 1000000 --rate 20000,2000 --skip-scan`, at 20,000 | `b5e2587` | Not reported | 30, 32 | 118, 97 |
| | New | Not reported | 14, 12 | 73, 54 |
| The same at 2,000 | `b5e2587` | 10.9, 10.7 | 4.3, 3.9 | 15, 13 |
| | New | 5.5, 6.0 | 3.4, 3.7 | 7, 10 |
| `--nodes 400 --rate 60000` | `b5e2587` | | 8.3, 7.3, 7.4 | 20, 19, 20 |
| | New | | 14.3, 6.8, 5.9 | 45, 20, 17 |

At 20,000 tx/s the machine was 56% busy with `b5e2587` and 51 to 52% with the new code. The slow first run at 60,000 directly
followed a run that wrote 29 GB; whether that caused it is unknown.
