# An empty store waited for an unreachable log replica

Found by an independent model-run test of the fix in [truncation-needs-every-holder.md](truncation-needs-every-holder.md), which caused it.

**Symptom.** With one of five replicas down, a store that restarted with an empty disk was ready after 61 s instead of 1 s.

**Cause.** Storage waited for `--rebuild-delay`, counted from its own start, in case the absent replica had the first batch.

**Fix.** Storage that has applied no batch accepts the truncation of the reachable replicas if its peers have a complete copy of every shard. It has no rows to lose.

**Test.** `TestEmptyStoreSkipsLogWhileHolderIsUnreachable`.

**Cost.** None known. A watch after a truncated version still waits, as does storage that has rows or lacks only entries of another partition.
