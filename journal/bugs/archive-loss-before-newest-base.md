# A loss before the newest base went unnoticed

data-22. Found by an independent model-run test of backups.

**Symptom.** A segment within the retention was lost. The archiver stayed ready and counted no gap, and `restore --verify-only` exited with 0.

**Cause.** Both checked only the newest base and its log.

**Fix.** The archive records its first promised version in `start/`, which the retention raises before it deletes. Without that, a lost oldest base could not be told from a second archiver's shorter retention. Each listing computes the unrestorable ranges after the start. The archiver rewrites the log of a new one, and is not ready meanwhile, or else counts a gap. An attempt without progress for 10 s counts as a gap, so that a store that is down does not block the listings. `--verify-only` without a restore point reads the earlier bases and segments that some version needs, and names each unrestorable range.

**Test.** `TestLostSegmentBeforeNewestBaseIsRewritten`, `TestIrreparableLossBeforeNewestBaseIsCountedOnce`, `TestVerificationReadsObjectsBeforeNewestBase`, `TestUnansweredRepairOfEarlierLogEnds` and `TestRetentionIsNoLoss`.

**Cost.** `--verify-only` reads the whole log and two bases, and fails until a gap has left the retention. A restarted archiver counts such a gap again. Each listing has one more request. Not measured.
