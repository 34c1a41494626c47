# An ordered row cache with write-back

## Problem

At 180,000 tx/s each of three replicas applies 1.2 M puts/s and reads 750,000 keys/s, on one machine whose whole budget is 177 µs of CPU per transaction and 600 MB/s of disk, most of which the Raft logs need. The aim was 10 µs per transaction per replica.

All figures are from a 32-core AMD EPYC VM with 10 M rows, from the benchmarks in `internal/store/bundled/engine`. They are single runs unless stated, and repeats of a micro-benchmark differed by up to 30%.

## Options

**Write-through** (commit d018107): one Pebble batch and one Pebble snapshot per batch, WAL off, a 3 GiB block cache, one iterator per read.

**A hash cache in front of Pebble** was the plan, and was rejected on paper. It needs a second, ordered index of the dirty keys for scans, a sort for each checkpoint and a separate structure for range deletes. Every scan would still open a Pebble iterator, and a trade would take 19 independent cache misses instead of four leaves.

**An ordered cache** (chosen). Rows are in slotted 4 KiB leaves, under segments of 128 leaves that are the unit of locking and eviction. Three ideas keep it small:

- Each row has a number for the gap after it: the first snapshot at which Pebble's rows in the gap are invisible. Zero means empty, infinity means uncached, and anything else is a range delete. That one field gives cached scans, cached absence and versioned range deletes.
- Rows are updated in place, and the old value goes to an undo page. Undo pages are freed in order, so there is no allocator beyond a free list of equal pages.
- Reads use one Pebble snapshot, the last checkpoint that is not newer than any readable snapshot. Blind writes therefore never read the disk.

`BenchmarkReplica` at 60,000 tx/s. CPU includes the generator and five goroutines that sleep every millisecond.

| | Write-through, 15 s | Write-back, 31 s |
|---|---|---|
| CPU per transaction | 124 µs | 18.6 µs |
| Apply of 60 transactions: p50, p99, max | 0.8, 3.4, 31 ms | 0.28, 0.46, 1.5 ms |
| Read: p50, p99 | 250 µs, 2,175 µs | 8 µs, 34 µs |
| Disk writes | 109 MB/s | 14 MB/s |
| Cost | | Up to 30 s of log to replay after a crash |

## Each change's own gain

The first version took 7.2 µs per transaction to apply (0.56 µs of it in the generator) and 9.3 µs per read. The estimate had been 2.4 µs, from twelve misses of 120 ns per player. The profile showed 460 ns for the first touch of a segment: on this VM a miss on another 4 KiB page costs that much even with transparent huge pages, presumably because of nested paging.

| Change | Apply per transaction | Read |
|---|---|---|
| Load segments, then whole leaves, for up to 24 keys in tight loops; also bounds inside the segment and no nil check of the chunk | 7.2 to 4.3 µs | 9.3 to 7.6 µs |
| Branch-free search of the 8-byte heads (this and the next two alternated 20 times in one process) | 5.3 to 5.0 µs | 7.4 to 7.0 µs |
| Failed: load only the row headers of a leaf, not all 64 lines | 5.0 to 6.2 µs | 7.0 to 9.0 µs |
| Failed: remember the previous segment for keys that alternate between two players | 5.0 to 5.0 µs | 7.0 to 6.8 µs |

The floor is two serial misses per request (0.9 µs) plus moving 11 kB of segments and leaves (about 1 µs). Most of the remainder is the binary searches, which are repeated for each key.

One goroutine thus applies about 220,000 tx/s, too close to the target to catch up after a restart. Batches of 256 writes or more are now divided among up to six goroutines. They are divided by key range and not by hash, so that a sorted bulk load stays in one goroutine and keeps filling its leaves. At 60,000 tx/s this changed the median batch from 0.33 to 0.28 ms.

Checkpoints, CPU per row for 3 M rows:

| Files | CPU | Bytes |
|---|---|---|
| Columnar blocks of 8 KiB (Pebble's newest format) | 789 ns | 67.6 |
| Columnar, 32 KiB | 640 ns | 63.4 |
| Row blocks, 4 KiB | 509 ns | 65.9 |
| Row blocks, 8 KiB (chosen; three runs) | 458 to 511 ns | 63.0 |
| Row blocks, 16 KiB | 493 ns | 61.2 |
| Row blocks, 8 KiB, no compression | 511 ns | 119.6 |

The columnar writer passes each block to another goroutine, and the wake-ups showed in the profile. Turning compression off saved nothing.

## Large range deletes

At first a range delete turned each cached row into a tombstone with an undo record. For 10 M rows that took 4.1 and 2.9 s, on all replicas at once, and nearly doubled the memory. Now a segment that lies wholly in the range is replaced by an empty one, which points earlier snapshots at its predecessor: 85 and 65 ms (alternating runs on a loaded machine).

## Packed outcomes

One million outcomes written to a table file, three alternating runs:

| Layout | CPU per outcome | Bytes per outcome |
|---|---|---|
| One row each (chosen) | 301 to 449 ns | 38.2 |
| 64 per row | 121 to 189 ns | 33.7 |

An outcome has 25 bytes of random ID and hash, so packing saves only 12% of the disk and 0.2 µs per transaction. It would need a read-modify-write for each ID that arrives after its neighbours were written, and its own lookup and export code. As rows, outcomes share all code with user data, and because IDs are ordered by time their files barely overlap.

## Open problems

- The aim of 10 µs is missed. Apply, a third of a read and the checkpoint add up to about 9 µs in tight loops, but to 16 to 20 µs when requests arrive at a fixed rate: goroutines wake on cold cores, and the first touch of fresh memory costs up to 3 s per GB on this VM.
- At 180,000 tx/s in 4 GiB, usage stays near the threshold for early checkpoints, so the engine was in a checkpoint for 20 of 38 s and wrote 83 MB/s. 40 M rows at that rate were not measured here.
- After that run, which ended with compactions pending, reopening took 2.5 s instead of 5 ms. By its source, `pebble.Open` waits for a compaction if its scheduler starts one early. Compactions are now unpaced during Open; the cause was not confirmed by a rerun.

## Not done

A fuzzy checkpoint, which writes the latest rows and relies on replay, would not hold undo pages while it runs. Imports and dropped ranges are not in the log, so replay could not repair them; checkpoints stay exact.

## Planted bugs

`TestEngineMatchesModel` with its default seeds caught ten of eleven: a range-deleted segment that old snapshots do not read, or that is merged too early, no undo record, eviction of dirty rows, an evicted gap left empty, a range delete missing from the checkpoint, a checkpoint of the latest state, a blind write that forgets the stored row, a scan that ignores a change of base, and a base that advances too early. It missed a slow load that caches a row from an old base, which needs a write, a checkpoint and an eviction during one read. `TestSlowLoadDoesNotCacheOverwrittenRow` now forces that order and catches it.

## Figures of the first release

One engine with the load of one of three replicas under `trade` (all writes and a third of the reads, at 60,000 tx/s by default), on a 32-core AMD EPYC VM. CPU includes the load generator and its timers. These are single runs, and the files were in the page cache.

```sh
go test ./internal/store/bundled/engine -run '^$' -bench Replica -benchtime 1x FLAGS
```

| Flags | Rows | CPU per transaction | Batch apply p50, p99 | Read p50, p99 | Hit rate | Disk writes | Peak resident |
|---|---|---|---|---|---|---|---|
| `-duration 31s` | 10 M | 19 µs | 0.28 ms, 0.46 ms | 8 µs, 34 µs | 100% | 14 MB/s | 2,174 MiB of 4,096 |
| `-inventory -duration 38s` (scans, inserts and deletes), on a loaded machine | 10 M at the start | 16 µs | 0.31 ms, 0.59 ms | 5 µs, 29 µs | 100% | 6 MB/s | 3,026 MiB of 4,096 |
| `-rate 180000 -duration 38s`, on a loaded machine | 10 M | 20 µs | 0.49 ms, 0.93 ms | 8 µs, 33 µs | 100% | 83 MB/s | 2,780 MiB of 4,096 |
| `-players 3000000 -online 100000 -memory 1024 -duration 65s`, on a loaded machine | 30 M | 23 µs | 0.35 ms, 1.2 ms | 10 µs, 232 µs | 96.8% | 15 MB/s | 1,049 MiB of 1,024, test binary included |

After the first run the engine reopens in 5 ms, and has its 10 M rows in memory again after 7 s.
