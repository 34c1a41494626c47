# An erasure waited for a snapshot of staged rows

Found by an independent model-run test.

**Symptom.** `erase` timed out with "a table still has erased rows" beside a long snapshot that was created during a bulk import.

**Cause.** The erasure reads each snapshot to find those that have its rows. Reads hide staged rows, but the snapshot kept them through every compaction.

**Fix.** A snapshot also ends if its staging load overlaps an erased range.

**Test.** `TestErasureEndsPinThatHidesStagedRows`.

**Cost.** Such a snapshot ends even if no run had arrived.
