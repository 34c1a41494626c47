# A running or killed backup kept erased values (security-8)

**Found by** independent model-run tests of backups and of operations.

**Symptom.** `seqkv erase --backup FILE` exited with 0. A running backup then replaced the cleaned file, or `FILE.partial-*` of a killed one had the values.

**Cause.** A store counts a backup as finished once its last chunk is in a socket. Nothing looked for partial files.

**Fix.** A writer locks its partial file until after the rename. The erasure waits for those locks, deletes the partial files that remain, and then cleans the backup. It skips a partial file whose snapshot follows the delete. Each backup also deletes the abandoned files of its output.

**Option rejected, by reasoning.** A wait in the stores until the command disconnects would miss killed backups, and those whose store has restarted.

**Tests.** `TestErasureWaitsForBackupThatIsBeingWritten` and `TestFileOfKilledBackupIsDeleted` fail without the fix.

**Cost.** A running backup of an earlier release holds no lock. It fails if an erasure or another backup names its output.
