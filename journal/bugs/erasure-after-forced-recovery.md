# Backups from before a forced recovery kept erased values

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a `cluster recover` that lost commits, `seqkv erase` exited with 0, and the named backup and archive kept 19 of 20 values.

**Cause.** Only versions below that of the delete were erased, and the recovery had used versions again.

**Fix.** A recovery now [moves the version](forced-recovery-versions.md). That does not cover a recovery by an earlier release, or from an old disk. So the erasure also covers every version that a backup or an archive had before the delete.

**Test.** `TestBackupAheadOfClusterLosesAllErasedRows` fails without the fix.

**Cost.** One read and one short listing for each archive.
