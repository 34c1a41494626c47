# One health signal, and one handover

## Problem

The store leader or the sequencer with 50 ms of delay or 2% loss kept its role, and p99 was 0.2 to 1.4 s for as long as
that lasted. The first remedy judged mean latencies in six packages, with one handover for the leadership and another
for the lease. A mean includes queueing, so load looked like a fault, and each patch for that hid a real fault:

| Patch | What it broke |
|---|---|
| A group made three moves, and then one per minute. | Load and ordinary elections spent them. A leader with 2% loss stayed for 53 s, and nothing was logged. |
| 24 ms were subtracted while any lane was full. | 2% loss counted as 20 ms, and fills the lanes. |
| None for unpaced commits. | A flood of 4 KiB commits at 300 Mbit/s changed the epoch 4 times in 15 s. |
| Only a slow holder got a penalty. | A `--priority 5` node whose batches were dropped renewed quickly, and won the lease back six times in 14 s. |

## The signal

A process's delay is its shortest round trip in the last second, plus 20 ms per percent of packet loss. A fault adds to
every round trip, and a queue that drains once per second does not.

| Option | Result |
|---|---|
| Mean round trip | With each store pinned to one core at twice their capacity, one store's penalty reached 36%. |
| Shortest round trip | In the same overload every delay was under 1.2 ms, with no penalty. Floods of 30 kB and 4 MiB changed no epoch. The flood of 4 KiB still did, 4 times: it keeps 12 to 15 ms queued at the leader's interface. |
| **The same, less the wait at the process's own interface** | No epoch change in that flood, at 300 and at 100 Mbit/s. The wait is the bytes that the kernel has queued for the peer (`SO_MEMINFO`) over their rate. |
| A margin of 25 ms instead | Not built. The queue grows as the link gets slower. |
| Excuse a process whose own CPU is full | Not built, because the shortest round trip did not need it. |
| Excuse a process whose bytes wait in TCP | Not built. Delay and loss also make them wait. |
| The kernel's round trip | Not built. It would miss a process without CPU, and its minimum is over minutes. |

These are single runs of 15 to 20 s on a busy machine. The floods had 1,000 clients with 3,800 bytes, or 100 with larger commits.

A successor is compared by its median round trip. With the shortest on both sides, `TestBacklogOutlastsLease` handed over
in 2 of 16 runs: all links stalled again and again, and one follower's ping had passed between two stalls (7 ms against
100 ms). With the median it handed over in none of 46.

Pings do not show loss: at 10 per second and 2%, a link has a late one every 2.5 s. The kernel counts retransmissions and
segments after a gap on every connection, so `wire.LinkMeter` reads those. At 10 ms per percent, a lossy sequencer had
21.6 ms against a threshold of 15 ms, which a slower log would have erased, so the charge was doubled.

A sequencer has no peers to ping, so it and its standby time their lease updates. Both go through the same log, which makes
its queue common to them. The time ends before the serial stage sees the answer, so a busy sequencer is not a slow one.
Nothing is subtracted there, because the leader's queue delays a holder elsewhere twice and its own standby once.

The old field of the report is left empty, because a store of the previous release would compare its mean with the
others' minimum and shed all its nodes. Such a store therefore hands over to no upgraded one.

### Reordering is not loss

On a machine of its own, a flood of 4 MiB commits on loopback (`scripts/bench-flow-control.sh ./seqkv flood-4m`) changed
the epoch in 18 of 19 runs. Each leader that was logged had a delay of 10 to 20 ms against 0.2 ms. The kernel had queued
440 to 1,170 segments out of order per run, and 92 to 98% of its retransmissions were reported as duplicates, so nothing was
lost: segments of a fast transfer overtake each other, presumably between cores. The receiver counted each segment
after a gap as lost. The one run with the most withheld CPU, and a run on a busy machine, did not show it.

| Option | Assessment |
|---|---|
| Only the sender's count | Not built. A machine that loses only incoming packets would not see its own fault. |
| Peers report their retransmissions | Not built. It is exact, but needs a new field from every store and node. |
| **A receiver leaves out the intervals in which a connection's segments average over 1 KiB** | Kept. Acknowledgements and pings still show incoming loss. It also ends the overcount of a real loss by the window. |

In turn with its parent, it caused no handover for delay in 6 runs, against 2 of 3. With 2% loss, the leadership and the lease
still moved after 2.6 to 2.8 s, in two trials each at 2,000 tx/s. One of the 6 runs moved the leadership by the rule for a
stalled or trailing disk, while the host withheld 8% of the CPU; the next section replaces half of that rule.

### A trailing disk is not a fault

A flood of 30 kB commits on loopback writes 1.3 GB/s, which saturates the one disk of three stores. It changed the epoch 2, 1, 1
and 4 times in four runs of 10 s. The three runs with logs all named the rule for a stalled or trailing disk. A leader commits on its followers' syncs, so nothing
held the load to the pace of its own disk. Of three equal disks it is at times the slowest, and it handed over when it was 48 MiB behind.

| Option | Assessment |
|---|---|
| Only delete the rule | Not built. At 64 MiB the log refuses all entries, small ones too. |
| Require that the backlog lasts | Not built. Under a lasting flood it would. |
| **Above 32 MiB, delay the answers to enqueues, and delete the rule** | Kept. The enqueuers' windows then bound the backlog, and the wait shows as the delay of `log`. No epoch changed in three runs. |

A disk below about 64 MiB/s still loses the role, because a sync of its backlog takes 500 ms. The cost is that a faster disk which
is slower than the load keeps the role and limits its partition; `seqkv_log_backlog_waits_total` shows that. The p99 of small transactions
did not change: 90, 125, 183 and 133 ms before, and 214, 113 and 143 ms after.

The first version delayed every record of entries, and a flood of 4 MiB commits then had a p99 of 551 and 654 ms in two runs of five.
Records of up to 4 KiB now pass. Three alternated runs of that flood, on a host that withheld up to 3% of the CPU, gave 107, 172 and
116 ms before any delay, 157, 128 and 104 ms with the first version, and 108, 90 and 97 ms with this one.

### A leader whose packets are delayed

With 50 ms added to the leader's packets at 60,000 tx/s, the role moves after 3.4 s. Until then there are two limits. A store
has at most eight blocks of 256 KiB in flight, which is about 22,000 tx/s at 100 ms per commit. And the test machine uses BBR, which
presumably keeps the window of the old round trip for 10 s. One trial per cell, except the first:

| Refused | 8 blocks | 32 blocks |
|---|---|---|
| BBR | About 95,000 in each of two trials | 119,910 |
| CUBIC | 11,440 | 0 |

Neither change was kept. A window of 32 blocks puts 8 MiB per store ahead of a lease renewal on a slow link, and one that follows
the round trip would grow with its own queue. The congestion control is the operator's choice, and BBR is the better one under loss.

The first of those runs also had 27 s of refusals after a later pause, with idle CPU. That was the benchmark: a store's packets still
passed through its delay line after the delay had ended. Four pauses in a run without that line refused nothing.

## The handover

`health.Handover` serves both roles. A holder hands over after 2 s at more than twice a candidate's delay plus 10 ms, and
logs any obstacle once. There is no budget of moves.

- A queue outside the machine, such as a provider's rate limit, can still make every leader slow. A process therefore
  stays if it recovered as soon as it last handed over, and has the role back from a holder that was slow too. That costs
  one move per member, and then none for 16 minutes. A time limit for "slow right after taking over" was written first. It
  blocked real faults that followed each other within 5 s, and missed a load that built up slowly.
- A node may look healthy without the lease, so it keeps away for 30 s, and twice as long after each repetition. So does
  one that is stuck on a batch while later renewals commit. Any lost lease was rejected as a reason: one pause or a store's
  outage would keep the operator's preferred node away.
- A node in that backoff takes the standby slot only if no other candidate does. It used to take the slot by its rank,
  and a slow holder then had no successor: three of nine moves off busy game servers took 11 to 22 s.

## Figures

| Fault | Load | Time until the role has moved |
|---|---|---|
| 2% loss on the store leader; on a sequencer node | 10,000 tx/s, 20 nodes | 2.8 s; 3.2 s |
| A busy game server has the lease | 3,000 tx/s, 12 nodes | 3.2 to 4.6 s in 5 trials, against 2.3 to 2.5 s with the mean |

The shortest round trip shows a fault a second later than the mean did.

Three runs at 60,000 tx/s with 400 nodes, before the median was added, were overloaded by their host, and were stopped
before they reported times. In each,
the lossy leader, the lossy sequencer and the busy game server handed over once, and no other handover was logged. The previous
release also moved its leader in those conditions, twice within 2 s, so they did not reproduce its fault.
