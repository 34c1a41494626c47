# A store that died during the creation of a partition left the others unready (outage-22)

**Found by** an independent model-run test of durability.

**Symptom.** The partition stayed "forming" and `/readyz` failed on its other members, until an operator acted.

**Cause.** The replicas of a new group get its first snapshot by an ordinary recovery, which awaits every member.

**Fix.** Once `--rebuild-delay` has given the copy of the lost member to another store, the partition, which has no entry, is removed and another is opened. The code is that which replaces an [abandoned partition](forced-recovery-queue.md). Without a spare store it waits for the lost one or its replacement, because a new group would do so too.

**Failed attempt.** The first version also removed a partition whose group did not exist yet, although its new members could have formed it. That wasted an index, and the reproduction then waited for it in vain in three of six runs.

**Tests.** `TestPartitionThatLosesMemberDuringCreationIsReplaced` fails without the fix. `TestUncreatedPartitionIsReplacedOnlyIfItsGroupExists` covers that case.

**Cost.** Each case uses one of a cluster's 64 partitions. It needs cluster version 5.
