# Restarts while a store is gone

## Problem

With one of three stores gone for good, the next restart stopped the cluster until `cluster recover`.
A restarted replica cannot trust its disk, and the missing store may be the only other holder of an
entry. `/readyz` said 200 and SIGTERM exited at once.

## Demotion

The leader makes a voter that has not responded for 3 s a learner. The quorum stays at two, and is now
always the two survivors, so either recovers from the other. The same rule takes five voters to four.
It never applies to an even count, which would lower the quorum.

The plan was that this needs no new format, because the first release knows learners. That was wrong.
etcd raft uses a membership from when its entry is applied, so the old voters can commit the entries
right behind the demotion, and elect a leader:

1. A proposes to demote C, whose messages it does not get. B and C append that, and A commits it.
2. A pauses. C, which has not seen the commit, wins an election with B's vote and commits with B.
3. B's disk rolls back. A says that the voters are A and B, so B recovers from A alone, without the entry.

`TestRollbackJustAfterDemotion` replays this. The same gap exists, for one round trip, after every change
of the voters. So a change now lists the previous voters, recovery covers them too, and a second entry
clears the list. The first release would ignore the list, so demotion waits for cluster version 4.

Refusing proposals while the change is pending was not enough: the first entry of a new term is behind it too.

The opposite case, a rollback just after a promotion, was covered already, because recovery takes every
membership in every answering log. `TestRollbackJustAfterPromotion` and the fault `rollback-after-promotion`
lose a commit without that.

## Promotion before the catch-up

The plan was to promote a member once it has caught up. Then the loss of the leader during a long copy
stops the group until that leader returns, although two stores are running. Promotion does not change the
size of the quorum, so it now happens as soon as the member responds or has begun its copy.

## What demotion costs

If a voter is lost while another is demoted, the demoted one cannot elect a leader when it returns.
Without demotion it could, provided that it had only been paused or cut off. `cluster recover` covers
this: the surviving voter commits the promotion alone, in a term above the fence. It loses nothing if its
disk is intact, because every commit since the demotion needed it.

## What the simulation found

200 seeds passed, and 3,000 did not: three seeds with pair commit applied an entry that was later replaced.
Demotion played no part. A leader announced its sync and lost its disk. A follower answered its probe, and
only then got the entry and the announcement, on the bulk link of the earlier process.

The first fix discarded the announcement on a probe. Its directed test passed and the seeds still failed,
because the test had assumed that announcements travel on the control link. A follower now commits in a
pair only if a vote request or a heartbeat of this term has followed the leader's last probe. 5,000 seeds
of each kind then passed, 2,273 of those without pair commit having a demotion.

## A queue partition that cannot recover

After a power loss from which a store of partition 1 did not return, all commits stopped in five of six
trials. Storage needed the last entries that batches had consumed. The two other replicas had them, but
their synced commit index was a few entries short.

| Option | Result |
|---|---|
| Serve the uncommitted tail by position | Wrong after a rollback, which can bring back a replaced tail |
| Register each term of a partition in partition 0 | Adds a commit to every failover |
| A checksum of the entries in each span | Right, but hashes every entry twice more |
| Each span names a committed record by index and term | Chosen. About 10 bytes per span; Raft's log matching is the proof. |

The partition itself still waits for the store or for `cluster recover`. Only its committed entries are served.

## Readiness

`/readyz` could have meant "this store can stop". But the documented procedure waits for the store that
has just restarted and then stops another, which with six stores can share a partition with a dead one.
So it means "any one store can stop".

SIGTERM waits only 10 s for an unreachable store. That covers its restart or its demotion. A longer wait
would hold up an operator who stops a cluster one store at a time, and would not bring a lost store back.
