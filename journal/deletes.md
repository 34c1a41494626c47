# Deletes: trims that leaked, and queues that scanned their tombstones

## Problems

1. `delete_range("q/", cursor)` with each commit retained about 100 KB per trim. A range delete replaced
   each covered segment with a new, empty one that pointed to the old one. The next trim replaced the empty
   ones again, and the chain was cut only when the newest link was older than the base, which never happened.
2. After 400 MB of deletes by key, a scan of the head took 412 ms instead of 4. It stepped over each
   tombstone, in memory until the base had advanced and in Pebble after that.
3. Tombstones stayed in level 0, above their rows, until enough checkpoints followed.

## Range deletes

All covered segments are now replaced by one, cut at the exact bounds, and only if the range crosses five
leaves. So a replacement frees more pages than it allocates, and a repeated trim finds one empty leaf. The
link to the old segments is cut when the last snapshot that reads them expires, as their pages are freed.

Skipping segments that are already empty would have fixed the reported case only: a put before each trim
brings the leak back (`TestManyRangeDeletesInOneBatchUseLittleMemory/with_puts`).

## Runs of tombstones

| Option | Verdict |
|---|---|
| Flags for empty leaves and segments | Not built. Linear in the segments, and useless for rows that are not cached. |
| A cache of empty ranges beside the table | Not built. Every put would search it, and it is lost in a restart. |
| Coalesce tombstones in the checkpoint | Not built. Does nothing for the 30 s before it. |
| Pebble's compactions by tombstone density | On already. They skip tables whose overlap is 40 times their size, as with large values. |
| Delete the empty range again, as a range | Chosen: one mechanism for memory, disk and space, in format 1. |

The writer samples one delete in 64 and counts its neighbours without a value. Scans and Pebble reads report
runs too, which covers sampling misses and directories of earlier releases.

`BenchmarkQueueHead` (2,000,000 rows of 200 bytes deleted, limit 500, one run on a loaded machine): the median
head scan over the median scan from the first row was 0.7 to 1.1 one second after the deletes and 0.9 to 1.4
after a restart, for deletes by key, by key in random order, by trims and by adjacent ranges, cached or not.
The tables shrank from 400 MB to 2.2 MB within 2.2 s of the restart.

Wrong guesses:

- Sampling only deletes by key. Small adjacent range deletes leave the same run.
- Polling for garbage only while Pebble reports some, or pending estimates. While an estimate is being computed it
  reports neither, and at least 10 of 40 idle engines kept their garbage. The poll is now unconditional.
- Trusting Pebble's count of skipped entries. A snapshot's iterator also skips the rows of later checkpoints,
  so fresh inserts looked like tombstones. The count is now repeated without a snapshot.

## Space

Pebble drops tables that a range tombstone covers. For the rest, the engine compacts a table whose estimated
garbage is half of the bytes in its key range, or 15% while nothing is dirty. One threshold of 15% would, by
calculation, rewrite all of `inventory` at each checkpoint instead of each fourth.
