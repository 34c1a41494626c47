# An erasure without its lock undid another (security-9)

**Found by** an independent model-run test of backups.

**Symptom.** After a rolling restart, a paused erasure wrote its copy of a base part over that of a second one, which had exited with 0.

**Cause.** The lock is a set of connections, and was checked only at the end.

**Fix.** A check before each write would not survive a pause. So an object is replaced only if it is unchanged, and is otherwise read again: under a file lock in a directory, and with `If-Match` in a bucket. A backup is locked during its rewrite. For destinations without either, the content is compared just before the write, and an erasure stops when it loses its lock.

**Tests.** `TestErasureDoesNotWriteBackRowsOfAnother`, `TestErasuresOfOneBackupExcludeEachOther` and `TestDelayedWritesDoNotUndoReplacements` fail without the fix.

**Cost.** Each rewritten object is read twice; not measured.
