# The retention of a full archive looked like a loss

Found by an independent model-run test of the operator's tools. It was never released.

**Symptom.** After the archive's XFS volume had filled up, 29 of 30 runs of `restore --verify-only` reported expired versions as lost.

**Cause.** The retention deletes even if it cannot [raise the start](archive-loss-before-newest-base.md), because that frees space. A full XFS volume refuses even the empty file in `start/`.

**Fix.** If that write fails in a directory, the archiver renames the file of the current start. None of 60 runs then failed.

**Still open.** A bucket has no rename, so the report is false there until the retention can write again: `TestKnownIssueRetentionOfFullBucketIsReportedAsLoss`. To delete nothing until then would keep a full bucket full.

**Test.** `TestRetentionOnFullVolumeIsNoLoss` fails without the fix.

**Cost.** None.
