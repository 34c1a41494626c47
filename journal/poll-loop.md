# A paced poll loop for the connections of nodes

## Problem

At 60,000 tx/s on 400 nodes the stores and the sequencer used 12.4 of their 16 cores, and the median
was 10 to 12 ms against 2.7 ms when idle. `/proc/*/schedstat` showed 21,000 to 26,000 thread wake-ups
per second in each store, and 1.7 to 1.9 threads per store waiting in a run queue. Each packet of a
node woke a thread, was read with two system calls, and a read then passed through three more
goroutine switches.

## Design

A connection that registers, which only a node's home link does, leaves the Go runtime's poller for
an epoll instance that one goroutine serves. While fewer than 8,000 frames per second arrive, each
packet starts a round at once. Above that, a round starts every 250 µs and no packet wakes anything.
The small reads of a round share one worker, one barrier and one backend call.

- Leaving the socket in the runtime's poller would have kept the wake-ups, so the descriptor is
  duplicated and the original closed.
- TLS needed no path of its own, contrary to the guess in [wake-ups.md](wake-ups.md): `crypto/tls` resumes
  after a temporary error. The frame reader had to become resumable.
- A read whose reply might have to wait for its node, because it is large or the node has a backlog,
  takes the old per-connection queue.
- The sequencer's connections keep their own goroutines, because pacing would add 125 µs to each hop.

## Method

Whole runs on this VM differ by 30% from minute to minute. So most options below were switched once
per second within one run, through a shared mapping in an experimental build, and compared by the
median of their seconds. That resolves about 10% of latency and 0.3 cores.

## Each change by itself

400 nodes at 60,000 tx/s unless stated.

| Change | Result | Kept |
|---|---|---|
| The loop, with shared reads | `097b4c8` and its parent, three runs each in turn on a separate VM: stores 171 (170 to 175) to 156 (150 to 156) µs per transaction; p99 78, 40 and 21 to 29, 21 and 19 ms, which mostly followed the host | Yes |
| Rounds every 1 µs, 250 µs, 500 µs | Stores and sequencer 11.7, 10.4, 10.6 cores; p50 10.9, 11.3, 11.3 ms | 250 µs |
| One thread applies a batch of up to 1,023 writes, unless storage has a backlog | 80,000 tx/s: p50 13.6 to 12.9 ms, 12.1 to 11.9 cores. Within the noise, but the same sign in three runs. | Yes |
| GOMAXPROCS 4, 6, 10 per store | p50 10.5, 11.3, 9.7 ms | No change |
| 1, 3, 6 blocks of entries in flight per store | p50 12.2, 11.3, 11.7 ms | No change |
| 1, 2, 5 batches in flight | p50 11.0, 11.3, 10.5 ms | No change |
| 2 goroutines for verdicts instead of 8 | p50 7.5 ms, with 7.5 to 10.1 for the rest of that run | No change |
| Nodes avoid the store leader | 80,000 tx/s: p50 12.5 against 12.6 to 12.9 ms | No |
| Profile-guided optimization | 100,000 tx/s, two runs each: 259 and 251 µs per transaction without, 256 and 250 with. A clean build took 4.7 CPU minutes. | No |
| Idle-priority spinners on every core, as a diagnosis | p50 15.0 against 11.3 ms, so halted vCPUs are not the cause | No |
| First conflict retry after up to 10 ms instead of at once | 80,000 tx/s: p99 30.8 to 41.7 ms | No, it stays immediate |

The wrong guess was that some window or thread count was mistuned. None mattered, because the
system regulates itself: at 20,000 tx/s the stores already use 7.3 cores, against 10 at 60,000. About
6 cores are the fixed cost of 5,000 log records, 1,000 batches and 8,000 barriers per second, and when
CPU gets scarce these grow larger and rarer. A wider window only buys more of them.

## Where the time goes

Timestamps of 1 in 256 commits and 1 in 100 reads across all processes, at 60,000 tx/s, with this change and the
[early drain](early-drain.md). Means in µs:

| Read | | Commit | |
|---|---|---|---|
| Node to store, with the wait for a round | 390 | Node to store | 410 |
| To a worker | 160 | Wait for a block, and forward it | 840 |
| Barrier | 580 | Summarize, and to the sequencer | 760 |
| Wait for storage to apply | 300 | Wait for a batch, and resolve | 990 |
| Read the group | 150 | Sync the batch on a quorum | 2,150 |
| Store to node | 220 | Sequencer to node | 930 |
| Sum | 1,800 | Sum | 6,070 |

## Roofline

At 100,000 tx/s on 400 nodes a transaction costs 250 to 260 µs of CPU: 135 in its node, 106 in the
three stores, 18 in the sequencer and the standby. It sends 4.5 packets and 6.3 kB, and writes 2.9 kB
of log. One raw round trip between sleeping processes was measured at 210 µs or more on this kind
of VM, and a transaction has two. With 16 nodes it costs 165 to 175 µs and 1 to 2 packets, so 32 cores
allow 190,000 tx/s at 100% utilization.

## Not done

- Skipping a node's last `recvfrom`, about 2% of its CPU. With edge-triggered polling, a FIN that
  arrives together with data would be missed.
- With 16 nodes at 150,000 tx/s, a read waits 4 to 8 ms for storage to apply the last batch. Decoding
  the next batch on a second goroutine would take about a fifth off the serial part.

## Reads with a version stay in the same groups

A group waits for one freshness barrier if any of its reads needs it, so the dependent reads of `market` wait for the
barriers of other transactions. Giving reads with a version their own groups was tried and dropped. Three alternating
runs of 8 s, 400 nodes, 60,000 tx/s; the second row also had [fair retries](fair-retries.md):

| Groups | p50 ms | p99 ms | Mean read ms | CPU µs per transaction |
|---|---|---|---|---|
| Shared | 26.0, 18.3, 14.1 | 72, 43, 33 | 5.7, 4.1, 3.1 | 406, 424, 408 |
| Separate | 16.1, 18.2, 11.2 | 48, 54, 28 | 3.1, 3.5, 2.1 | 432, 442, 422 |

Reads are faster, but replies share fewer writes, and with the cores 80% busy p99 did not clearly move. It may pay
where the barrier crosses a real network. The rest of the profile is flat: system calls are 30% of both nodes and
stores, for four round trips per transaction.
