# Go watches had no progress marks on an idle cluster

`promise-9`. Found by an independent model-run test of the client libraries.

No mark followed the first in 13 s. The stores send marks only while versions advance, the network client drops
heartbeats, and an embedded node has none.

The watcher of `DB.Watch` now repeats its version after 3 s without an event, for both transports. A node serves its
clients through the same watcher, so it checks its readiness before it forwards a repeated version. Otherwise such a
mark would delay the failover from a node that is cut off.

Tests: `TestWatchRepeatsItsVersionOnAnIdleCluster`, `TestNodeThatIsNotReadyForwardsNoRepeatedMark`. Cost: one timer per
`Next` that waits; not measured. A repeated mark does not show that the cluster is reachable.
