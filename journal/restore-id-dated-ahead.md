# A restored cluster aborts a lost ID that is dated ahead

Open. Found by an independent model-run test of the operator's tools.

**Symptom.** An ID dated 2 minutes ahead committed after the backup. The restore ended before that date, and `GetOutcome` gave `STATUS_ABORTED` instead of `ID_EXPIRED`. The transaction has no effect in the restored data.

**Cause.** Unknown IDs are expired only if they are dated before the restore, but IDs may lead by 5 minutes.

**Options.** Nothing in an ID says which cluster first received it, so the new cluster cannot tell this ID from one of its own with that date. Expiring all of them would refuse every new transaction for 5 minutes after each restore, as would a wait. Answering only queries with `ID_EXPIRED` would deny the new cluster's clients their final outcomes for 5 minutes. None of these was implemented. An operator whose clients date IDs ahead can wait 5 minutes between the stop of the old nodes and the restore.

**Test.** `TestKnownIssueRestoreAbortsLostIDDatedAhead` is expected to fail.
