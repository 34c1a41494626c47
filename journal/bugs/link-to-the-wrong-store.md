# Links under stale DNS led to the wrong store for good (outage-3)

Found by an independent model-run test of operations.

**Symptom.** Stores restarted with each other's IP addresses while DNS was stale for 2 s. The cluster never formed again.

**Cause.** Nothing checked who had answered. A link stayed open while it answered pings, so its name was never resolved again.

**Fix.** The endpoint knows the advertised addresses, from the topology in a store and from the view in a node. `Endpoint.Dial`
refuses a connection to one of them unless the peer advertises that address or has the expected name, and connections that are
older than this knowledge are closed. That covers Raft, reports, streams, copies, verdict links and the calls of an erasure,
which could have purged one store twice and another not at all.

The name alone would make a store with an old topology refuse a successor at the same address. The address alone would not
check peers of earlier releases, which do not send it. Other addresses are not checked, because a seed may be an alias.

**Tests.** `TestLinkToWrongStoreIsDialedAgain`, `TestDialStoreRefusesAnotherStoreOfCluster`.

**Cost.** `Hello` has the optional field `address`. Nothing is added per message. Speed not measured.
