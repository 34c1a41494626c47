# A backup failed after it had replaced the earlier file

Found by an independent model-run test of the operator's tools.

**Symptom.** Where the directory could not be synced, `backup` exited with 1, but the earlier file was gone.

**Cause.** The only sync of the directory followed the rename.

**Fix.** The directory is synced before the rename too. If only the second sync fails, the error says that the complete new file is in place.

**Limit.** That second case still replaces the file: `TestKnownIssueFailedSyncAfterRenameReplacesEarlierFile`. A rollback from a hard link was rejected, because it could bring back values that a concurrent erasure has removed. Nor can any rollback be a complete fix: it is another rename in the directory that has just failed, and neither it nor the first rename is known to survive a power loss. The name has a complete backup either way.

**Test.** `TestDirectoryThatCannotBeSyncedKeepsEarlierFile`.

**Cost.** One more sync.
