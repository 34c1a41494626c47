# PostgreSQL: losses that no gateway has witnessed (suspect-3)

Found by a model's review of this journal. Its fourth part is in [restore-id-dated-ahead.md](restore-id-dated-ahead.md).

## A lagging standby is promoted while no gateway keeps running

**Symptom.** A gateway started at version 1 after version 3 was acknowledged, and the nodes that had received version 3 used it.

**Cause.** Only the memory of a gateway was compared with the new primary.

**Fix.** Two more kinds of evidence go through the same check, which marks the server.

- A view names a confirmed record. A node sends the newest one in each handshake, with the highest version of its verdicts, reads and
  watches. The version covers the time since the last view, until the new history passes it. The record stays valid after that.
- Each heartbeat stores that record's position in a sequence. Gateways read it from the other hosts of the URL, at the start and every 5 s.
  They also read how many entries the batches there have consumed, because the sequencer gets only confirmed entries.

The end of another host's log is no evidence: after a correct failover the old primary has records that nobody confirmed. Nor are
records without an outcome or a version, so that a node that only idled on a wrongly promoted server does not stop the right one.

**Tests.** `TestNodeReportsLostCommitsToRestartedGateway`, `TestNodeShowsLossAfterItsVersionWasReused`, `TestStandbyShowsLostBatchAtStart`,
`TestReturningPrimaryShowsLostEntries`, and for false alarms `TestUnconfirmedRecordsOfOldPrimaryAreNoLoss`.

**Cost.** Three protocol fields and a sequence, which earlier releases ignore. One statement per heartbeat, and one connection per other host
every 5 s. A handshake waits for one round if the node is ahead of the gateway. A start takes 2 s longer if a host is silent or deposed.

**No fix is possible for the rest.** If all processes have restarted and the other servers are gone or rebuilt, everything that is left has the same
bytes as after a correct failover from a primary that died when the standby was cut off, and the gateway must serve then.
`TestKnownIssueLossIsUnnoticedWithoutRunningGateway` shows it.

## The old primary keeps a standby

**Symptom.** With two primaries that both confirm commits, a gateway started on either.

**Fix.** A starting gateway tries a confirmed commit on every other primary of its cluster, and does not start if one succeeds. If gateways
already run on both, the evidence above marks a side once a gateway reaches the other host, or a node changes sides.

**Test.** `TestGatewayDoesNotStartBesideSecondPrimary`.

**No fix is possible** while nothing connects the sides. Each then sees a primary with its standbys and some silent hosts, as in a
correct cluster with failed servers.

## A tool in `synchronous_standby_names` reports a replay position

The primary knows of a client only what that client sends. A proxy in front of a standby and a tool that imitates one send the same bytes,
so no query can tell them apart. The effect is that every real standby may lag. Promoting one is the first case, and is detected in the same way.
