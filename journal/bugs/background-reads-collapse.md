# Concurrent transactions with many conditions collapsed into aborts

A regression of [background reads](conditions-on-large-values.md), found by an independent model-run test of the core. It was not released.

**Symptom.** 48 clients repeated 9,999 conditions on absent keys, over links of 15 ms. In 17 s, 11 transactions committed, 158 were aborted and 98 had no outcome. 90a87b3 committed 522.

**Cause.** Reads that were slow only because of the network also went to the background, which reads 1,024 keys per round trip and applies no backpressure. Its queue exceeded the 4 s after which an entry is aborted. Entries that stayed in their batches were read as slowly, and timed out.

**Fix.** A read reports the size of the values that it has summarized. Without large values, an entry stays in its batch if the background reads are busy or the queue is long, and the batch then reads 16 requests at a time again. It does so from its first read unless large values were read in the last 5 s, because without spare CPU the extra round trip still collapsed the load. The case now has 454 commits and no other outcome, against 535 for 90a87b3, in one run each on three cores.

**Rejected.** Judging the cost by the duration of the reads, which load prolongs too. Limiting the background queue for all entries, with which three concurrent calls on large values would delay every other commit again.

**Tests.** `TestConcurrentLargeEntriesWithSmallValuesAreNotQueuedForBackgroundReads`, `TestConcurrentEntriesWithLargeValuesDoNotDelayOthers`.

**Cost.** One new field in read results. Stores of earlier releases omit it, so their values count as small. An entry with large values that stays in its batch delays the others by up to 1 s, as in 90a87b3.
