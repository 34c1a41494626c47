# `cluster rebalance` reported completion without a store whose report was late

**Found by** an independent model-run test, from a failure of `TestGrowAndShrinkUnderWrites` in CI.

**Symptom.** With one of six stores paused for 0.9 s, the command printed `complete` and left 2, 3, 3, 2, 2 and 0 copies.

**Cause.** A request is planned once, from the reports of the store that serves it, and a report counts for only 500 ms. The same mistake made `remove`, `set-partitions` and the placement of a bulk load pass over such a store, and `set-replicas` refuse.

**Fix.** The store plans each request twice, with and without the silent stores. If the plans differ, it waits up to 4.9 s for them. It counts polls, so its own pause does not end the wait. The command then checks the committed topology itself, which also works with stores of an earlier release: if a store lacks its share, it names that store and exits with 7.

**What failed.** Nothing. A wait for every silent store was rejected, because it would delay a split, and the removal of the store that is down.

**Tests.** `TestLateReportDoesNotChangeThePlan`, `TestRebalanceNamesTheStoreThatItOmits`.

**Cost.** Until a dead store has been absent for `--rebuild-delay`, a change that would give it copies takes 5 s longer. A rebalance beside a store that is down or full exits with 7.
