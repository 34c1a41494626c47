# A stall of all disks marked the reading stores slow

Found by an independent model-run test of the fix in [store-that-cannot-read.md](store-that-cannot-read.md), which caused it.

**Symptom.** While the table reads of all disks hung for 3 s, the two stores with reads failed `/readyz`. Reads then prefer the idle store for the backoff. No call failed.

**Cause.** An idle store reports a table read latency of 0, which its peers took as evidence of a healthy disk.

**Fix.** A latency of 0 is no evidence. While a peer reports slow reads, a store drops the table with its position from the page cache, reads it, and reports that duration if it has no other. A hung probe counts from 1 s, and a slow one for 4.5 s, so that neither the start nor the end of a common stall looks like the fault of one store. A probe never marks its own store slow.

Only ignoring idle peers would keep nodes on a hung disk whenever the other stores read from memory.

**Tests.** `TestStallOfAllDisksMarksNoStoreSlow` fails without the fix. `TestStoreWithHungTableReadsShedsNodesAndReadsOtherCopies` now depends on the probes.

**Cost.** Up to 20 small reads per second while a peer is slow, and a few ticks until a single slow disk is recognized. Idle peers of an earlier release give no evidence.
