# A cut-off archiver wrote erased rows afterwards (suspect-17)

**Found by** a model's reading of the documents, which stated it. The test below reproduced it.

**Symptom.** An archiver that held a segment or a part in memory throughout an erasure wrote it afterwards.

**Cause.** An erasure waits only for archivers that a store knows.

**Fix.** After the purge, the erasure writes its version to the object `erased` of each named archive. An archiver reads that before each attempt to write rows. It reads an older part again, and drops an older segment, whose batches the erasure has archived itself.

**Options rejected, by reasoning.** An archiver that drops its memory after a time without stores would lose the last commits of a cluster that has died. Deleting a stale object after its write could remove a segment that the erasure has relied on.

**What remains.** A single attempt that begins before the erasure ends and takes effect after it, because the process is paused or the bucket is late. Closing that needs a write that is conditional on another object, which S3 lacks. `TestKnownIssueWriteOfUnawaitedArchiverOutlastsErasure` shows it.

**Test.** `TestArchiverWritesNoRowsThatItHeldDuringErasure` fails without the fix.

**Cost.** One small read for each segment and part; not measured. If the stores had already dropped the batches, the archive's gap begins up to a few segments earlier.
