# A node joined the old cluster at reused gateway addresses

Found by an independent model-run test of clients and connectors. [A fix](last-gateway-starts-no-node.md) had reopened [data-10](client-used-another-cluster.md).

**Symptom.** Two of three addresses served a restored cluster, and the third still the old one. A node that started while the two restarted
committed to the old cluster.

**Cause.** The old cluster listed the addresses of its stopped gateways for ever, so it got their votes whenever they were silent.

**Fix.** A gateway dials those addresses in turn, and removes one at which another cluster answers. An age limit would stop nodes from
starting after a long outage of two gateways, and would leave the bug until it has passed.

**Test.** `TestGatewayRemovesAddressOfOtherCluster`.

**Cost.** Two connection attempts per second and cluster, while it lists an address without a ready gateway.

**Not covered.** Until the old cluster has reached the new one there, it is in exactly the state of a cluster with two stopped gateways.
