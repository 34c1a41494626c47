# A base that spanned a forced recovery was published

Found by an independent model-run test of the operator's tools.

**Symptom.** The archiver published a base with rows of the new history before it noticed the recovery. A restore of version 110 exited with 0 and had 10 of its 110 keys.

**Cause.** The base waited for the log to reach its sequence, which the discarded log had passed. The restore compared only sequences too.

**Fix.** Both [compare versions first](archive-mixed-histories.md). If an earlier release has published such a base, a restore to the end fails and names the last version that it can restore.

**Test.** `TestBaseWithPagesOfNewHistoryIsNeitherPublishedNorRestored` fails without the fix. The case passed four of four runs on real processes.

**Cost.** None.
