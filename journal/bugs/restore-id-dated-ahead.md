# A restored cluster decides a lost ID that is dated ahead

Open. Found by an independent model-run test of the operator's tools, and for `--postgres-accept-lost-commits` by a model's review (suspect-3).

**Symptom.** An ID dated 2 minutes ahead committed after the backup. The restore ended before that date, and `GetOutcome` gave `STATUS_ABORTED` instead of `ID_EXPIRED`. The transaction has no effect in the restored data. A resend would apply it there once.

**Cause.** Unknown IDs are expired only if they are dated before the restore, but IDs may lead by 5 minutes.

**First failed attempt** (21c61f2). The restore time was 5 minutes later. That moved cluster time too, so a key with an `expire_time` 4 minutes away expired at once.

**Second failed attempt.** Only `restore_time` was 5 minutes later, and nodes dated their IDs no earlier than that. No clock moved, and both tests below passed. On real processes, after a backup and a restore:

| Request | Before | With the change |
|---|---|---|
| `GetOutcome` of the lost ID | `STATUS_ABORTED` | `ID_EXPIRED` |
| Commit with an ID from a node | Committed | Committed |
| Commit with the client's own UUIDv7, from a right clock | Committed | `ID_EXPIRED` |
| Commit with an ID from a node of 90a87b3 | Committed | `ID_EXPIRED` |

Only clients that make their own IDs can meet the bug, and only if their clock leads by more than the restore takes. The change refused every write of all such clients for 5 minutes after each restore, so it was not kept.

**Every fix has that cost.** Let an ID be dated 4 minutes after the restore, and arrive then. It may be a resend of a lost commit, or the first request of a client with a right clock. The bytes of the request and of the backup are the same in both cases, but the first must be expired and the second must run. Likewise a query must be expired in the first case and abort in the second. So the new cluster must refuse valid IDs, or serve nobody, until 5 minutes after the old one has stopped. An operator whose clients date IDs ahead gets that by waiting before the restore.

**Tests.** `TestKnownIssueRestoreAbortsLostIDDatedAhead` and `TestKnownIssueLostIDDatedAheadIsUndecided` are expected to fail.
