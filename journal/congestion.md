# Congestion collapse, and admission control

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

## Admission control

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

## Two lease and clock bugs that the independent tests found

- A sequencer that could send but not receive kept the lease for ever: the client retransmitted one
  renewal, and each copy counted. A renewal is now conditional on the previous one.
- A node's estimate of cluster time moved back by at most 200 µs per heartbeat, on the theory that the
  clock never steps back. It does, when all stores restart with a wall clock that is behind. The
  sequencer then aborted every entry as too old. Each heartbeat now bounds the estimate on both sides.
