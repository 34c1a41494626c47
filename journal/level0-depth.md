# The depth of level 0

## Problem

Write amplification at 500 GB was 18, against a goal of 9. Pebble scores level 0 by twice its depth, so a threshold of 8
compacted it at 4, and each such compaction rewrote a base level of 2 GB for 600 MB of new rows.

## Options

The disk had no room for 500 GB, so these are counts of `BenchmarkScale -sizes 1 -divisor 500`: 1 GB, with tables, memory and
checkpoints of a 500th. Each row is one run of 192 checkpoints, of which the last 128 count. The last column has all of them.

| Depth | Other change | Write amplification | MB written into the four levels, for 54 MB of checkpoints |
|---|---|---|---|
| 4 | | 16.6 | 336, 208, 209, 169 |
| 8 | | 13.0 | 164, 188, 202, 167 |
| 8 | Half the base level | 14.3 | 109, 195, 240, 226 |
| **16** | | **11.1** | 100, 157, 190, 160 |
| 16 | No compactions of three levels | 11.1 | The same |
| 24 | | 11.9 | 85, 142, 189, 163 |
| 24 | Half the base level | 12.9 | 69, 129, 214, 219 |
| 32 | | 10.2 | 77, 132, 186, 166 |
| 32 | Twice the base level, and so one level less | 11.8 | 102, 237, 308 |
| 16 | Levels five times apart | 5.8, which is void | The additional level was still filling, and nothing reached the last. |

The committed code gave 11.4 with `-checkpoints 128`. **The goal is missed.** Beyond 16, the three lower levels cost about 3.3 each
whatever the depth. Only several runs in those levels would lower that, and Pebble has them only in level 0.

A small store gains nothing. With no locality and 1.2 GB per store, a depth of 8 lowered compactions from 26% to 22% of the CPU,
and raised misses from 27% to 31%. By calculation it also makes a store whose rows fit in memory read half as much again at its start.
So the depth follows the size of the rows: 4 up to 20 times the base level, and 16 from 64 times.

| How to set it | Verdict |
|---|---|
| **A file that checkpoints write and the next start reads** | Chosen. A store that has grown keeps its depth until it restarts. |
| The size of all files at the start | Retained outcomes can be far larger than rows that fit in memory. |
| Pebble's limit of files in level 0 | It bounds level 0 by memory, and not by the size of the store. |
| A depth of 16, and forced compactions in small stores | Each would merge all of level 0 at once. |

The limit of 128 MiB/s on writes was not changed. By calculation, the modelled store now writes about 75 MB/s, and the limit ends when compactions fall behind.

## More levels

The void row above was repeated with a generator that fills the additional levels. These are single runs with `-checkpoints 128`.

| Change | Write amplification |
|---|---|
| None | 11.3 |
| Levels at most 4 times apart, which adds one | 10.7 |
| At most 3 times apart | 10.7 |
| Tables half as large in each lower level, to rewrite less at the edges of a compaction | 11.5 |

None was kept. A further level saves 5%, and by calculation takes 15% more disk space and adds a run to each miss.
