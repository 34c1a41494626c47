# Panics and exits of storage on a faulty disk (suspect-23)

**Found by** reading, and one exit in an earlier test run.

| Case | Cause | Result |
|---|---|---|
| A shutdown panicked while the manifest waited for space, or hung if storage was being opened | Pebble takes a failed write of its manifest for fatal. | Fixed. The closing engine abandons its directory: that write and all later changes report success without an effect, and no checkpoint counts as durable. `TestShutdownEndsTheWaitOfTheManifestForSpace`. |
| A store exited when a table vanished during a repair | The error was neither damage nor a full disk. | Fixed. The repair starts again and takes the table for missing. `TestTableThatVanishesDuringARepairIsRepairedToo`. |
| A read error during a repair's excise panics | Pebble 2.1 ignores that error and would drop the rest of the table. | Unchanged. The table was verified a moment earlier, and the panic precedes the change of the manifest. If the error persists, the next start [treats the file as unreadable](unreadable-files-at-start.md). |

These were tested with injected file errors, not on separate processes. **Cost:** none.
