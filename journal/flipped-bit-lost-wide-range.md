# One flipped bit per store lost thousands of intact rows

**Found by** an independent model-run test of the core.

**Symptom.** Each of three stores had a flipped bit in another small, recent table. All 5,000 rows between the two keys of those tables became unreadable.

**Cause.** A damaged block may have overwritten any key of its span, so a repair drops that span from all levels. The three spans overlapped.

| Option | Verdict |
|---|---|
| Combine the readable rows of the copies by version | Not built. If all copies lost the same write, it would serve a stale row. Excluding that needs the versions that each lost block had, which nothing records. |
| Keep the rows that the table's Bloom filter excludes | Not built. A loss is at most 64 ranges, and the gaps between those rows stay unknown. |
| **Locate a single flipped bit by the block's CRC-32C, and correct it** | Chosen. |

Other damage has the syndrome of a single bit once in 65,000 blocks of 8 KiB, and more often in larger ones. It would then be accepted. So a store corrects a bit only if some shard of it has no intact copy elsewhere. It waits 500 ms before it decides, for the reports of peers that found damage at the same time.

**What remains.** Damage to more than one bit of such tables, on every copy, still loses the rows in the overlap (`TestKnownIssueDamagedSparseTablesLoseIntactRows`).

**Test.** `TestFlippedBitsInSparseTablesOfAllCopiesLoseNothing` fails without the fix.

**Cost.** Every repair starts 500 ms later, and the risk above.
