# The CPU of a game host, and the highest rate on one machine

All runs are model-run, on 2027-01-10. CPU is in µs per `trade`. The **small machine** is 8 cores of a busy VM, with
`--nodes 100 --node-cores 4 --rate 15000 --players 100000 --duration 5s`. The **emulated host** has 22 nodes, one relay and 3,300 tx/s
there, with `--dedicated-log` and delays of 0.5 to 1.5 ms.

## Where the time goes

Profiles of `76f7d6f6`, which has shared memory, on two real hosts with 22 nodes and 3,300 tx/s. The machine took 500 to 600 µs per
transaction, of which the nodes had 200, the relay 170 to 200, and the network's tunnel most of the rest.

| Node | Share | Relay | Share |
|---|---|---|---|
| Scheduler and epoll, for three wake-ups | 30% | Scheduler | 19% |
| The read and the commit in the library | 31% | Planning, awaiting and merging a read | 22% |
| Receiving replies and verdicts | 17% | Frames to the copies, the barrier and blocks | 18% |
| The benchmark's generator and workload | 16% | Receiving from the stores and from the nodes | 17% and 13% |
| Garbage collection | 3% | Waking the nodes | 8% |

A node sleeps for 97% of the time, so each wake-up runs on cold caches, and its profile is flat. The same code takes 112 to 115 µs at 300
tx/s per node. No single part is worth more than a tenth.

## Each change by itself

| Change | Result | Kept |
|---|---|---|
| [Shared memory](shared-memory.md) | Nodes 169 to 145, relay 74 to 71 | Yes |
| One grouper for reads, reused buffers for blocks, and no copy of a single shard's values | Small machine: relay 73, 70, 70 to 63, 72, 66, inside the noise. Over a network each read has its own call while fewer than 128 are in progress, which spares a cold one its second round trip. That was not timed. | Yes |
| Frames to a copy use the wait for the log, a read wakes once, and rounds are 800 µs | Emulated host: relay 179, 172, 178 to 170, 162, 170. The emulation has no such wait, because its log is as fast as its copies. Real hosts had 10 ms against 3, but no run of the same size since. With these changes and 3,900 tx/s, the relays of 32 other hosts took 110 to 160 µs, with a median of 139. | Yes |
| GOMAXPROCS 3, 2 and 1 for the relay | Emulated host: 271 and 278, 240 and 237, 181 and 185. One thread raised p50 from 13.5 to 14.1 ms, and was 60% busy. | The floor is now 2. One thread would saturate on a host that loses half of its CPU, unnoticed by a governor that reads CPU time. |
| A node reads its wake-ups only every 16th time | 1% and 5% of its CPU | No. It could miss the relay's exit. |
| No timer per request, as a bound | 7% and 5%, mostly the runtime's monitor thread | No. Those timers detect a paused relay. |
| Huge pages for a node's heap; no memory profile | 2% and 4%; 1% and 3% | No |
| `TCP_QUICKACK` off, for links that only receive | 0.305 bare acknowledgements per received packet, with and without | No |

The rows in percent ran as variants in one benchmark, each in a fifth of the nodes, twice.

The wrong guess was that frames were the relay's cost. In runs of `76f7d6f6`, the same hosts sent 2,400 to 3,500 and 1,000 to 2,200 frames per second
to the copies, and their relays took about 190 µs in both. The cost is per read and per wake-up
of the process. Not tried: receiving the stores' replies in the rounds of the poll loop, which would save about 4,000 wake-ups per second
for 0.8 ms of latency.

## Why relays had a worse p99 on one machine

`--relays 4` had had a p99 of 109, 27 and 102 ms at 60,000 tx/s. That did not recur after shared memory: on 32 vCPUs it was 28, 27 and 30 ms, with three
placements. Two effects were measured, and neither is proved to be the whole cause.

- **Relays preempted pinned nodes.** They ran on all cores at nice -10, and a node that the benchmark has pinned cannot move. On the small
  machine, arrivals began late by a median of 0.26, 0.17 and 0.21 ms, and by 0.08, 0.09 and 0.09 with the relay on the stores' cores, where it
  now runs. p99 did not follow: 24, 19, 27 against 28, 25, 36 ms, and 93, 33 against 35, 20 while the VM was busier. A real host pins nothing.
- **Each relay has its own unpaced rounds** where the round trip is under 0.5 ms. With 1, 4, 6 and 16 relays, p99 was 18, 28, 22 and 63 ms.

So one relay is the best choice for one machine.

## Against the release

Small machine, alternated, with the CPU of all processes:

| | CPU | p99 ms |
|---|---|---|
| `97845f1` | 408, 404, 397 | 50, 30, 26 |
| `--relays 0` | 412, 415, 411 | 51, 34, 27 |
| `--relays 1 --relay-procs 2` | 385, 343, 357 | 28, 33, 19 |

On 32 vCPUs, alternated, with `--nodes 400 --rate 90000,60000 --warmup 2s --duration 6s`. CPU is that of the machine at 60,000 tx/s.

| | CPU | Nodes, relay, stores in the median run | p99 ms at 60,000 | At 90,000 |
|---|---|---|---|---|
| `97845f1` | 380, 348, 344 | 180, none, 186 | 38, 15, 19 | 267, 45, 39 |
| `e904212b` with `--relays 1 --relay-procs 5` | 318, 316, 311 | 165, 58, 118 | 18, 22, 16 | 49, 33, 31 |

## 120,000 tx/s is not sustained

32 vCPUs, 400 nodes, 1,000,000 players, one run of 5 s per row. The first three are of `4824fa3f`, and the others of `41958e61`, on another VM.

| Flags | Offered | Committed | p50 ms | p99 ms | Nodes | Relays | Stores |
|---|---|---|---|---|---|---|---|
| `--relays 0`, the first run on its VM | 120,000 | 93,200 | 459 | failed | 169 | | 141 |
| `--relays 1 --relay-procs 6` | 120,000 | 120,000 | 38 | 134 | 115 | 25 | 80 |
| `--relays 6 --relay-procs 1` | 120,000 | 119,500 | 43 | 182 | 121 | 30 | 85 |
| `--relays 1 --relay-procs 5` | 100,000 | 99,800 | 24 | 75 | | | |
| The same | 120,000 | 101,000 | 424 | failed | 151 | 23 | 96 |
| `--relays 2 --relay-procs 3 --node-cores 17` | 100,000 | 100,300 | 23 | 71 | | | |

Other placements of 2 to 16 relays committed 90,000 to 119,600 of 120,000, with a p50 above 130 ms. In the best row the machine was 80% busy and the
nodes' cores 86%, and 0.1% of the transactions failed. p99 has held only up to about 70% busy, which needs 185 µs where that row has 220. Latency
also feeds back: at 100,000 tx/s the most popular of these players has 100 transactions per second, so above 10 ms they conflict in a chain. The
default of 4,000,000 players above that rate halves this, and was not run. Nor was a run of 60 s, which adds compactions.

## The network API at 60,000 tx/s

32 vCPUs, 400 clients, `4824fa3f`, one run of 5 s each. None was sustained.

| Transport | p50 ms | p99 ms | Clients | API nodes | Stores | Machine busy |
|---|---|---|---|---|---|---|
| `dial` | 13 | 55 | 183 | 116 | 118 | 77% |
| `resp` | 14 | 73 | 178 | 120 | 119 | 77% |
| `grpc`, with 10,700 failures | 47 | failed | 237 | 124 | 106 | 84% |

Nothing on this path has changed since [the last figures](network-api.md#result-of-these-changes): a `seqkv node` beside its stores uses no relay. Its
profile is flat, and its two writes to the client are a quarter of it. On the small machine, one thread per node saved 8 to 15 µs, and a relay
for all nodes cost 24 and saved 15 to 30. Neither lowered p99. A series of such settings on 32 vCPUs is void, because its host withheld 11 to 50% of the CPU.
grpc-go's client alone takes 14 of the 32 cores.

Shared memory for `Dial` would save a client beside its node about 30 µs, and the node about as much. It was not built, because the API port
serves clients that are not trusted.

### RESP against the release

Three runs at 60,000 tx/s had had a p99 of 1,983, 133 and 110 ms, against 124, 92 and 79 for `97845f1`, on a VM whose host withheld CPU.
That did not recur on a quiet one, with `340ed566`, alternated and with profiles on:

| | `97845f1` | New |
|---|---|---|
| p50 ms | 27.6, 13.9, 12.3 | 17.5, 14.2, 12.9 |
| p99 ms | 152, 82, 71 | 104, 80, 80 |
| CPU of the stores; of the API nodes | 118, 109, 110; 111, 123, 126 | 117, 119, 117; 116, 119, 122 |
| Batches | 7,805, 12,495, 12,183 | 14,337, 15,694, 15,687 |
| Most API nodes of 8 on one store | 3, 4, 6 | 4, 4, 5 |

The stores and the API nodes share 16 cores, which are 86 to 90% busy in both releases. A barrier takes 1 ms and a batch has a p99 of 6 to 11 ms,
so the tail is not in the log; at that utilization, any CPU that the host withholds becomes a queue. The stores take up to 9 µs more,
probably for a quarter more batches. The random placement of the API nodes does not explain the p99: the run with 6 on the leader was the best.

## One of each mechanism

- **Reads** had a group per round, and a pool of workers per connection for the rest. Now a connection only admits reads, and one grouper forms all groups.
- **Records for the log** were resent by a relay's proposer and by a sequencer's commit queue. Both are now routes of `store/resend`.
- **Links** were redialed by four loops, which are now `wire.Redialer`. Verdicts, Raft and membership still each keep their own set of links: a PostgreSQL gateway has only
  the first, and the three open and close them on different conditions.
