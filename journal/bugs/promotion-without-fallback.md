# A promotion without a fallback served an empty shard

The wrong answer is fixed, and the unserved shard is open. Found by a model-run test of a limit that [the design](../standby-copy.md#what-remains) had called harmless.

**Symptom.** The only store of a standby lost its fallback during a new copy. The promotion succeeded, the store became ready, and a key that the promotion had kept was absent.

**Cause.** The store set its storage aside, as designed. No peer had the shard, so the [recovery of unserved shards](../shard-recovery.md) replayed the log into empty storage. The log was complete, which counts as proof that the rows are. But it has the deletes and writes of the abandoned copy, and nothing that undoes them.

**Fix.** That recovery does not run while the state has a fallback, or a promotion that returned to one. Refusing only a replay across the promotion looked insufficient: members that have old storage for other shards can agree on an empty one.

**Wrong guess.** Two earlier versions of the test read the right value. Storage had no checkpoint after the start of the new copy, so the store replayed that batch and saved its fallback again.

**Open.** The promotion does not check the fallbacks first. `TestKnownIssuePromotionWithoutFallbackLeavesShardUnserved` fails on a wrong row, and expects the unserved shard. It has one store; several were not tried.
