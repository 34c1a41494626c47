# A restore by time included later commits of the second release

suspect-7. Found by a model-run review of the code.

**Symptom.** A real cluster of b5e2587 was archived while its expiry clock lagged by 20 s. `--until-time` exited with 0, and included an expiry and a commit that followed that time. The commit's ID had been created before it.

**Cause.** That release dated batches by the expiry clock and did not record the lag. [The check of IDs](../commit-times.md#older-archives) finds only those that are dated after the restore point.

**Fix.** A restore by time fails if its last batch has no recorded lag. It names the version that is right if there was none.

**No fix is possible for its TTLs.** A backup of that release has deadlines on the expiry clock, but no lag either. Its keys expire at the `expire_time` that they always reported, as after `seqkv clock advance`. Likewise, outcomes keep lagging times until `finalize`, because stores of both releases must derive equal ones.

**Test.** `TestRestoreByTimeRefusesLaggingCommitOfEarlierID` fails without the fix. The case is refused on real processes.

**Cost.** `--until-time` is refused for all that the second release archived, also without a lag: `TestKnownIssueRestoreByTimeRefusesSecondReleaseWithoutLag`. Stores of the third release report the lag before `finalize` too.

**The refusal was not narrowed, by reasoning.** Such an archive has no upper bound for the lag. IDs and the horizon give only lower bounds. The absence of keys with deadlines proves nothing either, because the clock can lag until the deadline of a key that was deleted before the base.
