# Where a store discards data

Several bugs discarded data or skipped the log without proof. This is the result of a search for all such code in the bundled backend.

| Code | Evidence that it needs | After a failure or a crash |
|---|---|---|
| `Replica.truncate` | A majority of each shard's copies is durable (`topology.ComputeDurableSequences`) | The snapshot is one atomic batch of the log. |
| `Set.Place` deletes a log | A topology that is [stored](old-topology-deleted-data.md) | [`RemoveObsoleteLogs`](leftover-moved-log.md) completes it. |
| A log file is set aside | A wrong checksum, or [`EIO` and a current leader](unreadable-files-at-start.md) | The next start finds it again. It is deleted only after the replica has recovered. |
| `dropCopies`, `dropMovedShards` | A stored topology, and another holder's durable copy without loss | The metadata changes before the rows, and a checkpoint is atomic. |
| `importCopy`, `runCopy` and `narrowExtent` drop rows | The range is not served, and had a source | The next start drops them again. |
| `engine.Repair` | Damage in that span | The loss is recorded in the same ingestion. |
| `Manager.Run` sets storage aside | A truncated log, damaged metadata, or [an intact copy elsewhere](repair-discarded-all-rows.md) | The old storage is opened at its old position. |
| `Store.initialize` moves the position | [An empty engine](skipped-commits-after-full-disk.md) | The engine has no copy either way. |
| `runQuarantineRelease` | A stored topology, and a durable replacement or, on a full disk, an intact majority | It is repeated. |
| `expireOutcomes`, `writeDeadlines` | The horizon or the expiry time in the log | It is repeated. |

The search changed `runQuarantineRelease`, which had trusted any topology and had never repeated a failed deletion.

`TestDataIsReplacedCorrectlyWhenAnyFileOperationFails` fails each kind of write to each entry of the data directory in turn, with `ENOSPC` and `EIO`, during a rebuild, a repair, and the deletion of a moved log without an identity file. `TestDropIsAtomicWhenAnyFileOperationFails` does so for each operation of a checkpoint. Neither found a further bug.
