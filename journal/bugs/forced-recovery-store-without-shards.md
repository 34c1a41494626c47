# A store without shards blocked a forced recovery

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `cluster recover` fenced the log and then refused, because a store that holds no shard was ahead.

**Cause.** Storage follows the log even without a copy, and only its position was compared.

**Fix.** The leader ignores a store that has no copy and is assigned none. That store sets its storage aside and continues at the head of the new history.

**Test.** `TestForcedRecoveryIgnoresStoreWithoutShards`.

**Cost.** None.
