# One damaged copy failed a backup

Found by an independent model-run test of the operator's tools.

**Symptom.** A backup that was the first to read a flipped bit in one of three copies exited with 7.

**Cause.** A backup pins its snapshot on one copy of each shard. The others keep that snapshot for only 5 s, so it cannot continue there.

**Fix.** A backup to a file starts again, up to twice. The store knows its damage by then, and another copy is pinned.

**Limit.** `--output -` cannot take back what it has written, and still fails: `TestKnownIssueStreamedBackupFailsAtDamagedCopy`. It would need a second pinned copy of every shard for the whole backup, which was not tried.

**Test.** `TestBackupStartsAgainAfterDamagedCopy`.

**Cost.** The time of the failed attempt.
