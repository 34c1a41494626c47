# An erasure took what it could not see for erased (security-10)

**Found by** independent model-run tests of backups and of the operator's tools.

**Symptom.** `seqkv erase --archive` exited with 0 and left values if the volume was unmounted during its wait, if a proxy answered 404 for 0.3 s, or if a SeaweedFS bucket was versioned after the archive began.

**Cause.** Every absent object was attributed to the retention. SeaweedFS marks both the current version and the version `null` as the latest.

**Fix.**

- The erasure checks the [archive's ID](erasure-second-archiver.md) before it extends the log, after each listing and at the end. The marker would not do, because a running archiver writes a new one into an empty mount point.
- It lists again, and repeats each object that it has not seen clean. It also confirms deleted versions by a listing.
- If a key has several latest versions, it examines all. It deletes only `null`, and only if the current content differs.
- It waits for a recent temporary file to disappear, or deletes it after 5 s. It used to skip one.

**Tests.** `TestErasureFailsIfItsArchiveDisappears`, `TestErasureSkipsOnlyObjectsThatAreNoLongerListed`, `TestUnreadableVersionIsNotTakenForDeleted`, `TestErasureDeletesVersionsFromBeforeVersioning` and `TestErasureDeletesRecentTemporaryFile` fail without the fix.

**Cost.** One more listing of the objects, and of the versions; not measured. An archive must be writable even if it has no erased row.
