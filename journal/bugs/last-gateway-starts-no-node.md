# No node started on the last of three gateways

Found by an independent model-run test of the [fix of data-10](client-used-another-cluster.md), which caused it. Never released.

**Symptom.** With two of three gateways stopped cleanly, no node started, although the third served.

**Cause.** An address that does not answer counted only for a cluster that lists it as a member. A gateway's row in `members`
is deleted when it stops, or 10 minutes after a crash.

**Fix.** A gateway records its address in [a comment](postgres-upgrade-stopped-subscribers.md), which keeps the last 64. The store status has them in a
field of their own, which only the selection of the cluster reads. Keeping the rows of `members` was rejected: they would
block `finalize` and make the status unhealthy, also on gateways of earlier releases.

**Tests.** `TestLastGatewayIdentifiesCluster`, `TestClientUsesLastRunningGateway`, `TestStatusListsAddressOfStoppedGateway`.

**Cost.** One table and one protocol field, which earlier releases ignore, and one small query in each heartbeat. Not measured.

**Not covered.** Gateways of earlier releases record no address. The address of a removed gateway counts for its former
cluster until [that sees another one there](postgres-reused-gateway-address.md).
