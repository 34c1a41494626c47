# Outcomes that expire by dropping tables

## Problem

At 72 hours of retention, outcomes are up to two thirds of a store. Each checkpoint's outcome table overlapped
the previous one, because IDs arrive out of order, so it entered level 0 and was compacted from there. A range
tombstone in every checkpoint expired them, and its compactions rewrote them again. A rebuild scanned all
outcomes of a source once per shard.

The directory had to stay readable by 6c00ec4, which rules out a second Pebble instance or another key layout.

## Placement

| Option | Verdict |
|---|---|
| Rewrite the last seconds of outcomes in each checkpoint, with `IngestAndExcise` | Not built. Excise removes keys from snapshots too, so the base and exports would lose live outcomes. |
| Three tables: late, current, and a short tail that absorbs the next late one | Not built. 31,000 tables in 72 hours instead of 21,000, for a gain on small stores only. |
| Cut at the highest stored ID | Chosen. The current IDs overlap nothing and land in the last level. |

The late IDs form a tiny table above a large one, which Pebble's choice by overlap ratio leaves alone. While
the store has only level 0 and the last level, they collect in level 0, and the engine compacts them at 128.

`TestOutcomesExpireWithoutBeingRewritten`: 300 checkpoints wrote 11.8 MB of outcome tables, and compactions
0.28 MB in all, rows included.

## Expiry

A range tombstone on table bounds lets Pebble drop tables too, but only once the base snapshot has moved on. By
reading, a compaction in those 5 s prefers the tombstone and rewrites what it covers. `Excise` drops at once.

The first plan was to excise at the exact horizon. That splits a table, and Pebble 2.1 drops the rest of a table
if the read for the split fails ([storage-repair.md](storage-repair.md)). So checkpoints and compactions end
tables at fixed time bounds, and only whole tables are excised. Where a table crosses the bound, as in
directories of 6c00ec4, a range tombstone is used.

Two traps:

- The tombstones of 6c00ec4 start in 1970. Cutting them at every bound would write millions of tables, so the
  first cut is at the horizon.
- A test with IDs spread over days made hundreds of tables per checkpoint and ran 12 times longer. A checkpoint now
  makes at most 64 cuts.

## Rebuilds

Shards own outcomes by a hash of the ID, so in time order every block has outcomes of every shard. Keys ordered
by time bucket, slot and ID would let a source read one shard's share, but that is another format, with two
lookups per ID for 72 hours after the upgrade. Instead, a receiver's first copy requests the outcomes of all its
missing shards that the source has. In `TestRebuildScansOutcomesOnce`, with 8 shards, the sources read 6.6 to
6.8 times the final outcome count before, and less than twice now.

Still open: each receiver of a lost store's shards causes one scan, and a backup scans once per shard.
