# Range deletes on a full disk exceeded --memory

**Found by** an independent model-run test of the core. 90a87b3 has this bug too, and the fix in [range-deletes-filled-the-disk.md](range-deletes-filled-the-disk.md) had made it worse again.

**Symptom.** With `--memory 512MiB` and disks below their reserve, 500,000 range deletes of 5 rows with keys of 324 bytes took up to 930 MiB. 2 million of 3 rows with short keys took 753 MiB.

**Cause.** Nearly every range became a range tombstone, which Pebble keeps on the heap. Point tombstones were not allowed to exceed the bounds of their ranges, and counted without their prefix compression. Checkpoints also follow each other without a pause on a full disk, and each wrote its first 1,024 ranges without a read.

**Fix.** A shared prefix counts once in 16 keys. On a full disk, each range may add 128 bytes, and only 16 ranges are written without a read. The cases then took 599 and 453 MiB, in one run each.

**Rejected.** A share of the free space for each checkpoint, of which consecutive checkpoints could use up all.

**Test.** `TestSmallRangeDeletesOnAFullDiskLeaveFewRangeTombstones` fails without the fix.

**Cost.** Up to 128 bytes of disk per range until a compaction. On a full disk, ranges of more than about 10 rows with short keys still become range tombstones.

**Open.** So do ranges whose keys have long suffixes. 40,000 ranges of two rows, with a prefix of 606 and suffixes of 402 bytes, took a store with `--memory 256MiB` to 493 MiB, against 289 MiB with a free disk. `TestKnownIssueRangeDeletesOnFullDiskExceedMemory` shows it. Deleting them by key needs space that the reserve does not count, which [made every checkpoint fail](range-deletes-filled-the-disk.md).
