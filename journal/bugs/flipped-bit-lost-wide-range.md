# One flipped bit per store lost thousands of intact rows

**Found by** an independent model-run test of the core.

**Symptom.** Each of three stores had a flipped bit in another small, recent table. All 5,000 rows between the two keys of those tables became unreadable.

**Cause.** A damaged block may have overwritten any key of its span, so a repair drops that span from all levels. The three spans overlapped.

| Option | Verdict |
|---|---|
| Combine the readable rows of the copies by version | Not built. If all copies lost the same write, it would serve a stale row. Excluding that needs the versions that each lost block had, which nothing records. |
| Keep the rows that the table's Bloom filter excludes | Not built. A loss is at most 64 ranges, and the gaps between those rows stay unknown. |
| Locate a single flipped bit by the block's CRC-32C, and correct it | Built in fa2e859, and reverted. |
| Keep the older rows, and replay the log over them | Not built. A sparse table can be older than the log, and nothing records which batches it had. |
| **A parity file for each table** | Chosen. |

The correction passed the case above. But other damage has the syndrome of a single bit once in 65,000 blocks of 8 KiB, and once in 2,000 of 256 KiB. An independent model-run test of the fix drew such a sector. The store then served about 510 wrong bytes under a valid checksum, although two intact copies existed, because it had started before its peers. Waiting for the peers would make that rarer, but not impossible, and a wrong value is worse than `STORAGE_CORRUPT`.

**Fix.** A parity file has the XOR of its table's stripes of 256 KiB, and a 64-bit hash of each sector. Sparse tables are mostly smaller than a stripe, so their parity is a complete copy. The hashes locate the damaged sectors, the parity gives their bytes, and the hashes and then Pebble's checksums verify the result. Unlike the reverted fix, no checksum serves both to compute and to verify the bytes.

A parity file contains values, so it is removed before its table, which an erasure awaits. It is in the staging directory, which earlier releases empty, so none outlasts its table after a rollback. The first version replaced the parity of a missing table with that of the empty file that the repair creates.

**Tests.** `TestDamagedSparseTablesLoseNothing`, `TestRepairRestoresEveryTableFromItsParity`, `TestParityRestoresExactBytesOrNothing`, `TestRepairIgnoresDamagedParity`, `TestScrubWritesMissingParity`, `TestParityIsOptionalAndEndsWithItsTable`. The tests of repairs from peers now remove the parity files, so that they still lose rows.

**Still open.** The loss remains where parity does not help: for tables of an earlier release until the first scrub, and for damage beyond one stripe. `TestKnownIssueSparseTablesWithoutParityLoseIntactRows` shows it.

**Cost.** Up to 256 KiB plus 0.2% per table, and two more syncs for each. Speed was not measured.
