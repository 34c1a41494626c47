# Small range deletes exceeded the memory budget (outage-14)

**Found by** an independent model-run test of storage.

**Symptom.** 2 M range deletes of one row each took stores with `--memory 512MiB` to 1.1 to 1.4 GiB, and cold reads to over 100 ms.

**Cause.** Each became a range tombstone, for which Pebble keeps about 100 bytes of heap that no budget covers.

**Fix.** A checkpoint writes its first 1,024 deleted ranges as before. For each further one it reads the stored keys, and deletes them one by one if there are at most 256.

Forcing compactions by the number of tombstones was not built: those of one checkpoint would still be on the heap until its snapshots expire.

**Tests.** `TestManySmallRangeDeletesLeaveFewRangeTombstones` fails without the fix. The engine's model and property tests also passed once with the limits at 0 and 20.

**Cost.** One seek per further range during a checkpoint, in key order. Not measured on a store that exceeds the page cache.
