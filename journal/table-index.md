# Cold rows through an index in memory

## Problem

With trades among all players of a data set larger than memory, a third of the stores' CPU was in misses. Less than a sixth of
that was the system call. The rest built an iterator of Pebble over 10 to 18 sublevels, and allocated, cached and collected blocks
that nobody read again. A random idempotency key read a block in each level without a filter, twice per transaction. A Redis
`SCAN` evicted 61 to 81% of the rows in use.

## Roofline

A player is 1.2 kB. One `pread` that reaches this machine's disk costs 48 µs of kernel time, and 5 µs from the page cache.
Decompressing 8 KiB takes 4 µs, and caching ten rows 4 to 7. So the floor is about 60 µs from the disk and 15 from the page cache.
An absent key needs one cache line of a filter per run.

## Options

| Option | Result |
|---|---|
| **Read the table files directly, with filters and block indexes in memory** | Chosen. Pebble keeps the manifest, the compactions and every long scan. Any error falls back to Pebble, so damage is classified in one place. |
| More shards of the block cache | Not built. Misses no longer use that cache, whose locks were in the stacks. It fell from 6% to 3% of the engine's memory. |
| Pebble's filters of whole keys in all levels | Not built. They take 2% of `trade`'s tables, live in the block cache, and are reached only through an iterator. |
| A player as one record | Rejected on its write side alone. `BenchmarkScale` with whole players wrote 1,637 MB instead of 660. Compactions are a quarter of the CPU with no locality, and the reads that it would save are a twentieth. |
| A deeper level 0 | Only for large stores: see [The depth of level 0](level0-depth.md). |
| Blocks of 4 KiB | Not tried. By the profile they would save 3% of the CPU, and double the index. |

The filter has one element for a prefix with up to 32 keys, and one per key above that. So it needs no setting to tell the
items of a player from idempotency keys, and costs 4 bytes per player. The last level's filters are loaded only after reads in
vain, because a read of a player nearly always ends there. The filter is a block of the table under a new name, which
the previous release ignores. The filter of prefixes that it wrote as a table property is still read.

A view is the tables of any moment at which a snapshot was open, read at that snapshot's sequence number. Pinning the tables of
each checkpoint instead would have kept deleted files, and with them erased rows, on an idle store. Pebble does not export
that number, so it is read by reflection, and `TestReadsEqualThoseOfPebble` fails if that breaks.

## Gains

All runs are model-run, on 3 cores of a VM whose load average was 30 to 75, alternated with the same commit without these changes.
So compare within a row. The clusters had three stores and three nodes on those cores, and 500 clients in a closed loop.

| Case | Before | After | Goal |
|---|---|---|---|
| `BenchmarkLogin -stored-players 2000000`: CPU per player from the disk, µs | 174, 180, 188 | 125, 128, 111 | 60 |
| File reads per player there; some also have rows in an upper level | 1.38 | 1.18 | 1 |
| File reads per player after a bulk load of 3,000,000 | | 1.00 (27,486 for 27,387) | 1 |
| No locality, 1,500,000 players in stores of 512 MiB: tx/s per core | 2,030, 1,820, 2,010 | 2,520, 2,880, 3,060 | 3,000 |
| File reads per transaction there | 2.9 | 2.6 | 2 |
| Trades with random idempotency keys, 4,800,000 on disk: tx/s | 4,515, 6,022, 5,268 | 13,519, 13,703, 12,190 | |
| The same, over the mean of the steps before and after without them | 26%, 37%, 30% | 77%, 86%, 77% | 80% |
| Payments between cold players, with conditions and adds: tx/s | 4,024, 3,322, 4,133 | 9,059, 12,220, 9,685 | |
| Players in use that a scan in pages of 10 and of 100 rows evicts, in one engine | 69%, 69% | 0, 0 | 0 |

One more run without the changes failed in `seqkv init`. With idempotency keys, 0.01 file reads per transaction remain. The step
after them has their compactions too, and they reach 90 to 94% of that one.

In a profile of `BenchmarkLogin`, the engine's read was 50 µs per player, and 77 before, over rounds with and without
the page cache. The remainder was not attributed. With no locality, compactions are now 26% of the stores' CPU,
misses 27% and checkpoints 7%. **The rate is not steady.** In four consecutive steps of 42 s it was 2,850, 2,490, 2,360 and 2,330 tx/s
per core, with 2.3, 2.9, 3.3 and 3.6 file reads per transaction, as each player's rows spread over the levels.

## Each change by itself

These are shares of single profiles with no locality.

| Change | Effect |
|---|---|
| The direct read | Loading a window fell from 23% to 14% of the stores' CPU. |
| No sharing of loads while a full cache hits less than a quarter of its reads | Sending and caching shared ranges were 10%. |
| A stack that is grown once | The first version dropped that, and growing stacks took 3.6%. |
| Flat arrays instead of Pebble's raw blocks for the block index | That iterator allocates for each longer key, which was 8% of a miss. |
| Read-ahead for the other players of a request | The sequencer read the 100 players of a batch one after another, in 26 ms. Not measured apart from the direct read. |
| Absent keys are resolved one by one | At first one key that might exist made all keys of its request misses, 0.2 per transaction. |
| Both elements of a group in one cache line | No measurable gain: filters stayed at 3.4%. Kept, because it also lowers the false positives of keys. |

## Scans

Inserting a scan's rows without their reference bit was not built. The scan would still turn the clock faster than players
return. A page that ends before its range is now cached only at its second miss, and at a limited rate. A job that reads
every player by its own prefix looks like logins, and still evicts.

## A store of the 2 TB run

Three stores with `GOMAXPROCS=2` shared the same 3 cores, and each had a 200th of the load: 900 tx/s among 10,000 online players, 30 logins
per second, and 2,000,000 players from a bulk load, with an empty page cache. For 30 s from that cold start, p99 was 11.3, 8.4 and 12.5 ms.
With only 10,000 players in all it was 6.9, 8.6 and 13.7 ms. The noise exceeds the difference, so this does not show the goal of
1.25 times. A bulk load's tables went to the last level, took no compaction, and had their block indexes in memory when it ended.

With 1,200,000 players, 30,000 of them online and `--store-memory-mib 640`, three restarts of all stores refused nothing, and stalled
transactions for 2.7, 3.2 and 2.8 s. The path of a start is unchanged, so a store with many more players in use still takes as long as in
[Stores that start warm](warm-starts.md).

## Wrong guesses

- The first run of the direct read showed no gain in rate. The machine's noise was as large as the gain, and unrelated functions had
  slowed by 15%.
- We expected the reads to be most of the cost with no locality. After the change, writing is more.

## What remains of a cold player

`perf` covered the cold round of `BenchmarkLogin`, which reported 115 µs, on four shared cores. It attributed 100 µs per player.

| Work | µs |
|---|---|
| 1.19 calls of `pread`, with the exit to the hypervisor and two context switches each | 45 |
| Go's monitor thread, and its handoffs of processors whose thread is blocked | 9 |
| Filters, block indexes, decompression and the merge | 14 |
| The lookup in the cache, the insertion and the eviction | 10 |
| The goroutine of the miss, its stack, the scheduler and the benchmark itself | 22 |

So blocking reads alone take 54 of the goal's 60 µs. Only reads that are submitted in batches without a waiting thread, as with
`io_uring`, could reach it. That was not built: the default profiles of container runtimes refuse it, so it would be a second read path, and 2,000 logins per
second take a quarter of a core in the whole cluster.

With no locality, 1,000,000 players and stores of 384 MiB on those cores, four steps of 30 s had 2,950, 2,930, 2,530 and 2,820 tx/s per core, with 2.4 to 3.7 reads per
transaction. Of the stores' CPU, misses were 19%, compactions 19%, the apply 7%, checkpoints 6% and eviction 5%. No function had more than 5%, and nothing was changed.
