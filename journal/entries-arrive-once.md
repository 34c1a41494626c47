# Each entry reaches a log replica once

All runs are model-run, on 2027-01-10. [Sharding](../docs/internals/sharding.md#queue-partitions) has the rules.

## Problem

With four partitions, [200 stores](two-terabytes.md#180000-txs) committed 110,000 of 180,000 tx/s on machines that were 35 to 44% idle. The
metrics of that run, in periods of 10 s, show two states.

**For 50 s, the links into two log machines were full.** The sequencer decided 133,000 to 162,000 entries per second, and the queue stood
near its limit of 120,000.

| | The follower that splits | The standby's follower | The leader |
|---|---|---|---|
| Receives per entry | 516 bytes of records | Also about 400 of summaries | The same |
| That is, at 155,000 entries per second | 80 MB/s | 140 | 140 |
| Delay: the shortest round trip of a second, ms | 5 to 10 | 8 to 14 | 11 to 17 |
| Probes without recent writes, of about 5,000 per second | 129 to 261, and 2,050 in the last period | 3,100 to 5,400 | 2,700 to 4,600 |
| Starts of the index per second | 0 | Up to 0.5 | 0.1 to 0.4 |

The machines' received bytes were not sampled. The 516 bytes are a relay's count, and the 400 follow from what the followers of the partitions sent.
Without load the delay of the leader was 3 ms. A shortest round trip of 14 is a queue that never empties, or loss.

| Other explanation | Why not |
|---|---|
| The sequencer or its pipeline | It was 54 to 63% busy. Its batches had 650 entries, and 5.8 of 8 were in flight, so the backlog was before it. |
| A window at that round trip | The streams have no acknowledgements besides those of TCP, and the first follower got the same records in time from the same senders. |
| The senders' CPU | Each stream of summaries of the busiest partition took a quarter of a core. |

The restarts fed themselves. An index that was 256 batches behind opened a new stream at the head, while the old stream went on filling its 42 MiB
over the same link. The CPU of the index, which also sorted each batch for scans, was a separate limit.

**Before and after, storage fell 2 to 2.5 s behind**, and 62,000 to 109,000 committed. Both periods that end with such a lag have a timeout of the follower that splits,
and none of the 50 s has one. After 125 ms without entries it sent whole batches, so 200 stores opened 600 streams to the nine replicas of the partitions.

## Changes

| Change | Rejected, and why |
|---|---|
| A drain on a log replica makes its summaries from the prefetched records. That moves 2.6 µs per entry to its machine, as with one log. | Compressed summaries: their hashes do not compress. Not measured. |
| A drain that is behind the prefetched records reads summaries until it has reached them. | A stream of records for each: several drains would close each other's. |
| An index that starts again waits for the stream of a drain, and a stream that is behind another prefetches 2 MiB. | An index that never starts again: skipping still saves its CPU, and with one log it costs nothing. |
| The log's three replicas take their records from the three replicas of a partition. | By rank: the sequencer needs a follower, which learns of a commit a hop earlier. |
| With 50 stores or more, the follower that splits waits 1.1 s for entries, and sends heartbeats. | No fallback: stores may reach a partition that it does not. |
| A saturated log opens partitions by its median rate, and one calm second does not restart the count. | A lower `--partition-rate`: one log is faster wherever it suffices. |

A large entry now crosses the sequencer's link whole, ahead of the later entries of its partition. Before, only reads waited for it.

## Each change by itself

3 cores of a machine with a load average of 80 to 100, so only bytes and collapses count. The commits ran alternately.

```sh
seqkv bench --stores 9 --dedicated-log --queue-partitions 2 --relays 2 --nodes 2 --store-delay 1ms --node-delay 1ms --players 50000 \
  --rate 1500 --duration 8s --warmup 4s --skip-scan --node-cores 0 --store-memory-mib 2048 --store-flag=--forward-rate=100KiB
```

| kB/s | `f382d19c` | Summaries from records, `9609f188` | Three sources, `09543719` |
|---|---|---|---|
| Into the busiest log store | 1,743, 1,774, 1,733 | 1,177, 1,162, 1,184 | 1,166, 1,191, 1,182 |
| Out of the busiest replica of the partition | 3,604, 3,716, 3,532 | 3,587, 3,278, 3,416 | 1,796, 2,179, 1,806 |

The collapse repeats with `--queue-partitions 3 --rate 3000`, if `tc` limits the link into each log store to 22 Mbit/s after the load:

| | `2f9823d2` | `0c04a285` |
|---|---|---|
| Committed per second | 1,313, 1,941, 1,686 | 2,962, 3,014, 2,969 |
| Failed of 24,000 | 13,554, 10,718, 11,504 | 1, 0, 0 |
| Wait for the sequencer, mean ms | 510, 209, 197 | 24, 26, 20 |
| Into the busiest log store without the limit, kB/s | 3,362 | 2,074 |

The limit was chosen between those two needs, so this shows the mechanism and no factor. At the target a log replica still receives 103 MB/s.

The other three changes have only tests on a simulated clock. An abandoned stream takes 2 MiB instead of half its window. With 200 stores, entries that
are 1 s late cause no whole batch. A log that is saturated in four of five seconds opens partitions after 15 s, and before never did.

## On a quiet machine

32 vCPUs, `f382d19c` alternated with `0c04a285`:

```sh
seqkv bench --stores 15 --dedicated-log --queue-partitions 4 --relays 6 --nodes 24 --store-delay 1ms --node-delay 1ms --players 150000 \
  --rate 25000 --duration 6s --warmup 3s --skip-scan --node-cores 0 --store-flag=--forward-rate=1MiB
```

| | Before | After |
|---|---|---|
| p50 ms | 33.9, 25.6, 25.9 | 26.8, 26.8, 26.8 |
| p99 ms | 112, 68, 65 | 72, 66, 67 |
| Wait for the sequencer, mean ms | 10.5, 8.4, 8.6 | 9.7, 9.6, 9.7 |
| Wait for the index, mean ms | 1.4, 0.9, 0.5 | 0.2, 0.2, 0.2 |
| With `--link-mbit 170`: committed per second | 9,132, 7,021, no result in 50 s | **7,080, 10,395, 13,109** |
| Wait for the sequencer then, mean ms | 424, 31 | 11, 10, 10 |

With enough bandwidth the change costs about 1 ms, probably because a stream of records is paced at up to 2 ms and one of summaries is not.

**With every link limited, both commits collapse, and the cause of the second is not known.** Its entries no longer wait for the sequencer. By the
bytes per trade above, 25,000 tx/s fill 80 to 90% of the link out of the follower that splits. The guess is that a queue there makes forwarders
late, and each store that then turns to the log lengthens that queue. On 200 stores that follower sent 161 and 168 MB/s in the first 20 s, three
times the later bytes per trade, which fits. At 1,500 tx/s, a limit of 11 or 12 Mbit/s on only the links out of the log's stores caused no collapse. The next
step is to count `seqkv_store_forward_timeouts_total` in the limited run, and to extend a forwarder's timeout by the lateness of the log's own stream.

## Why partitions opened after 45 s

Opening needed 10 consecutive seconds above 70 MB/s, each with a saturated log. Admission made the rate swing, with means over 10 s of 49, 84, 67 and 95 MB/s.
Which of the two conditions failed in which second was not recorded.

## Fallback lookups

A node makes one for a commit that has no verdict after 1 s plus its usual latency, whatever the reason. The three runs had 31, 409 and 506, and all
had commits of 3 s or more. Three hosts that lost 20 to 42% of their CPU had 320 of the 409, and one that lost 38% had 249 of the 506. In that run
every host had a p99.9 of about 1 s. So late verdicts explain them. The counters cannot exclude a lost one.

## Not built

**An even division of relays.** The busiest of three partitions had about 45% of the records. With three sources, each of its replicas sends 46 MB/s at the
target, against the 108 that its leader sent. Relays do not know each other, so the log would have to assign ranks, and each change of a rank resends
the blocks in flight.
