# PostgreSQL: a lost expiry went unnoticed after a gateway restart

Found by an independent model-run test of the [fix of false marks](postgres-intact-server-marked.md), which caused it. Never released.

**Symptom.** A key expired while the gateways had no client. They restarted, and a node read that version. Then a standby without the expiry was promoted. When the old primary returned, no server was marked, and the version was reused.

**Cause.** The position of an expiry that no client could have seen was only in the gateway's memory.

**Fix.** Heartbeats store that position in the sequence `changed_position`. A gateway that has had a client raises `confirmed_position` to it.

**Rejected.** Using the head at the first client. The head can be a renewal of the lease on a wrongly promoted server, which would get the intact server marked.

**Test.** `TestExpiryThatClientCanHaveSeenAfterGatewayRestartIsEvidence`, which failed before.

**Cost.** One more sequence, which 90a87b3 ignores, and one more statement per heartbeat.
