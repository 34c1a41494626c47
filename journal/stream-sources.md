# The source of the streams to storage

All runs are model-run, on 2027-01-10. [Sharding](../docs/internals/sharding.md#streams-to-storage) has the rules.

## Problem

After one [pause of the leader](failover-recovery.md#the-goals), four streams were opened 12 times in 0.6 s. On [200 stores](two-terabytes.md), 175 fell more than 1 s
behind after a handover. The metrics of that cluster, in periods of 10 s, show that the trouble comes with a second source:

| Period | MB sent by the three replicas | Timeouts of forwarders | Rounds for one store |
|---|---|---|---|
| Usual | 390, 0, 0 | 0 to 20 | 0 |
| After the handover, with 43% of the former leader's CPU withheld | 395, 0, 119 | 1,784 | 0 |
| The next | 373, 48, 227 | 2,267 | 808 |
| After a planned stop of the leader | 27 from the new leader, 382, 0 | 427 | 0 |
| After its return | 6, 138, 276 | 756 | 0 |
| After a killed leader | 111 from the new leader, 0, 413 | 2,112 | 0 |

A store on the faster source times out on its forwarders on the slower one, and then takes all its shards from the log.

## Causes

These follow from that table, the stores' logs and the code.

| Cause | Change |
|---|---|
| Each store chose by a single view, every 2 s and at each new plan. In an election only the paused leader reports itself as current. | A store keeps a source that works until one other has been ready and better for 4 s, or for 0.5 s if its own has become the leader. A new plan keeps it too. |
| For the 200 ms between the handover of the lease and that of the leadership, the new sequencer was neither the leader nor the standby, and so the best source. | The holder counts as the leader. |
| A former leader that had lost its role for lack of CPU was the best source. | A replica with less than 60% of another's sustained CPU share ranks after the standby. |
| With two replicas left, one lag of 200 ms sent all streams to the leader for 3 s. | A move to the leader waits the 4 s too. |
| A new source had not measured the rate yet, and so ended forwarding. Each store then closed all its streams twice more: that is the 12 for 4. A round of a backlog did the same. | A store forwards for 2 s after the last chunk that asks for it. |
| A new source began its rounds at the first stream that arrived. Each store behind that cost it a decode of all entries. | For 5 s, it makes such rounds once, for all shards, and keeps them. |

## Effect

Four cores of a busy machine, `e9828190` alternated with its parent, both with temporary counters:

```sh
seqkv bench --stores 15 --dedicated-log --relays 1 --nodes 4 --rate 1000 --players 20000 --store-delay 1ms --node-delay 1ms \
  --store-flag=--forward-rate=400KiB --event pause-store-leader,kill-store-leader,restart-store-leader --trials 2 --event-duration 1s
```

| In six changes of the leader, for 12 streams | Before | After |
|---|---|---|
| Streams opened | 183, 169, 104 | 49, 48, 61 |
| Of those, to another replica | 75, 83, 44 | 49, 48, 61 |
| Rounds of a backlog | 13, 1, 0 | 0, 0, 0 |
| Longest first attempt in a pause, ms | 1,056, 577, 485 | 541, 504, 504 |
| The same in a kill | 100, 198, 122 | 148, 131, 153 |

So the counts fell, and **this load shows no gain in latency.** The remaining moves come from the pace of the trials: the next fault follows within 4 s, and makes the
source the leader. The changes were not measured one by one.

## Rejected

| Option | Why |
|---|---|
| Avoid a replica with a penalty | The source always has the full penalty, from its own streams: its delay was 6 to 15 ms against 3. |
| Count a penalty only against a new source | A store that has left after one timeout would never return, so the streams would drift to the standby and the leader. |
| The source reports its number of streams, and all follow the majority | It needs a new field, and the fixed order gives the same agreement 4 s later. |
| Start the rounds again at the earliest stream | The streams that are ahead would wait, and would start them again in turn. |

The wrong guess was that a follower ends its streams during an election. It serves them for 300 ms without a leader, and an election takes about 50 ms.

## A killed store without a log

At 400 nodes and 60,000 tx/s on seven stores, one was ready 16 s after its start. In the next trial it was still unready when [the run](failover-recovery.md#the-last-runs) was ended, about 50 s later.
Its source made 30 to 50 rounds of 2 MiB per second for it, or about 100,000 transactions, so it gains only 0.6 s per second. That source is probably the limit: its CPU use was about 0.6 cores higher, and
for each round it reads and parses up to 2,048 batches, of which it sends about 80. The receiver was not profiled.

Two changes were tried on four cores of a busy machine, alternated with their parent. The store was down for 23 s, with `--workload documents --rate 4000 --players 3000 --stores 7 --dedicated-log`.

| | Unchanged | Batches read once (`f190946a`) | Also four rounds in parallel (`0a9bdbbd`) |
|---|---|---|---|
| Time with rounds of a backlog, s | 2.2, 2.0, 2.6 | 2.1, 1.9 | 1.7, 1.5 |
| Longest first attempt meanwhile, ms | 110, 140, 217 | 227, 206 | 207, **483**, with 8 failures |

The first shows no gain there, and the second delayed commits on cores that were already full. Both are reverted. Neither ran at the full load, where a round has fewer batches and
the source has idle cores, so that is the next measurement.

## Left

- Stores that are more than 5 s behind, as after a kill of all, still cost a decode each.
- A timeout of one forwarder still closes all streams of that store.
- A former leader keeps its low sustained share for 16 minutes, even if the shortage has ended. The standby's store serves the streams meanwhile.
