# An erasure waited for a renamed archive

Found by an independent model-run test of the fixes of the archive and of erasure. It was never released.

**Symptom.** After `--to DIR` became `--to DIR/`, `erase --archive DIR` timed out.

**Cause.** Any other text of the location gave the archive a new ID.

**Fix.** The location is normalized. A second path to the same directory still changes the ID.

**Tests.** The case passes on real processes, also without its trigger. `TestKnownIssueSecondPathChangesArchiveID` shows the rest.

**Cost.** None.
