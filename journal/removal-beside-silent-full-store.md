# A removal was accepted while the full spare was silent

**Found by** a failure of `TestChangesThatCannotCompleteAreRefused` on an overloaded machine.

**Symptom.** `cluster remove` was accepted although the only store that could take the copies had a full disk, so the change could not complete.

**Cause.** The check read only the reports of live stores, and took a silent one for a store with space.

**Fix.** It reads each store's last report. A store that has not reported since the controller's start still counts as having space.

**Test.** `TestRemovalIsRefusedWhileTheFullSpareIsSilent` failed 3 of 3 runs without the fix.

**Cost.** A removal that needs a store which was full when it went silent is refused until that store returns.
