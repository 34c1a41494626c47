# An erasure waited for a renamed archive

Found by an independent model-run test of the fixes of the archive and of erasure. It was never released.

**Symptom.** After `--to DIR` became `--to DIR/`, `erase --archive DIR` timed out.

**Cause.** Any other text of the location gave the archive a new ID.

**Fix.** The location is normalized, and `id` lists all locations that are known to lead to the archive. A path to the same directory on one machine keeps the ID. Any other location assigns a new one. A running archiver reads `id` every second, adopts that ID and adds its own location, which it could not do in a copy.

**By design.** If the only archiver stops and the next one has an unknown location, nothing distinguishes the archive from a copy whose original needs the log. The erasure then waits for up to 10 minutes.

**Tests.** `TestEquivalentLocationKeepsArchiveID`, `TestSecondPathKeepsArchiveID` and `TestArchiversOnDifferentMachinesShareArchiveID`. With two mounts of one directory on real processes, `erase` timed out before the fix and passes with it.

**Cost.** One small read a second.
