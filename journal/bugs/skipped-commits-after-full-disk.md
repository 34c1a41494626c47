# Storage skipped commits after a full disk (data-1)

**Found by** an independent model-run test of durability, on a full btrfs.

**Symptom.** One store served overwritten rows as current in a healthy cluster, and an update from such a read committed.

**Cause.** A store that is behind the log renames its storage and moves a new, empty engine to the head of the log. `Manager.Run` kept that intent when the rename failed with `ENOSPC`, so the old engine was moved.

**Fix.** The intent survives only a successful rename, and `Store.initialize` moves only an engine that has neither a batch nor metadata.

**Stores that are already stale.** Nothing in their files shows it. The bug stored an empty set of copies, so a restart imports them again, unless the set was stored once more in between. A split did that in a run with real processes, and the stale rows then outlasted the upgrade. In that run, an export through a node of each store showed the difference, and moving `storage` away removed it. CHANGELOG.md has the procedure. It stops all stale stores at once, because one is a valid import source for another (suspect-4). No code can tell such a source from a good one without comparing all rows, which was not built.

**Tests.** `TestStorageThatCannotBeSetAsideSkipsNoBatch` fails without the fix. `TestStaleStorageIsReplacedOnceItsDirectoryIsMoved` runs the procedure with two stale stores of three.

**Cost.** None.
