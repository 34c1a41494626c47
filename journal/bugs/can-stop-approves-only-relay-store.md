# `cluster can-stop` approves the only store that takes nodes

Found by an independent model-run test. **Open.**

**Symptom.** With `--dedicated-log` and `--relay-stores 1`, the command approved the stop of the only relay store. Nodes then have no store until it returns, or is replaced after `--rebuild-delay`.

**Cause.** `Availability.checkStops` checks only partitions and shards.

**Left to try.** No fix was tried. Require another running store that takes nodes. SIGTERM and `/readyz` use the same check, so the store must also be able to hand that role over, or it could never stop.

**Test.** `TestKnownIssueCanStopApprovesOnlyRelayStore`.
