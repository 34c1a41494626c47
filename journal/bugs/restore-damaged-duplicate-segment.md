# A damaged segment hid its intact duplicates

data-21. Found by an independent model-run test of backups.

**Symptom.** With two archivers and one wrong bit, `restore` advised version 1003 of 3535.

**Cause.** `Plan.verify` stopped at the first damaged segment of a chain that had the segments of both archivers.

**Fix.** `visitChain` drops the segment from the catalog, logs it, and finds the chain again. It returns the damage only if no other segment has those batches.

**Test.** `TestDamagedSegmentIsReplacedByOverlappingOne`.

**Cost.** None without damage.
