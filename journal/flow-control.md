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
| Ping time less the kernel's round trip, as the queue of a link | Not built. Behind a proxy, the distance would count as a queue. A full link shows only as `unreported`. |

## Decisions

- **A delay counts only while its queue has a backlog.** Blocks, batches and appends to PostgreSQL wait to collect work,
  and that wait follows the disk's latency. `QueueMeter` counts a wait only for as long as every departure has left work
  behind, which also filters bursts.
- **The best copy and the median store.** Narrowing all windows for one cold store refuses the hits to spare the misses.
  That store's queue is bounded by the timeouts of its reads instead.
- **Only an answer moves a window,** and a delay counts only up to the node's own latency. So a failover, in which
  nothing is answered, refuses nothing, and a sequencer's backlog does not limit a node that only reads.
- **Arrival order until the first refusal.** Newest first makes the oldest waiter of a stall wait for the whole backlog.
  The cost is that the first 4 s at twice the capacity have latencies of up to 2 s.
- **A report is written when a request arrives,** and only if it has changed. It shares the answer's packet, so it costs
  no system call, and an idle or paused node gets none.

## The model

`internal/flow/model_test.go` is a discrete-event simulation with up to 400 nodes and 12 stores, which runs the production
window, backlog, meter and encoding. It has no conflicts, no batching and no cost for a waiting call.
`go test ./internal/flow -run LoadCases -v` prints every half second of each case.

| Case | Result |
|---|---|
| 400 nodes at 60,000 tx/s: five times the latency, a round trip of 100 ms, a stall of 1 s, one cold store, one store short of CPU, or two thirds of the needed capacity for 3 s | None refused |
| Twice the capacity of the sequencer, with 1 to 100 nodes | Every second at 90% of the peak or more; normal 1 s after the end |
| Twice the capacity of the disks or of the links, or with a round trip of 100 ms | No timeout, and above 75% of the peak on average, but the windows oscillate, because the queue needs 0.5 s or more to show |

The smallest window is the limit of the delay: 400 nodes keep 6,400 requests in flight, which was 230 ms at a capacity of
30,000 tx/s.

## What failed

| Version | Result |
|---|---|
| Narrowing from the current limit, at a speed inverse to the latency | With a round trip of 100 ms, the first overshoot took 5 s to drain. A delay is the result of the use at which the answered requests were sent, so the goal is now derived from that. |
| Growth that accelerates without a limit while no delay is above its target | With the disks saturated, the window opened and admitted the whole backlog: 54,000 tx/s for a capacity of 12,000. It now at most doubles per feedback time, and slows as a delay nears its target. |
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

**Open: latency in an overload of the nodes' CPU.** Side by side on a busy machine, with 40 nodes on 6 shared cores and
90,000 tx/s offered, the final version committed 22,000 to 36,000 per second against 14,000 to 28,000. But a read and a
commit together took 296 ms instead of 137, and 19% conflicted instead of 8%. Each node kept about 480 requests in flight.
The probe cannot see the kernel's run queue, and Go takes a goroutine from its global queue after every 61 others, so it
may also miss most of a local queue of 256. Passing the probe through the local queue as well made no measurable
difference in two pairs of runs, while the host withheld 12 to 20% of the CPU.
