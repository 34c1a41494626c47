# A standby with full disks applied no delete, and reported no failure

Found by an independent model-run test.

**Symptom.** The standby's stores reached their reserve, and the operator deleted all data on the primary. The standby stayed `behind` without a `failure`, and its disks stayed full.

**Cause.** The follower held every batch while the stores refused writes, also one that only deletes or that begins a new copy. It never ended either, so it did not notice when the primary's log had moved on.

**Fix.** A batch that adds no row may use the reserve, as a delete does on a primary. Outside a copy, any other batch ends the follower with a `failure` in both clusters. The follower tries again every 3 s, and begins a new copy once the primary no longer has that batch.

**Still open.** Batches apply in order, so a delete that follows a refused write is not reached. The case that showed the bug still ends there, now as `stopped` with the cause. With a short log on the primary, the new copy began before the delete, and was still waiting for space 270 s after it, as `copying` without a `failure`. A limit on the follower's own wait did not change that, because the bulk load was the one that waited.

**Rejected.** A budget of writes in the reserve helps only if the primary stops writing at once, and takes the space of the compaction that frees the disk. A new copy at the first refusal would replace terabytes after a short shortage.

**Tests.** `TestWriterUsesTheReserveOnlyForDeletes`, `TestStandbyReportsFullDisksAndContinuesWithSpace` and `TestKnownIssueFullStandbyDoesNotReachLaterDeletes`.

**Cost.** A short shortage shows as `stopped`, and adds up to 3 s of lag.
