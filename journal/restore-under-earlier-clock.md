# Restores under a clock that is behind reused versions

suspect-6. Found by a model-run review of the code.

**Symptom.** Two restores of a backup that was dated after the new clusters' clock issued the same versions. This was reproduced with clusters inside one test process.

**Cause.** The fallback of `ChooseBaseVersion` did not depend on the current time. It also applied for three days to backups of such a cluster, whose versions are ahead of a right clock.

**Fix.** `ChooseRestoredVersion` grows with the clock in both cases.

**Limit.** A clock that is behind but after the backup gives the restore exactly the input of a right one at that earlier time, so no rule can tell them apart. Likewise a restore under a right clock cannot know that an earlier one started ahead of it. Versions above all earlier ones therefore still need right clocks.

**Test.** `TestRepeatedRestoreUnderEarlierClockReusesNoVersion`.

**Cost.** Each further generation of such a cluster starts another 2⁴⁰ versions ahead.
