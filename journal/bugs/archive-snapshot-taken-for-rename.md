# A snapshot of an archive's volume counted as a rename

Suspected by an independent model-run review of the [fix for renamed archives](erasure-waits-without-cause.md), which caused it. It was never released.

**Symptom.** An ext4 volume with an archive was unmounted, and a copy of its image was mounted elsewhere and given an archiver. `erase --archive COPY` exited with 0 without waiting for the original's archiver, which logged a gap when it returned.

**Cause.** The copy had the creation time of the original, whose path no longer existed. So it kept the archive's ID.

**Fix.** A rename cannot leave its file system. The ID therefore stays only if the nearest existing ancestor of each former location is on the device of the new one. In the same case, `erase` now waits for the original's archiver, and that gets no gap.

**Limit.** A snapshot that is mounted in the place of its original has the same `--to`, and needs its `id` deleted like any such copy.

**Test.** `TestSnapshotOfUnmountedVolumeGetsNewArchiveID` fails without the fix.

**Cost.** An archive whose volume gets another mount point has a new ID, so erasures wait for up to 10 minutes after the move. An independent model-run test of the fix showed the same wait if `--to` was a symbolic link to another volume, and is changed to its target after the link was removed.
