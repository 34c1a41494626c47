# Lanes for large messages

## Problem

One ordered stream per hop meant that everything waited behind a 4 MiB message: on the node's connection, on the
link to the queue leader, and in the Raft log, where 32 MiB per store could precede a lease renewal. At 300 Mbit/s
one such entry takes 112 ms per hop, and 224 ms to reach two followers. Priorities between whole messages therefore
cannot give a p99 of 100 ms. The message has to be split, in the log too.

`seqkv bench --nodes 6 --node-cores 0 --players 100000 --rate 2000 --link-mbit 300 --flood K`, on 8 cores of a
machine that was busy with other work, one run of 8 to 12 s each:

| Flood | Step | `trade` p50, p99 | Failed | Flood's goodput | Epoch changes |
|---|---|---|---|---|---|
| Commits | Before | Failed | 15,956 of 16,109 | 10.0 MB/s | 4 |
| | Slots, fragments and windows | 28, 78 ms | 0 | 10.5 MB/s | 0 |
| | No fallback resend of a waiting entry | 26, 68 ms and 33, 82 ms | 0 | 14.7 and 11.0 MB/s | 3 and 4 |
| | The lane's queue is not slowness | 27, 54 ms | 0 | 15.0 MB/s | 0 |
| | The same, sequencer on a node | 36, 63 ms | 0 | 15.4 MB/s | 0 |
| Scans | Before | 306, 771 ms | 23 | 97 MB/s; 53 of 238 timed out | 0 |
| | After | 37, 61 ms | 0 | 104 MB/s | 0 |

The limits are 18.75 MB/s for commits, because the leader sends each byte twice, and 112.5 MB/s for scans from three
stores. Both include what `trade` needs.

## Options

| Option | Why not |
|---|---|
| A second connection for large frames | TCP fills the bottleneck's queue, 200 ms here, and the small connection waits in it. It doubles the connections. |
| `TCP_NOTSENT_LOWAT` | It bounds unsent bytes only, not those in the network's queue, and does nothing for the log. An acknowledged window covers both. |
| A queue partition for large entries | Another Raft group and its syncs, with the same unpaced bytes on the link. Reads on the replica that is not in the quorum would wait for the whole entry. |
| A fixed window | 128 KiB suits 300 Mbit/s, and is 43 MB/s at a 3 ms round trip. |

None of these was built.

## Design

- **Slots before bytes.** 100 senders that share a link fairly all miss their 5 s. So a store admits two large
  messages at a time, and refuses the rest before they are sent. Messages of up to 512 KiB have their own 16 slots.
- **One window type** serves connections and the log. Its reference is the delay of a fragment that had none ahead of
  it, not the lowest delay ever: a log whose syncs take 10 ms for other reasons would otherwise starve the lane.
- **A read runs up to three times,** with limits of 32 KiB, 512 KiB and none. The request cannot tell: the scan of one
  player has the same row limit as one of 4 MiB. A 4 MiB scan wastes 13% that way.
- **Fragments in the log** carry their term. A leader that loses and regains its leadership between two calls could
  otherwise commit an assembly whose fragments were overwritten.
- **The sequencer and storage stay in order,** so the leader limits what can be ahead of a small entry there: two large
  entries without an outcome in storage. The reason was a flood of 10,000-key transactions on loopback, beside which
  `trade` had a p99 of 473 ms. The gain is not established: on a machine with a load average of 80, two runs each gave
  120 and 130 ms without the limit, and 95 and 376 ms with it.

## Wrong guesses

- The first control law scaled the error by the 3 ms margin. On a simulated path whose delay rose to 15 ms it
  oscillated, with a queue of 27 ms, or 18 ms with pacing. Scaling by the whole delay gave 15 ms.
- Emptying the window to measure the idle delay was followed by a burst of the whole window: a queue of 27 ms on a
  20 ms path. Pacing gave 13 ms.
- The node's fallback timer resent entries that were only waiting for their turn.
- The lane's own queue made the leader the slowest store, so the leadership and the lease moved every 4 to 6 s.
- The store first repeated a large read by itself. The node then charged it to the window of its small requests for
  the whole wait, so the node now asks again.
- Each window adds its 3 ms. With 16 scans of 400 kB per store, `trade` had p50 64 and p99 190 ms. Dividing 6 ms among
  the sending connections of a process gave 36 and 64 ms at the same 105 MB/s.
- Lanes seemed to make the client's care for a large reply unnecessary: a heartbeat passes the fragments. But it is
  still late when either process loses its core for 20 ms. The client then left the link and started the reply again,
  until the call timed out. On a simulated link of 4 MiB/s, a reply of 6 MiB failed after 10 starts when heartbeats
  took 200 ms, and after 6 when the link stalled for 100 ms twice a second. Now a link whose fragments arrive is kept
  (1 start), a move that loses a transfer lengthens the timeout, and a retired link finishes its transfer (2 starts).
- The window was suspected of that failure, and was not the cause. With a receiver that ran 17 to 69% of the time, in
  random stalls of 1 to 50 ms on average, it used at least that share of paths of 4, 37 and 1,250 MB/s.

## Entries of 4 to 32 KiB

These were small, and their blocks had a fixed window of 2 MiB per store. The command above with
`--flood commits --flood-bytes 30000`, one run each on a busy machine:

| Version | `trade` p50, p99 | Failed | Flood's goodput | Epoch changes |
|---|---|---|---|---|
| Before | 502 ms, failed | 9% | | 4 |
| A `lane.Window` per store, 5 ms above the idle delay; the leader discounts its peers' queue | 1,745 ms, failed | 48% | 18.0 MB/s | 0 |
| A probe travels alone; 20 ms are always tolerated; [the node's target follows the rate](congestion.md#the-collapse-that-a-new-base-latency-caused) | 53, 87 ms | 0 | 17.1 MB/s | 0 |
| The same with 1,000 clients of 8 kB | 59, 104 ms | 0 | 17.0 MB/s | 0 |

The entries stay in the common blocks, so the window adds no record, goroutine or timer. That caused the wrong guess of
the second row: the fragment that measures the idle delay shared its block with the whole window, so it measured the
window's own queue, and a barrier took 38 ms. The changes of the third row were not measured apart. The 20 ms spare
`documents` the probes, each of which holds entries for two round trips.

An overload of `documents`, in which a block took 50 ms for lack of CPU, then starved these entries: the stores refused
23,700 in 10 s. The window had shrunk faster than its probes could raise the idle delay. It now probes in every round
trip after a sudden rise or at its lowest limit, until the idle delay has followed, and these entries may always be 60% of the bytes in flight. A first version had 75% and a floor of 64 KiB, under which no probe was
alone, and averaged the probes: the flood of 30 kB then had p50 119 ms. A lower probe now replaces the average.
Each store also took the queues of the others for the idle delay, which kept a delay of 79 ms in
`TestBulkWindowsOfThreeStoresLimitTheDelayOfAFlood`. They now probe together, at multiples of 500 ms of the wall clock.

Lowering the threshold of the large lane instead would have put a reservation and a record of its own in front of
every larger document. It was not built.

On a machine of its own, the final version had p99 100, 98 and 90 ms at 16 to 17 MB/s. A `trade` passes the tolerated
20 ms about three times: for its barrier, its entry and its batch.

## Jitter shrinks the window

`TestSeedsThatHaveFailed/large-9301` failed once in CI at a load average of about 200 on 32 cores. Its initial load, 8 concurrent
commits of about 220 kB, exceeded its 3 minutes before any fault. The history has 1,301 commits, between 9 and 406 per 10 s,
and no gap above 2.3 s. After the start, the logs have no warning, election or epoch change. A commit spent over 85% of its time
before its commit time, by the medians of each full 10 s. The window's state was not recorded.

A lack of CPU is the trigger, and the window probably amplified it. Its margin is 3 ms plus a quarter of the lowest delay, so it takes
scheduling jitter for its own queue. On a simulated path with exponentially distributed delays of 20 ms on average and no
bandwidth limit, it stays at 32 KiB and carries 1.0 MB/s. Most of the failed run had 0.5 to 1.5 MB/s.

The same load ran on 2 shared cores beside 24 busy loops, alternately without and with a wider margin: four times the moving
average of the amount by which a probe is faster than the idle delay. The simulated link has 37.5 MB/s.

| | Current margin | Wider margin |
|---|---|---|
| Entries proposed per second, three runs | 14, 9, 4 | 22, 14, 9 |
| Median window of the log | 91, 73, 151 KiB | 341, 356, 330 KiB |
| Simulated link, jitter of 20 ms, one window | 0.9 MB/s, no queue | 26 MB/s, queue of 18 ms |
| The same with 16 windows | 25 MB/s, queue of 12 ms | 38 MB/s, queue of 170 ms |
| Simulated link, no jitter, three windows | Queue of 12 ms | Queue of 71 ms |

The wider margin was rejected, because each window takes the queues of the others for jitter. The mean absolute deviation also
takes a rise of the delay for jitter, and failed `TestWindowFillsThePathWithAShortQueue`. The wait for storage was a wrong guess:
its mean was at most 1 ms in these runs. Nothing was changed, so the test can fail again at such a load.

## Not solved

Same command and machine.

| Case | Result | Cause |
|---|---|---|
| Commits, `--stores 6` | p50 175 ms, p99 846 ms, no failure, 14 MB/s, no epoch change | Entries reach other stores' shards in queue order, whole and only after their commit. Timeouts that measure silence took the refusals from 80% to 36%, the wait for storage to 24%, and later changes, among them the node's target, to none. The fix is to stream the fragments as they commit. |
| Commits, `--flood-bytes 3500 --flood-clients 1000` | p50 108 ms, 6% refused, 5 epoch changes, before the node's target followed the rate | Nothing tells these from `trade`. By pings and by bytes in flight, a full link looks like a slow one. Only a pause of all entries would tell them apart, and that costs about as much as the handover. |
| Commits, `--backend postgres --rate 500 --flood-clients 48`, no link limit | p50 160 to 200 ms in the first 2 s; then 68% refused, because the flood had filled the gateway's memory | The last quarter of that memory is now for small entries: p50 33 ms, p99 328 ms, no failure, 36 MB/s. The gateway's queue and its flushes are still in order. |
| Commits on loopback, on a machine of its own | One epoch change in one of three runs, at 324 MB/s | Its logs were not kept. A later version had one in most runs, because [reordering counted as loss](health.md#reordering-is-not-loss). |
