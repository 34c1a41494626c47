# An abandoned write moved the head back

Found by intermittent failures of `TestBucketRestoresByTimeAndRefusesDamage` in CI.

**Symptom.** After the deletion of the last segment in a bucket, a restore succeeded without that segment's commits.

**Cause.** SeaweedFS holds writes for about 15 s after its start. The archiver abandoned and repeated its first write of `head`, and the server executed one of those requests later. Polling showed it in 4 of 12 runs: at 20 s, a head of version 2 was replaced by the one of version 0 that had been taken at 0.5 s. If the archiver stopped before its next write, that head remained.

**Fix.** In a bucket, each write of `head` is conditional on the ETag that it replaces. After a refusal the archiver reads the head, and keeps a later position of another archiver. The records in `writer/` had the same flaw, and use the same writes. The head then moved back in none of 24 runs.

**Limit.** A server that ignores or refuses conditions can still move the head back, until the next write. So can a directory, if a write of one archiver is delayed beyond that of another.

**Rejected.** Letting the test wait until the server accepts writes hides the bug.

**Tests.** `TestDelayedOverwriteDoesNotUndoLaterOne` and `TestSlowArchiverDoesNotLowerHead` fail without the fix. `TestOverwriteSucceedsIfConditionsOrReadsAreRefused` covers other servers.

**Cost.** None with one archiver. With two, or a server that refuses conditions, a write of the head takes three requests.
