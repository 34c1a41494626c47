# A failed sync broke the chain of log segments

Found by an independent model-run test of the core.

**Symptom.** After one `fdatasync` of the log had failed with ENOSPC, the next restart dropped everything that the replica had synced since. With all three replicas affected, the cluster was healthy at version 53 instead of 166, or its stores exited.

**Cause.** The batch was repeated in a spare file that had become ready. That segment recorded the length of its predecessor without the batch, although the old file had all of it. The loader took the difference for a broken chain, and adopted the older part.

**Fix.** The loader accepts a segment that has a batch boundary at the recorded length, and ignores the rest, so logs that 90a87b3 wrote that way open whole. At first the batch was also repeated in the same segment. An independent model-run test of the fix pointed out that this could wait for space which the spare file had taken, so it was removed.

**Tests.** `TestRepeatedBatchKeepsTheChainIntact` in `internal/store/bundled/wal` covers both, and failed before.

**Cost.** None. The format is unchanged.
