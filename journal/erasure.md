# Erasure

After a range delete, a player's email address was still returned by Watch and `seqkv history`, and was in store files minutes later. [docs/internals/erasure.md](../docs/internals/erasure.md) describes the result. The options below were compared by reading the code, not built.

## The log and the change feed

| Option | Why not, or why |
|---|---|
| Wait for `--feed-retention` | It costs watchers nothing, but takes 10 minutes. An idle log never reaches its next truncation point, 4 MiB away, and recycled files keep old records beyond their new end. |
| Rewrite the entries in place | Replicas would differ at one index and term, and records are compressed in blocks. |
| A replicated list of erasures that filters every read | Watches would survive, but the files still need one of the other options, and every reader of the log pays forever. |
| A key per player, destroyed at the erasure | The store does not know what a player is before the erasure, and the keys would need their own backups. |
| **Release the log early** | It reuses the truncation and its safety rules, and adds no stored format. A watch that is behind gets `HISTORY_TRUNCATED`, which it must handle anyway. `--watch-delay 10m` gives the first option. |

The first plan was to wait after the delete, and then retire the files and truncate. That cuts the log at the end of the wait, so watches would have got no delay at all. The files are now retired at once, and only the release waits.

## Tables

`DB.Compact` alone is not enough. It does not rewrite the last level, it moves a table that overlaps nothing, and a compaction under a snapshot keeps a row next to its tombstone. A virtual table's file has rows outside its bounds, and saved rows are hard links. Instead of a rule for each, the purge reads the files, and repeats until they are clean. Excising the range would be cheaper, but it hides rows without removing them, and silently changes open snapshots: an audit would find gold missing. For the same reason a long snapshot is dropped and not filtered.

The first estimate, 20 s, forgot that compactions pause. Under 30,000 tx/s with 1.3 GB per store the erasure took 72 s, 55 s of them in compactions that wrote about 18 MB/s. No transaction failed, and the p99 of single seconds was 18 to 83 ms during the erasure and 11 to 305 ms before it, on a machine too busy to show a smaller effect. The pauses stay, because an erasure can wait and a player cannot. Every checkpoint adds wide tables to level 0, so prefixes that are compacted one by one would each rewrite the level below it. They now go in groups of eight; that gain is not measured.

## Archivers

The position of an archiver's stream says what the store has sent, not what is written: a paused archiver's socket takes seconds of log. And a base part can be read before the delete and written long after it. So the archiver reports one number that covers both. A record of erasures in the archive, applied by every reader, would also cover an archiver that is cut off, but leaves the bytes and grows without bound.

The archive has no index, so an erasure reads all of it. A filter of prefixes per object would change the format, and the store does not know which prefixes will be erased.

## PostgreSQL

`VACUUM FULL` would block all commits, and the WAL would still have the values, so the command promises only that no query returns them. `pg_stats` is such a query: `ANALYZE` samples `rows.value`.

## Checks

With each of these steps removed, `TestEraseLeavesNoCopy` named the place that still had the marker: the rewrite of tables, the retirement of log files, the filter of base parts, and `ANALYZE`. Without the release of long snapshots the erasure did not finish.

`TestLongFaultsDuringErasures` found no marker and no violation in 3 minutes each on `three`, `sharded` and `elastic`, and 2 minutes each on `five` and `postgres`. On `large-sharded` the replacement of a store missed the harness's 45 s on a busy machine, as it did without erasures.
