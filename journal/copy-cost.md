# The cost of a shard copy

## Problem

While a lost store was rebuilt on the [large cluster](published-runs.md#data-larger-than-memory), the median second's p99
rose from 90 to 150 to 190 ms. The worst 10 s were 2.67, 1.17 and 1.82 times those of the warm row; the goal is 1.5.

| The metrics of those runs | Conclusion |
|---|---|
| Eleven stores import, but four send nearly everything. They go from 2.8 to 4.2 cores, and have 1.8 of 8 idle. The other importers gain at most 0.6 cores. | The sources are the problem. They are the neighbors of the lost store, so they have also taken its reads. |
| p99 stays at 135 to 180 ms while only 20 to 65 MB/s are imported and 7 million outcomes per second are scanned. | The importer's rate limits the outcomes that are sent, not those that are read. |
| The pacer is at the floor of a rebuild for much of the time. | Another signal for it, such as queueing delays, would change nothing unless rebuilds got slower. It was not built. |
| The worst 10 s of the first run had one peak of 2.5 s, 27 s after the loss and before any copy. p50 did not move. Reads waited for batches on three stores of one read group, 29 to 82 ms on average. Those did not wait longer for entries or memory, and logged nothing. | It is no effect of copies. The cause is still unknown. |

In a profile on one machine, a source allocated 14 GB per GB that it sent, mostly to grow two new buffers for each page. Its
garbage collector ran once per second.

## The floor

1 GB of rows is 0.8 GB of blocks in all levels. Reading those in 256 KiB calls takes 0.1 to 1.6 s of CPU and 3,200 calls, and
writing them 0.5 to 1.3 s. Decoding and merging them is extra. Outcomes are in time order and a shard has
a hash range of them, so no file or block of outcomes belongs to one shard.

## Options

`go test ./internal/store/bundled/engine -run '^$' -bench Export -benchtime 1x -players 600000`, without cgo, with `GOGC=300`, from
a cold page cache. Both versions ran side by side, three times each, at a load average of 240 on 32 cores, which inflates CPU time.

| Source | CPU, s | Allocated, MB | Read calls | Read, MB |
|---|---|---|---|---|
| 1 GB of rows, before | 21.8, 20.4, 19.8 | 16,600 | 310,000 | 1,280 |
| 1 GB of rows, packed pages | 11.3, 10.4, 9.5 | 3,360 | 199,000 | 820 |
| 1 million outcomes, a 16th of them sent, before | 0.70, 0.58, 0.59 | 534 | 5,100 | 18 |
| The same, filtered in the iterator | 0.36, 0.31, 0.29 | 78 | 5,000 | 18 |

| Option | Result |
|---|---|
| **Packed pages**: one window of the base per page, reused buffers, no message per row, outcomes filtered before they are copied | The table above. In a replacement of one of four idle stores with 0.8 GB to copy, the sources ran 10 garbage collections instead of 48, and the importer 13 instead of 25. The importer's CPU time did not change. One run each. |
| **The source keeps to the importer's rate** | A source used to fill the connection's buffers at full speed, and the end of each pass of 3 s discarded them. At 32 MiB/s that was 9.0, 11.6 and 13.7 MB per pass, and is 6.3, 1.1 and 1.8. A pass imports 97, 78 and 99 MB instead of 100, because a delayed source has no reserve. |
| **One page read at a time per 8 cores** | It limits the scans of a source with 8 cores to one of them, however many importers it has. Not measured by itself. |
| Table files or compressed blocks | Not built. It could save most of the remaining CPU for rows and nothing for outcomes. A shard's files overlap in all levels and lack its dirty rows, so the importer would have to merge them with the log under a pinned snapshot ([shard-copies.md](shard-copies.md#importing-into-tables)). |
| Bypass the block cache | Not built. Pebble's iterators have no such option. The block cache is a fifth of the remaining time of a page, and most of its allocations. |

Packed pages and the source's rate were meant as alternatives. They remove different costs, so both stay. An importer asks for them in
its request, and a source of `b5e2587` ignores that.

The effect on p99 is not measured here: at this load average, every second of a run had failures before the loss.

## What a cheaper copy does not fix

`large-sharded` with seed 171000 still misses the 45 s for a replacement, at a load average of 230. Its shards of 86 to 105 MB took 15
to 28 s each, and one of 12 MB took 13 s, while one of 7 MB, which stays in the cache, took 0.8 s. An import into tables waits twice for a
checkpoint and the 5 s of its snapshots, and a store imports one shard at a time. Dropping all missing ranges at once could remove the
first wait of all shards but one, and starting the next shard before `Close` returns the second. Neither is built.
