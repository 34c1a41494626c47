# The simulation did not recognize a planted loss of commits

Found by CI.

**Symptom.** No failure of `recovery-without-pending-voters` matched its pattern in 120 seeds.

**Cause.** The runs did fail. Storage exits when the commit log continues without a batch that it has applied, and that ends a run before the checker reports the lost commit.

**Fix.** The pattern also accepts that exit.

**Rejected.** The driver of `rollback-after-promotion` takes an unreachable learner for a follower, and so often kills the leader before the promotion. Correcting only that left 0 matches in 32 seeds, although 29 of them ended with this exit. The driver is unchanged.

**Tests.** `TestPlantedBugs/recovery-without-pending-voters`: found by 14 of 32 seeds, and by 0 with the previous pattern.

**Cost.** None.
