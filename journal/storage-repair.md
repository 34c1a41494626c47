# Repair of damaged storage

## Problem

Any corruption error, and any `io.EOF`, deleted the storage directory. Nothing read cold blocks, so
damage could wait for months. The first thing to read a whole copy is the export for another store's
rebuild, so one bad block per copy could delete all three in turn.

## Options

None of the rejected ones was built; the reasons are from the design.

| Option | Result |
|---|---|
| Rename the directory, and import from peers | Landed first. Nothing is deleted, but once every copy is set aside nothing serves. It remains the answer to a damaged manifest. |
| Export from the directory that was set aside | That snapshot is frozen. The importer would have to replay the log from there and remember every key written since, without a bound. |
| Keep the damaged engine running | Writes are blind, so it applies the log, but compactions fail and checkpoints stop at 24 sublevels. |
| Copy the readable keys into a new engine | Simple, but it rewrites a whole store for one block, which outlasts the log retention. |
| **Rewrite the span of the damaged file in place, and record what is missing** | The engine is intact afterwards and replays the log, so every source is current and the existing import fills the gaps. |

The lost ranges are in the storage metadata, atomically with the removal, and in every report. An
importer picks a source per range. What no source has becomes its own loss, so a repair and the import of
a shard are one mechanism. Resuming after the last row received, without the reports, can loop for ever:
one source's gap may start after that row and the other's before it.

With loss, the extents are stored in a field that the first release does not know. That release then
holds no copy, instead of serving lost keys as absent.

## What failed

- **Pebble 2.1.7 ignores read errors in an excise.** It seeks in each table that crosses a bound of the
  span, takes a failed seek for the end of the table, and drops the rest. The randomized test found a
  stale value outside the lost ranges in about one run of eight. The repair now verifies those tables
  first and extends the span over damaged ones. If a read still fails during the excise, the repair
  is abandoned before the manifest changes.
- Probing for the end of a damaged range with seeks is too slow, because each failed read makes Pebble
  search for a flipped bit. The repair reads the table's index, and doubles its step while nothing is
  readable.
- `DB.SSTables` fails if a file is missing, and reads then name no file. The repair creates empty files.
- After the first error the engine refuses all table reads. That second error named no file, and made a
  repairable copy look beyond repair. It now repeats the first.
- Treating no I/O error as damage would let a bad sector stop compactions for good. So `EIO` counts once
  it has persisted for a minute.

## Limits

A damaged block of a recent, sparse file covers many keys, so two copies' lost ranges overlap more
often than their blocks do; the third copy must then have the overlap. The time of a repair on a large
store was not measured. The tests use stores of a few megabytes.

## A wide loss

A lost level-0 table can span all rows. A repair imported them through the cache, and each 15% of the memory then waits for a
checkpoint and 5 s of snapshots. In layout `large` with seed 177000, 400 MB were unfinished after 100 s, where a full copy took 16 to 31 s.

| Option | Result |
|---|---|
| A larger share of the cache for a repair | Tried and deleted. The seed failed again. |
| Drop the shard and import it as a new copy | Not built. It gives up rows that may be the last intact ones, so it needs a threshold and a proof that a peer has them. |
| **Import the lost ranges with the importer of a new copy** | Chosen. It switches to tables by itself, and nothing is dropped. |

The reason for the cache had been that the shard is being served. But the lost ranges are not, and the tables have no other keys.
One importer covers the span from the first lost key to the last, because closing one that wrote tables takes 5 s. Until the
repair ends, misses within that span are not cached.

The seed then passed its 8 minutes, with 3 truncations and 5 corruptions, at load averages of 100 to 250. An earlier run at 200 had
failed before any damage, in the full copy after a lost disk. The damaged file is chosen at random, so the passing run may not have had a wide
loss; `TestWideLossIsImportedAsTables` has one. The time of a repair of 400 MB was not measured.

## A lost range on a loaded machine

`TestBlockThatEveryCopyHasLostFailsOnlyItsOwnReads` got "no intact copy of a shard answered" at a load average of 125. The first guess, a store that had not yet seen the restarted one, led to a wait that did not help. Even CPU starvation did not reproduce it in 39 runs, but random pauses of the process for up to 600 ms did, in 5 of 275. Each time a peer's last report was older than 500 ms, so its copy was not asked. The answer is right, because that copy may be intact. The error now names such stores, and the test repeats a read only for that cause or an unreachable quorum: 218 of 218 runs pass under the same pauses.

The repetition stays, because the test calls the backend below the node's retries, and neither answer can be removed:

- `STORAGE_CORRUPT` is final, so it needs the answer of every holder. A peer that is silent for 500 ms cannot be told from a stopped
  one, for which the same test requires `UNAVAILABLE`. Waiting for it would let a paused store delay reads (invariant 9).
- A store that has heard neither the leader nor a quorum cannot confirm a fresh snapshot. `store.Log.Read` requires `UNAVAILABLE` at once then, so that the node moves.

Both end with the next report, which rebuilds the view immediately. `storetest.Driver.TryRead` repeats every `UNAVAILABLE`, so this test is the stricter one.
