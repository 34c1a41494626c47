# Flow control by queueing delays

## The problem

The [previous window](congestion.md) narrowed on any answer above 50 ms, with three exceptions that guessed whether load
was the cause. Against servers of unlimited capacity, one node of 400 refused 3% of its transactions at a latency of
110 ms and 25% at 140 ms. On networked VMs the latency rises that far for seconds whenever a store restarts, so
hundreds of thousands of transactions were refused with a third of the CPU idle.

## Options

| Option | Assessment |
|---|---|
| More exceptions for latency | Not built. A slow network and a queue look the same to a node. |
| A rate per node from one ratekeeper | Not built. A rate is not self-clocking, so it fills a queue for as long as its reports are late, and it needs an owner and each node's demand. |
| A window per node, moved by the delays that the resources report | Kept. |
| Ping time less the kernel's round trip, as the queue of a link | Not built. Behind a proxy, the distance would count as a queue. |
| Ping time above the connection's shortest | Kept. It covers both directions and stores of any version. A node pings only while its latency is 75 ms above that shortest time. A route that becomes more than 150 ms longer counts as a queue until the node reconnects. |

## Decisions

- **A delay counts only while its queue has a backlog.** Blocks, batches and appends to PostgreSQL wait to collect work,
  and that wait follows the disk's latency. `QueueMeter` counts a wait only for as long as every departure has left work
  behind, which also filters bursts.
- **The best copy and the median store.** Narrowing all windows for one cold store refuses the hits to spare the misses.
  That store's queue is bounded by the timeouts of its reads instead.
- **Only an answer moves a window,** and a delay counts only up to the node's own latency. So a failover, in which
  nothing is answered, refuses nothing, and a sequencer's backlog does not limit a node that only reads.
- **Arrival order when capacity falls, newest first when demand rises.** Newest first makes the oldest waiter of a stall
  wait for the whole backlog: used always, it refuses in the model's 3 s at two thirds of the needed capacity. Arrival
  order until the first refusal gave the first 4 s at twice the capacity latencies of up to 2 s. The cost of the
  distinction is that a surge to twice the capacity is refused from its third second instead of its fifth.
- **`RunTransaction` waits before it calls its function.** See [the cost of a waiter](#the-cost-of-a-waiter).
- **One timeout narrows the window only if nothing was answered meanwhile.** Otherwise it takes 16 late answers in a row,
  because the reads of one cold store time out too.
- **A report is written when a request arrives,** and only if it has changed. It shares the answer's packet, so it costs
  no system call, and an idle or paused node gets none.

## The model

`internal/flow/model_test.go` is a discrete-event simulation with up to 400 nodes and 12 stores, which runs the production
window, backlog, meter and encoding. It has no conflicts, no batching and no cost for a waiting call.
`go test ./internal/flow -run LoadCases -v` prints every half second of each case.

| Case | Result |
|---|---|
| 400 nodes at 60,000 tx/s: five times the latency, a round trip of 100 ms, a stall of 1 s, one cold store, one store short of CPU, or two thirds of the needed capacity for 3 s | None refused |
| Twice the capacity of the sequencer, with 1 to 100 nodes | Every second at 90% of the peak or more; p90 under 200 ms from the second second; normal 1 s after the end |
| Twice the capacity of the links, or with a round trip of 100 ms | The same, but p90 is up to 0.5 and 1.1 s |
| Twice the capacity of the disks | Every second at 90% or more, p90 up to 1.2 s, and normal only after 2.5 s |

The last three cases oscillated at first. This is the worst second as a share of the capacity:

| Version, each on top of the previous one | Round trip of 100 ms | Disks | Links |
|---|---|---|---|
| One step to the goal, with the latency of all requests | 58% | 54% | 53% |
| A queue counts only for the stage that waits in it | 83% | 70% | |
| Steps that shrink with the latency | 99% | 89% | |
| The limit moves more slowly by half the latency | 98% | 89 to 93% in five seeds | |
| Pings | | | 94 to 96% |
| The use stops growing before the misses reach their target | | 92 to 94% | |

Without the stages, the third version had 78% for the disks. Slower growth gained nothing. Moving more slowly by twice the
latency gave the disks 91 to 95% without the last step, but two other cases then missed their latency. That last step for
`link` too slowed the jump to a round trip of 100 ms. The price of small steps is that a queue of 0.5 s drains in about 8 s.

The smallest window is the limit of the delay: 400 nodes keep 6,400 requests in flight, which was 230 ms at a capacity of
30,000 tx/s.

## What failed

| Version | Result |
|---|---|
| Narrowing from the current limit, at a speed inverse to the latency | With a round trip of 100 ms, the first overshoot took 5 s to drain. A delay is the result of the use at which the answered requests were sent, so the goal is now derived from that. |
| Growth that accelerates without a limit while no delay is above its target | With the disks saturated, the window opened and admitted the whole backlog: 54,000 tx/s for a capacity of 12,000. It now at most doubles per feedback time, and slows as a delay nears its target. |
| A surge by the ratio of two mean rates | At 150 tx/s per node, chance began surges, and three cases without an overload had 2,800 to 7,500 refusals. A cumulative sum of the excess needs 32 requests. |
| A target of 250 ms for misses | A login storm above the disks' rate delayed the hits: p70 87 ms instead of under 80. |
| A target of 25 ms for one wait in the node's run queue | A request waits three times. In a saturated process each read took 65 ms, a `guild` transaction 200 ms, and 7% conflicted. Beside that version on a busy machine, 5 ms gave 21 ms per request instead of 44, and 25% more commits. |

## The collapse of `guild` in one process

With 16 nodes in one process at 60,000 tx/s, the scarce resource is that process's CPU, not the cluster. It needs 95 to
130 µs per transaction on its 10 threads. When the host withheld 2 to 6% of the CPU, a backlog formed, the cost rose to
156 to 187 µs, and the rate stayed at 46,000 to 52,000, in both releases. Every wait named `node_cpu`. Conflicts rose from
under 1% to as much as 7%; the rest of the cost is presumably goroutines with cold stacks. The generator had a part
too: it dropped arrivals above 32,768 in flight per process, which is half a second of this load.

## Figures

A VM of 32 cores, alternated with `b5e2587`, one value per run. These runs had the first target for `node_cpu`.

| Case | `b5e2587` | Queueing delays |
|---|---|---|
| CPU that the host withheld | 5.5, 0.7, 0.1% | 2.1, 0.1, 0.1% |
| `guild` from one process, p99 | Failed, 25, 18 ms | Failed, 15, 14 ms |
| `trade` from 16 nodes, 260,000 tx/s offered for 15 s: worst second | 1,000, 46,000, 73,000 | 60,000, 94,000, 136,000 |
| The same, best second | 65,000, 97,000, 134,000 | 109,000, 149,000, 171,000 |

The hosts' noise favoured the second column, so these runs show no more than that it is not worse.

## Nodes that lack CPU

With 40 nodes on 6 shared cores and 90,000 tx/s offered, a read and a commit once took 296 ms instead of the 137 of
`b5e2587`. The signal was a goroutine that yields, which Go runs after at most 61 others and so mostly within one time slice
of the kernel. Now each caller measures the time from the receipt of its answer to its resumption. `/sched/latencies` and
`schedstat` were not built: the first samples all goroutines of the program, and the second is per thread and only on Linux.

That case, one run of 7 or 8 s per value, while the host withheld 3 to 17% of the CPU:

| Signal | Read and commit, ms | Conflicts | Committed per second |
|---|---|---|---|
| `b5e2587` | 120, 129 | 6.5, 6.3% | 68,000, 70,000 |
| The yielding goroutine | 146 | 8.1% | 66,000 |
| Wakeups, lowest mean of three intervals | 175 | 12.7% | 77,000 |
| Their median | 136 | 10.1% | 68,000 |
| The same, without small steps for `node_cpu` (kept) | 117 | 8.2% | 58,000, with 11% withheld |
| Their mean, with and without small steps | 123, 132 | 9.8, 9.4% | 74,000, 58,000 |
| Median, with a quarter of the tolerance for small windows | 120 | 9.5% | 76,000 |

The conflicts of the first two rows leave out the attempts that were refused. All rows from the third on include the
cheaper waiter. No setting went far below 120 ms: a node then does a round of its work within one time slice, and waits for
the other nodes. So the latency is that of `b5e2587` again, but **conflicts are still higher**.

## The cost of a waiter

An overload of twice the capacity keeps 2 to 4 s of arrivals waiting. A waiter inside its first read had a grown stack, 4 KiB
of arena and copies of its keys. The first touch of that memory and the scans of those stacks took most of the CPU at the
onset. Each pair ran side by side: 14 nodes on 2 cores, 8,000 and then 48,000 tx/s for 12 s, while the host withheld about
15% of the machine.

| Change, each on top of the previous one | Commits in the overload, per second | Read and commit, ms |
|---|---|---|
| `b5e2587` | 3,000 to 13,000 | 297 |
| Queueing delays | 3,000 to 16,000 | 258 |
| `RunTransaction` waits before it calls its function | 8,000 to 23,000; 18,000 or more from the fourth second in most runs | 128 to 157 |
| Wakeups as the signal | The same | 111, 114 |
| One goroutine yields and flushes, instead of each sender | 5% more in one pair | 107, 108 |

Afterwards the wait and the refusal were 7% of a node's profile at twice the capacity, and the workload's choice of keys
another 7%. `guild` from 16 nodes in one process on 2 cores, at three times 12,000 tx/s, committed 8,000 to 18,000 per second
instead of 2,000 to 14,000. The host was too noisy to repeat its collapse at 60,000 tx/s.

Refusing before 2 s would need less memory, but callers that retry at once would then take the CPU. It was not built.

**Open: the p99 of admitted transactions is 0.4 to 2 s** where the nodes' CPU is the limit. An arrival waits up to 0.4 s in
Go's run queue before it reaches admission, and each conflict adds 120 ms.

With 100 nodes on 4 cores, and 14,000 and then 63,000 tx/s for 10 s, one run each:

| | Commits per second | Read and commit, ms | Given up | Errors | Normal again after |
|---|---|---|---|---|---|
| The yielding goroutine, and a wait in the first read | 10,000 to 26,000 | 416 | 2,180 | 103 | 3 s |
| All of the above | 28,000 to 40,000 | 136 | 271 | 0 | 2 s |

Those errors were `no answer within 4.9s`, from admitted calls in nodes that lacked CPU. The report of an earlier run with
6,561 errors is lost; another report of that time has 376 with the same text.

**Open:** 400 nodes with 260,000 tx/s offered committed 24,000 to 106,000 per second, with 32% conflicts, 197,000 transactions
given up and a recovery of 6 s. That one run still had the lowest mean of the wakeups as its signal. Retries pass the
window, and a small window tolerates a long wait for the CPU; a lower `cpuShareBytes` is the next thing to try.

## Clients of an overloaded node

A call that `seqkv node` refuses has been read, decoded and given a goroutine. Its profile in an overload is flat, so no
single cost can be removed. 12 clients offered a node on one core 28,000 tx/s through `Dial`, or 16,000 through gRPC, for
10 s. Each value is the mean of one run, beside another version, on a host that withheld 1 to 16% of the machine.

| Version | `Dial`, commits per second | gRPC |
|---|---|---|
| The yielding goroutine as the node's signal | 4,000 to 12,500 | |
| Wakeups as the signal, which narrows the window more | 5,100 to 10,000; 0 to 20% less in each of four pairs | 900 to 1,400 |
| At most 32 first reads in flight per client | 11,000 to 18,000 | |
| The admission window in each client, narrowed by refusals (kept) | 10,200, against 5,100 for the second row | 5,700 |

The fixed limit keeps the node's queue shortest, but caps a client at 320 tx/s for a round trip of 100 ms. A client's window
that also narrowed on late answers had 13,000 to 14,000 and 7,400, but refused 17 of 4,000 reads from a node with a latency of 700 ms and spare capacity.

**Open:** the other client libraries, stock gRPC clients and RESP clients have no window, so their overload still takes most of
a node's CPU. The gRPC column is the Go client over a stock connection.

## The wait for the kernel

A trace of one window showed why 400 nodes collapsed. With 25 nodes per core, a request took 80 ms, of which callers waited
1 to 4 ms. The rest passed in the socket while the process waited for a core, so the window stayed at 60 to 150 requests.
Conflicts rose with the latency, and their retries pass the window.

| Option | Assessment |
|---|---|
| Receive timestamps of the socket | Not built. TCP reports the newest segment of a read, not the oldest. |
| `schedstat` | Not built. It is per thread, and only on Linux. |
| The lateness of a timer, set only while the node is slow | Kept. |

250 nodes on 10 cores and the stores on 10 more, 1,250,000 players, 37,000 and then 148,000 tx/s for 10 s. One run per row,
while other work loaded the machine's other 12 cores. "Share" is `cpuShareBytes` in requests, and "wait" is `maxOverloadWait`.

| Weight of the timer | Share | Wait, ms | Commits per second, thousands | Admitted p99, ms | Conflicts | Given up |
|---|---|---|---|---|---|---|
| 0 (before) | 128 | 500 | 71 to 105 | 1,974 | 11.3% | 4,093 |
| 0 | 128 | 50 | 74 to 100 | 1,919 | 10.1% | 3,459 |
| 2 | 128 | 100 | 42 to 85 | 1,231 | 6.7% | 1,498 |
| 2 | 32 | 100 | 80 to 94 | 684 | 5.8% | 1,183 |
| 2 | 8 | 50 | 77 to 94; 69 to 83 | 700; 603 | 5.0; 3.8% | 837; 461 |
| 3 (kept) | 64 | 100 | 76 to 93 | 650 | 5.1% | 813 |
| 4, with a least window of 8 | 8 | 50 | 70 to 83 | 501 | 2.9% | 220 |

The shorter wait alone gains only after the first seconds: the p99 of a second fell from about 1.6 to 1.0 s. A lower latency
costs throughput, because a node handles fewer requests per wake-up. A share of 8 would also limit a node to 16 requests
whenever its program's other work takes the CPU.

With 10 nodes, the noise exceeded any difference. Two runs before committed 130,000 and 80,000 tx/s with an admitted p99 of
1,419 and 428 ms. Three runs after committed 105,000, 105,000 and 85,000, with 268, 525 and 432 ms. A program that took a quarter
of the CPU at 45,000 tx/s caused no failure in either version, and a p99 of 45 ms before and 71 ms after, in one run each.

**The goal of 200 ms is missed, and the cause is the garbage collector.** An overloaded node holds 600 callers for the 2 s before
their refusal. A collection then needs about 10 ms of CPU, which takes 320 to 450 ms on a twenty-fifth of a core. It happens every
3.3 s, so it delays far more than 1% of the transactions, whatever the window. Without the waiters a collection takes 2.5 ms of CPU.
An earlier refusal would remove them only for callers that do not retry.

## The table of targets

`scripts/bench-flow-control.sh ./seqkv ROW` on a VM of 32 cores with no other work, one value per run. The first run of most rows had
`4d45901`, the floods `47bfc8e` or later. The host withheld up to 4% of the CPU, and once 10%. All answer checks passed. Misses are bold.

| Row | Result |
|---|---|
| `round-trip-nodes`, `round-trip-all`, at 10,000 tx/s | None refused in five runs each; 5 to 14 and 170 to 223 given up after conflicts. At 60,000 tx/s a long round trip between stores [is refused](health.md#a-leader-whose-packets-are-delayed). |
| `guild-400`, after the [fix of retries](fair-retries.md#what-went-wrong) | None failed; p99 22, 23, 26, 21, 16 ms |
| `guild-1` | None failed; p99 9.3, 13, 13, 11, 15 ms |
| `cpu-hog` | None failed; p99 25, 37, 35, 32, 67 ms; normal at its end |
| `bursts` | p99 in the bursts 14, 19, 27, 12, 27 ms |
| `store-slow` | p99 after 5 s, against that before: 1.17, 1.17, **2.5**, 0.9, 1.1 |
| `store-starved` | [**3.3**, 1.1, 0.8](slow-machines.md#a-store-that-loses-its-cpu), and up to 586 ms in the first seconds |
| `store-cold` | **1.25**, and **1.27** right after its start, in one run |
| The same three, sharded | Under 1 in one run each, but their reference was still slow from the bulk load: 57, 36 and 49 ms |
| `flood-4k`; sharded | p99 55, 19, 47, 19, 23 ms; 61, 35, 37, 51, 49 ms |
| `flood-30k`; sharded | **196, 151, 106, 112, 169**; **223, 263, 163, 338, 191** ms |
| `flood-4m`; sharded | 29, **551, 126, 106, 654**, and after [a fix](health.md#a-trailing-disk-is-not-a-fault) **108**, 90, 97; **803, 217, 214, 220, 168** ms |
| Epoch changes in those 30 floods | None |
| No fault for 600 s, as five clusters at once with 40 nodes and 500 to 20,000 tx/s | No leader or epoch changed |

The floods write 0.7 to 1.3 GB/s to one disk. The logs' writers are then 90 to 96% busy and most cores are idle, so a small transaction
waits for syncs that any other write, presumably a checkpoint's, prolongs. The rows with limited links were not repeated.

Twice the capacity for 30 s was run once per row, because every row **misses** the p99 of 200 ms and the 90% of the peak.
[The cause](#the-wait-for-the-kernel) is that the load's own processes have no CPU left. None collapsed, and no epoch changed.

| Transport | Worst, median and best second, thousands | Admitted p99, ms | p99 under 50 ms again after, s | Errors |
|---|---|---|---|---|
| Embedded | 111, 134, 162 | 1,612 | 1 | 0 |
| With retries | 120, 150, 177 | 1,659 | 3 | 0 |
| `Dial` | 72, 88, 98 | 1,632 | 1, but 50 ms in the sixth second | 0 |
| With retries | 52, 70, 87 | 2,245 | 4 | 895 |
| RESP | 58, 66, 79 | 1,449 | Not within 6 | 57 |
| With retries | 20, 64, 73 | 2,019 | 5 | 392 |
| gRPC | 22, 39, 59 | 1,294 | 1 | 0 |
| With retries | 61, 69, 87 | 1,592 | 3 | 0 |

### Refusals on the network transports while the host withholds CPU

`seqkv bench --nodes 400 --transport T --rate R --duration 10s`, alternated, with `dial` and `resp` at 45,000 tx/s and `grpc` at 30,000.
Each value is p99 in ms, the refusals, and the share of the CPU that the host withheld.

| Transport | `b5e2587` | Queueing delays |
|---|---|---|
| `dial` | 21, 0, 0.1%; 128, 0, 4.8%; 43, 0, 1.3% | 19, 0, 0.1%; 184, **1,138**, 12.5%; 119, **292**, 6.1% |
| `resp` | 144, 0, 13.6%; 66, 0, 3.5%; 80, 0, 2.8% | 93, 0, 5.8%; 140, **154**, 7.9%; 163, 0, 9.4% |
| `grpc` | 38, 0, 0.1%; 77, 0, 9.9%; 66, 0, 1.6% | 124, **371**, 8.0%; 86, 0, 1.1%; 62, 0, 3.8% |

CPU per transaction is the same within the noise, and the latency follows the host. But the new code refused in four of the six runs with over 5% withheld,
and `b5e2587` in neither of its two. Each run's refusals fall within about one second, and name `node_cpu`. An unchecked guess: the arrivals that
follow a stall of the host count as a surge, so the newest are admitted first, and the oldest wait for 2 s although the backlog would drain.

The guess was right about the surge, and wrong about the 2 s: `seqkv node` refuses after 400 ms. To reproduce it, one real-time thread per core took
that core in bursts of exponentially distributed length, at 1.9 times the mean share for 2 s of every 5. The `dial` run had 1,000,000 players, and
each node logged every adjustment. Every first refusal in eight traced runs followed a surge, although the offered rate was constant. The traces and the code show three causes:

- The usual rate was a mean since the start of the process, which had been idle for its first 9 s.
- An excess of 25 ms of admissions began a surge, and a node that has waited for a core receives more than that at once.
- `node_cpu` narrows the window for a delay that the node's load does not cause.

Refusals of about 450,000, one value per run. The runs of a column alternated, except those with a threshold of 200 ms. Other tests used up to
four cores during the first column, so its later runs may have had less interference.

| Version | 12% in bursts of 5 ms | 14%, 5 ms | 18%, 8 ms |
|---|---|---|---|
| `b5e2587` | 0, 487 | | 53, 3,900, 3,086 |
| Before | 246, 2,119 | 0, 0, 0 | 7,026, 0, 6,097 |
| The timer's lateness counts only in a surge or an overload | 1,301, 3,128 | | |
| A quarter of the delay counts outside those | 363, 0 | | |
| Discount: outside those, half of the oldest waiter's wait is subtracted from the delay | 0, 1,437 | | |
| Usual rate since the first arrival, and a threshold of 200 ms | 0, 0, 0 | | |
| That and the discount | 0, 0, 0 | | |
| **Usual rate since the first arrival, and a threshold of 75 ms (kept)** | | 0, 0, 0 | 1,523, 0, 6,320 |
| That and the discount (`dcf67a9`) | | 0, 0, 0 | 1,762, 2,490, 0 |

The counts are too noisy to show a gain, and the two kept changes were not measured apart. The traces show more: with them, one of four first
refusals followed a surge, and the others a wait of 400 ms in arrival order. At 18%, `b5e2587` refuses as much. A threshold of 100 ms or
more misses the model's latency at the start of an overload of the disks.

The discount was removed, because it harms an overload. Presumably the windows of `Dial` clients hide a real surge from their node. `overload-dial`, alternated:

| Version | Median second, thousands | Admitted p99, ms | Given up | Timeouts |
|---|---|---|---|---|
| Before | 89, 85, 76 | 1,516, 1,488, 1,565 | 875, 549, 482 | 0, 0, 0 |
| Kept | 82, 80 | 1,854, 1,605 | 925, 622 | 0, 0 |
| With the discount | 77, 79, 74 | 2,357, 1,998, 2,198 | 2,992, 2,943, 3,724 | 2,675, 12, 1,724 |

Other overload rows ran once, and only with the discount. Their admitted p99 and errors were: embedded 1,143 ms and 0 (954 ms before), with retries 1,002 and 0;
`Dial` with retries 2,365 and 539; RESP 1,952 and 2, with retries 4,127 and 2,840; gRPC 1,546 and 0.

One early request still makes later idle time count toward the usual rate. The third cause is **open**. A `Dial` client could repeat a refused first read instead of sleeping for the rest of its 2 s, which was not built.
With the kept version, one run each of `guild-400`, `guild-1`, `cpu-hog` and `bursts` had no failure, and a p99 of 35, 17, 76 and 26 ms.

### A round trip of 100 ms between stores at full load

`BENCH_FLAGS="--rate 60000 --players 2000000"` with `round-trip-all`, one run each, with half of the CPU idle:

| Full blocks in flight per store | Committed per second | Refused | Most waits name |
|---|---|---|---|
| 8 | 38,000 | 220,249 | `log` |
| 32 | 56,000 | 50,011 | `sequencer` |

The next limit is thus at the sequencer, presumably its batches in flight. The 8 blocks [remain](health.md#a-leader-whose-packets-are-delayed). A window that
follows the shortest commit time since the leader was elected would not grow with its own queue, and was not built.
