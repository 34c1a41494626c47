# Moving roles off slow machines

The store leader or the sequencer with 50 ms of delay or 2% loss kept its role, and p99 was 0.2 to 1.4 s
for as long as that lasted.

**Loss.** Pings do not show it. At 10 per second and 2% loss, a link has a late ping every 2.5 s, and a
store is judged by two links at once. Faster pings do not help, because each is then recovered by the
next. The kernel counts retransmissions and segments after a gap on every connection, including the busy
Raft links, so `wire.LossMeter` reads those and adds 10 ms per percent to the round trip.

**Leadership** moves when the leader's penalty reaches half and another member's latency is below half of
its own. A leader has more work than its peers, so the penalty could follow the role for ever. Every
replica therefore counts the moves away from a slow leader: three in a row, and then one per minute. A
fixed least tenure was rejected, because it would also hold up the first move after a restart.

**A sequencer outside the stores** has no peers to ping. It and its standby write the time of their
renewals into their slots. Both go through the same store, so a slow store or a slow network everywhere
makes no difference between them. A holder that takes twice as long, plus 5 ms, for 2 s hands over, and a
standby that slow does not get the lease by its priority. Refusing offers for a while was rejected: the
node may be the only candidate. It reports a high latency instead, for 30 s and then twice as long each time.

With the lease on a game server whose own goroutines take all its CPU (`--event busy-sequencer`), three of nine moves
took 11 to 22 s instead of 2.4 s. Each time the standby was an earlier victim that still reported its penalty. Such a node
now ignores an offer unless it is repeated within a second, which happens only if nobody else took it. Ten moves then took
2.3 to 2.5 s.

With 25 ms added in each direction on loopback, the roles left a store after 2.0 s and a node with
priority 2 after 2.3 s (`TestRolesLeaveSlowStore`, `TestLeaseLeavesSlowPreferredNode`, one run each).
