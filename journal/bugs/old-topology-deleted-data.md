# A store deleted its data for an old topology (data-12)

**Found by** independent model-run tests of upgrades and rollbacks.

**Symptom.** Stores with damaged identity files deleted their intact commit logs. So did b5e2587 on finalized directories, together with shards.

**Cause.** The replay of the commit log offers old topologies, and only the identity file shows that they are old. Without it, a store adopted one in which it had no role, and deleted what that did not assign. b5e2587 takes an identity file with a removed partition for damaged, and then ignores every newer topology.

**Fix.** A store that has data but no identity file adopts topologies only in memory, deletes nothing and is not ready, until its commit log has caught up with a leader or a ready peer has sent its topology. It still adopts them, because `cluster recover` and the queue partitions need one.

b5e2587 cannot be changed, and refuses only another format version. So the identity file gets version 2 when a store sees a finalization, or a topology with a closed partition.

| Option | Verdict |
|---|---|
| A file that b5e2587 refuses and 90a87b3 accepts | None was found. They differ only in what they take for damaged, and both ignore such a file. |
| Version 2 in every cluster of version 5 | Not built. The upgrade from 90a87b3 has no finalization, so no cluster could simply be rolled back. |
| **Version 2 after a finalization or a closed partition, with a copy in version 1** | Chosen. A rollback to 90a87b3 then takes one rename. |

**Limits.** b5e2587 still starts on a cluster that began at version 5 or that 90a87b3 finalized, if no partition was closed. It reads that identity file, so it deletes nothing. A store writes the file when it learns of the finalization, for which the command does not wait.

**Tests.** `TestStoreWithoutIdentityDeletesNothingForAnOldTopology`, `TestClosedPartitionMakesEarlierReleasesRefuseTheDirectory` and `TestPreviousReleaseRefusesFinalizedDataDirectory`.

**Cost.** The format version, and that rename (`TestKnownIssueRollbackToThirdReleaseNeedsRename`).
