# An archiver hung after a forced recovery

Found by an independent model-run test of the operator's tools. It was never released.

**Symptom.** An archiver that was paused while it received batches that a recovery then discarded neither exited nor archived the new history.

**Cause.** It read the new head before it had written those batches. It then waited for that head's version, while its feed waited for a sequence that the cluster had not reached.

**Fix.** The wait ends with the error of a diverged archive once the log has the head's sequence at an earlier version.

**Test.** `TestDiscardedSegmentWrittenAfterReadOfHeadStopsArchiver` fails without the fix.

**Cost.** None.
