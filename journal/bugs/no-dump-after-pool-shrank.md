# A pool that had shrunk was not dumped

`TestRollingRestartKeepsCachesAndLongSnapshot` failed once: the third store stopped without a dump. Its next start loaded 27 MB of
cached ranges, of 66 MB of rows. The previous values of the test's writes had filled the pool, so rows had been evicted. When those
snapshots expired, the usage fell below the 64 MiB from which a stop makes a dump.

The same fall between `PrepareRestart` and `Close` left a store with neither a dump nor a checkpoint, so that it replayed the log.

The threshold now applies to the highest usage since the start. `TestPoolThatHasShrunkIsDumped` checks it.
