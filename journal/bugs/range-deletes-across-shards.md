# Range deletes across many shards stopped a store

outage-15. Found by an independent model-run test of valid transactions at the limits.

**Symptom.** With 1,000 shards on six stores, one transaction of 10,000 range deletes over all shards stopped other clients for 38 s.

**Cause.** `filterChanges` made one write per range delete and extent, 5 million per store.

**Fix.** It omits the part of a range delete in an extent that a later range delete of the batch deletes whole. Snapshots exist only at batch boundaries, so no read can tell. Unlike removing equal or nested ranges, this also bounds ranges that merely overlap: two writes per range delete, plus one per extent. The same case now has a longest gap of 0.7 to 1.7 s, and 127 MiB per store.

**Tests.** `TestRangeDeletesAreNotMultipliedByExtents`; `TestFilteredWritesGiveTheSameRows` checks the rows.

**Cost.** One more pass over the writes of a batch that has a range delete across extents. Not measured.
