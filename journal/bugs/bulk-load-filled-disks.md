# A bulk load filled the disks, and storage never opened again

Found by an independent model-run test.

**Symptom.** An import that did not fit took all disks to 0 bytes every 7 s. A store that crashed then stayed at `disk is full`, with 697 of 700 MiB in its own temporary files.

**Cause.** The reserve was checked only when a run began, and 16 runs of 56 MiB began together. Storage deleted its temporary files only after Pebble had written a new manifest. The outputs of an interrupted compaction had the same effect. An experiment showed that a restore through the log reached 0 bytes too, because batches pass no admission.

**Fix.** A store measures its disk before each chunk, counts the runs in flight toward the reserve, and leaves a quarter of the reserve to commits. A start with little space first deletes staged files and the tables that a read-only Pebble does not list. A restore waits while a majority is full. The import of missing rows stops on a full disk.

**Rejected.** Reserving 56 MiB per run refuses small loads that fit. A ballast file is absent on the disks of earlier releases, and the log can take its space first.

**Limit.** A store whose disk other programs have filled still waits for space. The copy of a moving shard checks the reserve only when it begins.

**Tests.** `TestBulkLoadLeavesDiskSpaceToCommits`, `TestRestoreThroughLogWaitsAtTheReserve` and `TestOpenDeletesLeftoversThatFillTheDisk`.

**Cost.** One `statfs` per 256 KiB of a run. An import or a restore that fitted only by using the reserve now fails.
