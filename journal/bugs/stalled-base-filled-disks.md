# A stalled base filled the stores' disks

Found by an independent model-run test.

**Symptom.** The archive's volume filled up during a base. The cluster then replaced 500 MB of rows, and refused all commits until the archiver was stopped.

**Cause.** The archiver repeated the write without a limit and kept renewing its pins. The stores exempted the pins of all copies from the disk limit of long snapshots, so that a full disk could be backed up.

**Fix.** The archiver closes its snapshot after 20 s of failures, and continues with another. The stores do not rely on that: they drop any pin whose cost threatens commits, by the rules in `docs/internals/storage.md`. A pin on a disk that is full anyway stays, unless it keeps deleted rows. The single stream of a backup before cluster version 6 ends by the same rules.

**Rejected.** Half of the free space, the limit of long snapshots, can be below the reserve, so commits would stop first.

**Tests.** `TestSnapshotOfCopyLeavesDiskSpaceToCommits`, `TestPinEndsBeforeCommitsAreRefused`, `TestPinOnFullDiskEndsIfItKeepsDeletedRows`, `TestStalledStreamOfBackupEndsOnceCommitsFillTheDisk` and `TestBaseKeepsItsSnapshotOnlyThroughAShortOutage`. The third failed at first, because Pebble estimates single deletes at half of their size.

**Cost.** A backup can fail on an almost full cluster under writes. An outage of the destination costs each store a checkpoint every 20 s.
