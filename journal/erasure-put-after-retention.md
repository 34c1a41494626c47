# A late PUT of a segment that the retention had deleted undid an erasure

Found by an independent model-run test of backups.

**Symptom.** With `--retention 10s` and SeaweedFS behind a delaying proxy, `erase` exited with 0, and a late PUT then created a segment with the value. A running archiver deleted it at its next listing.

**Cause.** An erasure does not wait for [an unanswered PUT](erasure-delayed-put.md) whose object exists, because `If-None-Match: *` is then false. The retention made it true again.

**Fix.** In a bucket the retention is at least 30 minutes: 15 for which a request is valid, and 15 for the lag of its writer. The archiver that deletes applies this, so it also covers the PUTs of other processes.

**Rejected, by reasoning.** An archiver with a short retention could report every unanswered PUT. Each one would then delay erasures by 15 minutes, and the PUTs of a second archiver with a longer retention would not be covered.

**Still open.** A PUT that is sent in the last 15 minutes of its object's retention, or later. Its writer is then at least 15 minutes behind a complete base, and with the default retention almost 7 days. No fix was attempted. One could report every unanswered PUT of old rows, at the cost of slower erasures after each long base. An archiver of an earlier release also still deletes after its own `--retention`.

**Tests.** `TestRetentionKeepsSegmentUntilItsPutsHaveExpired` fails without the fix. `TestKnownIssueLatePutOfExpiredSegmentUndoesErasure` shows the open case.

**Cost.** A bucket with a shorter `--retention` keeps 30 minutes of bases and log.
