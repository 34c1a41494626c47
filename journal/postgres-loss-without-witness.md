# PostgreSQL: losses that no gateway has witnessed (suspect-3)

Found by a model's review of this journal. It has four parts. One is fixed.

## Lost IDs dated ahead: fixed

**Symptom.** After `--postgres-accept-lost-commits` on an unmarked server, a lost commit whose ID was dated four minutes
ahead was undecided, so it could get a second outcome.

**Cause.** Only IDs up to the highest known time were expired.

**Fix.** The restore time is at least `txn.MaxIDLead` after the end of the lost history, which is the time of the mark, or the
present without one. A mark's own ID time does not suffice, because its gateway may have seen only some of the lost commits.

**Test.** `TestLostIDDatedAheadIsExpired`.

**Cost.** Cluster time starts up to 5 minutes ahead, and takes ten times as long to become right. IDs that a program dates by
its own clock are expired for those 5 minutes. It costs nothing if the loss is accepted 5 minutes after the mark.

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
