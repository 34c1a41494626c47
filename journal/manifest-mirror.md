# A damaged manifest on every copy left nothing served (suspect-4)

**Found by** reading, and reproduced with three processes of 90a87b3 and one flipped bit in each manifest: no key was readable.

**Cause.** Only Pebble's manifest has the order of the ingested tables, so a store with a damaged one set all its rows aside. An independent model-run test of the core found that Pebble can also take the damage for the end of the file, and delete the later tables.

**Fix.** Each manifest is written and synced twice. At a start, an intact mirror replaces a manifest that has fewer readable records. The same run then reads its key. Earlier releases ignore the mirror, and start a new manifest whenever they open storage.

Rebuilding a manifest from the tables was rejected, because an ingested table does not contain its sequence number.

**Limits.** The first start after an upgrade has no mirror yet. A store still sets everything aside if both files are damaged, or Pebble's marker or options file, or the table with its position. If that happens to every copy of a shard, it must be restored from a backup.

**Tests.** `TestDamageToOneCopyOfTheManifestLosesNothing` fails without the fix. `TestMirrorsAreDeletedWithTheirManifests`.

**Cost.** One more sync per checkpoint and compaction, not measured, and the size of the manifests.

The other part of this suspicion, a stale copy as the source of an import, is in [skipped-commits-after-full-disk.md](skipped-commits-after-full-disk.md).
