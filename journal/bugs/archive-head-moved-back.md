# An abandoned write moved the head back

Found by intermittent failures of `TestBucketRestoresByTimeAndRefusesDamage` in CI.

**Symptom.** After the deletion of the last segment in a bucket, a restore succeeded without that segment's commits.

**Cause.** SeaweedFS holds writes for about 15 s after its start. The archiver abandoned and repeated its first write of `head`, and the server executed one of those requests later. Polling showed it in 4 of 12 runs: at 20 s, a head of version 2 was replaced by the one of version 0 that had been taken at 0.5 s. If the archiver stopped before its next write, that head remained.

**Fix.** In a bucket, each write of `head` is conditional on the ETag that it replaces. After a refusal the archiver reads the head, and keeps a later position of another archiver. The records in `writer/` had the same flaw, and use the same writes. The head then moved back in none of 24 runs.

In a directory, a delayed write of one archiver could replace that of another. A writer now syncs its temporary file, removes the files of other writers that have got as far, reads the head, and renames its file unless that head is later. A writer whose file was removed starts again. A lock was rejected, because a paused archiver would block the other.

**Limit.** A server that ignores or refuses conditions can still move the head back. A running archiver corrects that within a second, even on an idle cluster (`TestIdleArchiverRaisesLoweredHead`), so it lasts only if all have stopped: `TestKnownIssueLatePutWithoutConditionsLowersHead`. No fix is possible with one `head`, because the request then takes effect after its sender is gone, and the server checks nothing. Heads with a name per position would avoid it, at the cost of a new format and a listing for each read. An archiver of an earlier release can lower the head anywhere: `TestKnownIssueLatePutOfEarlierReleaseLowersHead`.

**Rejected.** Letting the test wait until the server accepts writes hides the bug.

**Tests.** `TestDelayedOverwriteDoesNotUndoLaterOne`, `TestSlowArchiverDoesNotLowerHead` and `TestPausedUpdateOfFileDoesNotUndoLaterOne` fail without the fix. `TestOverwriteSucceedsIfConditionsOrReadsAreRefused` covers other servers.

**Cost.** In a directory, one more rename, listing and read per second. In a bucket, none with one archiver. On a server that refuses conditions, a write of the head takes three requests. With two archivers, it [can be left to the other](archive-head-contention.md).
