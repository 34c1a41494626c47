# PostgreSQL: an empty server started a second cluster

Found by an independent model-run test of clients and connectors.

**Symptom.** After a correct failover the old primary returned empty, but with the role. A restarted gateway created the schema
there. An acknowledged key was absent, and the next commit got version 1.

**Cause.** `Gateway.initialize` created the schema on the first writable host without asking the others.

**Fix.** The schema is created only if every other host of the URL, standbys included, answers and lacks it. Asking only the
reachable ones would repeat the fault while the real primary restarts.

**Test.** `TestEmptyServerStartsNoSecondCluster`. The tests that create a schema while the standbys are stopped now list only the primary.

**Cost.** The first start of a cluster needs all listed hosts. Later starts take one more query.

**Not covered.** If the URL has only empty servers, nothing tells a loss of all of them from a first start.
