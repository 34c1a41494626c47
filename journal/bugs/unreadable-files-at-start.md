# One bad sector or bit ended a store at every start (outage-13)

**Found by** independent model-run tests of storage and of faulty disks.

**Symptom.** A store exited at each start if a table, the manifest or a log segment gave `EIO`. It panicked at each start if a flipped bit had turned the format version of a table or of saved rows from 4 into 5.

**Cause.** Only a running engine counted failed reads as damage. The footer has no checksum, and Pebble panics for a columnar table without a key schema.

**Fix.** Every table is opened through `openTable`, which reports another version as damage. After `EIO` at a start or in a repair, the process stays up and retries. After `--rebuild-delay`, storage is repaired or set aside, and a log file is set aside. A failed read may succeed later, so storage is set aside only while each shard has an intact copy elsewhere, and a log file only while its group has a current leader. An unreadable identity file counts as damaged at once.

Treating `EIO` as damage inside the log's loader would have been shorter. But a passing fault would then have cut the log of a cluster with one replica.

**Tests.** `TestTableWithWrongFormatVersionIsRepaired`, `TestDamagedSavedRowsCostNoRows`, `TestStoreWithUnreadableFilesRecoversFromItsPeers` and `TestOnlyCopyOutlastsUnreadableFiles`.

**Cost.** A comparison of 8 bytes per table read, not measured. A running store that cannot read its log still exits once.
