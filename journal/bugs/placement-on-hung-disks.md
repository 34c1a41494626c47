# A store with hung disk writes blocks the rebuild or removal of another

core-1. Found by an independent model-run test of the core. Open; the third release has it too.

**Symptom.** Of five stores, one that had no log replica had hung writes. When another was removed or died, its copies were assigned to the hung one and never reassigned, although a healthy spare was idle. `cluster remove` had not returned after 120 s, against 0.4 s without the fault. After a death, the commit log and the shard stayed at two copies. The hung store reported that it was ready. Commits continued, and nothing was lost.

**Cause**, from reading. `runPlacement` blocks in `WriteIdentity`, so the store adopts no further topology. `CanTakeOver` and `describeProblem` see only storage lag and log replicas, and `findBlockedPlacements` handles only [full disks](placement-on-full-disks.md).

**Not fixed.** There was no time for an attempt. A lead: treat a store whose topology version trails the committed one for seconds like one with a full disk.

**Test.** `TestKnownIssueRemovalWaitsForSpareWithHungWrites`.
