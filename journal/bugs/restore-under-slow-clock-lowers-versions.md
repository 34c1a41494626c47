# A second restore can issue lower versions than the first

Found by a model-run review of [an earlier fix](restore-under-earlier-clock.md). **Open.**

**Symptom.** A backup was restored into a cluster whose clock was 10 s ahead, and then into one that was 10 s behind. The second started 79 million versions below the first.

**Cause.** The first version follows from the new cluster's time. A restore accepts a difference of 30 s from its own clock, and knows of no other restore.

**Left to try.** No automatic fix is possible. A flag for the least version would let an operator supply it.

**Test.** `TestKnownIssueRestoreUnderSlowClockLowersVersions`, on real processes.
