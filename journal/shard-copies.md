# Copying a shard while the log runs

## Problem

A store must get a copy of a key range in three cases: a move, the rebuild of a lost store, and its
own return behind the truncated log. `trade` writes 48 MB/s of log at 60,000 tx/s, and a throttled
copy of 100 GB takes about 50 minutes.

## Options

None of the rejected options was built; their numbers are arithmetic.

| Option | Cost |
|---|---|
| Storage inside the Raft snapshot | Ties a shard to a Raft group, so each batch is replicated once per shard. The snapshot is the whole database. |
| Export one snapshot, then replay the log from it | Needs 50 min x 48 MB/s = 144 GB of retained log, a pinned snapshot on the source, and a second consumer that catches up and is merged into the first. |
| Pause the consumer for each page | Every read on the destination waits a round trip plus a disk read per page. |
| **Apply the range's writes first, and import pages underneath them** | Remembers the keys written in the last 3 s. No log retention, no pinned snapshot, no second consumer. |

The last works because `add` is resolved to a put before it reaches storage, so all writes are blind.
A page from a snapshot that is newer than the destination is harmless: the log repeats those writes.
A page that is older than the destination is corrected by skipping the keys written since the
request. The copy is exact once the destination has passed the newest page's snapshot. Pages may come
from different sources, so the failure of a source costs one page.

A second decision made this small. The initial plan was that a shard answers at version V only if it owned
the range at V. Instead, a copy answers at any snapshot for which it has applied every write to its
range, whatever the shard map says. The map only routes. So it need not be ordered with batches, and
a store with a stale map gives no wrong answer.

## What failed

- The first version opened an engine export every 3 s. With write-back in the engine an export costs
  a checkpoint, so the engine got a page read instead. Backups still use exports.
- An empty engine can claim every shard, because all are empty before batch 1. On review that was a
  way to lose data: the controller could delete the old copies before the replay found the log
  truncated. A claimed copy now counts only once it is durable past the head at the time of the claim.
- The first power-loss test lost every data directory. All files were synced, but not the
  directory's entry in its parent.
- `--memory` was passed to the Go runtime whole, but half of it is the engine's mapped row cache. An
  overload test peaked at 1,041 MiB of 1,024; with the cache subtracted it peaks at 533 MiB.
- A fixed 2 s limit on a read from other stores made 32 MiB reads fail forever under the race
  detector. Each wait inside such a read is bounded already, so the limit is now only a last resort.

## A rebuild evicted the working set

On six networked stores with 2 GiB each, 10 GB and 10,000 tx/s, the loss of one store took the
per-second p99 from 50 ms to 100 to 900 ms during the imports, and to 5 s when the first one finished.
No write waited for memory, so the earlier stall was gone. Six stores on one machine with 600 MiB each
reproduced it. Imported rows pass through the row cache, and while they are dirty the only rows that
eviction can take are those in use. Misses of an importer rose from 5,000 to 20,000 keys per second,
its checkpoints took level 0 to 15 sublevels, and misses took 41% of its CPU, which was saturated.

Three changes were made and measured only together:

- Imported rows are evicted as soon as the base has them, and may take 15% of storage's memory. An
  import also waits while level 0 has 12 sublevels.
- Reads avoid a store that is importing.
- A new copy, which has nothing cached, gets its reads over 25,000 batches.

| One machine, busy with other work | Before | After |
|---|---|---|
| Misses of an importer, keys/s | Up to 20,000 | 1,000 to 8,000 |
| Sublevels | 15 | 8 |
| Per-second p99 late in the import | Over 1% failed | 10 to 26 ms |
| Import rate | Up to 29 MB/s | 7 MB/s |

The price is the import rate of a store with little memory: rows stay for the 5 s that snapshots last.
Writing imports straight to Pebble would avoid that, but the cache's record of empty gaps and the older
base snapshots would both have to learn of rows that no write made. It was not built.

At first the limit also applied to a store that had lost its disk and served nothing. In the test layout
`large` that store copied 149 MiB in 45 s and missed the recovery timeout. Such a store has no rows to
protect, so it again only makes a checkpoint per 10% of its memory
(`TestStoreWithMoreDataThanMemoryIsRebuilt`).

On twelve networked stores, a different layout from the first run, p99 then stayed near its level
before the kill during the imports, and doubled for the rest of the run once they had finished. That
was not traced. The importers then take reads again, with caches that stopped warming at the kill and a
deeper level 0, and the gradual share covers only the new copy.

## Resuming, and copying files

A copy writes its position into the storage metadata after each pass of 3 s. The metadata is atomic with the rows, and
the restarted consumer applies the log to the partial copy, so the argument above holds across a restart. It needs
cluster version 4: the first release would keep the record without applying the log.

The source also leaves out the rows whose version is above the one at which the destination began to apply the extent,
and compresses its pages. Neither was measured by itself.

## Importing into tables

The row cache admits 15% of storage's memory per 5 s, and forces a checkpoint of every dirty row per 10%.

| Option | Verdict |
|---|---|
| The source sends its files | Not built. A shard's rows are spread over all levels, in files that other shards share, and the copy would need a pinned snapshot and the log since. |
| The receiver writes tables and excises their range | Not built. They would land in the last level, but excision splits tables, which Pebble 2.1 can truncate on a read error ([storage-repair.md](storage-repair.md)), and removes rows from snapshots. |
| **The receiver writes tables and ingests them on top** | Chosen. The protocol and the format stay as they are. |

An ingested table is newer than everything in Pebble, and the base snapshot does not see it. `engine/importtables.go`
has the three rules that follow. The cache may forget that the range is empty only once the base has the drop, so each
import begins in the cache, and one that ends within a few seconds never leaves it. That also spares small shards the
5 s for which `Close` waits.

`BenchmarkImport`, 1.5 GB into an engine with 2 GiB, three runs, both paths side by side:

| Path | MB/s | CPU s/GB | Written |
|---|---|---|---|
| Cache | 54.8, 56.7, 54.9 | 9.1, 9.9, 9.0 | 748 MB |
| Tables | 98.6, 95.8, 97.9 | 4.9, 5.6, 4.9 | 736 MB |

The table figure includes the start in the cache and the final wait, about 10 of its 15 s. The cache's rate falls with
the engine's memory, and the tables' does not.

`TestEngineMatchesModel` imports ranges between batches, reads, checkpoints and crashes. It fails if a checkpoint does not
ingest first, if the cache does not forget, or if reads populate the range. It missed the fourth planted bug, a merge of
tombstones across rows that the base lacks, which has a test of its own. All of these missed a real bug, which review found:
a table can have a later row of a key whose delete the cache knows, and `DropRange` then skipped it after an abandoned
import. `Close` now forgets those deletes.

`TestStoreWithMoreDataThanMemoryIsRebuilt` is large enough to write tables under the history checker. The simulation's
shards are not, so its layout `table-import` makes each import wait until it can write tables, and divides the rows into
pages of 512 bytes with up to 20 ms between them. That costs over 10 s per shard, so the layout has one: with several, 4 of
18 seeds missed the 30 s for progress. So did 2 of 8 with pages of 256 bytes and up to 100 ms.

## What 32 stores showed

| Symptom | Cause | Change |
|---|---|---|
| 34% of a store's CPU in range tombstones | An import begins with a drop. Each row then divided the deleted gap, and the checkpoint wrote a tombstone per part. The first guess, the many steps of `DropRange`, was wrong. | One tombstone per table. It does not delete the rows beside it. |
| Storage over 1 s behind around an import | By reading: each change of the applied extents closed all entry streams, and dialed the partitions in turn. | `feed.Handover` opens the new ones first. Not measured by itself. |
| A full disk kept 24 GB that had moved away | By reading: the drop needs a checkpoint, which had no space. | The engine restarts and makes a checkpoint of the drop alone. Excising the range in the running engine would need the metadata to be durable first, and the locks that a blocked batch holds. |

The default copy rate went from 32 to 64 MiB/s by calculation. 25 GB on disk are about 45 GB of rows, the busiest of ten
receivers gets about 6 GB, and a rebuild may be slowed to half: 360 s at the old rate, after the 60 s of `--rebuild-delay`.
