# The relay on the game's host

## Problem

At `97845f1` a node sent every request to one store, which passed it on. That adds a hop in each direction to the read and
to the commit: four of the 10 to 12 hops in [the table of that commit](where-the-time-goes-97845f1.md). Nodes cannot skip the store
themselves, because 1,000 of them would each need links to the log and to the shards ([one home link](home-link.md)). A game host
runs tens of nodes, so one process there can hold those links, and the two hops to it cost nothing.

## One relay, in three processes

The node-facing server needs eight methods of its backend, and the bundled backend has them in parts that work without local data.
So the relay of a host is that server on an observer of the membership, the enqueuer, the barrier and the router. It has no
router, session or resend of its own. A node sees it as one more address for its primary link, which it prefers.

The relay also keeps an ordinary client of the stores. That identifies the cluster by a majority of the addresses, as a node does,
tells PostgreSQL and cluster version 5 apart from a cluster that has relays, and supplies the lease duration and the outcome retention.

## What it gains

These are three alternated runs of 8 s of `seqkv bench --stores 6 --dedicated-log --nodes 24 --rate 800 --node-delay 3ms
--store-delay 3ms --players 50000`, on four cores of a machine with a load average of 57 to 82. The rate is low so that those cores
are not the limit. [Pacing](commit-pacing.md) has runs at 3,000 tx/s on a quiet machine.

| Commit | `--relays` | p50, ms | p99, ms | Packets per transaction |
|---|---|---|---|---|
| `97845f1` | None | 53.2, 49.9, 48.9 | 77, 70, 65 | 41 to 42 |
| `ee577658`: only this change | 4 | 44.3, 43.5, 44.0 | 79, 68, 72 | 42 to 43 |
| `885eea9b`: also entries to all replicas, recent writes and pacing | 0 | 44.0, 42.9, 41.5 | 80, 61, 58 | 50 |
| `885eea9b` | 4 | 28.5, 25.8, 28.3 | 54, 43, 58 | 48 |

The expectation was the 12 ms of four hops. Alone, the relay gained only 5 to 9 ms: without storage it had no write filters, so it
asked the copies only after the barrier, which gave two of the hops back. With recent writes from the log it gains 13 to 17 ms. At this
rate almost no two messages share a packet, so these runs do not show aggregation.

## Rights

A game host must not hold the cluster certificate.

| Option | Why not, or why |
|---|---|
| Accept node certificates on the service between stores, and check each frame | A new frame type would be open to nodes unless its author remembered the check. |
| A service with handlers of its own | A second copy of the dispatch, which would drift. |
| **A second name for the same handlers, behind a list of permitted frames** | A new frame type is refused until it is listed, and a release without the service refuses the handshake. |

The leader decodes and validates every entry from such a relay, because an entry that no sequencer can decode would stop them all.
It expands a compressed block once for that and once to append it. A relay can skip admission, but a node certificate can already
take the lease.

## Verdicts

Nobody dials a game host, and the sequencer dials whoever gets its verdicts.

| Option | Why not, or why |
|---|---|
| A store forwards every verdict | A further hop whenever that store is not the holder's, and a copy in the holder's when it is. |
| The holder routes by lists of relays that each store reports | The lists travel 20 times a second, and each change of a route needs its own signal of a gap. |
| **The relay dials the stores of the holder and the standby, which use that connection as if they had dialed it** | The frames, the 150 ms of silence and the count of losses are the existing ones, and the standby's link exists before a failover. |

A holder on a node cannot be dialed either. It sends the verdicts for unknown relays to the log's leader, which passes them on and
announces in its name. Without that, the nodes would still get right answers, but by a lookup after each batch.

Each announcement used to sum the reports of all links, so its cost grew with the square of their number. With a link per host,
the links share one status for 10 ms.

## A sequencer behind a relay

A standby continues the expiry clock only with a time that a store has read in the epoch of the last batch. A relay's time is an
estimate, and can be older than the state that it passes on. So that time confirms no epoch, and a sequencing node moves to a store.

The first version made the move mandatory. The simulation failed it within eight seeds: a holder or a standby that reaches no store never
learns that it has lost its slot, so it never returned to a relay that could have served its reads and commits. The move is now a preference.

## When a relay is unfit

A store that is not ready still answers heartbeats, because it may be the only choice. A relay that did so would keep its nodes
while it reached two followers but not the leader, or the log but no copy of a shard. So its heartbeat fails in both cases, by its
own links and not by what the log reports. The simulation cuts relays from subsets of the stores to check that.

With a relay of four nodes stopped for 2 s, the slowest transaction took 131 ms and none failed (one run of `--stores 3 --nodes 8
--relays 2 --rate 500 --node-delay 3ms --store-delay 3ms`, whose p50 was 30 ms).

## The default of `seqkv node`

With all stores on loopback there is no hop to save. These are three alternated runs of `--transport dial --rate 3000` against one
node and three stores, on four cores of a busy machine:

| `--relay` | Node, µs per transaction | Stores, µs | p50, ms |
|---|---|---|---|
| `none` | 167 to 174 | 741 to 771 | 4.1 to 5.1 |
| `embedded` | 274 to 291 | 647 to 687 | 5.4 to 7.1 |

So a node embeds a relay only if a store is on another machine. It reaches that relay over loopback like any other, which costs a
second encoding. A call in memory was not built: the library would have to link the bundled backend, or get a second path for requests.
