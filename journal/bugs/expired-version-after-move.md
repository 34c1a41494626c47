# An expired version was "unavailable" after a move (promise-2)

**Found by** an independent model-run test of storage.

**Symptom.** Once all copies of a shard had moved, a read at an earlier version got `UNAVAILABLE` after 4.9 s, so a library did not run its function again.

**Cause.** A copy that was imported after the version answered like a store without the shard.

**Fix.** It answers `SNAPSHOT_EXPIRED`, as a restarted copy does. The router still asks the other copies.

**Test.** `TestVersionBeforeAnImportIsExpired` fails without the fix.

**Cost.** None.
