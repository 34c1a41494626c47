# The retention of an earlier release looked like a loss

Found by an independent model-run test of the fixes of the archive and of erasure. It was never released.

**Symptom.** After a rollback of the archiver, `--verify-only` reported expired versions as lost.

**Cause.** That retention does not raise `start/`.

**Fix.** The head says whether its writer maintains the start. Since archivers of both releases overwrite each other's heads, an archiver also reads each head that it replaces. After one of an earlier release, it marks the start as stale in its own heads, until a listing a minute after the last such head has raised the start.

**Tests.** `TestRetentionAfterRollbackIsNoLoss` and `TestRetentionOfConcurrentEarlierArchiverIsNoLoss`. Beside a real archiver of 90a87b3, 4 of 100 verifications failed without that read, and none with it.

**Limit.** Until a head shows the earlier archiver, its deletions look like a loss: `TestKnownIssueRetentionOfConcurrentEarlierArchiverIsReportedAsLoss`. An independent model-run test saw that once in 762 verifications. When 90a87b3 took over eight times with a retention of 1 s, 134 of 563 verifications failed, all within 1.2 s of its start. With this release in its place, none of 557 did.

**Cost.** Two fields in the head, and one read a second. While the start is stale, the loss of the oldest base is not noticed.
