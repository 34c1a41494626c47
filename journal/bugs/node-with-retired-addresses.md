# A node with mostly retired store addresses waited in silence

Found by a model-run test of layout changes under faults.

**Symptom.** Three of a node's five `--stores` had been replaced and removed. After a restart it did not start in 120 s, and logged no reason.

**Cause.** The wait is the cost of [identifying the cluster](client-used-another-cluster.md). Its loop returned the reason only when its context ended, which for `seqkv node` is at the shutdown.

**Fix.** The loop logs the reason every 10 s. The node still does not start, because it cannot tell this case from another cluster at one reused address while its own stores are down.

**Tests.** `TestKnownIssueNodeWithRetiredAddressesDoesNotStart`, which also requires the log line.
