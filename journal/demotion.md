# Restarts while a store is gone

## Problem

With one of three stores gone for good, the next restart stopped the cluster until `cluster recover`.
A restarted replica cannot trust its disk, and the missing store may be the only other holder of an
entry. `/readyz` said 200 and SIGTERM exited at once.

## Demotion

The leader makes a [lost](#when-to-demote) voter a learner. The quorum stays at two, and is now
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

## When to demote

The first rule was "no response to the leader for 3 s". It made the cluster less available than the first
release, which had no demotion. Both outages were reproduced with real processes:

- The leader loses its link to one follower, demotes it, and dies. The two intact stores are no quorum.
- One follower pauses for 5 s, and another pauses just before it resumes.

The wrong assumption was that the leader is the healthy party. No simulation noticed, because every round healed
all its faults before it required progress.

| Option | Result |
|---|---|
| Only a longer delay | The leader with the broken link causes the same outage a minute later |
| Only the agreement of both survivors | The moving pause still stops the cluster |
| The surviving voter promotes the demoted member by itself | Unsafe. The promotion is on one voter's disk, so after its rollback it recovers from the other voter, without the later commits. |
| No demotion | Every restart needs `cluster recover` while a store is gone |
| Agreement, and `--rebuild-delay` unless a SIGTERM needs the demotion | Chosen |

The planted bugs `leader-demotes-alone` and `demotion-before-rebuild-delay` are the first two rows. The price is that a
crash of a second store within the delay waits for the first, or for the operator.

Each health message has the age of the last message from every member. Either direction counts, because a
member that sends but does not receive answers no probe. The second release sends no ages, so it counts as
not having lost anybody.

One faulty machine can also stop a group without any demotion. A leader commits the removal of a healthy member,
tells only that member, and dies. The others still use four voters, of which two are left. Health messages and
probes therefore carry the position of the committed membership. Without it, `TestOneFaultyMachineNeedsNoOperator`
fails within 100 seeds.

## Forced recovery during a change of the voters

| State | What went wrong | Now |
|---|---|---|
| A promotion is not committed | Recovery tested the quorum in the last membership of the log, and Raft in the committed one, so it restarted for ever | Both use the committed one |
| A promotion is committed, its second entry is not | Recovery needed a quorum of the previous voters | A forced one does not |
| A demotion is not committed | The command returned at the end of recovery. The next leader committed the demotion and lost its quorum. | It continues until a read index is confirmed |

The command then aborts a new transaction ID, which shows that the sequencer and partition 0 work too.
Status had guessed the need from roles, and a demoted member that has not heard of it reports `follower`. Replicas
now report that they reach no quorum, or that a quorum is empty.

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

The simulated SIGTERM right after a power loss failed 14 of 24 seeds: the lost store's last report counted for
500 ms, so the store left after 100 ms. It now waits for a new report from each peer, or for its timeout.

SIGTERM waits only 10 s for an unreachable store. That covers its restart, or the demotion that the stop causes. A longer wait
would hold up an operator who stops a cluster one store at a time, and would not bring a lost store back.

## A late report of a store without power

Seed 770101 at `fc0659d` stopped all commits. A partition healed, one of its two stores lost power 45 ms later, and the other
got SIGTERM. It waited for one more report of each peer, got one that the partition had delayed, and stopped without
demoting that peer. It now waits for a report whose cluster time is after the start of the wait. The seed then takes the same
path up to the signal, demotes the peer and passes.

## A demoted store that reports itself as a voter

In seed 232, a store returned from a partition 7,600 entries behind, without its own demotion. It reported itself as a current
voter, so all stores were ready, and the loss of the leader then left no quorum. The first fix let the leader's report name the demoted
members. That covered one case of four: a follower also reports itself as current while the leader does not hear it, while its
disk is stalled or full, and after its promotion, which does not wait for its catch-up. Stopping another voter then stops commits.

| Option | Why not, or why |
|---|---|
| A replica stops being current at each loss of its leader | It affects every election. A follower that is unheard or slow never loses its leader. |
| A follower compares its log with the commit index | Raft's heartbeats limit that index to what the follower has. |
| **The leader reports the members that could not help it commit** | It knows the voters, their synced indexes and their disks. A member must have what was committed 1 to 2 s ago, so a sync of 250 ms does not make a cluster unready. |

Stores that stop in turn also ignored the whole report of an earlier one. With five replicas that hid what a stopping leader knew.

A stop is still allowed within 2 s after a link or a disk of another voter fails, and within 500 ms after its machine does
if the store was already waiting. No check can exclude a failure that follows it by an instant, either. A leader of the
previous release reports no such members.
