# A command returned before the copies of a split shard

Found by an independent model-run test of the operator's tools.

**Symptom.** Shards were split while `set-replicas 5` waited. It printed "complete" after 32 copies, and 46 more followed.

**Cause.** A command waits only for what has been pending since its change, because automatic placement may always have some
move. `Progress.Intersect` identified a shard by its start key, so it dropped the upper part of a split. A merge had the same effect.

**Fix.** A shard is awaited if its keys overlap those of one that was pending.

**Test.** `TestPendingCopyIsAwaitedAcrossASplitAndAMerge`.

**Cost.** None known.
