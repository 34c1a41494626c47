# A cut-off archiver wrote erased rows afterwards (suspect-17)

**Found by** a model's reading of the documents, which stated it. The test below reproduced it.

**Symptom.** An archiver that held a segment or a part in memory throughout an erasure wrote it afterwards.

**Cause.** An erasure waits only for archivers that a store knows.

**Fix.** After the purge, the erasure writes its version to the object `erased` of each named archive. An archiver reads that before each attempt to write rows. It reads an older part again, and drops an older segment, whose batches the erasure has archived itself.

**Options rejected, by reasoning.** An archiver that drops its memory after a time without stores would lose the last commits of a cluster that has died. Deleting a stale object after its write could remove a segment that the erasure has relied on.

**A write that has passed that check** could still land after the erasure. On real processes, an archiver that was paused in its read of `erased` added the value after `erase` had exited with 0. In a directory, the archiver now opens its temporary file before the check. The erasure writes `erased`, awaits or removes all temporary files, and only then lists the objects. So such a write either is listed or fails at its rename. [A bucket](erasure-delayed-put.md) needs another mechanism.

**Tests.** `TestArchiverWritesNoRowsThatItHeldDuringErasure` and `TestErasureCancelsFileWriteThatHasPassedTheFence`. The case with the paused archiver passes on real processes.

**Cost.** One small read for each segment and part; not measured. If the stores had already dropped the batches, the archive's gap begins up to a few segments earlier.
