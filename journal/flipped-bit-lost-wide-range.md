# One flipped bit per store lost thousands of intact rows

**Found by** an independent model-run test of the core.

**Symptom.** Each of three stores had a flipped bit in another small, recent table. All 5,000 rows between the two keys of those tables became unreadable.

**Cause.** A damaged block may have overwritten any key of its span, so a repair drops that span from all levels. The three spans overlapped.

| Option | Verdict |
|---|---|
| Combine the readable rows of the copies by version | Not built. If all copies lost the same write, it would serve a stale row. Excluding that needs the versions that each lost block had, which nothing records. |
| Keep the rows that the table's Bloom filter excludes | Not built. A loss is at most 64 ranges, and the gaps between those rows stay unknown. |
| Locate a single flipped bit by the block's CRC-32C, and correct it | Built in fa2e859, and reverted. |

The correction passed the case above. But other damage has the syndrome of a single bit once in 65,000 blocks of 8 KiB, and once in 2,000 of 256 KiB. An independent model-run test of the fix drew such a sector. The store then served about 510 wrong bytes under a valid checksum, although two intact copies existed, because it had started before its peers. Waiting for the peers would make that rarer, but not impossible, and a wrong value is worse than `STORAGE_CORRUPT`.

**The bug is open.** `TestKnownIssueDamagedSparseTablesLoseIntactRows` shows it.
