# A delayed chunk overwrote a resumed import

Part of suspect-8. Found by a model-run review of the code.

**Symptom.** A paused node did not show it in 8 runs. A proxy that delivered a chunk of a killed import after the resumed one had finished did: an earlier line of a key won.

**Cause.** A chunk had only blind writes, so it could commit at any later time.

**Fix.** A chunk declares a read of one of its keys at a fresh version. The resumed import writes that key before any later line that shares a key with the chunk, so the delayed request conflicts. After a conflict the import tries another key.

**A first fix was incomplete.** After four conflicts it wrote the chunk blindly, and that attempt could still commit late. Now only the last chunk of the input does so, because no later line can follow it. Any other keeps a random key for six attempts at a time, so that the sequencer reserves it. After two minutes of conflicts the import fails, and can be resumed.

**Rejected.** A fence key that every import deletes would appear in watches, and may be outside a token's prefixes.

**Tests.** `TestDelayedChunkDoesNotOverwriteResumedImport` and `TestDelayedChunkDoesNotCommitAfterRepeatedConflicts` fail without the fix. `TestImportOverwritesKeyThatKeepsChanging` and `TestChunkIsImportedAfterRepeatedConflicts` show progress.

**Limit.** The third release imported a chunk whose keys all change before each attempt, and this one fails: `TestKnownIssueImportFailsIfItsKeysChangeBeforeEachAttempt`. A read of an unwritten key would end the conflicts, but leaves the request valid for 5 s, in which a resumed import can pass it. Writing the contended keys at the end of the input was not tried, and would hold back the count from which an import resumes.

**Cost.** One read without keys for each chunk of 512 KiB, and repetitions after conflicts. An import of 200,000 lines over 20 keys, all of which other clients wrote 700 times a second, took 14.8 s, against 5.0 s with the blind attempt (one run each on three shared cores).
