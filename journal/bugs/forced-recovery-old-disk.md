# A forced recovery from an old disk used versions again (suspect-1)

**Found by** a model's reading of the [new forced recovery](forced-recovery-versions.md), and shown on real processes.

**Symptom.** One store was behind, one had an old copy of its disk, and the third was lost. After `cluster recover` the cluster continued at version 4, although it had acknowledged version 48.

**Cause.** The old disk counted as intact, and only running stores could reveal that the log was short.

**Fix.** Two more kinds of evidence start a new history.

- Each client states the highest version that it has received in its handshake. Stores pass that on in their reports, and the leader compares it with the recovered log.
- The file `origin` contains its own creation time, which no copy preserves. A copied commit log counts as incomplete until it has caught up once. An inode number would not do, because ext4 reuses it at once, nor a change time, which a recursive `chown` sets.

**What remains, and why.** A snapshot of a whole volume keeps creation times, and only Linux reports them here. If no running node or store has seen a later version either, the stores have exactly the bytes of another execution: one in which the second store was merely stopped at the time of the snapshot, so that nothing later committed. That execution must continue without a gap, and this one must not, so no rule is right for both. Two disks of three have lost synced data in it, which is outside the guarantees.

**Failed attempt.** A new history at every forced recovery was built. With it, `TestForcedRecoveryOfIntactMajorityLosesNothing` had a gap in the versions and 9 transactions whose outcome could never be queried. That breaks guarantees after the loss of one disk.

**Tests.** `TestForcedRecoveryFromCopiedDirectoryStartsNewHistory` and `TestForcedRecoveryBehindRunningNodeStartsNewHistory`. `TestKnownIssueForcedRecoveryFromVolumeSnapshotReusesVersions` is the same case with neither evidence.

**Cost.** One file of 12 bytes and one field of the report, which earlier releases ignore.

## The message of a store whose batch the log lacks

Storage blamed a forced recovery whenever the log did not continue its last batch, and advised an empty directory. Without a known recovery that has discarded the batch, it now says so and advises keeping the directory.

## Found by an independent model-run test of this fix

- A current directory that was moved [also started a new history](moved-directory-started-new-history.md).
- A copy that was restored over the existing files was not detected, because `origin` kept its inode and its content. A store now creates that file anew at each start and once a minute, so only a copy of a running store from its last minute is missed. `TestForcedRecoveryFromCopyRestoredInPlaceStartsNewHistory` shows it.
- A copy that was taken under an earlier release has no `origin`. Its bytes are those of a store that stopped then and was upgraded, so no fix is possible, as for a snapshot. `TestKnownIssueForcedRecoveryFromCopyOfEarlierReleaseReusesVersions` shows it.
