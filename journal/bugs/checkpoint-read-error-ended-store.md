# One failed read of a new table ended a store

Found by an independent model-run test of the core.

**Symptom.** A store that imported a shard exited with 7 after one `EIO` from a file in `storage/staging/`. Separately, a store that exited after an `EIO` from its log reported a `checksum mismatch`.

**Cause.** Pebble reads the tables of a checkpoint when it ingests them. The engine repeats a failed checkpoint, but the caller that waits for one, at the end of an import or to truncate the log, took every error except a full disk as fatal. The log added the checksum error to every failed read.

**Fix.** That caller repeats a checkpoint that could not read a table, up to 30 times. The log reports only the error that occurred. A store still exits after a failed read of its log, as documented.

With reads of staged tables failing for 1.5 s at a time, `cluster replace` ended the new store at the first error. It now completed despite three.

**Tests.** `TestImportOutlastsFailedReadOfStagedTable` and `TestFailedReadIsNotReportedAsChecksumMismatch` fail without their fixes.

**Cost.** A store that can read none of its new tables exits about 30 s later.
