# The simulation did not recognize a planted loss of commits

Found by CI.

**Symptom.** No failure of `recovery-without-pending-voters` matched its pattern in 120 seeds.

**Cause.** The runs did fail. Storage exits when the commit log continues without a batch that it has applied, and that ends a run before the checker reports the lost commit.

**Fix.** The pattern also accepts that exit.

**Rejected.** The driver of `rollback-after-promotion` takes an unreachable learner for a follower, and so often kills the leader before the promotion. Correcting only that left 0 matches in 32 seeds, although 29 of them ended with this exit. The driver is unchanged.

**Tests.** `TestPlantedBugs/recovery-without-pending-voters`: found by 14 of 32 seeds, and by 0 with the previous pattern.

**Cost.** None.

## Again, with pair commit

The same bug was later found only at seed 36, and in another build after seed 100, which kept CI waiting for 20 minutes. A follower now commits
what it and the leader have both synced, so a delayed link no longer hides the commit of the promotion from it. Correcting the driver's wait
alone gave 0 of 16 seeds. With the leader's sync delayed as much as the link, 16 of 16 find the bug, and 10 seeds without it pass.

`restore-without-last-segment` got a new symptom at the same time. The comparison of a restore with a scan as of its version ends the run
before the checker sees the restore, in 8 of 8 seeds. Its pattern accepts both.
