# PostgreSQL: losses that no gateway has witnessed (suspect-3)

Found by a model's review of this journal. It has four parts. All are open.

## Lost IDs dated ahead: open

**Symptom.** After `--postgres-accept-lost-commits` on an unmarked server, a lost commit whose ID was dated four minutes
ahead was undecided, so it could get a second outcome.

**Cause.** Only IDs up to the highest known time were expired.

**Failed attempt** (21c61f2). The restore time was at least `txn.MaxIDLead` after the end of the lost history, which is the time of the mark, or the
present without one. A mark's own ID time does not suffice, because its gateway may have seen only some of the lost commits.

That put cluster time 5 minutes ahead. An independent model-run test of the fix found that a key with an `expire_time` 4 minutes
away then expired at once, which is worse, so it was reverted. Not tried: move only the bound for IDs, and let nodes date their
IDs from that bound.

**Test.** `TestKnownIssueLostIDDatedAheadIsUndecided`.

## A lagging standby is promoted while no gateway keeps running: open

`TestKnownIssueLossIsUnnoticedWithoutRunningGateway` shows it on real servers: a gateway starts at version 1 after version 3
was acknowledged.

A stateless gateway cannot detect it. The promoted server has the same bytes as after a correct failover from a primary that
died when the standby was cut off, and the gateway must serve in that case. Refusing every promotion without a witness would
break that promise. Waiting for all standbys would let one stop the commits. Nodes that kept running know a version, but only as
a number that the new history soon passes; that was not built.

## The old primary keeps a standby, or a tool reports a replay position: open

Neither was run. In the first, each side sees a primary with the standbys that it requires, as in a healthy cluster. In the
second, the replication protocol has nothing else that tells the tool from a standby. Both are outside the conditions in
docs/postgres.md.
