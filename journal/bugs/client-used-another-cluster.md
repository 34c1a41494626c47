# A node or a backup used another cluster (data-10)

Found by an independent model-run test of operations.

**Symptom.** The address of a replaced store was reused in a second cluster. A quarter to a half of the restarted nodes
committed there, and backups replaced the good file with the other cluster's data.

**Cause.** `Client.Start` took the cluster ID of whichever address answered first. `seqkv cluster` and `status --ask-stores`
took the first address that accepted a connection.

**Fix.** `client/identity.go` first shakes hands with all addresses. A cluster needs more than half of them, or half if no
other one answers. An address that does not answer counts for the cluster that lists it as a member, so a node starts while
stores are down. Every command that takes `--stores` does the same.

Two weaker rules were rejected. Agreement of those that answer joins the other cluster while the own one restarts. A majority
of answers alone refuses to start with one store down and one address reused.

**Tests.** `TestClientUsesClusterOfMostAddresses`, `TestClientRefusesClusterOfFewAddresses`, `TestCommandsIgnoreStoreOfOtherCluster`.

**Cost.** One more handshake per address at the start, and about 1 s if no majority answers and an address is silent. A process
waits if most of its addresses are neither answering nor members: removed stores, or
stopped stores under an address other than the advertised one. Running processes are not affected. Speed not measured.

**Not covered.** If another cluster has most of the addresses, or half while the rest are down, nothing tells it from the right one.
