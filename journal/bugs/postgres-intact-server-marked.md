# PostgreSQL: a gateway marked the server that had every commit

Found by an independent model-run test of the [fix of suspect-3](postgres-loss-without-witness.md), which caused it. Never released.

**Symptom.** A gateway idled on a wrongly promoted server. When the intact primary answered, it marked both.

**Cause.** After the first mark it tried the next host, and required its newest record there, which was a renewal of the lease.

**Fix.** Once its own server is marked, a gateway marks another only if that lacks its last outcome or version. It uses neither.

Ignoring all evidence from a marked server was rejected. If both servers have decided something, the one that is marked first can be
the old primary, and the loss of its commits would then go unnoticed. So the manual's steps for a return stop everything that knows of a
decision on the wrong server.

**Expiry.** A gateway's own sequencer also deletes expired keys, without any node. That version counted as a decision, so a standby of
the wrong server got the intact primary marked. It now counts only once a node or a command has connected to the gateway. Ignoring every
expiry was rejected: a watch that has received its version would skip the commit that reuses it.

**Tests.** `TestGatewayWithoutDecisionOnMarkedServerMarksNoOther`, `TestExpiryWithoutClientMarksNoOtherServer` and
`TestExpiryThatClientCanHaveSeenIsEvidence`.

**Cost.** None known.
