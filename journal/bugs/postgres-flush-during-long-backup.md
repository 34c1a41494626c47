# PostgreSQL: a long backup slowed each flush (outage-19)

Found by an independent model-run test of the PostgreSQL backend.

**Symptom.** During a long backup, the expiry of outcomes took longer in each flush, until commits were refused.

**Cause.** Its index scan had no lower bound, so it visited every deleted row that the backup's snapshot retained.

**Fix.** The flusher keeps the time before which no row is left, and scans from there. The sequence `outcome_floor` passes
it to the next owner, whose first scan could otherwise exceed the flush's timeout again and again. The checkpoint's horizon
would be simpler, but would leak the backlog that a lowered retention leaves.

**Test.** `TestOutcomeExpiryDoesNotRevisitRowsOfOldSnapshot` counts the index entries that are read.

**Cost.** One sequence in the schema, and one more statement in each flush. Speed not measured.

**Not covered.** An old snapshot also retains two versions per second of the row of `checkpoint`, and the deleted log records
that the log cleaner passes over. Their effect after many hours was not measured.
