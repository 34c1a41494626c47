# A damaged manifest on every copy left nothing served (suspect-4)

**Found by** reading, and reproduced with three processes of 90a87b3 and one flipped bit in each manifest: no key was readable.

**Cause.** Only Pebble's manifest has the order of the ingested tables, so a store with a damaged one set all its rows aside. An independent model-run test of the core found that Pebble can also take the damage for the end of the file, and delete the later tables.

**Fix.** Each manifest is written and synced twice. At a start, an intact mirror replaces a manifest that has fewer readable records. The same run then reads its key. Earlier releases ignore the mirror, and start a new manifest whenever they open storage.

Rebuilding a manifest from the tables was rejected, because an ingested table does not contain its sequence number.

**Without an intact mirror,** as at the first start after an upgrade, Pebble still deleted those tables. Storage now reports any bytes after the last readable record as damage. The repair sets the tables aside, and only then lets Pebble continue from that record. Refusing the manifest for good was rejected: the same bytes follow from a power loss, and a single store can recover from that record and its log. `TestDamagedManifestWithoutMirrorDeletesNoTable` and `TestTablesOfDamagedManifestAreKeptUntilTheyAreReplaced` cover it. A power loss that tears both files now counts as a repair. An independent model-run test of that fix found that a full disk turned this repair into a rebuild of intact storage. It now waits for space (`TestIncompleteManifestOnAFullDiskWaitsForSpace`).

**Limits.** A manifest without a mirror that is cut exactly between two records looks intact. A store still sets everything aside if Pebble's marker or options file is damaged. If that happens to every copy of a shard, it must be restored from a backup.

**Tests.** `TestDamageToOneCopyOfTheManifestLosesNothing` fails without the fix. `TestMirrorsAreDeletedWithTheirManifests`.

**Cost.** One more sync per checkpoint and compaction, not measured, and the size of the manifests.

The other part of this suspicion, a stale copy as the source of an import, is in [skipped-commits-after-full-disk.md](skipped-commits-after-full-disk.md).
