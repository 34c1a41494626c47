# Clients of a pair, and the cancellation of a switch

## Problem

Only a node with both clusters followed a switch. A library stayed on an endpoint that answered `STANDBY`, a commit in flight
on a node of one cluster waited 5 s for a verdict that would never come, and a watch on a deposed cluster got progress marks
for ever. A standby that was lost after the fence forced a promotion, and with it a new history, although nothing was lost.

## Libraries

`STANDBY` is a reason to try the next endpoint, and a refusal: it never makes an outcome unknown, and never clears an earlier
attempt's doubt. The libraries for RESP already kept those two apart, so they needed one word each. Go had assumed that
each failure which leads to another endpoint may have had an effect.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a library know the clusters? | One list of endpoints | A second list would need the roles, the terms and a second pool in four languages, and stock clients would still lack it. A node with both clusters has all that once. |
| What keeps it from a former primary that is not fenced yet? | A floor of versions that each connection must show, see below | The first answer was that the probe of the first endpoint must reach the version of the current one. It missed the failover: when the promoted cluster's node died, Python committed version 3 on the former primary after version 7.2e15. |
| One endpoint that answers `STANDBY` | Go returns at once, so that the CLI names the primary without delay | The other libraries retry for their 5 s, as after `UNAVAILABLE` |

A read at a version that the standby does not have yet got `SNAPSHOT_UNKNOWN`, which no library retries. The second read of a
transaction can meet that after a failover, so it is `STANDBY` now.

## The floor

| Option | Result |
|---|---|
| A term in each request and reply | It also covers a proxy that balances single requests. It changes every message of three protocols, leaves the fast decoders of reads and commits, and a node of the fourth release refuses the new RESP argument. Not built. |
| A floor on all versions | It would lock clients out of an emptied development cluster, and cost a read at each change of connection. |
| A check per endpoint | It misses a DNS name or a load balancer that moves back to the former primary. |
| A floor per connection, only from 2^52 on | Chosen. A promotion already moves the version to four times the clock in microseconds, so the version is the term, and no protocol changes. It covers restores and forced recoveries too. |

The floor is rounded down to 2^20, a quarter second of that clock. Otherwise each reply would make all other connections probe. A
promoted cluster thus costs one empty read per new connection, one per idle connection and million versions, and in Go one per
request above 64 KiB and per stream of a watch, whose gRPC connections the link cannot tell apart.

Errors and the events of watches do not raise the floor. A commit that was sent to the former primary before the first answer
of the promoted cluster can still be acknowledged there.

## Cancellation

The first guess was that it is impossible: a fenced primary cannot tell a lost standby from one that has taken over and is cut
off. That holds only while the takeover needs nothing from the primary. Now it needs a release, which is an update of the
primary's log, so that log decides between the release and the cancellation.

| Option | Result |
|---|---|
| Ask the standby to promise that it will not take over | Safe, but needs the standby, whose loss is the case |
| Unfence after a timeout | Safety would depend on clocks |
| A release in the primary's log | Chosen. It costs the switch one round trip. The doubt shrinks from the whole catch-up to the time between the release and the yield, where a promotion remains the way out. |
| Cancel into a new term | The standby would have to learn the term without a switch. A count of cancellations in the role generation does the same for fresh reads. |

The command cancels by itself after 5 s. Before, a standby that stalled after the fence kept both clusters from committing until
an operator came.

## Results

The runbook ran twice on two clusters of three stores with TLS, on three shared cores and without a delay between them. Each
Python client had four threads that read and increment a counter, at about 300 tx/s in all.

| Client | Slowest transaction in two switches, s | Errors | Slowest in a promotion, s | Errors |
|---|---|---|---|---|
| Endpoints of both clusters, each node with one | 0.11, 0.09 | 0 | 9.7, 10.0 | 4, 4 |
| One node with both clusters | 0.09, 0.05 | 0 | 6.8, 6.8 | 4, 4 |

The stored sums equaled the acknowledged commits in every case. The promotion's outage was 7 s: 3 s for the runbook's check that
the primary is gone, and 4 s for the command. The first client needs 3 s more in the worst case, which was not traced. A node
of a dead cluster answers only at its timeout, and a call's attempt timeout doubles after each refusal too, so that is the guess.

## Not done

- Long snapshots end at a switch, because their pins are in the stores of one cluster.
- A deposed cluster cannot follow, and must be emptied.
