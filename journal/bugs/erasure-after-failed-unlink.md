# A failed unlink kept erased values, or blocked every erasure

**Found by** an independent model-run test of the operator's tools, as two bugs.

**Symptom.** After one EIO from `unlink` during a checkpoint, `seqkv erase` exited with 0 while `storage/staging` had the value. After one for a retired log file or an obsolete table, every erasure timed out until that store restarted.

**Cause.** Nothing repeated a deletion, and the purge did not look at staged tables.

**Fix.** The engine's file system records each table that it could not remove, and a purge removes those or reports the error. The log's file pool repeats its failed deletions at each maintenance.

**Tests.** `TestPurgeRepeatsFailedRemovals` and `TestFailedDeletionOfRetiredFileIsRepeated` fail without the fix.

**Cost.** One more sync of a directory in a purge; not measured.
