# An older store in a cluster of version 5

outage-20 was found by an independent model-run test of upgrades and rollbacks.

**Symptom.** `init` and `finalize` created cluster version 5 with a store of b5e2587, which then refused nodes or crashed at an entry that it could not decode.

**Cause.** `init` did not compare versions. `finalize` checked the stores only before it listed the nodes, by the status of one store. Replication links stayed open afterwards.

**Fix.** `init` refuses. `finalize` checks the handshake of every store when it lists the nodes, which also covers the stale status of a PostgreSQL gateway (suspect-29), and the status again before its update. A rollback can still coincide with the update, so a raised cluster version closes every older link. That store is then in the same state as one that is rolled back afterwards.

**Tests.** `TestInitRefusesAnOlderStore` and `TestRaisedClusterVersionClosesOlderConnections` failed before. `TestRollbackDuringFinalizationBlocksIt` failed in one of two runs: it also passes if the command ends with another error.

**Cost.** None.
