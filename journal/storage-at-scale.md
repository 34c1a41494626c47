# Pebble's settings at 500 GB

## Problem

Sizing plans 500 GB per store, and the largest measured store had 7.6 GB. `BenchmarkScale` scales tables,
memory and checkpoints down, so that 5 GB have the 15,000 tables and the levels of 500 GB. All figures below are
counts from single runs with `-divisor 100 -checkpoints 64` on a loaded machine, whose latencies were noise.

## Base level

It was as large as the engine's memory, 8 GiB in the model. Every fourth checkpoint merges 600 MB into it and
rewrites all of it. Only this setting differs between the rows:

| Base level | Write amplification at a modelled 50 GB | At 500 GB |
|---|---|---|
| Memory | 24.0 | 32.1 |
| A quarter (chosen) | 11.5 | 18.0 |
| An eighth | 10.6 | 17.9 |

A quarter still holds the rows of the online players, whose rewrites then stop there. It costs one more level,
and so one more block per cold read. Below 4 GiB of memory the level keeps 1 GiB, or all of the memory, because
by calculation a smaller one only adds a level that each checkpoint passes through.

## Open files and filters

| At a modelled | Tables opened per cold read, before; after | Disk reads for one key | For 10 keys |
|---|---|---|---|
| 50 GB | 0.40; 0 | 2.8; 3.1 | 3.7; 3.6 |
| 500 GB | 1.62; 0.04 | 8.8; 4.8 | 9.6; 6.0 |

"After" has all changes, which were not measured apart. Pebble kept 1,000 tables open, and opening one takes
about four reads. The limit now follows the process's. The remaining 0.04 is this machine's 20,000 descriptors.

A table has one filter block: 570 KB for 32 MiB of `trade` rows, by calculation. Level 5 of 500 GB would have
1.1 GB of them against a block cache of 490 MB, and each miss reads a whole filter to save an 8 KiB block.
Levels 4 to 6 now have none. That makes single-key misses of mid-sized stores dearer, as the first row shows
(5 kB read before, 12 kB after). Scans and reads of sibling keys never used filters. The scaled model
understates the old cost, because its filters are scaled too.

Index blocks are about 0.5% of the data and do not fit either, but they are partitioned, so a miss is one more
8 KiB read per level. A larger block cache was not tried: it would come out of the row cache.

## At a tenth of the size

With `-divisor 10` on an idle machine, 5, 14 and 49 GB gave the figures in [published-runs.md](published-runs.md#size-of-a-store). The write
amplification was that of the hundredfold model: 11.2, 15.7 and 18.2. The p99 of a cold player rose from 2.0 to 3.0 ms.
At 15,480 tables a few are opened again, because 20,000 descriptors keep only 15,000 open.

## What stays linear

Start-up takes 9 µs per table, since Pebble lists the directory, replays the manifest and checks each file's size, and an
open table takes 2.8 KiB. At 500 GB that is 0.17 s and 42 MiB. The manifest is rotated at 4 MiB instead of 128, which
bounds its replay. Skipping the check of sizes would leave a truncated table to the first read that meets it, and
larger tables would make each compaction and repair larger. Neither is worth a tenth of a second in a restart that
replays up to 30 s of log.
