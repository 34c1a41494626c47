# Two PostgreSQL primaries confirm commits while nothing connects them

Found by a model-run review of [an earlier fix](postgres-loss-without-witness.md#the-old-primary-keeps-a-standby). **Open.**

**Symptom.** A standby is promoted while the old primary keeps another. A gateway on each side confirms a different commit with the same version.

**Cause.** Each side looks like a correct cluster with failed servers.

**Left to try.** No fix is possible within the gateways. It needs a witness outside PostgreSQL that both sides must reach.

**Test.** `TestKnownIssueDisconnectedPrimariesBothCommit`. Each gateway's URL has only its own primary, and the promoted one has no synchronous standby.
