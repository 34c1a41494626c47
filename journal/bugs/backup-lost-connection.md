# A backup did not start again if its store was killed or paused

Found by an independent model-run test of backups.

**Symptom.** The backup exited with 1 and `EOF`, or `i/o timeout` after 33 s, although two stores were healthy.

**Cause.** A backup [starts again](backup-hung-reads.md) after `UNAVAILABLE`, but the store client returned the errors of the connection without a code.

**Fix.** The client reports them as `UNAVAILABLE`. Errors of the output, such as a full disk, stay as they are and are not repeated.

**Limit.** `backup --output -` cannot take back what it has written, so it fails: `TestKnownIssueStreamedBackupFailsIfItsStoreIsLost`.

**Test.** `TestBackupReportsOnlyFailedConnectionAsUnavailable` fails without the fix.

**Cost.** A backup that fails for a lost connection exits with 7 instead of 1.
