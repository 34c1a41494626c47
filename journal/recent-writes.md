# Recent writes from the log

All runs are model-run. Unless a row says otherwise, they had 4 cores of a 32-core machine whose load average was 45 to
65, so a delayed round trip of 6 ms took about 8. Old and new ran alternately, and a cell lists its three runs.

## The problem

At `97845f1` a read inside a store took 29 ms on separate machines, where one round trip took 8 to 10.
[Speculation](sharded-reads.md) overlapped the barrier and the shard read only for a first read of keys that no recent
batch had written. 8% of those were repeated, and a copy that had to wait for a batch waited 30 ms. Scans and second
reads always waited for their copy. A relay on a game host could not speculate at all, because the filters came with the
batches of local storage: its reads took 22 ms at a round trip of 6.

## The design

The relay asks the copies and the log at once, and lays the log's recent writes over whatever the copy has applied.
[Sharding](../docs/internals/sharding.md#reads-across-shards) has the rules. The choices:

| Question | Choice | Rejected |
|---|---|---|
| Which writes does the log send, if it does not know the copy's batch? | The last one to each key after the batch of the copy's previous answer. A write that the copy already has is harmless. | The whole index, up to 2 s: a popular key would be sent with every read. |
| How is a key sent? | 4 bytes of its hash. Answers have whole keys, so a collision only lengthens one. | 8 bytes, or keys: two to six times the bytes into the leader. |
| Where are the values? | Copied into a ring without pointers, already encoded. | References into the cached records. Keys are prefix-compressed there, results of adds and scripts are elsewhere, and the cache evicts on its own schedule. The copy is part of 57 ns per write. |
| How are ranges found? | Each batch sorts its writes at the first scan, and a scan searches each batch. Without scans it costs nothing. | Hash chains by prefix, which need to know how long a player's prefix is. A tree, which every write would pay for. Neither was built. |
| Which replicas keep an index? | One that gets queries, which today is the leader. A new leader starts empty, and its first reads wait for their copies. | All replicas at all times: three stores with everything local would pay for an index that nobody asks. |
| Several queue partitions | The indexer joins batches like storage, so the leader receives the writes of all partitions. | Keeping the filters for that case, which would have kept both mechanisms. |
| A range delete | Flagged. The read waits for its copy. | Laying it over: a scan would need a further page whenever the delete empties one. |

The leader's cost, from `go test ./internal/store/bundled/recent -run xxx -bench . -cpu 1`, with the batches of 180,000
trades per second, uniform keys and copies that are 20 ms behind. It excludes the decoding of entries and the frames.

| Operation | CPU | Bytes in | Bytes out | Cores at 180,000 per second |
|---|---|---|---|---|
| Index a write | 56 to 59 ns | | | 0.07, at 6.5 writes each |
| Read of 12 keys | 305 to 316 ns | 53 | 10 | 0.06 |
| Scan of one player | 4.3 to 4.7 µs | 39 | 9 | 0.8 |

A scan is ten binary searches that miss the CPU's cache. It is the first thing to improve if `guild` runs at that rate.

## One barrier

There were three: the read index of a local replica, a probe of the leader and one chosen follower, and the read index of
a remote replica. Only the probe can carry queries, so it stayed. It now asks every follower and ends with the first
majority that includes the leader. A process that does not reach the leader has a follower make the same probe. Raft's
read index remains only for a replica's own catch-up.

## Pacing

The first version kept the interval of 4 ms between the frames of a link. At 750 reads per second and relay, a read took
10.5 ms at a round trip of 6.3, and `market` has three. The links now use [the pacer of commits](commit-pacing.md). That
reacts only to a queue, and the packet probe had collapsed with 18 hosts at 1 ms. So the leader, which alone sees all
relays, also names a floor that keeps it within 6,000 probes per second.

## Results

`seqkv bench --stores 6 --dedicated-log --nodes 6 --rate 750 --node-delay 3ms --store-delay 3ms --players 100000`, p50 in
ms. One relay has the rate of each of four at 3,000 tx/s, which 4 cores cannot emulate. "Before" is `2602d6b8`, which has
relays on the hosts, and "after" is that with this change alone.

| Workload | Relays | Before | After | Read before | Read after |
|---|---|---|---|---|---|
| `trade` | 1 | 39.5, 40.9, 40.2 | 25.7, 28.1, 27.4 | 22 | 8 to 9 |
| `guild` | 1 | 71.6, 65.9, 62.0 | 45.9, 47.2, 38.1 | 19 to 22 | 8 to 11 |
| `market` | 1 | 82.0, 87.4, 75.2 | 50.8, 48.1, 46.6 | 19 to 22 | 9 to 11 |
| `trade` | 0 | 46.5, 49.3, 48.0 | 45.1, 44.5, 41.6 | 21 to 24 | 16 to 18 |
| `guild` | 0 | 66.8, 66.2, 59.7 | 69.1, 56.1, 58.7 | 15 to 17 | 13 to 16 |
| `market` | 0 | 67.7, 69.1, 66.8 | 77.3, 70.3, 68.9 | 14 to 15 | 14 to 15 |

Without host relays, each store of this layout has every shard. Its second reads were local and are now local plus, while
storage is behind, a round trip to the log. So `market` gains nothing there, and was slower in all three pairs.

The same command at `2cca4dcb` or just after, with the other changes of protocol 6, beside the release:

| Workload | `97845f1` | 1 relay | Ratio of medians | No relay | Ratio |
|---|---|---|---|---|---|
| `trade` | 48.1, 51.1, 48.4 | 26.0, 27.1, 26.1 | 0.54 | 42.4, 42.9, 41.7 | 0.88 |
| `guild` | 62.4, 66.7, 62.6 | 43.0, 41.9, 40.7 | 0.67 | 64.0, 59.6, 55.6 | 0.95 |
| `market` | 72.5, 67.3, 69.1 | 46.1, 45.1, 42.1 | 0.65 | 70.3, 75.6, 60.5 | 1.02 |

The aims were 0.5 and 0.8. `market` needs three reads and a commit of four hops, which is 30 ms of delay alone, or 0.43.
The rest is about 2.5 ms per round trip, most of which an idle barrier showed on this machine too.

| Other cases, before and after | Before | After |
|---|---|---|
| Three stores, 16 nodes, 10,000 tx/s: CPU of the stores per transaction, µs | 262, 256, 257 | 260, 261, 261 |
| 9 stores, 3 queue partitions, delays as above, no relay: p50, ms | 79, 72, 106 | 80, 76, 87 |
| 6 stores, 3 queue partitions, no delay, 3,000 tx/s: p50, ms | 28, 22, 15 | 11, 23, 23 |
| The same: CPU of the stores per transaction, µs | 1,147, 1,130, 1,081 | 1,074, 1,100, 1,068 |

With `--relays 2 --event delay-store-copy,delay-store-follower`, the p99 of the first 5 s of a delay of 50 ms was 50, 39
and 38 ms for a copy, and 52, 35 and 37 ms for a log follower. Without a fault it was 65, 52 and 50 ms, so the noise of
the machine exceeds the effect. The worst phases had 78 ms, during a follower's delay, and 93 ms, after a copy's.

On separate machines at 60,000 tx/s (one run), a read in the relay took 14.3 ms, of which the barrier was 14.0 and a
shard read 3.9. The leader had 24% of its CPU withheld, and barriers without queries or pacing had a median of 9 ms too.
What stands in the way is that every read waits for that one machine.

## Wrong guesses

- **Outcome lookups can wait for storage.** The simulation's check that latency returns after faults failed with 10 ms
  instead of 2.5, which is the interval of storage. No read had been repeated. After a failover the sequencer looks up
  the IDs that its memory does not cover, and demands had hidden that wait. Outcomes are now in the index, with the
  horizon, and the check passes.
- **A copy that is ahead is right for a key whose version is not after the snapshot.** Speculation relied on that. The
  rows of a bulk load have the version of their staging, and become visible later, so the shortcut is gone. A copy that is
  ahead is read again, unless all parts of the read agree on its batch.
- **A cluster without shards needs no index.** Beside a dedicated log, a store has every shard but gets a batch one hop
  after the answer to its barrier. The rule is now whether the store has a replica of the log.
- **Unpaced storage would help second reads in a store with every shard.** For `market` beside a dedicated log and
  without relays it had a p50 of 64, 71 and 59 ms, against 63, 62 and 59 with pacing. With one relay they had 45, 43 and
  43 against 45, 52 and 41. Storage stays paced there.
- **A planted read at an uncommitted version would be found as a wrong row.** Raising every head's version produced no
  such failure in 120 seeds. Raising one in 16, beside an uncommitted record, is found by the second seed.

## Not tried

- **Larger chunks for storage.** They stay at 10 ms. With 24 stores that is 800 chunks per second and log replica, beside
  6,000 probes. Each read that must wait for its copy would wait longer, and a scan costs a search per batch of lag.
- **Several partitions at a high rate.** The leader's input grows by the writes of the other partitions.
- **Followers that answer queries.** They [came later](any-majority.md).
