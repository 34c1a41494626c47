# PostgreSQL: an empty server started a second cluster

Found by an independent model-run test of clients and connectors.

**Symptom.** After a correct failover the old primary returned empty, but with the role. A restarted gateway created the schema
there. An acknowledged key was absent, and the next commit got version 1.

**Cause.** `Gateway.initialize` created the schema on the first writable host without asking the others.

**Fix.** The schema is created only if every other host of the URL, standbys included, answers and lacks it. Asking only the
reachable ones would repeat the fault while the real primary restarts.

**Test.** `TestEmptyServerStartsNoSecondCluster`. The tests that create a schema while the standbys are stopped now list only the primary.

**Cost.** The first start of a cluster needs all listed hosts. Later starts take one more query.

## The URL has only empty servers

**Fix.** Nodes that keep running dial the gateway several times a second, and their handshake has the cluster ID. Before it creates the
schema, a gateway therefore reads handshakes for 1 s. After one with a cluster ID it creates nothing, and waits 30 s for a server with the
schema. An archiver does not count, because the steps of a restore leave it running.

**Test.** `TestNodePreventsNewClusterOnEmptyServer`.

**Cost.** A first start takes 1 s longer. At an address that nodes of another cluster still dial, it needs
`--postgres-accept-lost-commits` with that cluster's ID.

**No fix is possible for the rest** while the first start needs no command. If no node kept running either, the gateway has the same flags,
the same empty server and the same handshakes as at the documented first start, which must create the schema. A required
`seqkv init` would end that, but break every installation script for the sake of a cluster that has lost all of its processes and its only
address at once. `TestKnownIssueEmptyServerAtTheOnlyAddressStartsANewCluster` shows it.
