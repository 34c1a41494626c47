# Any majority confirms reads and releases verdicts

All runs are model-run, on 2027-01-10. [Replication](../docs/internals/replication.md#any-majority-confirms-reads-and-releases-verdicts)
has the rules.

## The problem

With relays on the hosts a transaction took six hops, and two of its steps waited for the log's leader, which also runs the
sequencer. [On separate machines](where-the-time-goes-with-relays.md) a barrier took 14 to 20 ms where a copy answered in 4 to 5,
and a batch's commit took 12 to 24 ms. The packet probe had five hops and waited for no given machine.

## The design

The probe lets each replica report what it has synced, and has the relay count. Then the relay needs the whole commit rule: terms,
members, the fence and the incarnation of each disk. Followers must also index batches that may never commit, and take them back.

Here a replica only ever states what is committed. [Pair commit](commit-path.md#design) already did that for queue partitions: the
leader announces its sync, and a follower that has synced too knows of the commit. The leader's sync and its announcement take as
long as the append and the follower's sync, so this costs no time against counting at the relay. The announcement replaces the
commit notice, so it costs no packet.

| Question | Choice | Rejected |
|---|---|---|
| Who decides that a batch is committed? | A follower, which then applies it and so checks the fence. The relay compares one position. | Counting at the relay. It would also serve five replicas and a leader with a slow disk, which keep six hops. |
| Who makes the verdicts? | The sequencer, ahead of the commit. A report is a few bytes and cumulative, so losing one is harmless. | Followers that derive them. That would save the leader its verdict frames, but needs loss detection on three links, and repeated or withheld outcomes are not in the batch. |
| To whom does a follower report? | The relays that the batch names, at 4 bytes each. | All relays: 100 idle hosts would cost 100 packets per transaction. A relay that asks after it has the verdicts: a sixth hop again. |
| How does the sequencer release? | In the packet of its next verdicts, or after 10 ms. | At once, which doubles its packets. |
| How does a read cover a commit that the leader does not know? | Each follower answers once what it has synced is committed, which took 0.1 ms on average on one machine. Two such answers suffice. | A leader that covers all its announcements, as in `7f92396`. That wait was 6.4 ms at a round trip of 7, and reads paid for that commit's saved hop. |
| And beside a slow follower? | The leader stops announcing to it after 10 to 20 ms. Its own answer then needs no wait, and names the other follower. | Always one announced follower: every read would wait for that machine and the leader. |

A majority with the leader is thus slower than the two followers, until the slow one is excluded. An index of uncommitted writes at
the leader would halve that wait. It was not built.

## On one quiet machine

32 vCPUs, `seqkv bench --stores 6 --dedicated-log --nodes 24 --rate 3000 --node-delay 3ms --store-delay 3ms --players 100000
--warmup 2s --duration 3s`. The release and a commit shortly after `cd8a6829` ran alternately, and all checks passed.
p50 in ms:

| Workload | `97845f1` | `--relays 4` | `--relays 0` | Ratios of the medians (goals 0.5 and 0.8) | Ratios before |
|---|---|---|---|---|---|
| `trade` | 49.6, 48.4, 48.5 | 20.0, 20.1, 20.0 | 34.0, 33.6, 33.2 | 0.41, 0.69 | 0.48, 0.77 |
| `guild` | 57.3, 57.2, 56.2 | 27.9, 28.0, 27.7 | 42.3, 42.5, 42.3 | 0.49, 0.74 | 0.55, 0.88 |
| `market` | 65.5, 65.9, 65.1 | 36.7, 36.5, 36.3 | 53.9, 53.4, 52.5 | **0.56, 0.82** | 0.60, 0.91 |

Each half by itself, for `trade` with relays in the same runs. A temporary switch selected them. CPU is in µs per transaction, and
packets are those received per second, acknowledgements included.

| Variant | p50 | p99 | Leader's CPU | Leader's packets | A follower's CPU | A follower's packets |
|---|---|---|---|---|---|---|
| Neither | 23.7, 23.5, 23.6 | 29.0, 27.7, 27.3 | 408, 395, 400 | 12,630 to 12,750 | 222 to 275 | 6,720 to 6,920 |
| Reads | 23.5, 23.4, 23.6 | 27.6, 27.2, 27.7 | 398, 404, 407 | 12,730 to 12,790 | 269 to 336 | 6,770 to 7,000 |
| Reads and verdicts | 20.0, 20.1, 20.0 | 24.2, 24.2, 24.4 | 427, 432, 422 | 12,850 to 13,030 | 298 to 336 | 7,900 to 8,040 |

On equal machines the reads gain nothing. They are what keeps the verdicts' hop from being lost again. The price is 15% more CPU in
all stores at this low rate, and 2% more packets into the leader. With `market` the relays are paced and omit the leader, which then
received 8,900 packets per second against 11,400 at each follower.

**What stands in the way of `market`.** The benchmark's delay line sleeps with Go's timers, so a nominal round trip of 6 ms takes
7.0, for the release too. Three reads and three hops are then 31.5 ms, or 0.48. A read takes 8.0 ms at the node: 0.4 for the log's
answer and its pacing, and the rest between the node and the relay. A commit takes 12.6 ms, of which 1.0 is the wait for a batch.
Without relays, further reads no longer start a probe if the local copy has their version, which came after these runs. On 4 busy
cores that took a fifth of the followers' packets away, and its effect on latency was below the noise.

## A replica or a copy that is 50 ms late

4 cores of a machine with a load average of 50 to 60, so only large differences count. `--nodes 4 --relays 2 --rate 600 --event
delay-store-follower,delay-store-copy`, p99 in ms of three alternated runs:

| Commit | No fault | Follower, first second | Follower, first 5 s | Copy, first second | Copy, first 5 s |
|---|---|---|---|---|---|
| `1ecc85a5` | 46, 50, 43 | 41, 45, 50 | 41, 67, 33 | 37, 33, 29 | 47, 33, 32 |
| `d1b57e16` | 30, 60, 34 | **44, 75, 50** | 27, 60, 29 | 26, 39, 36 | 25, 41, 31 |

The first second beside a slow follower misses 1.25 times the p99 in two runs. It has 600 transactions, so its p99 is the sixth
slowest. The reads of the 10 to 20 ms before the exclusion take two more hops. In a further run with four such faults, their first
seconds had 48, 33, 31 and 42 ms, and the other 28 seconds 28 to 46. So this machine cannot show whether the goal is met.

Six runs of `6190125b` and its parent on a quiet machine, with the flags of the first section, `--relays 4` and `--duration 5s`, p99 in ms:

| Period | Runs | Largest ratio |
|---|---|---|
| No fault | 30.2, 23.4, 23.5, 22.9, 22.9, 22.8 | |
| Follower, first second | 28.3, 26.4, 25.3, 26.5, 25.9, 26.1 | 1.16 |
| Follower, first 5 s | 25.9, 23.6, 24.1, 25.2, 23.3, 23.9 | 1.10 |
| Copy, first second | 26.6, 23.7, 23.2, 23.8, 24.1, **29.4** | 1.29 |
| Copy, first 5 s | 26.6, 23.9, 24.0, 24.0, 24.1, **31.8** | 1.39 |

In the last run, the p99 had risen to 28 to 36 ms three seconds before the copy was delayed, and stayed there after the fault.

## On separate machines

The reference size, 60,000 tx/s on 3 log machines, 12 stores and 18 hosts. Single runs, in which the probe had a p50 of 17 to 26 ms and a
p99 of 54 to 80.

| Variant | p50 / p99 ms |
|---|---|
| Neither | 40.8 / 299 |
| Both, always asking the leader | 30.6 / 214 |
| Both | 27.4 / 186, 25.7 / 168 |

The leader moved during the first two runs and the first of the last row, so the table overstates what is proved. Followers released
96.5% of the verdicts in that run.

At the target's 180,000 tx/s from 36 hosts, `19a9d8a9` committed 166,000, and the barrier made the overload worse in four ways:

| Finding | Change |
|---|---|
| The leader answered waiting probes on the goroutine that applies the log: 2.9 s of 10, ahead of each commit's callback. Its answers waited 38 ms. | An answer that has waited gets its own goroutine. |
| A third of the rounds passed the fixed 40 ms, and each then sent three more probes and had a follower send its own. The leader got 17,800 per second for 11,800 rounds. | The timeout grows by twice the usual duration. A round is forwarded only after a failure, a silent leader or 40 more ms. |
| The interval between rounds ended at 3 to 4 ms, so 36 relays sent twice the intended 6,000 per second. | It can reach 8 ms. |
| Relays omitted the leader only after 32 consecutive rounds without it, which never happens in an overload. | They compare mean durations, and omit it unless it saves a quarter. |

These were not measured one by one. With them and the other changes up to `1b96f970`, a further run on separate machines committed
179,751 per second, with a p50 of 93 ms and a p99 of 498:

| At 180,000 tx/s | `19a9d8a9` | `1b96f970` |
|---|---|---|
| Probes that the leader answered per second, and their mean wait | 17,800, 38 ms | 4,800, 6.7 ms |
| Rounds that were repeated | 33% | 2.5% |
| Barrier on the median host, mean | 40 ms | 29 ms |
| Wait for the recent writes on the median replica, mean | 6.2 ms | **6.9 ms** |

**What stands in the way there.** Of the 29 ms, 6 are the interval, 2.5 the follower's wait for the commit, and 6.9 its wait for the
index. The rest is presumably the network and the slower of two machines. Every fresh read waits until one goroutine has expanded and
indexed the newest batch, of about 700 entries. Loading all buckets of a batch ahead, outside the lock, did not work on these
machines: on one follower it took 0.6 s of 10, and the later access to each bucket still 1.6 s. Not tried: loading a few buckets ahead
inside the loop, an index in several parts with a goroutine each, and expanding a batch while it is being synced.

## The checks

The Raft simulation asks all replicas for their votes, at random delays, whenever an entry is first applied anywhere. No subset of
the votes may prove an older index. 2,500 seeds passed, with crashes, rolled-back disks and changes of members.

| Planted bug | Found by |
|---|---|
| The leader's vote ignores its announcements, so a read misses a verdict that a follower has released | The first seed; 5 of 12 seeds of the cluster simulation |
| The relay does not wait for the follower that the leader names, or followers ignore what they have acknowledged | The first seed |
| Votes of different terms count together | Seed 28 |
| An announcement and an acknowledgement of different terms commit an entry | Seed 61 |
| Votes are counted among the members before a change | Seed 258 |
| A follower that has lost its disk forgets that its earlier process may have reported a commit | Seed 712, and now a scripted test |
| An announcement of a leader's earlier process counts | A scripted test, from before |
| A read at an uncommitted version | 3 of 4 seeds of the cluster simulation |
| A held verdict is released on arrival, or by a later epoch | 4 of 4, and 3 of 10 seeds of the cluster simulation |

## Wrong guesses

- **Followers must have the same committed members.** Removing that check alone was not found in 2,000 seeds. Members change one at a
  time, and a follower learns of a change's commit with the next one, so the majorities still intersect. The check stays, because that
  argument depends on how changes are proposed.
- **The leader's commit index and a follower's cover everything that those two know.** Not after the follower's restart: it recovers
  the entry, but not the knowledge of its commit. It now confirms only its term until it has committed the log with which it recovered.
- **Three variants had the same latency.** `seqkv bench` removes `SEQKV_*` from the environment of its processes, so the switch had no
  effect at first.

## What remains of the other barriers

Nothing reads through Raft's read index any more, and `Log.RequestReadIndex` is gone. Its rounds remain for a replica's catch-up, for
the end of a forced recovery, and for followers of protocol version 5, which ask an upgraded leader for it.
