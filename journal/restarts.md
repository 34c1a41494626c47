# Restarts and failovers

## Problem

At 60,000 tx/s a pause of the sequencer stalled commits for 2.3 s, and 4.1 s with conflict retries. A
rolling restart stalled them for 147 ms and 2.0 s, and an upgrade for up to 3.3 s. None was traced.

The benchmark now writes `logs/timeline.log`, one line per 50 ms, which sorts together with the process
logs. `slow_nodes` tells the causes apart: 400 is the commit path, about 25 is one core of the nodes.
Temporary builds logged slow syncs, slow stages and holds of the Raft mutex.

All figures are from 400 nodes at 60,000 tx/s on one noisy 32-core VM. "A; B" is the longest single
attempt and the longest transaction with retries.

## Take over from a silent holder

The standby sees the queue and the batches, so it knows when work waits. It then renews every 50 ms, and
acquires once five renewals over 300 ms have returned the same sequence and the same holder renewal.
Counting its own commits makes an outage of the store, a frozen machine and a slow network count against
nobody. A holder whose batches wait renews every 50 ms too, so a backlog keeps its epoch. A timer in the
stores' arbiters was not built: they do not know whether entries wait, and their clocks run through an
election.

The first run had only this change and a leader timeout of 300 ms. It took a pause of the sequencer to
413 ms; 1.4 s. A kill of both went from 2.4 s to 606 ms: the holder's connection had been to the dead
leader, so nobody had vacated its slot.

## Leader timeout: 700 to 400 ms

300 ms gave 510 ms; 1.3 s for a pause of the leader. It was dropped: a fenced recovery takes about as long,
so followers gave up the leader during the scenario of `TestFenceStopsCommitWithForgottenAcknowledgement`
and its planted bug no longer showed. 400 ms also leaves room for one TCP retransmission. After SIGKILL the
followers noticed the closed connections 140 to 230 ms later; that was one trial each, and a kill of the
leader alone gave 441 ms; 1.1 s.

Three alternating runs, fault phase. The later commit also has other work on steady-state latency.

| Event | 5de4032 | Failed | 79eb11d | Failed |
|---|---|---|---|---|
| Pause sequencer | 2.1 to 2.6 s; 3.9 to 4.5 s | 4,594 to 43,572 | 384 to 462 ms; 632 to 833 ms | 0 |
| Kill sequencer | 154 to 171 ms; 237 to 501 ms | 0 | 106 to 139 ms; 114 to 228 ms | 0 |
| Pause leader | 1.1 to 1.3 s; 2.0 to 3.2 s | 0 to 94 | 663 to 679 ms; 840 to 946 ms | 0 |
| Pause both | 2.2 to 2.6 s; 3.9 to 4.2 s | 2,825 to 5,094 | 1.0 to 1.1 s; 1.5 to 1.7 s | 0 |
| Kill both (two runs before; one timed out) | 2.3 to 2.5 s; 4.1 s | 7,911 to 15,021 | 489 to 645 ms; 0.8 to 1.3 s | 0 |

## Conflict backoff

[Fair retries](fair-retries.md) have replaced this.

The figure with retries belongs to the most popular player, who gets 60 transactions per second and can
commit one per round trip. A loser slept for up to 128 ms while new arrivals took the key. A model of that
one player (30 s, median of 7 seeds) gave these longest latencies in ms:

| Bound of the delay | Round trip 7 ms | 11 ms | 16 ms | Attempts per transaction at 400 per second |
|---|---|---|---|---|
| Doubles each attempt (before) | 138 | 533 | 1,367 | 17 |
| Doubles every 4 | 75 | 204 | 800 | 25 |
| Doubles every 8 (chosen) | 76 | 202 | 651 | 34 |
| At most 4 ms | 89 | 256 | 527 | 56 |
| None | 75 | 188 | 576 | 64 |

It was not measured alone on a cluster. No policy reaches 100 ms at a round trip of 11 ms, even with no fault.

## Store restarts

| Finding | Change | Effect |
|---|---|---|
| `pebble.DB.Close` waited for a compaction, once for 6 s, with the store out of its group. A restart took longer whenever one was running. | Table writes fail once the engine closes. | Exit to listening again: 6.7 s in that trace, then 0.6 to 0.8 s. |
| One goroutine loaded the cache. | Up to four, split at table files. | Recovered to ready: 7.6 to 12.3 s, then 4.7 to 8.1 s (alternating runs; one noisy run before had 18 to 21 s). |
| The returning replica copied the log at about 1 GB/s, and every node slowed down. | Fetches of 512 KiB, 8 MiB of appends in flight, and the copy follows the head while it converges. | Mean latency during the copy: 23 to 51 ms, then 7 to 18 ms. The later commit also had other latency work. |
| A profile showed a cold store serving nodes. It waited only 20 ms for a congested one to answer first, and all stores counted as avoided while a peer recovered. | 200 ms; avoidance depends on the process alone; a cold copy is read last. | Not measured alone. |
| A new standby took 400 handshakes on one thread, and its own transactions waited up to 164 ms. | Threads are added before the claim, and nodes dial within 150 ms. | No clear gain: restarts of the sequencer had 30 to 146 ms before and 39 to 144 ms after. |

Tried and dropped:

- Waiting for each sync before the next fetch. The copy was barely faster than the log grew, and took 3 to 5 s.
- A longer scheduler slice, or nice 10, for a store until it is ready: 103 and 147 ms, 66 and 70 ms, against
  80 and 103 ms. That is within the noise, and an unprivileged process cannot undo nice.

Wrong guess: that the node waves were the worst part. The return of a store was. Handoffs of the lease took
3 to 10 ms, and of Raft leadership 2 ms.

Left:

- A killed store still takes 23 to 24 s to be ready. It replays all batches since its last checkpoint, at
  about twice the rate at which new ones arrive, and a sixth of its CPU is first-touch page faults.
- A returning store takes three cores of a machine that has few to spare. Single stalls of 100 to 185 ms remain. One
  was a 50 ms hold of a follower's Raft mutex while it wrote to its links; another, at the end of a recovery,
  did not recur with tracing on.

## Upgrade

`scripts/build-protocol-1.sh` separates the change of protocol from the defects of the previous release. At
a8d5dfe, with 700,000 players:

| From | Upgrade | Failed | Rollback | Failed |
|---|---|---|---|---|
| 6b0aee4, two runs; a third timed out | 166 to 205 ms; 2.0 s | 1 to 10 | 2.4 to 5.2 s; 3.4 to 8.3 s | 8,367 to 75,626 |
| Same code, protocol 1, three runs | 97 to 341 ms; 0.2 to 1.8 s | 0 | 77 to 120 ms; 0.8 to 1.0 s | 0 |

The guess about cold caches fits. Every stall of seconds began after an old store had returned, and the same
steps without the old code have none. 6b0aee4 reports ready after 2 s with a cold cache, its nodes return
to it, and the next store is then stopped. A new store protects old nodes: it delays the first heartbeat of a
version 1 client while it is avoided, and forwards reads while it is cold. It cannot protect old nodes from
an old store. 6b0aee4 with only the readiness fix was not measured.

## Ten trials

The three trials above understate the worst case. At bfe2be6, ten trials of each fault gave the table
below. The kills of the sequencer ran first, right after the host
had withheld 20% of the CPU, and were not repeated. Their longest single attempts, in ms, were 175, 123, 177,
140, 152, 152, 227, 353, 166 and 174; with retries, six of the ten exceeded 2 s. The six rolling restarts
began on an equally busy host: 262, 203, 113, 162, 133 and 87 ms, and 2.2, 2.1, 1.1, 2.0, 1.2 and 0.35 s.

| Event | Goal | One attempt | With retries | Failed, all trials | Host |
|---|---|---|---|---|---|
| None: the 10 s before the events | | 56 to 79 ms | 106 to 190 ms | 0 | |
| | | 308 to 310 ms | 2.1 s | 17 to 40 | Busy |
| Rolling restart of every node and store (6 trials) | 100 ms | 262 ms | 2.2 s | 487 | Busy |
| SIGKILL of the sequencer | 300 ms | 353 ms | 2.3 s | 675 | Busy |
| SIGKILL of the store leader | 1 s | 694 ms | 2.1 s | 36 | |
| Pause of the sequencer | 2.5 s | 510 ms | 2.3 s | 2 | Busy |
| Pause of the store leader | 2.5 s | 1.0 s | 2.0 s | 5 | Busy |
| Partition of the sequencer | 2.5 s | 686 ms | 1.1 s | 0 | |
| Partition of the store leader | 2.5 s | 1.1 s | 2.0 s | 0 | |
| SIGKILL of both | 5 s | 909 ms | 1.4 s | 0 | |
| Pause of both | 5 s | 1.2 s | 2.7 s | 7 | Busy |
| Partition of both | 5 s | 1.4 s | 2.3 s | 0 | |

## Timeouts that added up

With the sequencer inside the store leader, one fault hits both, and each waited out its own timeout. The
causes came from the timelines of runs with 20 to 40 nodes at 5,000 to 6,000 tx/s on a shared machine.

| Finding | Change | Effect |
|---|---|---|
| The standby began to count the holder's silence only after the election: 400 ms, and then 300 ms. | It takes over as soon as a view replaces the holder's process as leader. | A new holder 10 to 45 ms after the election. Not measured alone. |
| After SIGKILL the followers saw the connections close only 240 to 275 ms later. The likely cause is that the kernel frees the memory of a process before its sockets. | Leader timeout of 260 ms, which still covers a heartbeat and one retransmission. The fence's scenario now holds the followers' timers, so its planted bug does not depend on this value. | A new leader 290 ms after a pause |
| Half of the nodes stayed slow for 200 ms after the election. During it every store had counted as avoided, so they waited for a better one. | A store is avoided only after 200 ms of not being ready. | Seen in two of six trials before. Not measured alone. |
| With one `--priority 2` node, the standby is in the store leader. After a pause of both, the new leader's candidate had only the same rank, and waited 1 s for the slot. | The stores vacate a standby whose process has lost the leadership. | Pause of both: 1.3 to 1.9 s, then 0.73 to 0.84 s. Kill of both: 1.3 to 1.4 s, then 0.61 to 0.70 s. Three trials each. |

At 60,000 tx/s with 400 nodes, before the last change, on a VM of its own:

| Run | Event | One attempt | With retries |
|---|---|---|---|
| `--sequencer-nodes 1`; the host withheld 5% of the CPU | None | | 1.8 s |
| | Kill of the sequencer, five trials | 44 to 90 ms | 1.7 s in the first trial, then 50 to 152 ms |
| | Pause of the sequencer, two trials | 434 to 472 ms | 668 to 833 ms |
| | Pause of both, two trials | 1.5 to 1.7 s | 3.2 to 3.3 s |
| Default; the host withheld 22%, and two stores could not carry the load | Kill of the store leader, two trials | 465 to 473 ms | 0.5 to 1.1 s, and 2.8 s during the return |
| | Pause of the store leader, three trials | 0.7 to 2.7 s | 2.0 to 5.2 s, with refusals |

In the second run a new holder was in place 210 to 330 ms after each of six faults. The rest was backlog.

With 2% loss (`--event drop-sequencer,drop-store-leader`, 20 nodes, 5,000 tx/s, one trial), p99 was 206 and
710 ms in the first 5 s, and then 5.8 and 14 ms, against 6.4 ms without a fault.

A rolling upgrade from the first release and its rollback (20 nodes, 4,000 tx/s) stalled for 86 and 56 ms,
with a p99 of 17 and 22 ms. An earlier run, with three times as many runnable threads as cores, stalled for
3 s in the upgrade and had failures. Its logs were not kept, and the cause is unknown.

## Ready after a kill

In that second run a killed store was ready after 22 and 33 s; the target is 10 s. A checkpoint every 20 to
30 s leaves at least that much log to replay, on one goroutine that takes about 5 µs per transaction: 2 to
read and join, and 3 to apply. On the shared machine, a quarter of all CPU until readiness went to the first
touch of the row cache's pages, and another quarter to a compaction.

Joining the next batches on a second goroutine was built and dropped. The replay took 1.7 to 2.8 s without
it and 1.7 to 2.9 s with it (three alternating runs, on a loaded machine), so the join was not what it waited
for. [replay.md](replay.md) continues this.

## A shorter timeout for a streaming leader

[Failure detection with slack](failure-detection.md) has replaced this timeout.

A kill of the leader at 30,000 tx/s stalled for 386 ms; 672 ms. The timeline had 255 ms until the election, 3 ms for it,
and 79 ms until the standby held the lease. The rest was retries: the most popular player's queue takes about as long to
drain as it took to build. So each millisecond of detection costs two.

| Option | Verdict |
|---|---|
| Notice the closed connections sooner | They close 200 to 480 ms after SIGKILL of a store with 4 GB, and a pause closes none. |
| 130 ms always | An idle link needs 200 ms to repeat one lost heartbeat. |
| **130 ms after a second in which the leader was never silent for over 30 ms** | Chosen. A stream of appends repairs a loss at once, and heartbeats have another connection. A leader that is irregular, such as one short of CPU, keeps 260 ms. |

The cost is an election and a takeover, about 80 ms, when a regular leader stalls for 130 to 260 ms.

The same load then gave 269 and 284 ms; 395 and 449 ms for two kills, on a machine that other work kept 70% busy. All four
elections of that run took 32 to 38 ms. The first voter in turn loses its pre-vote if its log is shorter or if it gives
up the leader a tick before the other, which then waited out its 30 ms. A refused pre-vote now ends the candidate's turn:
under 20 ms in `TestRefusedPreVoteCostsNoStagger`, against 32 ms.

The first run showed a pause of the leader at 812 ms; 1.2 s. The new leader's candidate had displaced the standby 4 ms
after the election, before that one acted. The new standby had never seen the holder lead, and timed it for another
400 ms. It now compares the rank in the holder's slot with its first view.

With a sequencer in its own process, 4 of 16 pauses and partitions of the store leader stalled for 280 to 710 ms instead of
about 150 ms (20 nodes, 3,000 tx/s). That node sends no requests of its own, so when its connection was to the leader it
learned of the election only after its next heartbeat, every 500 ms. A node with a lease slot now sends one every 50 ms.
In the next 16 trials one still took 650 ms. The new leader had a penalty from an earlier partition, and at once began a
transfer to its predecessor, which still looked healthy. That blocked proposals for 300 ms. Such a member is now no
successor. Two others took 310 and 330 ms, because a replica that had just returned still had the longer timeout.

On SIGTERM the lease went to the standby and the leadership to the most current follower. When those differed, the lease
moved again 280 ms later. The leadership now follows the lease. Neither change was measured alone.

## Trials at full load

400 nodes at 60,000 tx/s, commit `4198d78`, on a VM of its own. Each cell has the stalls with retries, in ms, of one run,
after the share of the CPU that the host withheld. The logs were not kept. The time ran out before the third runs.

| Event | First run | Second | Third |
|---|---|---|---|
| Pause of the leader | 7.6%: 445, 279, 930, 774 | 2.7%: 436, 718, 612, 273 | |
| Kill of the leader | 299, 798, 327, 351 | 289, 261, 322, 313 | |
| Ready after it, in s | 15.1, 16.7, 16.8, 15.8 | 11.9, 17.9, 22.3, 10.4 | |
| Rolling restart: nodes; stores | 1,303, 570; 2,270, 2,148 | 1,487, 52; 159, 176 | |
| Kill of a sequencer node | 7.2%: 111, 56, 205, 201 | 0.1%: 55, 48, 76, 67 | 0%: 75, 41, 47, 45 |
| Its pause | 2,383, 1,007, 808, 727 | 530, 525, 641, 549 | 512, 607, 532, 571 |
| Pause of both | 1,333, 1,044, 1,131, 1,210 | 924, 1,039, 1,051, 890 | 916, 1,206, 993, 1,575 |
| Upgrade; rollback | 6.1%: 2,045; 2,060 | 0%: 553; 390 | |
| Partition of a sequencer node | 2.9%: 607, 535, 2,284, 651 | 0%: 554, 546, 565, 613 | |
| Partition of the leader | 336, 601, 589, 361 | 266, 299, 518, 624 | |
| Partition of both | 1,251, 1,410, 1,285, 1,222 | 1,757, 1,131, 841, 961 | |

Bottlenecks, from timelines of smaller runs:

- **Retries.** The most popular player gets 60 transactions per second and commits one per round trip. While the median is
  above about 15 ms, as beside a returning store, that player's queue grows until transactions are given up after 2 s.
- **Rolling restart and upgrade.** The handoffs take 5 to 15 ms. The longest single attempts came during a store's last
  checkpoint and its return, which use the disk and the cores of the two that serve. Separate machines were not timed.
- **Both roles in separate processes.** The election takes 130 ms, and only then can a standby probe the holder, for
  350 ms. A standby that has seen no batch then needs 10 to 170 ms to rebuild its window, perhaps for page faults. A
  shorter takeover timeout was not tried, because a flood or a pause of a game server would then cost the lease.
- **Ready after a kill.** It was 6 s without load and 7 to 8 s at 30,000 tx/s with half of the players. The
  [replay](replay.md) needs 23 to 31 s of CPU, and here shares 16 cores with two stores that use about 10, at a lower
  priority. That fits the figures, but was not traced, and neither was the cost of the lower priority.

**2% loss on the store leader is an open fault at this load.** In both trials the leadership had not moved after 30 s, and
80,401 and 85,744 transactions were refused. At 3,000 tx/s it moves within 2.2 s. Guesses, none checked: in an overload the
followers are not "ready" or not twice as fast, which `findFasterMember` requires, or the queue delay that is subtracted
from the leader's latency hides the loss.

## Ten trials of the third release

400 nodes at 60,000 tx/s on a VM with no other work, after `47bfc8e`. The trials of a run follow each other within seconds.
The first five rows are one run with `--sequencer-nodes 1`, the next three a second, and the last a third, whose host withheld 2.2% of the CPU.
All answer checks passed, and nothing was refused. Times are in ms, and leave out the return of the target.

| Event | Goal | Longest with retries | Range of the ten | Longest single attempt | Without a fault | Given up |
|---|---|---|---|---|---|---|
| Kill of the sequencer | 200 | 192 | From 65 | 168 | 126 | 0 |
| Its pause | 1,000 | 845 | From 527 | 556 | 126 | 0 |
| Its partition | 1,000 | 712 | From 571 | 536 | 126 | 0 |
| Pause of it and of the store leader | 1,000 | **2,838** | From 1,600 | 1,572 | 126 | 8 |
| Partition of both | 1,000 | **3,193** | From 1,582 | 1,422 | 126 | 7 |
| Pause of the store leader, which has the sequencer | 1,000 | **1,427** | From 725 | 958 | 74 | 0 |
| Its partition | 1,000 | **1,574** | From 955 | 1,184 | 74 | 0 |
| Its kill | 500 | **839** | From 460 | 750 | 74 | 11, during one return |
| Rolling restart of all nodes and stores | 224; 100 for one attempt | **559** | From 129 | **408** | 124 | 0 |

The killed store was ready after 9.6, 8.7, 8.8, **17.9, 15.4, 12.9, 29.4, 10.3, 24.7 and 13.7** s. Its cache was loaded after 3.7 to 11.3 s, so the
[replay](replay.md) always ended last. It had 3 to 5 cores beside two stores that used 9. One return had a transaction of 2.3 s.

The timelines agree with the earlier ones. A silent leader is replaced after [400 ms](failure-detection.md#cost). With both roles
gone, the standby then waits 410 ms for the holder and takes 60 to 210 ms to rebuild its window. The backlog and the retries of the most
popular player about double each stall. The shorter timeouts that met these goals cost a healthy leader its role.

In five trials each, a store leader with 2% loss lost its role after 2.6 to 3.1 s, and one with 50 ms of delay after 3.3 to 3.4 s. The first refused
nothing, and the second [65,000 to 110,000 transactions](health.md#a-leader-whose-packets-are-delayed) per trial. The host withheld 3.3% of the CPU, and p99
was 70 ms before the faults, so that run does not show whether p99 returns to 1.5 times its former value.

## Upgrades and slow sequencers in the third release

400 nodes at 60,000 tx/s, with `dcf67a9`, on a VM whose host withheld at most 0.2% of the CPU where a run reported it.

`--event rolling-upgrade --old-binary` `b5e2587` `--trials 10` committed all of its 52 million transactions, and its check passed. Without a fault, p99 was
27 ms and the longest transaction 147 ms. The stalls miss the goal of 250 ms, and were not traced.

| Phase | p99, ms | Longest with retries, ms | Longest single attempt |
|---|---|---|---|
| Upgrade | 26, **63**, 40, 36, 33, 32, 24, **93**, 33, 37 | **878, 537, 613**, 227, 211, **257**, 102, **819, 272, 726** | 878 |
| Rollback | 40, 35, 26, 37, 28, 31, 23, 29, 33, 37 | **618, 472**, 128, **714**, 176, **350**, 134, 153, **313, 586** | 552 |

| Event | Trials | The lease moved after, s | p99 then, against that before, ms | Refused | Given up |
|---|---|---|---|---|---|
| `drop-sequencer` | 3 | 2.8 to 3.2 | 25 to 29; no reference | 0 | 1 |
| `delay-sequencer`, with `e8eeb88` | 1 | 3.5 | **35**, against 18 | 0 | 221 |
| `busy-sequencer` | 10 | 3.1 to 3.4 | 14 to 27 and once **57**, against 22 | 252 | 9,088 |

The first run ended without a report or a check in its fourth trial. The node's wait for the return of the lease doubled with each trial, and exceeded
the 2 minutes that the benchmark waits. In four trials of `busy-sequencer`, a transaction took 2.7 to 3.6 s after the move. Its node was not recorded.

## A killed store closes its sockets late

The kernel frees a killed process's memory before it closes the files. At 400 nodes and 60,000 tx/s the followers noticed a kill after 140 to 150 ms,
and the longest first attempts were 279 and 444 ms. A killed follower cost 249 ms, because the backlog of its nodes saturated the cores of all nodes.

The row cache and the conflict window already had huge pages. The 0.8 to 0.9 GB of the Go heap did not, because Go gives no such advice.

| Option | Result |
|---|---|
| A helper process that shares the address space, and so frees it later | Not built. It needs assembly, doubles the memory that `ps` shows, and a kill of the cgroup ends it too. |
| A thread with a file table of its own, whose socket closes first | Not built. Nodes would not see it, and the Go runtime assumes one table. |
| **Allocate the heap's address range once, advise huge pages, and free it** | The followers noticed after 20 ms instead of 170, and the longest first attempt was 76 ms instead of 311. |

That is one trial each, with 300,000 players at 12,000 tx/s on four shared cores. The peak memory of a store was 1,990 MB against 1,937.

## Failovers with relays

| Seen in a timeline | Change | Effect |
|---|---|---|
| After a pause, the lease went to the standby and 250 ms later to the new leader. Those trials took 775 and 831 ms, and the others 705 and 737. | The store of the standby campaigns first. The other voters give up the leader 20 ms earlier, so that they do not ignore it, but campaign no earlier. | One epoch, unless that store's log is shorter. Not measured alone. |
| The new leader displaced the ready standby while that was acquiring. | It waits for up to 100 ms. | Not measured alone. |
| A resumed leader [took the lease](bugs/former-leader-deposed-the-holder.md). | | |
| A restarted replica read its log with one system call per entry, before storage could replay the end of it. | Adjacent entries are read at once. | `BenchmarkReplay`: 368, 297 and 308 ms, then 203, 168 and 185 ms. |
| None; from reading | A new leader doubles its threads at once. A store that reads from its own storage is first ready at a lag of zero. | Not measured. |

The [planned handover](planned-handover.md) and the [throttled leader](cpu-share.md) have their own entries.

A row cache in shared memory was not built. Linux gives shared memory no huge pages by default, so it would bring the late close back for 2.5 GB
more.

### Failed calls in an upgrade

A fault checker had seen 34 and 57 `SNAPSHOT_EXPIRED` in rolling upgrades from `97845f1`. Its records were not kept. It reads each long snapshot
for 20 s, and the series of errors lasted up to 10 s, while three stores restart within 10 s. That fits the known issue `RollingRestartEndsLongSnapshot`,
which needs pins that survive a restart. Its other failures were calls to the node that was restarting.

`--event rolling-upgrade,finalize` at 1,000 to 3,000 tx/s had no failure and no fallback lookup, with `dial`, `resp` and `grpc` on three stores and with
embedded nodes on six. `grpc` stalled for 0.8 s when the second of two nodes stopped 0.3 s after the first. That fits the reconnect backoff of 1 s
in grpc-go, and was not confirmed.

## The goals, against 97845f1

Model-run on 2027-01-10, on a VM with 32 vCPUs and no other work: `seqkv bench --nodes 400 --rate 60000 --warmup 2s --duration 4s --skip-scan --event-duration 1s`
with each event. `1b96f970` alternated with `--old-binary` `97845f1`, one run each. **The host withheld 7 to 16% of the CPU, and these are 1 to 3 trials, not 10.**
Without a fault, the longest first attempt was 90 and 278 ms for the release, and 116 and 158 ms for the new code. The release's workers do not time the first
attempt of a transaction that retries, so its figures are lower bounds. The two runs with kills overloaded the machine and were ended after 90 s, without
an answer check. The other checks passed.

Each cell has the longest first attempt and the longest transaction in ms, and the number above 100 ms.

| Event | Goal | `97845f1` | `1b96f970` | What stands in the way |
|---|---|---|---|---|
| Rolling restart, stores | 100 ms | 123; 631; 1,024 | **167**; 521; 372 | No handover or move of nodes reached 75 ms, where all three did before. The stalls are in the first 1.5 s of a new process, and reach all nodes. Their cause was not traced. |
| Rolling restart, nodes | 100 ms | 68; 220; 30 | **137**; 149; 72 | One stall, with 116 ms without a fault |
| Killed follower | 100 ms | 105; 105; 4 | Not reached in the 90 s | Below |
| Its return | 100 ms | 599; 2,757; 486,053 | Not reached | |
| Killed leader | 300 ms | 2,676; 4,632; 145,367 | **659**; 2,519; 43,772 | The new holder was in place after 50 and 70 ms, against 290. Transactions of the first 0.3 s took up to 272 ms, and 183 in a second trial. Then the two stores could not carry the load on that host. |
| Its return | 100 ms | 112; 189; 115 | **453**; 2,372; 22,059 | The same overload |
| Paused leader | 600 ms | 830 to 1,079; 2,618; 154,382 in 3 trials | **785 and 876**; 2,049; 77,834 in 2 | The new holder was in place after 410 and 430 ms. The rest is the CPU time of a backlog of 25,000 transactions, on cores that are about 70% busy. A shorter timeout [has no slack](failure-detection.md). |
| Throttled leader | 5 s | Never; not run again | 3.1 and **7.0 s** | [Two candidates](cpu-share.md#at-full-load) |
| Ready after SIGTERM | 2 s | 5.9 s | **4.7 s** | The cache takes 3.1 to 3.6 s, on the cores that the other stores leave. The replay of what arrived during the last checkpoint, of 5 to 8 s, ends up to 1.1 s later. |
| Ready after SIGKILL | 10 s | 14 and 32 s | **20 and 25 s** | The [replay](replay.md), on an overloaded machine |
| All stores restart with data larger than memory | 5 s | | Not run | |

The last three rows have later figures in [the restart state](restart-state.md#gain), [the replay](replay.md#the-fifth-release) and [warm starts](warm-starts.md#all-stores-in-the-fifth-release).

An earlier run on a quiet host, before the huge pages, had 128 ms for two restarts of the leader and its return, and readiness 7.5 to 10.7 s after SIGKILL.
Its logs had only 5 to 15 s of load since the start.

The remaining events ran only on four cores of a busy machine, with two trials each and the data in memory. These are longest first attempts in ms, returns included.

| Cluster | None | Rolling restart | Killed follower | Killed leader | Others |
|---|---|---|---|---|---|
| 3 stores, 50 nodes, 6,000 tx/s | 66 | 83, **134** | 45, 38 | 93, 85 | |
| 7 stores with a dedicated log, 2 relays, 1,000 tx/s, 1 ms of delay | 106 | 107, 65 | 27, 40 | 98, 103 | Killed store without a log: 32, **119**. Cut-off leader: 444, 432. |
| 3 stores, 2 relays, 50 nodes, 5,000 tx/s, on a shared disk | 40 | | | 104, 206 | Killed relay: 61, **148**. Restarted relay: 42, 40. Restarted leader: **497**, with 8 transactions given up, and **120**; not explained. |

[What follows a failover](failover-recovery.md) traces these stalls, and has the later figures.
