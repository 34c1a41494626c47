# A rollback during the recovery of a shard (suspect-12)

**Suspicion,** from reading: b5e2587 ignores the marker of replayed rows, so it could serve an incomplete shard.

**Refuted.** b5e2587 has no recovery. It serves only the extents in the storage metadata, where a recovery puts a shard after the members have agreed.

In a run with real processes, b5e2587 left a shard unserved and one member lost its disk. The stores then ran 90a87b3, b5e2587 and 90a87b3 again, for 40 s each. In every phase the read of the shard's key was `UNAVAILABLE`, and all three members still had the marker.
