# PostgreSQL: a gateway with a slow link kept the flush (outage-18)

Found by an independent model-run test of the PostgreSQL backend.

**Symptom.** With 200 ms of delay each way on the link of the checkpoint's owner, the flush fell behind until the healthy
gateways refused two thirds of the load.

**Cause.** The checkpoint moved only if its owner's health failed, and a slow owner stays ready.

**Fix.** Each gateway publishes the median duration of its last five heartbeats. One claims the checkpoint if the flush is 2 s
overdue and the owner's latency exceeds three times its own plus 20 ms. The backlog alone would pass the flush around whenever
PostgreSQL itself is slow, and each claim discards the flush in progress.

**Tests.** `TestFlushLeavesGatewayWithSlowLink`, `TestSharedSlownessDoesNotMoveTheFlush`.

**Cost.** `Member` has the optional field `heartbeat_latency`. An owner of an earlier release reports none and keeps the
flush. Speed not measured.
