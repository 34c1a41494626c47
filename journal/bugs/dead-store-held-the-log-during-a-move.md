# A dead store held the log during a move (outage-4, part of suspect-27)

Found by an independent model-run test of durability and placement.

**Symptom.** One store died while another was being replaced. Nothing was truncated, the log filled the disks, and writes and
the import stopped for good.

**Cause.** `ComputeDurableSequences` counted a leaving copy only while the holders before it were fewer than a majority. The
last report of a dead member, or of a dead leaving store, took that position with a sequence that never advanced.
`set-replicas 5` had the same effect: it needed three checkpoints at once, from the three copies that existed.

**Fix.** Until all members have a copy, the majority is taken over all holders. It is a majority of the copies that exist or may
exist, and at least two. The [check at the end of a move](fewer-replicas-kept-stale-copies.md) makes that safe.

**Tests.** `TestOneDeadStoreDoesNotHoldTheLogDuringImports` has the three cases, and
`TestLogIsTruncatedWhileAStoreIsDownDuringAReplacement` the first on a cluster. Two rows of `TestDurableSequences`
expected the old result, and now expect the second of three checkpoints.

**Cost.** None known.
