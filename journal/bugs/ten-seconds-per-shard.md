# An import into tables takes at least 10 s per shard (test-4)

**Found by** `large-sharded` with seed 171000, and by the simulation's first layout for table imports.

**Symptom.** A replacement misses its 45 s. Six shards of 15 to 28 MB each took 10.3 to 10.7 s. The copies complete later, and the history has no violation.

**Cause.** An import waits twice for a checkpoint and the 5 s of its snapshots, and a store imports one shard at a time.

**Not fixed.** Ending snapshots early on all importing stores would break their promised 5 s. Overlapping the imports was not built. By reading, neither wait can simply be dropped: tables may be ingested only above a base that has the earlier deletes of the range, and may be read only from a base that has them.

**Tests.** `TestKnownIssueImportsTakeTenSecondsPerShard`, on real processes and in the simulation.

**The other seeds.** `large` with 177000 and `short-log+blobs+demotion` with 304 each passed one run of 5 minutes, and `large-9301` passed its pinned rounds once. Seed 177000 is now pinned, and so is the simulation's seed that 4aedec4 had removed.
