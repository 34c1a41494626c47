# A stall of all disks marks the reading stores slow (open)

Found by an independent model-run test of the fix in [store-that-cannot-read.md](store-that-cannot-read.md), which caused it.

**Symptom.** While the table reads of all disks hung for 3 s, the two stores with reads failed `/readyz`. Reads then prefer the idle store for the backoff. No call failed.

**Cause.** An idle store reports a table read latency of 0, which its peers take as evidence of a healthy disk.

**Not fixed.** Ignoring idle peers would keep nodes on a hung disk whenever the other stores read from memory. A fix needs idle stores to probe their disks, and was not attempted.

**Test.** `TestKnownIssueStallOfAllDisksMarksReadingStoreSlow`.
