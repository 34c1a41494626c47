# A bulk import reported the success of an earlier run

Found by two independent model-run tests.

**Symptom.** A file was imported with `--bulk`, its range was deleted, and one key was written there. The same command then exited with 0 and the full `key_count`, and imported nothing.

**Cause.** The loader took any key in the range, together with the fingerprint of the last load, as proof that the rows were there. Reading found the same inference in a late part of a restore, and in `seqkv load`, which trusted its markers. A plain import and part 1 of a restore do not have it. Separately, `--bulk` read standard input from offset 0 instead of its current offset.

**Fix.** A process that finds its load complete compares every key and value of its source with the cluster. `seqkv load` requires a key in each of up to 64 ranges, because benchmarks change all values.

**Rejected.** Checking the version of the first and the last key misses a delete between them.

**Tests.** `TestRepeatedBulkImportSucceedsOnlyIfItsRowsExist`, `TestRepeatedLoadFailsIfPlayersAreDeleted`, `TestBulkImportStartsAtOffsetOfStandardInput`, and the end of `TestPartsOfRestoreCanChooseDifferentBases`. The simulation deletes a loaded row, so its restarted loaders now accept the refusal after that delete, and only then.

**Cost.** A repetition reads the whole range, and exits with 2 once a client has changed it.
