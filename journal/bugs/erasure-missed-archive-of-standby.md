# An erasure left values in the archive of a standby

Found by an independent model-run test of the standby.

**Symptom.** After a switch both clusters have an archive, and the standby's archiver goes on. `seqkv erase` took that archive
only with `--old-cluster-id`, and told the operator to stop its archiver. If that stayed down, the command waited 10 minutes for
it. If it restarted meanwhile, the command exited with 0, and `seqkv history` showed the erased value.

**Cause.** The archives were rewritten before the standby's stores were purged, and an old archive gets no fence. So its archiver
copied the value from the standby's log afterwards.

**Fix.** The standby is purged before the archives. It has the primary's versions, so its archives and backups count as current:
its purge extends them, and they get the fence.

**Test.** `TestStandbyArchiveIsErasedAndContinues`.

**Wrong guess.** The erasure of an old archive is recorded for all versions, so the index might have dropped later writes. The
indexer loads such records only after a fence, and two runs showed nothing.
