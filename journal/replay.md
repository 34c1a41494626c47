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

## The fifth release

A planned stop now [leaves nothing to replay](restart-state.md). For a kill, we profiled one store with 500,000 players and 28 s of
log at 30,000 tx/s, on four shared cores. Of its 15.7 s of CPU, 38% was the first touch of memory, which this VM's host makes slow. The load
took 41% and the apply 25%, each with its share of those faults.

| Change | Effect |
|---|---|
| **Adjacent ranges of the cache list are joined, and read through the table index, 128 KiB at a time.** Pebble had sought once per 34 rows, and allocated each block. | The load fell from 41% to 22% of the CPU. At full size it takes 1.6 to 1.9 s. In other runs it took 3.0 to 3.6 s before, and those two were not alternated. |
| **32 parts for 8 writers instead of 6 for 6, prefetches across batches, and groups of 4,096 transactions** | See the next table. |
| Prefetch the keys and values of the writes | No gain above the noise of `BenchmarkReplay`, which was 20%. Dropped. |
| Compare 8 bytes of each key in the search of a leaf | The same |
| Fold overwritten keys | Not built. By calculation, 1.7 million transactions write each of their rows only twice, and folding them needs the whole log in memory. |
| Join one group while the previous one is applied | Not built. The serial part was 5% of the replay's CPU. |

These model-run trials alternated on a VM with 32 vCPUs and no other work: `scripts/bench-readiness.sh seqkv`. Nothing failed, and all checks passed.

| | `6f07ca94` | With 32 parts (`2c07f114`) |
|---|---|---|
| Ready after a kill, s | 9.71, 6.22, 7.02 | 5.31, 5.75, 5.16 |
| CPU until then, about, s | 39, 28, 31 | 27, 30, 26 |
| Longest first attempt meanwhile, ms | 99, 44, 58 | 70, 70, 77 |
| p99 meanwhile, and without a fault, ms | 23, 17, 18; 41, 10, 10 | 21, 23, 18; 12, 11, 11 |

The gain is mostly one of parallelism: the store uses 8 cores in its first second, and then about 4.7 instead of 4.1.

**The time depends on the phase of the checkpoint, and these kills all came 44 s into the load.** With `--duration 22s`, no checkpoint had
the players yet, so the store also replayed their 10,000,000 inserts. That took **14.6, 12.8 and 11.6 s** at `a4f06a43`, against 24.8, 13.9 and 13.2 s at
`8e21a868`, and was not repeated with 32 parts.
