# The retention of an earlier release looked like a loss

Found by an independent model-run test of the fixes of the archive and of erasure. It was never released.

**Symptom.** After a rollback of the archiver, `--verify-only` reported expired versions as lost.

**Cause.** That retention does not raise `start/`.

**Fix.** The head says whether its writer maintains the start. With archivers of both releases at once, the false report can still occur.

**Tests.** The case passes on real processes, also without its trigger. `TestKnownIssueRetentionOfConcurrentEarlierArchiverIsReportedAsLoss` shows the rest.

**Cost.** One field in the head.
