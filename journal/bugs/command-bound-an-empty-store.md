# A command bound an empty store to its own cluster

Found by an independent model-run test of the fix in [empty-store-joined-any-cluster.md](empty-store-joined-any-cluster.md), which caused it.

**Symptom.** One of cluster A's `--stores` had passed to an empty store of cluster B. After `seqkv cluster status`, that store refused B's peers, or B's `seqkv init` failed.

**Cause.** An empty store took the cluster ID of whoever asked for its description, on the assumption that only a controller that adds it has one. The same change gave commands a cluster ID.

**Fix.** Only a sender that advertises an address, which is a store, selects the cluster. A command that knows its cluster also skips empty stores among its addresses.

**Test.** `TestOperatorNeitherBindsNorUsesEmptyStore`.

**Cost.** A store of an earlier release advertises no address. It can add a new store only if the cluster has most of that store's other `--peers`.
