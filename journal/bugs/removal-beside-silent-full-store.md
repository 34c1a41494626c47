# A removal was accepted while the full spare was silent

**Found by** a failure of `TestChangesThatCannotCompleteAreRefused` on an overloaded machine.

**Symptom.** `cluster remove` was accepted although the only store that could take the copies had a full disk, so the change could not complete.

**Cause.** The check read only the reports of live stores, and took a silent one for a store with space.

**Fix.** It reads each store's last report.

**Test.** `TestRemovalIsRefusedWhileTheFullSpareIsSilent` failed 3 of 3 runs without the fix.

**Cost.** A removal that needs a store which was full when it went silent is refused until that store returns.

**What remains.** A store that has not reported since the controller's process started counts as having space. On real processes, the full spare was stopped and the other three stores restarted. `cluster remove` was then accepted and waited; without the restart it exited with 2. The cluster still committed, and the removal completed once the spare ran and had space. `TestKnownIssueRemovalIsAcceptedBesideUnreportedFullStore` shows it.

**Rejected, by reasoning.** Counting such a store as full would refuse removals that can complete, because a full spare that is down looks like one with space. Telling them apart needs a durable record of each store's disk state.
