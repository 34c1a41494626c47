# One damaged copy failed a backup

Found by an independent model-run test of the operator's tools.

**Symptom.** A backup that was the first to read a flipped bit in one of three copies exited with 7.

**Cause.** A backup pins its snapshot on one copy of each shard. The others keep that snapshot for only 5 s, so it cannot continue there.

**Fix.** A backup to a file starts again, up to twice. The store knows its damage by then, and another copy is pinned.

**Limit.** `--output -` cannot take back what it has written, and still fails: `TestKnownIssueStreamedBackupFailsAtDamagedCopy`.

**Rejected attempt.** The router pinned a second copy of every shard. After an error it continued there, and skipped the keys and IDs that it had sent. On three stores with one damaged table, the streamed backup then exited with 0 and the right counts of keys and outcomes. But every pinned copy keeps its obsolete tables until the backup ends. After all 192 MiB of rows were deleted during a backup, two stores kept them instead of one, in both runs. So a long backup could fill a majority of the disks, which stops commits, to spare a rare second run. With 24 shards, the idle streams also took about 45 MiB more memory in all, in one run.

**Test.** `TestBackupStartsAgainAfterDamagedCopy`.

**Cost.** The time of the failed attempt.
