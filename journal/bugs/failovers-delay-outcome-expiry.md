# Frequent failovers delay the expiry of outcomes (open)

suspect-30. Noted by a model in the design of [cluster time](../cluster-time.md).

**Symptom.** After the retention was lowered to 10 s, with a failover every 3 s, an ID was not expired after 16 s. No outcome is wrong, but the disk space returns late.

**Cause.** The horizon catches up only when one sequencer has measured a whole retention.

**Rejected.** Using the interval that the stores' clocks have measured. A mistyped retention on one store would then expire the IDs in flight at once, and a false measurement, like that of a [returning store](returning-store-expires-keys-early.md), would drop outcomes early.

**Test.** `TestKnownIssueFailoversDelayLoweredRetention`.
