# Replay after a kill

## Problem

A killed store was ready after 19 to 33 s at 60,000 tx/s, against a target of 10 s.

## What it must cost

A checkpoint starts every 20 to 30 s and is paced over about 15 s, so up to 45 s of log, or 2.7 million transactions,
wait for the replay. With 1,000,000 players:

| Work | Amount | CPU | On one goroutine before |
|---|---|---|---|
| Verify and index the log | 2 to 3 GB, read twice | 2 s | The second pass |
| Read, decompress and expand entries | 2 µs per transaction | 5 s | Yes |
| Apply | 3 µs per transaction | 8 s | Mostly: a batch of 100 transactions is too short for six goroutines. |
| Load 10 million rows | 0.4 µs each | 4 s | No, four |
| First touch of the memory | 4 GB at 1 to 3 s per GB on this VM | 4 to 12 s | Yes, for the row cache |

That is 23 to 31 s of CPU, so 10 s needs three to four cores throughout. At 5 µs per transaction on one goroutine, less
the 60,000 that arrive per second, the replay alone takes 19 s, which is what was seen.

## Options

| Option | Verdict |
|---|---|
| Checkpoints twice as often | An estimated 30% more bytes written at all times, to halve a rare cost. Not built. |
| Join the next batch on a second goroutine | [Gained nothing](restarts.md#ready-after-a-kill) while page faults and the apply were serial. |
| Apply many old batches as one snapshot | Only batches older than the snapshot age qualify, and the last 10 s would stay slow. |
| **Apply a group of batches at once, each with its own stamp** | Chosen. Writers own key ranges and do not wait for each other between batches. Every snapshot still exists, so it serves any backlog, not only a restart. |

The same commits changed these, each found in a profile or by reading:

- Four goroutines expand a group, and another reads and decompresses ahead of them.
- A reader of batches loaded every record between them from disk, which was a whole pass over the log.
- Until its own replica had passed its position, storage streamed the backlog from a peer, and stayed with that peer
  until the replica was current. That work fell on a store that was serving.
- Loading the rows filled Pebble's block cache with blocks that are read once: 2.7 s of CPU in `calloc`, and
  0.4 s with the cache shrunk meanwhile.
- The row cache faults in up to four chunks at once while it outgrows one goroutine, and loads while the log is verified.
- A store takes its nice value only after the replay, so it yields to the serving stores of a shared machine.

## Gain

One store without load replayed about 2 million transactions and loaded 1,000,000 players, from the same directory each
time, on a machine with a load average of 150. The runs alternated.

| | Ready after | User CPU | System CPU |
|---|---|---|---|
| Before | 18.6 and 13.4 s | 22 s | 15.0 and 6.4 s |
| After | 6.3 and 5.9 s | 22 and 19 s | 4.4 and 2.9 s |

With only the groups and the changes to reading, one pair of runs gave 19 s or more against 11.4 s. The machine
was too noisy to separate the other changes: other runs of the new code took 9 to 16 s.
[Performance](published-runs.md#stalls) has the figure under load.
