# `lost-commits` ended at a forced recovery

**Found by** an independent model-run test.

**Symptom.** A promotion lost a commit. The former primary was then recovered by force, committed again and deposed itself. `lost-commits` printed only the first commit, and failed with `HISTORY_TRUNCATED`.

**Cause.** It followed the log once, and every feed ends at the batch of a recovery.

**Fix.** It reads the range between each two recoveries separately. If the log lacks part of a range, it prints the rest and the later ranges, and fails with an error that names each gap.

**Test.** `TestLostRangesSkipTheBatchesOfForcedRecoveries` covers the choice of ranges. `TestLostCommitsCoverAPromotionAndALaterForcedRecovery` fails without the fix.

**Cost.** None on the request path.
