# A delayed chunk overwrote a resumed import

Part of suspect-8. Found by a model-run review of the code.

**Symptom.** A paused node did not show it in 8 runs. A proxy that delivered a chunk of a killed import after the resumed one had finished did: an earlier line of a key won.

**Cause.** A chunk had only blind writes, so it could commit at any later time.

**Fix.** A chunk declares a read of one of its keys at a fresh version. The resumed import writes that key before any later line that shares a key with the chunk, so the delayed request conflicts. After a conflict the import tries another key.

**Limit.** After four conflicts a chunk is written blindly, so that other writers cannot starve the import. Only that attempt can still commit late. `TestKnownIssueDelayedChunkCommitsAfterRepeatedConflicts` shows it.

**Test.** `TestDelayedChunkDoesNotOverwriteResumedImport` and `TestImportOverwritesKeyThatKeepsChanging`.

**Cost.** One read without keys for each chunk of 512 KiB, and a repetition after a conflict. Not measured.
