# PostgreSQL: an empty server started a second cluster

Found by an independent model-run test of clients and connectors.

**Symptom.** After a correct failover the old primary returned empty, but with the role. A restarted gateway created the schema
there. An acknowledged key was absent, and the next commit got version 1.

**Cause.** A starting gateway created the schema on the first writable host without asking the others.

**Fix.** The schema is created only if every other host of the URL, standbys included, answers and lacks it. Asking only the
reachable ones would repeat the fault while the real primary restarts.

**Test.** `TestEmptyServerStartsNoSecondCluster`. The tests that create a schema while the standbys are stopped now list only the primary.

**Cost.** The first start of a cluster needs all listed hosts. Later starts take one more query.

## The URL has only empty servers

**First attempt.** Nodes that keep running dial the gateway several times a second, and their handshake has the cluster ID. So a gateway
read handshakes for 1 s before it created the schema, and created nothing after one with a cluster ID. That needed a temporary server on the
listener, an exception for archivers, and `--postgres-accept-lost-commits` for a reused address. It could not help if no node had kept
running either: the gateway then has the same flags, the same empty server and the same handshakes as at a first start.

**Wrong judgment.** A required `seqkv init` was rejected then, because it breaks installation scripts for the sake of a cluster that has lost
all of its processes and its only address at once. But that is one power failure plus one volume that is not mounted, and the result is
an empty cluster that answers reads. The break affects only the first start.

**Fix.** Only `seqkv init --backend postgres` creates the schema. It keeps the check of the other hosts, checks the server's settings, and
waits for a confirmed commit. The search for nodes is deleted.

**Rejected.** `seqkv init --stores GATEWAYS`, as for the bundled backend. It would need no database password, but a gateway would have to
listen and serve a request before it has a backend.

**Tests.** `TestGatewayStartsNoClusterOnEmptyServer` is the former test of the known issue, in which the gateway served a new cluster.
`TestOnlyInitStartsClusterOnEmptyServer` runs the processes. It replaces the test of the search for nodes.

**Cost.** One command at installation. `seqkv dev` runs it once per directory.
