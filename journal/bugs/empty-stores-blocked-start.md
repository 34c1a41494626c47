# Empty stores counted against the cluster

Found by an independent model-run test of the fix in [client-used-another-cluster.md](client-used-another-cluster.md), which caused it.

**Symptom.** Three members and six stores that were about to be added were all in `--stores` and `--peers`. No node started, and `seqkv cluster add` exited with 7.

**Cause.** The cluster needed a majority of all addresses, including those of stores that had joined no cluster.

**Fix.** Empty stores are left out if only one cluster answers, and most of its members do. Leaving them out always was rejected: before `seqkv init`, a node would join an old cluster that still has one of the addresses.

**Tests.** `TestClientIgnoresEmptyStoresIfMostMembersAnswer`. `TestClientRefusesClusterOfFewAddresses` guards the rejected case.

**Cost.** Before `seqkv init`, a node joins another cluster if most of that cluster's members are in its `--stores`, because that is also how a cluster grows.
