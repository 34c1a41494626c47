# An erasure gave a stopped second archive a gap (data-18)

**Found by** an independent model-run test of backups.

**Symptom.** With two archivers, `seqkv erase` truncated the log while one was stopped. Unrelated commits never reached its archive.

**Cause.** The stores knew positions, but no destinations. Any connected archiver or named archive counted as the successor of the stopped one.

**Fix.** An archive has a random ID, which its archivers report. The erasure waits for the highest position of each ID that it does not extend itself. The location alone would not do, because machines mount one archive at different paths. An archiver with another `--to` than the last one assigns a new ID, so that a copy is not taken for its original.

**What remains.** An archiver or a store of an earlier release reports no ID, and the old rule applies to it. A copy at the same path of another machine keeps the ID.

**Tests.** `TestLogIsReleasedOnlyBehindArchivers` fails without the fix. `TestEachStoppedArchiveIsReportedDuringRetention` and `TestCopyOfArchiveGetsItsOwnID` cover its inputs.

**Cost.** One object, and two optional fields. After a destination is abandoned, or moved by copying, erasures wait for up to 10 minutes.
