# An empty store joined any cluster at its peers (suspect-5)

Found by a model's review of the manual's caveats.

**Symptom.** A store that had lost its disk started while its own peers were down, and one address in its `--peers` belonged
to another cluster. It stored that cluster's identity and never returned to its own. New stores for a restore joined the old
cluster likewise, and `seqkv init` exited with 0.

**Cause.** The first topology that arrived was adopted.

**Fix.** An empty store joins only a cluster that lists it by name and address, that has most of its other `--peers` and no
other store at its address, or that is adding it. `seqkv init` fails if it finds a cluster that has fewer than half of the stores.

The first attempt changed only the tracker, and its test failed: the replica of partition 0 had meanwhile bound itself to the
foreign group, which had a member of the same name. A process without a cluster ID now probes a cluster's replica only if that
one has connected first. Never probing would strand a lost member whose `--peers` have all been replaced.

**Tests.** `TestEmptyStoreIgnoresOtherClusterAtOnePeer`, `TestNewClusterIgnoresOldStoreAtReusedAddress`.
`TestStoreWithFewPeersInClusterCanBeAdded` guards what worked before.

**Cost.** A new store that is no member yet joins one reconnection later. Not measured.

**No fix is possible** for an empty store with the name and address of a member of a running cluster: that is also the
procedure for a lost disk. A restore then refuses the cluster, because it has decided transactions.
