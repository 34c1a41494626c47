# A stale copy of an earlier release is imported (open)

**Found by** reading, during the fix in [skipped-commits-after-full-disk.md](skipped-commits-after-full-disk.md).

**Symptom.** With three processes of 90a87b3, one skipped commits after a full disk, and a split followed. After the upgrade, another store's storage was deleted five times. Three of its five new copies lacked an acknowledged key.

**Cause.** The stale copy has the position and the extents of a good one.

**No fix is possible for a rebuild.** It has two sources. Suppose that A has a key at version 5, and B lacks it. Either B has skipped that put, or A has skipped a later delete. Once the log is truncated and the outcomes have expired, both histories leave the same rows and metadata, and they need opposite imports. A third source does not decide either, because two copies can be stale.

An import could compare two sources and refuse if they differ. That was not built: it doubles each import, the stale store would still answer reads, and a rebuild that needs two sources fails while one is down.

Only the operator's logs tell which store is stale; CHANGELOG.md has the procedure. `TestKnownIssueStaleCopyOfEarlierReleaseIsImported` shows the bug.
