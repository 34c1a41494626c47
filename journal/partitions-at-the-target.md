# Queue partitions and 200 stores

All runs are model-run, on 2027-01-10. [Sharding](../docs/internals/sharding.md#queue-partitions) has the rules.

## Problem

At 180,000 tx/s on 24 stores, four partitions gave a p50 of 46 and a p99 of 153 ms ([table](where-the-time-goes-in-five-hops.md#the-target)).
A read waited 11 ms for the index of recent writes, which began to decode a batch's entries only after the batch had committed, from a
stream that was paced at 8 ms. And each store had a stream from each partition, whose replicas reduced and compressed every entry for it.
With 200 stores those would have been 600 streams.

## Prefetching

| Question | Choice | Rejected, and why |
|---|---|---|
| When does a log replica get the entries? | When they commit in their partition, which is at least two hops and a sync before their batch | Indexing what the sequencer drains: summaries lack the values, and followers drain nothing. Asking the partitions for recent writes: each read would have to ask all of them, and they do not know the verdicts. |
| In which form? | The compressed records, as they are stored | Reduced entries save the read keys, but cost a decode and a compression per stream. |
| From whom? | The partition's leader | Either follower can be the slow one. The leader is at most a hop behind the faster. |
| Who splits by shard? | The same follower of the log as with one partition, from the same prefetched entries | Each partition by itself: three times the frames, and a store would merge by version. |
| A store that is behind | It gets whole batches, and fetches its entries as before | The follower would receive every entry again for each such store. |

The stream of whole batches with their reduced entries of partition 0 is gone. The streams of reduced entries stay, for backlogs, imports
and protocol version 5.

One quiet machine of 32 vCPUs, `1c75b78c` alternated with `63e71276`:

```sh
seqkv bench --stores 51 --dedicated-log --queue-partitions 4 --relays 4 --nodes 32 --rate 25000 --store-delay 1ms --node-delay 1ms \
  --players 300000 --duration 8s --warmup 5s --skip-scan --node-cores 0
```

| | Before | After |
|---|---|---|
| Wait for the index, mean ms | 3.0, 2.6, 2.3 | 0.5, 0.5, 0.5 |
| Barrier, mean ms | 14.2, 11.8, 14.2 | 8.7, 10.9, 10.0 |
| p50 ms | 39.3, 32.3, 41.7 | 28.6, 35.5, 32.7 |
| p99 ms | 109, 72, 106 | 62, 85, 83 |
| Failed of 200,000 | 37, 2, 42 | 1, 13, 6 |
| CPU of the busiest store with a partition, µs per transaction | 37, 38, 33 | 29, 27, 28 |
| CPU of the busiest log store | 33, 38, 34 | 41, 38, 39 |
| CPU of all stores; of the relays | 569, 524, 513; 131, 145, 142 | 481, 500, 479; 168, 158, 166 |

The latencies overlap: the machine was three quarters busy, mostly with the emulated delay. The relays cost more because faster rounds
are more frequent. Prefetching and splitting were not timed apart.

## What 200 stores showed

One run each, on separate machines. The changes that followed are not measured by themselves.

**One log, with stores of one core, before prefetching.** 180,000 tx/s collapsed to 47,000.

| Cause | Change |
|---|---|
| The follower kept its rounds for 500 ms. Each store that was further behind cost it a decode of all entries, 290 rounds per second in sum. | It keeps 5 s. One stream that is ahead no longer discards the rounds of all others. |
| Partitions never opened, because nodes admitted less than `--partition-rate`. | A saturated log opens them from two thirds of it. That would not have cured this collapse. |
| At 60,000 tx/s, a copy had a p50 of 2.7 and a p99 of 30 ms, which exceeded the barrier's. | The slowest 4% of small reads go to a second copy. |
| The routing table took 2% of a core in each store with nodes, and the search for a shard a large part of the splitter. | Each copy is examined once per table. The search takes 82 ns instead of 136 in `BenchmarkSearchKey`. |

**2 TB, `340ed566`, default settings, 36 hosts of 4 vCPUs.** 92,000 of 180,000 tx/s committed, on machines that were 30 to 50% idle. Two of
the three log machines lost 15 and 30 to 50% of their CPU. One relay repeated 223,000 of its 494,000 parts, and each repetition waited 138 ms.
These causes follow from the metrics and the code:

| Feedback loop | Change |
|---|---|
| A replica waited 20 ms for its index, with a mean of 10. After a timeout, every read of the probe waited for its copy's next round. | It waits for three rounds, 150 ms with 50 stores or more. The index may cover 1.5 s instead of 0.4. |
| From 128 reads in progress, which 5,000 tx/s reach at 25 ms, a relay grouped them. A cold read then ran twice, with two barriers, and each read waited for the slowest of its group. There were 3.3 reads of copies per transaction instead of 2.05. | The limit is 4,096. |
| Admission kept the lag of the slowest of 1,000 shards at 100 ms. A round takes 50 ms, and the timeout of one slow forwarder 180. | The target allows for the rounds. |
| Stores left a follower after 250 ms of silence, and the leader then split every batch too, beside the sequencer. | The timeout allows for the rounds. |
| Each round left the follower as one burst of about 4 MB, ahead of its votes and acknowledgements. | The streams take it in turn, over 30 ms. |
| Under load most reports change, so each digest had most stores, four times per second for each of them. | A store without nodes gets them every 0.8 s. |

**2 TB with those changes, three partitions beside the log, 30 hosts of 8 vCPUs. The target is still missed:** 110,000 of 180,000 tx/s
committed, with a p50 of 1.7 s. A read made 2.4 reads of copies, and one relay still repeated 41% of its parts.

| Log replica | Receives | Share of its time in which the index waited for entries | Probes without recent writes |
|---|---|---|---|
| The follower that splits | Records | 1 to 7% in the middle of the run | 2 to 5% then |
| The standby's follower | Records and summaries | 53 to 86% | Most |
| The leader | Records and summaries | 63 to 78% | Most |

The two indexes fell behind and started again every few seconds, so their reads waited for storage. The summaries were late too: entries waited
600 ms for a sequencer that was 60% busy. The log's machines were 44% idle. So the streams from the partitions did not keep up on the two machines that
receive both kinds, probably at the limit of the tunnel, which is not proved. The busiest leader of a partition sent 108 MB/s, and one replica was on a small
store, because four of the large ones were gone. The run was confounded: all stores had been killed 100 s before, 62 shard copies were in
progress, and the planner committed about one topology of 2,980 shards per second.

[Each entry now arrives once](entries-arrive-once.md), and the three replicas of the log take their records from different replicas of a partition.

## The CPU of a host

With 200 stores a host took 640 µs per transaction instead of 500: the relay 177, the nodes 150, and the kernel and the tunnel most of the
rest. A relay reads from 67 stores, about 100 times per second each, so its reads share no frames. That is four packets per
transaction, at about 45 µs each. **It was not cut.**

| Option | Result |
|---|---|
| The relay's poll loop also receives the stores' replies | Relay 263, 282, 274 µs before and 269, 270, 265 after, with 27 stores and 1,500 tx/s on 4 cores of a busy machine. Not kept. |
| All frames to copies leave on a common tick within the wait for the log | Not built. At 150 reads per second and link, a tick of 7 ms would save 38% of those packets by a Poisson estimate, and delay each by 3.5 ms. |
| Reads go through a few stores, which merge those of many hosts | Not built. It costs two hops. |

Fewer and larger stores avoid the cost.

## What stands in the way

- The packet rate of the log's machines: 21,000 per second each way with one log and 32 relays, at 60,000 tx/s. Probes and blocks use separate
  connections, and reports and streams grow with the stores. That run had a p50 of 35 to 45 ms, against 21 with 18 relays on other machines.
  The next step is one write for a relay's probe and block, and one budget of packets per replica, which today covers only probes.
- The streams stay on a follower that lacks CPU unless its delay exceeds 20 ms. After one handover, the former leader served them, and 175 stores fell
  more than 1 s behind.
- Stores that are more than 5 s behind, as after a restart of all, each cost a decode of all entries.
- A relay chooses its partition by a hash of its name, so 36 relays can be divided unevenly.

## Wrong guesses

- **The index was too short.** The copies were 138 ms behind, and it covered about 700 ms at that rate. The answers were missing, not too short.
- **Bytes into the log's replicas are cheap.** Whole records replaced reduced entries to save the partitions' CPU, which was not the limit.
- **Wake-ups for replies were the relay's cost.** The poll loop moved that time and did not lower it.
