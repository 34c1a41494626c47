# A merge ended a long snapshot (suspect-28)

**Found by** reading.

**Symptom.** After two shards from different stores had merged, a read across their former boundary got `SNAPSHOT_EXPIRED`.

**Cause.** A pin stays where it is when its shard moves, so no store had a pin of the whole merged shard.

**Fix.** The reply to a renewal has the pinned extents. After a failed read, the router asks for them, divides the shards at their bounds, and reads again.

**Test.** `TestLongSnapshotOutlivesMergeOfShardsFromDifferentStores` fails without the fix.

**Cost.** Each such read first fails on all stores, and then sends one request to each. Stores of an earlier release report no extents.

A rolling restart also ended a long snapshot, until pins [outlived planned restarts](../long-snapshots.md#across-a-restart).
