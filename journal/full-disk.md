# A disk that keys have filled

## Problem

A full disk refused every transaction, deletes too, so it stayed full. Accepting them was not enough: three more things
kept the space from returning. `TestDeletesFreeDisksThatKeysHaveFilled` fills disks of a fixed capacity through the API.

## Decisions

| Obstacle | Change | Without it |
|---|---|---|
| Admission and the log's own reserve refuse deletes. | A transaction that only deletes may use both reserves, down to 32 MiB. The rest keeps the lease and the batches alive under a flood of deletes, each of which stores an outcome. | Every delete is refused. |
| The compaction of garbage waited until Pebble had one snapshot. A full disk makes a checkpoint of each batch, an idle cluster still has batches, and each checkpoint keeps a snapshot for 5 s. | It waits only until the oldest snapshot has the table's tombstones. | A range delete of 58 of 117 MiB freed 31 MiB in 45 s, and the disk stayed full. |
| That compaction needs 15% of garbage, or 50% under writes. | 1% on a full disk. | It varies: after deleting 12% of the keys, one run freed their space and one freed none in 45 s. |
| A compaction writes its output before it deletes its input, and one out of level 0 can rewrite the whole level below. | The reserve is 128 MiB plus the data, dirty rows included, up to the size of that level and of 12 tables. | With 457 MiB of rows in one level, deleting a tenth freed nothing in 45 s. |
| A compaction during a snapshot moves tombstones and their rows to the last level together, where Pebble rewrites a table only if over a tenth of its entries are tombstones. | A full disk rewrites such a table from 1% of garbage. Pebble has no call for that, so the engine ingests a tombstone of an impossible key above it. | Deleting a tenth of the keys, which makes an eleventh of the entries tombstones, freed nothing in 1 of 2 runs. The test had been changed to an eighth, which hid that. |
| The log kept its spare files for 2 minutes unless its own reserve was reached. | It also deletes them once that of storage is. | 146 MiB of log files kept the disk full after the deletes. |

The larger reserve costs capacity: a disk of 900 MiB is full with 340 MiB of rows. It is at most 672 MiB with
`--memory 256MiB`, and 3 GiB with 16 GiB.

| Rejected | Reason |
|---|---|
| Write the tombstones of a full disk into narrow tables | Older tables in level 0 are wide, and one compaction takes all that overlap. |
| A share of the file system as the reserve | It would stop a small store on a large disk that other files have nearly filled. |
| A ballast file that the operator deletes | It needs an operator, and helps once. |

Without the dirty rows in the reserve, a store with 2 GiB of memory accepted 425 MiB before its first checkpoint showed
that the disk was full, and deleting a tenth did not end that.

The first guess was that the 15% explained the missing space. The test failed alike with 1%, which showed the snapshots.

## A store that accepted too much

`scattered_keys` failed once in CI and in 2 of 6 further runs, with 365 to 382 MiB of rows. Every deleted byte was freed, but
that disk holds only about 337 MiB beside the log and the reserve. The reserve counted dirty rows for their compaction and not
for their checkpoint. Counting both gave 338 to 372 MiB. It also omitted the rows of a running checkpoint, and took the size of the
tables from the sample for placement. With those corrected too, 8 runs accepted 316 to 367 MiB.
