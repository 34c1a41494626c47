# A returning gateway steps cluster time (open)

suspect-30. Noted by a model in the design of [cluster time](../cluster-time.md), which names two cases.

**Runs.** Each had three stores with `--outcome-retention 30s`, and wall clocks that were set back by an hour. Eight clients added to a counter across the step, and a key got a TTL of 15 s just before it.

| Case | Step | Aborted | Counter | Key expired after | Outcome expired after |
|---|---|---|---|---|---|
| A gateway is paused for 11 min 15 s | 7.2 s | 0 of 8,450 | Exact | 15.2 s | 31.3 s |
| The wall clocks are right again after 75 s, and a store sends nothing for 64 s | 1.6 s | 0 of 12,842 | Exact | 15.0 s | 30.2 s |
| The same, but a proxy holds only its reports | 6.5 s | 1 of 12,991 | Exact | 15.0 s | 30.1 s |

**Symptom.** Both cases step. Nothing expired early and no outcome was wrong. A step of more than 4 s can abort a queued transaction that has not waited that long.

**Cause.** The gateways forget a member after 10 minutes, and then slow down without it. A store that cannot send makes up for lost time only until its links time out, so its step stays below the 4 s limit of the queue. The third run needs a fault that selects frames by type.

**Rejected.** Never forgetting a gateway: one that is gone for good would end the correction. Setting the clock of the returning gateway back: its readers rely on a clock that never goes back. Either risk is larger than one abort, which is final and which the libraries retry.

**Considered, not built.** A gateway without a heartbeat for 10 minutes could slow down by itself while it is ahead of its wall clock. A paused one would have to do so retroactively, before its first reading, which changes the clock that both backends share.

**Test.** `TestKnownIssueReturningGatewayStepsClusterTime`. It deletes the gateway's row itself instead of waiting 10 minutes.
