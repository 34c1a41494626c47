# A late PUT of a segment that the retention had deleted undid an erasure

Found by an independent model-run test of backups.

**Symptom.** With `--retention 10s` and SeaweedFS behind a delaying proxy, `erase` exited with 0, and a late PUT then created a segment with the value. A running archiver deleted it at its next listing.

**Cause.** An erasure does not wait for [an unanswered PUT](erasure-delayed-put.md) whose object exists, because `If-None-Match: *` is then false. The retention made it true again.

**Fix.** In a bucket the retention is at least 30 minutes: 15 for which a request is valid, and 15 for the lag of its writer. The archiver that deletes applies this, so it also covers the PUTs of other processes.

**That was incomplete.** A writer that was over 15 minutes behind could still send a PUT that outlived its object.

**Second fix.** The base that lets the retention delete a segment ends after that segment, and the one that replaces a base ends after that base's start. A writer therefore reports each unanswered PUT unless that end or start is less than 15 minutes old, whatever the repetition has done. It assumes the shortest retention, because another archiver may have it.

**Rejected, by reasoning.** An archiver with a short retention could report every unanswered PUT. Each one would then delay erasures by 15 minutes, and the PUTs of a second archiver with a longer retention would not be covered.

**Assumption.** Only archivers of this release delete rows. One of an earlier release deletes after its own `--retention`, which may be below 30 minutes.

**Tests.** `TestRetentionKeepsSegmentUntilItsPutsHaveExpired` fails without the first fix. `TestErasureWaitsForPutOfSegmentThatRetentionMayDelete` and `TestErasureWaitsForPutOfPartOnlyIfRetentionMayDeleteIt` fail without the second. On SeaweedFS, one of two archivers got 504 for a segment for 19 minutes, and the retention deleted it at 30. Without the second fix `erase` exited with 0, and the last of those PUTs then succeeded, although in that run its segment had no erased value. With the fix, `erase --timeout 30s` named the write and exited with 7. Each ran once.

**Cost.** A bucket with a shorter `--retention` keeps 30 minutes of bases and log. An unanswered PUT delays erasures for 15 minutes if it follows a long outage, or belongs to a base that has run for over 15 minutes or started on an idle cluster.
