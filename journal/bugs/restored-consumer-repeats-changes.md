# The steps after a restore repeat changes of a consumer (open)

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** Two members were at different versions at the restore point. 15 of 40 changes were applied, and all 40 followed the listed version. One member's error named its own version, from which the other's changes would have been skipped.

**Cause.** Each of 64 partitions has a position, but the status and `after_version` have one version. The restored cluster lacks the changes that would bring the partitions to one.

**Partial fix.** The error names the lowest position, and also the highest if they differ, so following it skips nothing. The manual says that changes between them can be applied already.

**Why it is open.** Exactly once needs the restored cluster to read the old cluster's archive, or an interface for the positions of partitions. Both are new features, and neither was attempted.

**Tests.** `TestGapErrorNamesTheLowestPositionOfAConsumer`, and the expected failure `TestKnownIssueRestoredConsumerHasAppliedChangesAfterItsVersion`.

**Cost.** None.
