# Digests instead of a mesh of reports

All figures are model-run, from `scripts/bench-store-count.sh` with one shard per store. "Busy" is a 32-core machine that ran other tests at the same time.

## Problem

Every store sent ten reports per second to every other one, over three connections each. Before `seqkv init`, each also probed every address of `--peers` for a Raft group. 183 empty stores had 3,000 sockets and 18,000 packets per second each, and `init` failed. On one machine, 48 idle stores took 6.3 cores.

## Design

[Membership](../docs/internals/membership.md) has the rules. The choices:

| Question | Choice | Rejected, and why |
|---|---|---|
| Who collects the reports? | Every replica of partition 0, by itself | The leader alone is missing when status and recovery are needed most. Gossip detects a failure in log N rounds, and gives a safe stop no bound on the age of what it knows. |
| To how many replicas does a store report? | To all | With one, the death of a replica makes a third of the stores look dead until they have moved. |
| Who dials? | The subscriber, as in the mesh. So each pair has two sets of connections. | One shared connection saves an acknowledgment per exchange, about 12 of 100 packets. But the log's view would then no longer be the one that recovery, truncation and placement were tested with. |
| What does a digest carry? | Whole reports, once they differ significantly. An unknown field is significant. | A list of the fields that matter would silently omit the next one. A rotating refresh of the counters was unnecessary once status asked a log replica. |
| Small clusters | Up to nine stores keep the mesh, as the case in which everyone is a neighbor | Digests everywhere would change the detection times of every existing fault test, and gain under one core. `--relay-stores` lets tests use digests with five stores. |
| Who takes nodes? | A flag in the topology | "The first 24" keeps a lost store, and changes with each removal. The flag is also the gate for cluster version 6. |
| Links for reads | Open but silent in a relay, on demand elsewhere. Use starts the verification. | On demand everywhere, the first hedge to another copy would fail. A heartbeat on each is the mesh again. |
| `--peers` with 200 addresses | Two per second, and whoever dials in | A fixed first few may all be empty or gone. |

Only the holders of partitions act on exact counters: recovery compares applied batches, and truncation durable ones. They still hear every store directly. A process that has just become such a holder uses forwarded reports for one more second, but a restarted one does not. Otherwise a forced recovery could take all stores for live with old values of `client_version`.

A safe stop needs reports that are newer than its request. A forwarded report has no time, but it arrives in one frame with the report of a log replica, whose time then stands for it. The stop waits 150 ms longer for the pacing.

## What each step gained

200 idle stores, busy machine, one run each.

| Step | Cores | Packets per second and store |
|---|---|---|
| Digests, 24 relays, paced reports | Not steadily ready within a minute, at a load average above 300. Each change of readiness made all stores build a view and a routing table. | |
| Passes rest, a digest wakes no store without nodes, and tables follow a revision | 6.8 | 107 |
| The revision is computed after the leaders; slower polls without nodes; renewals of the lease wait for the next report; the forwarded part of a view is reused (measured together) | 4.2 | 99 |
| A phase per process; at most 128 sockets per measurement of loss | 3.8 | 99 |

## Against 97845f1

`6b9aa1c9` alternated with `97845f1` on a 32-vCPU VM that ran nothing else, with `WARMUP_SECONDS=5 MEASURED_SECONDS=6`. Its host was busy: during the three runs of about 70 s, the vCPUs waited for 780, 316 and 589 s with the old commit, and for 142, 649 and 60 s with the new one.

| Case | 97845f1 | 6b9aa1c9 |
|---|---|---|
| Idle | 48 stores: 7.4, 10.6, 7.4 cores; 1,418, 1,294, 1,416 packets per second and store | 200 stores: 4.1, 5.8, 3.1 cores; 90, 99, 91 packets; ready in 5.2, 6.1, 4.6 s |
| 6 stores at 8,000 tx/s: committed | **3,906**, 7,976, 7,719 (p50 137 ms) | 7,992, **2,796**, 8,091 |
| Store CPU per offered transaction, µs | 570, 957, 805 | 1,043, 561, 963 |
| 48 stores at 8,000 tx/s: committed | 7,939, 7,967, **4,287** | **4,114, 4,483, 4,352** |
| Store CPU per offered transaction, µs | 2,343, 2,605, 2,079 | 2,196, 1,975, 2,537 |

**The goal for 48 stores, 1.3 times the CPU of 6, is missed, and the new commit collapsed in every run.** Each collapse had 59 to 71% conflicts: with 20,000 players, a latency of a second makes most attempts conflict, and the retries keep it there. The withheld CPU explains the runs with 6 stores, but not the last one with 48, whose host was quiet. The commit has other changes than digests, above all to reads and to the delivery of entries.

With 300,000 players and `MEMORY=1GiB`, on a quieter host, `9ba8cecb` and `97845f1` both carried 8,000 tx/s in all three alternated runs:

| Stores | Store CPU per transaction, µs: 97845f1 | 9ba8cecb | p99 ms: 97845f1 | 9ba8cecb |
|---|---|---|---|---|
| 6 | 919, 979, 920 | 1,061, 1,099, 1,331 | 7.8, 7.5, 7.0 | 6.1, 6.3, 6.9 |
| 48 | 2,461, 2,406, 2,401 | 1,841, 2,342, 1,666 | 41, 29, 25 | 12, 14, 11 |

**The collapse is the leader's garbage collector.** With 20,000 players and 384 MiB per store it recurred on a quiet host in two runs of three, where `97845f1` only had a p99 of 61 to 492 ms. The barrier and the commit of a batch then took 30 to 280 ms around a sync of 0.8 ms, with a third of the machine idle. In three alternated pairs, background marking had 33 to 38% of the leader's CPU samples with 384 MiB, and the p50 rose to between 0.1 and 2 s. With 1 GiB and the same players it stayed at 5 ms. So the leader reaches its Go memory limit, sooner than in the release. Which of its new buffers fill it was not measured, and no test shows it yet. The first guess, the new queues of contended keys, was wrong.

In the table, the ratio of the medians fell from 2.6 to 1.7, partly because six stores cost more than before.

At 1,000 tx/s on five cores of the busy machine, 6 stores took 2,639 µs per transaction, 48 took 3,857, and 48 with `--relay-stores 6` took 3,594. The last two were near the limit of those cores. Of the 48 stores' CPU, the monitor had 5%, the streams of batches with their apply 23%, and Go's scheduler 22%. So the reports are no longer the cost. The leads are the chunk that each store gets every 10 ms however little it has, and 24 relays that each have too few transactions to share a packet.

## Wrong guesses

- **The revision looked as if noise defeated it.** The cause was a bug: it compared the leaders of the previous view with those of a view that had none yet, so every view counted as changed.
- **Ticks at multiples of the wall clock** share the wake-ups of one process, but also those of all processes. 200 reports then reached a log replica at once, the shortest round trip rose to 3 ms, idle stores gained penalties of up to 29%, and each penalty went to everyone. The monitor now has a phase from the store's name, and a log replica spreads its reports over five ticks.
- **The median for the penalty** was over all stores. With 176 of them serving no nodes, it was a read latency of zero, and any busy relay would have counted as slow. Stores are now compared within their role.
- **The sequencer** measured the loss of every socket of its process at each renewal. In a log replica of 200 stores that was 45 ms per second, on the goroutine that decides batches.
- **Under load, sorting the key samples** took 5% of the CPU of 48 stores, because each store sorts the same number however little it serves. Only the newest window is sorted now.

## What remains

- A store that is storage only learns the last batch every 250 ms, so it reports a lag below that as zero, and flow control hears of a larger one up to 600 ms late.
- Each idle store still gets ten heartbeats per second on its stream of batches, and a loaded one a chunk every 10 ms.
- A checkpoint, and each new topology, changes the report of every store, and each change goes to all. That is about 100 bytes per pair.
- A topology is sent whole. At 200 stores and 2 TB it has more than 1,024 shards.
