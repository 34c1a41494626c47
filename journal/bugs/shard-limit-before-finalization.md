# More than 1,024 shards before finalization blocked changes after a rollback

**Found by** an independent model-run test of upgrades.

**Symptom.** After 1,100 splits and a rollback to `97845f1`, `cluster remove` failed with `the cluster would have 1101 shards, limit is 1024`.

**Cause.** The limit rose to 4,096 without a check of the cluster version.

**Fix.** Below cluster version 6, a change that adds shards beyond 1,024 is refused, and the planner uses that limit for its splits, its split size and its merges. A cluster that is above it already can still make other changes. Bulk loads need version 6 anyway.

**Tests.** `TestShardsStayWithinTheLimitOfAReleaseThatCanReturn`, `TestPlannerGetsTheShardLimitOfTheClusterVersion`, `TestPlannerStaysWithinALoweredShardLimit`.

**Cost.** None after finalization.
