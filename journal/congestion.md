# Congestion collapse, and admission control

[Flow control by queueing delays](flow-control.md) has replaced the windows on this page.

## What happened

The first run at 60,000 offered tx/s committed 2,800 per second, and sent 87 kB per transaction. A run
at 15,000 tx/s on cold caches collapsed too and never recovered. The counters showed why: 8,345
changes of store connection and 20,350 resends in 6 s. The fault tests found the same on a slow disk,
where 20,000 commits became over 120,000 queue entries, and so did networked VMs with a 3 ms round trip.

Every timeout was a fixed 20 ms. Under congestion each request was late, each late request woke its
process about 20 times, a heartbeat lost its race now and then, and closing the loser resent everything
that was pending on it.

## Fix

- Timeouts follow the measured latency, mean plus four deviations, with a floor of 20 ms. A pause stops
  the samples, so it is still noticed in tens of milliseconds.
- A link that is delivering frames is not verified at all.
- A late request doubles its age between checks: at most 7 wake-ups per second, not 20.
- When another store wins the race and the current one has answered meanwhile, the current one gets one
  more heartbeat. After an election all stores pass at once, and two thirds of the nodes had moved.

With that alone (`af7893c`), 60,000 offered gave 26,000 to 52,000 committed instead of 2,800.

## The first admission control

Refusing at the store is too late on one machine: a refused transaction has already cost its read. So
each node limits its transactions in progress, and the signal is the minimum latency of a 100 ms
interval, which is high only if a queue is standing.

| Version | Failure |
|---|---|
| Target is three times the lowest latency ever seen; floor of 4 | Nodes that started during an overload took its latency for the base, and never limited. |
| The target capped at 100 ms | With a 250 ms fsync, latency was always over the target. The limit fell to 4, and an idle cluster did 5 tx/s. On VMs, nodes homed on one slow machine refused 2 to 4% at 45% CPU. |
| No cap; floor of 32; if halving the concurrency does not lower the latency, that latency becomes the base | Kept |

A transaction over the limit waits in a short FIFO queue instead of being refused at once. Otherwise a
caller with 200 goroutines in a closed loop would get errors from a cluster that is merely slow.

## The backlog that did not drain

With clients that retry every 20 ms, 1 of 3 runs of `TestBacklogOutlastsLease` on 8 cores did not drain
in 45 s. Counters printed every 2 s showed two causes, neither of them CPU.

**The limit stayed at its floor.** One node decided about 30 transactions per second for 35 s: 32 in
progress, at the 1 s that a commit takes with a 250 ms fsync. Its base latency was still that of the
fast disk. The rule that accepts a latency needs one that halving the concurrency does not lower, and
this one had fallen from 4 s to 1 s. At the floor nothing can be halved again.

| Option | Assessment |
|---|---|
| Accept any latency that persists at the floor | Not built. 400 nodes at the floor are 12,800 transactions, a real queue. Each node that accepted it would push the others to the floor at a higher latency, without bound. |
| The store reports its fsync time | Not built. It does not cover a slow network. |
| Accept it if the cluster's rate times that latency is under 2,048 transactions | Kept. The rate comes from the queue cursors in the views, so the protocol is unchanged. |

**Resends multiplied.** After 1 s the last-resort timer resent every waiting entry. The store refused
the copies, and a refused resend was repeated after each heartbeat, every 20 ms. The timer now resends
at most 32 entries per second, and a refused resend waits for the next check, up to 500 ms.

| | Resends for 20,000 commits | Runs that drained |
|---|---|---|
| Before, 8 cores | 34,000, 224,000 and 408,000 | 2 of 3 |
| After, 8 cores | 15,000, 21,000 and 29,000 | 3 of 3, in 10 to 11 s with the check |
| After, 2 or 4 cores of a machine with a load average of 78 | 47,000 in the slowest run | 5 of 5, in 10 to 17 s |

The remaining resends follow changes of store connection. The two fixes were not measured separately
in this test; `TestAdmissionLeavesFloorAfterBacklog` covers the first alone.

With the race detector the test still failed in 2 of 2 runs on 8 busy cores, once with calls of 8.3 s
and once with a changed epoch. The retrying clients and the proxies share one process, which used all
the CPU that it could get. The skip stays.

## A window that only new transactions wait for

The controller above collapsed with callers of `Read` and `Commit` that retry refusals at once. `market` from one
process with 16 nodes on two cores, at 12,000 tx/s and then three times that for 10 s, fell to about 2,500 tx/s and
stayed there for 35 s after the overload, with 1.3 million refusals. There were two causes. Only the commit was
admitted, so each refusal wasted three reads. And a refusal took no time, so the retries took the CPU, which kept
latency high and the limit at its floor while the stores were idle.

The replacement counts requests instead of transactions, makes only the first of a transaction wait, and refuses
only after a wait. It has no intervals, no throughput estimate and one rule for the base latency instead of three.
Each row is one run of that case on a machine that others were loading, where the peak was 14,000 to 22,000 tx/s.

| Version | Committed per second during the overload | Afterwards |
|---|---|---|
| Before | 2,500 to 5,900 | No recovery until the load stopped |
| Wait of 250 ms once the queue has lasted 2 s, oldest first | 7,300 to 17,700 | Normal after 3 s |
| Wait of 2 s, newest first, growth weighted by latency (kept) | 10,500 to 21,700 | Normal after 2 s |

- **The wait sets the cost of refusals.** In a profile, one refused attempt cost about 10 µs with cold caches. 32,000
  callers that wait 250 ms are more than a core. At 2 s most callers are refused once.
- **With a long wait, oldest first recovers slowly**, because new arrivals queue behind 2 s of backlog. Newest first
  would starve part of a closed loop, so it needs a queue of more than 250 ms of work that has lasted 2 s.
- **Growth by one request per fast answer was wrong.** With reads of 1 ms and slow commits, the window doubled every
  millisecond until the first slow commit came back: 1,700 requests in the unit test, where 50 were right.
- **Network clients** take 500 ms of silence for a failed node, so `seqkv node` waits only 400 ms. Its limit of
  concurrent calls refuses at once, and a node cannot delay more refusals than it has memory for. With 40 `Dial` clients
  on one node, three times 7,000 tx/s gave 100 to 2,000 tx/s. Keeping a quarter of the calls for transactions that
  have begun, and having `Dial` take 2 s to report a refusal, gave 5,500 to 10,500. They were not measured apart.

With 40 node processes, three times 12,000 tx/s gave 28,700 to 35,000. A single process still loses throughput as
30,000 waiting goroutines pile up in it. Callers of other libraries that retry at once can still saturate a
`seqkv node` once more than 3,072 of them wait.

Three later runs of the single process, with overloads of 20 and 30 s, fell below their base rate before the overload
began, and did not recover. The machine's load average was then 74 to 127 on 32 cores. Whether the window made that
worse is not known: it takes a scheduling delay of over 50 ms for congestion, even if other programs cause it.

## Two lease and clock bugs that the independent tests found

- A sequencer that could send but not receive kept the lease for ever: the client retransmitted one
  renewal, and each copy counted. A renewal is now conditional on the previous one.
- A node's estimate of cluster time moved back by at most 200 µs per heartbeat, on the theory that the
  clock never steps back. It does, when all stores restart with a wall clock that is behind. The
  sequencer then aborted every entry as too old. Each heartbeat now bounds the estimate on both sides.

## The collapse that a new base latency caused

400 nodes with four times 50,000 tx/s for 13 s, on a machine that others were loading, fell to 200 to 7,000 tx/s and
stayed there for 39 s after the overload. The nodes' logs had the store's refusal at 120,000 queued entries, although
windows at their floor admit 6,400. So the windows were open.

The rule that accepts the latency of a slow disk fires when the cluster's rate times the latency is under 2,048. An
overloaded cluster meets that condition once its rate has dropped, and so does any cluster as seen by a node that has
no CPU to read its views. The node then did two harmful things. It reset its window to 64 MiB, which admitted 2 s of
backlog at once. And it took seconds for its base latency, which falls only with the latency, so it kept that queue.

| Version | Result |
|---|---|
| The window grows by at most 8 times at a new base | 13,600 tx/s during the overload instead of 5,500, but still 158 requests in flight per node and 442,000 errors. The base stayed high. |
| The rate excuses each answer by itself, without memory; the base rises to at most 100 ms (kept) | No error; see below |

The kept rule also removes the opposite fault. Beside a flood of 30 kB commits, `trade`'s commits took about 58 ms, and
a few under 50 ms kept the base from rising. The windows sat at their floor, and 48% of 2,000 tx/s were refused
while the sequencer was idle.

Excusing up to 1.5 s made `TestOverloadOfSlowClusterCausesNoTimeouts` fail: until the first slow answer, an unused
limit of 64 MiB admitted five times the capacity. Any answer over 50 ms now cuts the limit to twice its use.

60 nodes on 8 cores, five times 10,000 tx/s for 15 s with refusals retried for 3 s, both versions at the same time on
different cores of a busy machine, one run each:

| | Committed per second in the overload | Errors, given up | Longest | Median under 50 ms again after |
|---|---|---|---|---|
| Before | 16,200 | 154,840, 22,047 | 31 s | 6 s, and again slow until 12 s |
| After | 20,400 | 0, 1,225 | 9.8 s | 3 s |

The peak of that layout was 36,000. Its nodes have three cores and are the bottleneck, and at 70,000 tx/s offered they
committed 23,600. A refused arrival still costs a goroutine, its keys and its buffers, and 1,500 waiting goroutines per
node made garbage collection a quarter of the CPU. A shorter wait does not help callers that retry, because they stay.
The buffers of a refused attempt, 18% of the allocated bytes, are now reused; that gain was not measured.

Served newest first, the backlog kept the cluster saturated for the whole 2 s of its wait after an overload.
`TestAdmissionRefusesOnlyTheExcessAndRecovers` saw 32 ms instead of 4 at that instant, once in ten runs. In an overload,
a request that has waited 1.5 s now only waits for its refusal.

The search for a loser's blocker compared it with up to 256 active reservations, and was a third of the sequencer's
serial stage in an overloaded `trade-all`. An index by written key took `BenchmarkLoss` from 21 to 9 µs.

## Figures on a machine of its own

400 nodes on 32 cores, 55,000 tx/s and then four times that for 30 s (`scripts/bench-traffic.sh`, case `overload`).
Two series of three runs, each series on a new VM:

| Refusals are retried for | Committed per second in the overload | p99 under 50 ms again after | Withheld |
|---|---|---|---|
| 2 s. A refusal takes that long, so hardly any was retried. | 80,300, 126,800, 134,000 | 6 s or more, 4 s, 2 s | 11, 0.4, 0.4% |
| 3 s, which is one retry | 71,300, 127,700, 127,200 | 4 s in each | 0.1 to 0.2% |

The withheld share covers only the second before the overload. The highest rate tried without an overload, 115,000,
was committed in full in two runs of three, so the peak is at least that; the overload commits more because its
batches are larger. In every run 5,700 to 13,300 transactions of the most popular players were given up.

**Recovery misses 2 s.** The callers' backlog is real work. It arrives again for as long as they retry, is admitted for
1.5 s more, and keeps the cluster at its peak: the median was 70 to 150 ms in the first three seconds and 11 to 14 ms in
the fourth. Giving new arrivals priority over retries would need the node to recognize a retry after a refusal, which
`DB.Read` does not tell it. It was not built.

**The slow first run is not explained.** It committed 45,000 in the first second of the overload, 4,000 to 7,000 in the
next six, and 100,000 again from the sixteenth, with 117 errors. It was the first load on its VM. One guess is the first
touch of memory, because 600,000 waiting goroutines appear within seconds and page faults are slow on these VMs. No
profile or log of it was kept.

With 16 nodes on 12 busy cores, 260,000 tx/s offered gave 59,600 against 102,000 at 130,000. The nodes' CPU per commit
doubled, which is about 20 µs per refused arrival against 61 µs per commit. To lose only 15% at twice the peak, an arrival
could cost 8 µs, the caller's own goroutine included.

`market` missed its p99 in the one run of three in which the host withheld 13% of the CPU. It needs 375 to 413 µs per
transaction, three quarters of the machine at 60,000 tx/s, for its three reads and one commit.
