# Panics and exits of storage on a faulty disk (suspect-23)

**Found by** reading, and one exit in an earlier test run.

| Case | Cause | Result |
|---|---|---|
| A shutdown panicked while the manifest waited for space, or hung if storage was being opened | Pebble takes a failed write of its manifest for fatal. | Fixed. The closing engine abandons its directory: that write and all later changes report success without an effect, and no checkpoint counts as durable. `TestShutdownEndsTheWaitOfTheManifestForSpace`. |
| A store exited when a table vanished during a repair | The error was neither damage nor a full disk. | Fixed. The repair starts again and takes the table for missing. `TestTableThatVanishesDuringARepairIsRepairedToo`. |
| `ENOSPC` from a sync of the manifest, or from a rename at a start, panicked (found by an independent model-run test of the core) | Only writes waited for space. A failed `pebble.Open` leaves its compaction running. | Fixed. Both wait, and a sync first writes its data again. `TestSyncOfTheManifestAndRenameWaitForSpace`. Another error at that point of a start can still panic. |
| `ENOSPC` from a sync of the directory panicked at a start (found by an independent model-run test of the core) | Pebble takes a failed sync of its marker for fatal. | Fixed. It waits too. `TestSyncOfTheDirectoryWaitsForSpace`. |
| A read error during a repair's excise panicked | Pebble 2.1 ignores that error and would drop the rest of the table, so the engine ended the process before the manifest changed. | Fixed. The engine abandons its directory instead, and the repair is repeated. `TestRepairNeverDropsATableThatCrossesItsSpan`. |
| `EIO` from a write or sync of the manifest or its marker ends the store | Pebble cannot tell what its manifest contains. | Unchanged and intended, as for a failed write of the log. The next start recovers. |
| A compaction of an unreadable block was repeated in a busy loop (suspect-32) | Pebble has no backoff, and only failed writes paused. | Fixed. A failed sequential read pauses for 200 ms. `TestCompactionOfUnreadableBlockIsRepeatedSlowly`. An unreadable footer still has no pause, because requests share that read. |

All were tested with injected file errors, and only the `ENOSPC` panics also on separate processes. **Cost:** none.
