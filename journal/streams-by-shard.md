# Streams to storage by shard

All runs are model-run.

## Problem

On separate machines at 60,000 tx/s, the streams to storage were 47% of a follower's CPU samples and 64 to 104 MB/s
([table](where-the-time-goes-with-relays.md)). Each of three copies got its own reduction of each entry, compressed for it
alone, and a third of the stores read from the leader. Each store also got every batch's results and two bytes for every entry
that it did not need, so the cost of a transaction grew with the number of stores.

## Design

[Sharding](../docs/internals/sharding.md#streams-to-storage) has the rules. The choices:

| Question | Choice | Rejected, and why |
|---|---|---|
| What is sent? | Writes and outcomes by shard, with the batches' headers | Reduced entries need all results, which are matched by position, and repeat a header of 42 bytes in each shard that they touch. |
| Who passes it on? | One copy of each shard | Whole records to one store per read group move the log's load to three stores. Rounds dealt to all stores in turn would cost the log no decoding, but one slow store would delay all, and each pair would need a link. |
| A chain or a star? | A forwarder sends to all other copies | In a chain, a slow second copy delays the third. |
| How do two sources agree on rounds? | They do not. A store merges by batch, and a forwarded batch is identified by its last version. | Rounds that end at fixed sequences or times would wait for a next batch on an idle log. The price is that a store can be two rounds behind instead of one. |
| What names a shard? | Its bounds, in each part | An index needs the same topology in three processes, during a split too. |
| What happens after a failure? | The store closes all its streams and opens them by a new plan | A second stream from the log for only the failed shards is a second mechanism. The cost is one handshake of delay for those to whom this store forwards. |
| When is it on? | Above a rate of changes that the follower measures | Always: each round is then a packet per pair of stores. At 8,000 tx/s on 9 stores, storage sent 0.65 packets per transaction instead of 0.43, and took 132 µs instead of 120. A rate per store: with 200 stores, no store's is high when the log's is. |
| Keys | Whole, and left to S2 | With shared prefixes, the receiver would have to build each key. |

## Alone

One quiet machine of 32 vCPUs, `1f8b4251` alternated with `d0dcb3e9`, three runs each:

```sh
HOSTS=6 NODES=96 PLAYERS=600000 MEMORY=3GiB WARMUP_SECONDS=3 MEASURED_SECONDS=5 SHARDS=12 \
  INIT_FLAGS="--dedicated-log --queue-partitions 1" scripts/bench-store-count.sh 15 60000
```

**All nine runs were overloaded,** and committed 46,000 to 55,000 tx/s, or 27,000 in the first. The warm-up was probably too short for
the caches after a bulk load. So the table says nothing about latency. Figures are per offered transaction, and the first run of
"Before", which did half the work, is left out of it.

| | Before | Split once | Split once and forwarded |
|---|---|---|---|
| Bytes that both followers send | 1,323, 1,394 | 1,502, 1,462, 1,639 | 219, 326, 265 |
| Bytes that the leader sends | 1,805, 1,913 | 1,336, 1,293, 1,439 | 1,042, 1,285, 1,172 |
| CPU of both followers, µs | 53.2, 54.3 | 46.2, 44.9, 48.1 | 46.5, 44.6, 44.7 |
| CPU of the leader, µs | 38.8, 39.7 | 31.7, 31.7, 35.6 | 30.8, 32.4, 31.6 |
| CPU of all stores, µs | 247, 242 | 234, 229, 230 | 233, 229, 233 |
| Packets that the three send | 0.26, 0.26 | 0.26, 0.29, 0.31 | 0.23, 0.25, 0.25 |

The three replicas together send half the bytes and take a sixth less CPU. The followers' figure with forwarding is below one copy of the
changes, about 450 bytes, because the script counts only the sockets that are open at the end, and a new plan closes a stream. What the
leader still sends is whole entries, which [a later change](multicast.md#the-references-were-mostly-unused) removed.

## On separate machines

One run each. The machines' noise is larger than these differences in latency.

| Run | Result |
|---|---|
| 60,000 tx/s, 12 stores, forwarding on and off | p50 25.7 and 23.4 ms, p99 168 and 139. The followers sent 2.9 and 6.9 GB, including the load of the players. 0.47 and 0.23% of the parts of reads were repeated. |
| 140,000 tx/s, 24 stores, `19a9d8a9` | All committed. One follower sent 107 MB/s of streams and the other 14, about twice one copy of the changes. Each store had up to 41 timeouts of forwarders, and at the end five had a penalty above 50%. |
| 180,000 tx/s | 166,000 committed. One follower sent all streams, 110 MB/s. It was also the sequencer's standby, and fell behind. |

The streams were meant to be spread over both followers, but avoided a store with a penalty, as did the choice of a forwarder. One
millisecond of delay causes a penalty, which is the likely reason for both the imbalance and the doubled bytes. Now only a delay of
20 ms counts. And the streams no longer try to spread: each follower splits every batch however few shards it sends, which took half a
core at the target, and the standby takes 0.7. So the follower without the standby serves them all. That leaves the standby's link quiet
for the commits, which need only one follower, and gives all stores the same rounds.

With that, `1b96f970` committed 179,751 of 180,000 tx/s, and the one follower sent 88 MB/s, which is one copy of the changes. The latency was still [worse than with several partitions](partition-count.md#one-log-did-not-earn-their-removal).

Other steps that the earlier profiles showed, on the leader at 180,000 tx/s:

| Step | Share of one core | Change |
|---|---|---|
| Buckets of the index of recent writes | 21% to add, 31% to answer, in cache misses | Their loads are issued together. In `BenchmarkColdIndex`, a write takes 109, 117 and 137 ns instead of 286, 286 and 297, and a read 821, 914 and 954 ns instead of 1,320, 1,666 and 1,692. `BenchmarkIndex`, whose buckets stay in the cache, shows no difference. |
| Summaries | 29%, on the one goroutine that feeds the sequencer | A chunk is divided among up to four goroutines. Not measured alone. |
| The check of the results of adds | 14%, or 1 ms of each commit | Entries are scanned on arrival. The CPU is the same, but no commit waits for it. |

Forwarding stays on at 60,000 tx/s, although that one pair of runs was slower with it. If more pairs confirm that, the default of
`--forward-rate` should rise. The repeated reads are not explained. A hedge to a copy that is further behind than the first choice is
one cause, and a margin of 32 batches in the query would remove it, but hosts without any hedge had four times as many too.

## Smaller entries

Not done, because little is left. A trade has about 830 bytes, and 450 [compressed](compression.md). Its values are random in half
their length, which is about 330 bytes, and the ID and the hash are 32. Keys already share prefixes, and S2 finds a written key that was
read. Omitting the hash would save 3.5% and cost each replica a SHA-256 per entry. These are estimates from the format.

The leader's CPU was spread thin: no step had over 9% of its samples. Two steps were repeated work. It decompressed each block twice
(2%), and encoded each entry again for its summary, which now takes 1.3 to 1.4 µs instead of 1.7 to 1.9, mostly SHA-256 of the values.

## The collector of a small log replica

With `--memory 384MiB` the Go heap may have 150 MiB. Beside 48 stores a replica had 73 to 97 MB live: 16 to 23 in expanded records, whose
cache had a fixed size, 7 to 13 in read buffers of links that carry only reports, and up to 17 in buffers that kept the size of the
largest batch. All three now follow `--memory` or their use. `TestLogReplicaLeavesRoomForTheCollector` finds 10 to 16 MiB live,
and found 23 to 28 with only the fixed cache left.

## Wrong guesses

- **A failed forwarder should be avoided for long,** at first from 2 to 32 s. On separate machines each store had 6 to 11 failures in 80 s
  with no fault, but with ten new topologies and several changes of the leader. A failure costs storage a tenth of a second and a commit
  nothing, while each exclusion costs the log bytes, so it is now 0.5 to 8 s.
- **Digests and recent writes were blamed for the collector.** The index of recent writes has 10 MB there, and the digests do not show in the profile.
