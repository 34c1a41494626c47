# Archive files got the owner of an unrelated directory

Found by an independent model-run test of the fixes of the archive and of erasure. It was never released.

**Symptom.** Under root, objects went to the owner of `.Trash-1000` in the destination.

**Cause.** The owner came from the first subdirectory by name.

**Fix.** It comes from `head` or `cluster`.

**Tests.** The case passes on real processes, also without its trigger. See `objectstore/owner_unix_test.go`.

**Cost.** None.
