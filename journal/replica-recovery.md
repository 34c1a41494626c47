# Recovery of a replica that cannot trust its disk

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. A restarted replica may have
an empty, rolled-back or damaged disk, and a rolled-back one looks exactly like a good one. With
recovery switched off, the simulation loses a committed entry within the first 30 seeds.

## Options

**Remove the member and add a new ID**, as etcd advises. It needs an operator who knows that the
disk is stale, and a working quorum, so it covers neither rollback nor a whole-cluster restart.

**Let the leader reset the follower's progress and catch it up with appends.** The library has no
such call. It can be imitated with four local configuration changes (removing the member directly
shrinks the quorum for a moment and can commit too early). A whole-cluster restart has no leader, so
a second copy path would still be needed.

**Copy the log outside Raft before starting the Raft node.** Chosen. The replica probes its peers,
fetches the most up-to-date log and syncs it. That log contains everything that the previous process
acknowledged to the current leader, so the leader's record of its progress is true again and needs
no reset. The same path serves restarts, empty disks, new members and bootstrap, so it runs in every
test.

## Hearing from every quorum is not enough

The first plan was "three of four peers answer, adopt the highest term, copy the best log". Two
counterexamples with five replicas came up while writing the argument:

1. X acknowledges entry e to leader L and loses its disk. It recovers from A, B and C, which do not
   have e yet. Then L's delayed append reaches A, and L commits e with {L, X, A}. X, B and C can now
   elect a leader without e. `TestFenceStopsCommitWithForgottenAcknowledgement` replays this and
   loses the entry when the fence is switched off.
2. X votes for a silent candidate in term T and recovers from three peers that are still below T. It
   can vote in T again. Pre-vote does not bound T, because granting one does not raise a term.

With three replicas both peers answer, the holder of the promise is one of them, and neither arises.

The fix is to fence first and read second. Unless every other voter answers and has recovered, the
replica raises the answering voters to the highest term m, then to m+1, and only then takes their
positions. Old leaders can no longer complete a quorum. For votes, one invariant was added: a term
exists only after a quorum has reached the one before it. Pre-votes for T are granted only from T-1,
and the fence goes to m before m+1. So X cannot have voted above m+1, and it does not vote in m+1.

A fence costs one election. Always fencing would be simpler, but it would add an election to every
step of a rolling restart. Incarnation numbers on all messages would avoid the election, but they
need an order that a replica without a disk cannot supply by itself.

## A majority of empty disks

At first, two empty replicas recovered from the third without an operator. That silently repeats
versions if the third was behind, and nothing can prove that it was not: even a former leader may
have been deposed without knowing. This case now needs the override. Rolled-back majorities remain
undetectable.

The override raises the term by 2^20, so that a missing replica's log can never win a later
election. If such a replica returns and its committed entries conflict with the new log, it stops
and says to empty its directory. It cannot notice when the conflict is already compacted.

## What the simulation found

The replica is a state machine without I/O. The library draws election timeouts from crypto/rand,
so `RawNode.Tick` is never called and all timers are ours. One seed is 10 s of faults and costs about
40 ms of CPU. It found no safety violation in the protocol above. It did find these:

- After the leader died or resigned, a last append on the bulk link arrived behind the notice on the
  control link and made the follower believe in that leader for another timeout. The worst stall
  over 100 seeds fell from 745 to 35 ms (kill) and from 1,666 to 854 ms (leader cannot receive).
- The disk test found that a chain of segments after a damaged one could pass as complete. Each
  batch now records the last index.

Two ideas for faster elections were compared over 600 simulated leader kills. With up to 30 ms per
message, an early retry by the lower ID after a split vote cut the worst stall from 813 to 317 ms, and
was kept. Campaigning at once on rejecting a pre-vote from a shorter log cut p99 from 62 to 36 ms at
1 ms per message, but raised the worst case from 87 to 346 ms, and was dropped.

Reading the caller found a dangerous one: a member started with a wrong address was reported as removed, and
the backend deletes removed replicas.

Four planted bugs each give a wrong answer within the first 30 seeds: acknowledgement before sync,
recovery skipped, log not copied, read without confirmation. The ignored fence and the
ignored term of a read request have directed scenarios.

A run of 8,000 seeds did not finish in 85 s on 12 cores, while 3,000
seeds with `GOGC=1000` took 23 s on 10. Allocation is 42% of the profile.
