# Backups, bases and restores in parallel

## Problem

A backup passed through one store, at its `--copy-rate`: 9 hours for 2 TB. An archiver decoded, encoded and compressed every row of a base. A restore was one process, and the changes after a base went through the new cluster's log, at about 330,000 tx/s of `trade` once they did not fit in memory.

## Options

Only the chosen one of each pair was built, so the others have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who writes to the destination? | The command. The stores read, encode and compress, and an archiver appends their zstd frames to its objects unchanged. | The stores. Each would need the bucket's credentials or a shared mount, and an erasure would have to fence 200 writers. The price is that one machine receives about 0.45 bytes per byte of rows. |
| What holds the version? | The pin of a long snapshot on every copy, which here keeps its outcomes | One stream per shard, as before. That cannot move to another copy, and 1,000 shards would be 1,000 connections. |
| Streams or requests? | One request per page of 1 MiB. The failover of a page is then a repetition. | Streams, which would save a round trip per page |
| How are ranges found? | At the starts of tables, with their sizes | Midpoints of keys, as a base on PostgreSQL still does. They need a read per split, and give no estimate of the time left. |
| A new file format? | None. Frames were already read in any order, and zstd decodes concatenated frames. 97845f1 verifies a new backup. | Compressed frames in a backup file. That would halve it. |
| Where does the log after a base go? | Into a temporary Pebble database beside the restore, and from there into the bulk load | Through the log, whose rate more stores do not raise. One pass over the log per key range would need no disk, but a day of log is 4 TB. |
| Who leads a restore in parts? | Part 1 | The last to finish, as in a load. A repeated batch counts as committed, so two processes could both take themselves for the writer of the outcomes. |

An erasure waits for a backup, as before. It ends the pins of a base, which would otherwise delay it for as long as the base takes.

## Results

A backup of 0.53 GB with `--max-rate 0`, with the command and three stores on three cores of a busy machine, alternated:

| | 97845f1 | 7febb479 |
|---|---|---|
| Seconds | 8.3, 8.3, 8.2 | 2.8, 2.5, 2.7 |
| CPU seconds of the command | 4.4, 3.7, 3.4 | 1.1, 1.0, 1.1 |
| CPU seconds of the stores | 6.8, 6.7, 6.0 | 6.3, 5.7, 5.6 |

The old time is that of `--copy-rate`. A store spends 40% of its share in zstd, and 30% in Pebble.

`scripts/bench-bulk.sh` at 8328a72e, with three stores on one disk of a quiet 32-core VM, three runs:

| | Seconds | Rate |
|---|---|---|
| Three `dd` of 9.75 GB in all | 6.0, 6.1, 5.7 | 1.6 to 1.7 GB/s |
| Load of 6.1 GB, which writes 9.7 GB | 11.1, 10.9, 8.7 | **54, 56 and 65%** of that (goal 70%) |
| Backup of 6.55 GB | 17.2, 12.9, 11.5 | 380 to 570 MB/s |
| Restore of an archive with 3.7 GB of base and 8,010,000 transactions | 24.6, 25.1, 26.4 | **303,000 to 326,000 tx/s** with everything (goal 600,000) |
| Of that, the check | 1.6, 1.6, 1.5 | |
| The fold, beside the outcomes | 8.4, 8.5, 8.1 | 940,000 to 990,000 tx/s |
| The outcomes, through the log | 3.3, 4.3, 3.5 | 1.9 to 2.4 million per second |
| The merge and the bulk load | 7.7, 8.8, 11.0 | |

The remaining 6 to 7 s of the restore were not timed. They include the sorting of the last fold, and the wait until the runs are ready. Without only the bulk load, whose time follows the data and not the log, the rate is 470,000 to 520,000 tx/s. The check and the fold, which are all that a longer log should add, run at about 800,000. No longer log was tried. The players of this archive are uniform, so that 52 million writes still leave an estimated 25 million keys.

The restore of that backup exceeded the time limit of the runs, so it has no figure there. On three busy cores, 1.8 GB took 12.2 s. The backup then synced every 4 MiB while all pages waited. It now syncs in the background, which gains nothing on three cores and was not measured on more.

The loader used 3 of 32 cores, so the load waits for the stores. The lead that remains is that each ingests one table at a time, with its syncs behind the writes of all others.

## What failed

- Streaming each table while it is built was expected to remove that wait. It halved the loader's time in the kernel, from 6.3 to 2.8 s per 1.8 GB in one pair of runs, because 16 buffers of up to 64 MiB are no longer touched. The load had taken 11.3 to 12.4 s before, so it gained little.
- Scanning rows without an allocation each did not lower a restore's CPU in one pair of runs: 21.1 s before and 19.8 s after, with table filters added in between. The small heap made the collector run constantly, so these commands now raise `GOGC`.
- The outcomes first followed the fold. They now run beside it, which needs the shards before the log has been read. A base below `--min-bulk-size` says too little about those, so such a restore still folds first.
- A test expected a gap after a bulk load. A base at exactly the version of the activation leaves none.
- With 200 stores, a base advanced between the listing of its objects and the read of its progress, and was logged as damaged.

## Left out

- Outcomes go through the log of the new cluster. At 2 million per second, 72 hours of them at 60,000 tx/s take two hours, which is then most of a restore.
- Every part reads the whole log, twice, and all of a backup file.
- A backup and a base have no `--part`.
