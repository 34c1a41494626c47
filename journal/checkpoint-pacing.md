# Checkpoints and the page cache against the tail

## Problem

At 100,000 tx/s on 400 nodes, most seconds had a p99 of 30 to 50 ms, and six seconds in every 28 had
100 to 140 ms. A time series of the stores' metrics showed all three checkpointing at their limit of
128 MiB/s at once, and the log's sync going from 0.5 to 1.7 ms.

## What was tried

Single runs of 60 to 68 s on a shared VM, so the whole-run figures are weak evidence. The worst
seconds are the better guide.

| Step | 400 nodes, 100,000 tx/s: p99 of the run; of the worst second |
|---|---|
| Before | 82; 141 ms |
| Pause for up to four times the CPU time since the last write | 50; 122 ms |
| Also pause per byte | 75; 151 ms |
| Log retention 8 GiB instead of 4 | 55; 106 ms |

The first two steps did almost nothing, and three explanations were guessed before a log line showed
the cause: the store forces a checkpoint when half of `--log-retention` waits for one, which at this
rate happened every 25 s, and a forced checkpoint does not pause. The 50 ms was a quiet host.

Once it worked, a checkpoint took 25 s. That kept the log growing for longer, and a sync that extends a
file takes 0.9 to 1.2 ms here against 0.5 ms in a recycled one. The pauses were halved.

## Fresh memory

With 16 nodes at 130,000 tx/s and 4,000,000 players, the sync took 5 ms for 16 s, and 0.8 ms later at
a similar write rate. The difference was free memory falling by 900 to 1,000 MB/s: the page cache of a
growing log, and of the checkpoint. On this VM the first touch of a page is a fault in the host.

The log now drops all but its newest 48 segments (1.5 GiB) from the page cache, so the same pages are
used again. One run each: the worst sync fell from 5.4 to 2.1 ms, and failures from 158,504 to 18,793.
A write into a recycled file is padded to a page, or the kernel would read that page first.

Direct I/O, from a micro-benchmark with three writers; median write and sync in µs:

| Write | Buffered append | Direct append | Direct, preallocated | Buffered overwrite | Direct overwrite |
|---|---|---|---|---|---|
| 1 kB | 408 | 286 | 257 | 290 | 233 |
| 50 kB | 597 | 483 | 463 | 279 | 300 |
| 150 kB | 814 | 579 | 598 | 406 | 357 |

It gains nothing once files are recycled, and a restarted replica would catch up from disk, so it was
not built.

## Not done

- With 4,000,000 players at 150,000 tx/s the disk is the limit during checkpoints: 415 MB/s of log and
  350 MB/s of tables. Compressing log records would save about 45% of the first, and needs a new format.
- Tables stay in the page cache, because a restarted store warms its row cache from them.

## Result

The 10-minute run at 60,000 tx/s went from a p99 of 53 ms, with 73 seconds over 50 ms, to 28 ms, with 7.
That includes the [poll loop](poll-loop.md) and the [early drain](early-drain.md). The 100,000 tx/s of
the table above did not hold up: the final 60 s run, with 1.6% of the CPU withheld by the host, had a
p99 of 327 ms and the nodes' cores at 93%.
