# The commit path of protocol 4

## Problem

At `6c00ec4` a commit on 12 networked stores took 9 hops and two syncs, and `trade` at 60,000 tx/s had
p50 49 to 55 ms. The sequencer sent one packet per transaction, every node listened for and dialed
verdict links, and an election cost CPU in proportion to the node count.

## Roofline

A probe that sends only a layout's packets and syncs gives its floor. 12 store VMs of 8 cores, 3 log VMs,
18 load VMs, 396 nodes, 60,000 tx/s, 1,000,000 players, 10 s, writes coalesced for 3 ms; single runs:

| Layout | Bytes per entry | p50 ms | p99 ms |
|---|---|---|---|
| 9 hops | 800 | 49 | 128 |
| 7 hops | 800 | 39.5 | One slow store fell behind |
| 7 hops | 450 | 40 | 85.5 |
| 5 hops, one log, entries multicast | 800 | 33.5 | 86 |
| The same | 450 | 30.5 | 85 |

`6c00ec4` had 54 and 142 ms on those VMs. So half of its median was below the floor of every layout there.

Hops are not equal. The idle round trip is 2 to 3 ms, but a store under this load receives 22,000 packets
per second (half from its nodes, half from its peers), and its round trip is then 7 to 9 ms. A hop between
the log's machines takes under 2 ms. A read has four busy hops and the 7-hop commit five, so the network
alone takes 35 to 40 ms. Above 1% of conflicts, the p99 is a second attempt.

On one machine the limit is CPU. At 100,000 tx/s, 400 nodes use 143 µs per transaction, which fills their
16 cores, and 30% of that is system calls for three wake-ups. The stores use 127 µs.

## Design

- **The store stamps the origin.** The first plan kept a table from node to store in the sequencer, which
  every move of a node would have had to update before its next entry. With the relay's ID in the entry,
  an enqueue is a request whose answer returns on its connection, and the sequencer routes by 40 bits.
- **The sequencer dials the stores**, so no node listens. The same link carries the status in both directions.
- **Relays start at the finalization**, not per pair of processes. Mixed pairs would have needed both paths
  for one entry. Stores close their nodes' connections at that moment, and the usual resend does the rest.
- **The embedded sequencer calls its backend directly.** The guard of the early drain had lived in the
  network client, so it moved into the state machine.
- **A crash of the embedded holder closes no lease connection.** The standby's store takes the closing of
  the verdict link as that sign. Letting every store do so would depose the holder whenever one failed.
- **Pair commit** gives the 7-hop path without counting acknowledgements at the sequencer. The leader of a
  queue partition announces its own sync, and a follower that has synced too knows of the commit when the
  sequencer would have. It replaces the commit notice, so it adds no packet. The first version trusted an
  announcement that arrived after its sender had restarted with an old disk. 1,500 simulated seeds passed;
  3,000 seeds with voter demotion lost an applied entry three times. It was on main for 25 minutes.

## The 5-hop path

Commit `7f92396` has it, and the next commit removes it. The commit log uses pair commit too. The sequencer
sends a batch's commits to the relays when it resolves the batch, and a relay holds them until its own store
finds the batch committed. The read index must then cover what the leader has announced, not what it has
committed. With three stores a commit through a follower takes 4 hops instead of 6; with twelve, 6 instead
of 7. It passed 3,000 seeds of the Raft simulation and 40 of the cluster simulation.

| Where | 7-hop p50 / p99 ms | 5-hop p50 / p99 ms |
|---|---|---|
| 12 networked stores, 60,000 tx/s, switched every 3 s | 51.2 / 143 | 51.6 / 143 |
| 3 networked stores, 30,000 tx/s, switched every 3 s | 59.6 / 168 | 58.5 / 156 |
| One machine, 60,000 tx/s, three runs each in turn | 10.1 / 62, 7.3 / 15, 6.2 / 13 | 7.3 / 17, 6.5 / 13, 7.1 / 19 |
| The same at 90,000 tx/s | 104 / 1,162, 15.5 / 40, 10.0 / 23 | 14.5 / 39, 13.6 / 34, 15.6 / 40 |

The first run on one machine had the most CPU withheld by its host. The hop that the commit saves is a cheap
one, and reads pay for it, because their barrier now names a later batch. The 7-hop path stays.

Not built: the probe's variant with one log, to whose replicas each store multicasts its entries while it
sends values straight to the shards. It removes a busy hop and the queue's replication from the stores, and
the probe gives it 7 to 10 ms at the median and nothing at p99. It needs a second data path to the shards,
and its three log machines would receive all values, which does not reach 180,000 tx/s.

## Each change by itself

Whole runs on these VMs differ by 30% from minute to minute, so a setting was switched every 3 s within a
run of 36 s, and the medians of the seconds are compared. 12 stores, 60,000 tx/s, in ms:

| Change | p50 | p99 | Kept |
|---|---|---|---|
| Pair commit | 52.9 to 49.9 | 151 to 136 | Yes |
| Reads coalesced for 3.5 ms instead of 2, and entry streams for 7 instead of 4 | 62.6 to 58.9 | 235 to 217 | Yes, as 1.5 round trips |

These are whole runs of 8 s, and only large differences mean anything:

| Change | p50 | p99 | Kept |
|---|---|---|---|
| `6c00ec4` | 54, 44 | 142, 160 | |
| Relays and the embedded sequencer, all stores reading batches from the log's leader | 56 | 167 | No |
| The same, reading them from all three replicas | 47, 48 | 178, 121 | Yes |
| Wider windows: 5 blocks, 4 barriers, 4 batches, 1 ms | 53 against 56 | 144 against 167 | No |

The wrong guess was that batches from the leader would save reads a hop. They did, but the leader now runs
the sequencer and answers every barrier, and its extra packets cost more.

On one machine, `9be7a9a` against `6c00ec4`, three runs each in turn, 400 nodes at 60,000 tx/s: p50 8.3, 5.8
and 6.0 ms against 14.4, 9.1 and 7.9; p99 19, 11 and 12 against 50, 19 and 16; 5.7 packets per transaction
against 6.3. The expected 4 packets did not come: a node's enqueue still draws a bare acknowledgement, and
at lower latency fewer messages share a packet.

## The result on separate machines

The same 12 stores, 60,000 tx/s for 60 s. `f0dbd30` and `6c00ec4` ran in turn, and `7fff007` 40 minutes later:

| Commit | p50 / p99 ms | Failed |
|---|---|---|
| `6c00ec4` | 54.7 / 218, 53.9 / 172, 57.2 / 179 | 2,826, 2,794, 3,197 |
| `f0dbd30` | 58.1 / 335, 54.4 / 199, 64.4 / 790 | 6,483, 5,827, 12,467 |
| `7fff007` | 52.2 / 255, 46.6 / 179, 51.2 / 360 | 2,966, 2,250, 2,722 |

In the first run of `6c00ec4` the answer check failed, because the parts reported different last versions; that
was not investigated. The probe had 52.5 / 111 with 9 hops, 35.5 / 84.5 with 7 and 31.5 / 78 with 5. So the
target of half the latency is missed: the median gained about a tenth, and the p99 nothing. The regression of
`f0dbd30` came from [fair retries](fair-retries.md#on-separate-machines).

A mean read still takes 23 to 29 ms and a mean commit 29 to 32 ms, while the stores use 2 of their 8 cores. By the
kernel's TCP counter a store without a penalty receives about 60,000 segments per second, as it did at `6c00ec4`.
That looked like waste beside the 22,000 packets above, but three quarters of them belong to the tunnel between these VMs. Two to five of the
twelve stores had a slowness penalty at the end of a run, and nodes changed their store 350 to 750
times per minute, against 20 to 43 at `6c00ec4`. Whether those moves help was not measured by itself.

## The result on one machine

[published-runs.md](published-runs.md) has the runs of `630c42d`. The three runs at the highest rates were a
bisection, so each rate ran once.

| Target | Result |
|---|---|
| Unpinned: p99 under 50 ms and a third of `6c00ec4`'s | 60, 22 and 21 ms against 958, 55 and 62: ratios of 0.06, 0.40 and 0.33 |
| 1,000 nodes: p99 under 50 ms | 70, 17 and 38 ms |
| 400 nodes: 120,000 tx/s | 90,000; `6c00ec4` had 80,000 on another day |
| At most 4.2 packets per transaction | 5.0 at 80,000 tx/s and 4.4 at 90,000; 5.4 unpinned at 60,000 |
| 16 nodes: 180,000 tx/s | 135,000; `6c00ec4` had a p99 of 58 ms at that rate on another day |

Both rates are near the roofline of these CPUs. 120,000 tx/s at the 269 µs measured at 100,000 needs 32.3 of the 32
cores, and 180,000 at 169 µs needs 30.4, while a p99 of 50 ms has not held above 80% utilization. The targets need
a fifth and a sixth less CPU, and the profiles have no part of that size that could go:

| Process | Largest shares of its CPU |
|---|---|
| One of 400 nodes | System calls 23%, of which `epoll_wait` 11%; allocation 13%; the workload itself 7%; background collection 4% |
| One of 6 busy nodes | System calls 17%; allocation 13%; the workload itself 10%; collection 10%, half of it within allocation |
| A store | Applying writes to the row cache 24%, mostly cache misses; system calls 18%; reads 13%; the sequencer 8%; summaries 5% |

Collection was the one avoidable share. 6 single-thread nodes at 42,000 tx/s, three runs of 5 s each in turn. Other
programs kept the machine busy, so only the shares, from the profile of the last run, mean much:

| Change | Collector's share | Node CPU per transaction, µs |
|---|---|---|
| None | 10.4% | 62, 73, 73 |
| The node reuses the buffer of the encoded entry, a fifth of its allocated bytes | 9.3% | 86, 72, 68 |
| Also GOGC 400 instead of 100, which is a [setting of the benchmark](load-generator.md#memory) | 1.4% | 69, 65, 59 |

The sustained rates were not measured again after these two changes. Two thirds of what a node still allocates are
the reply and the items of a read, which the caller owns.

At 180,000 tx/s offered, 16 nodes committed 114,000, a quarter less than their peak, and their CPU per commit rose from
68 to 102 µs. In a profile of an overloaded node the collector took 21%, and scanning stacks 9%.

## Not tried

- Timing a node's late requests without Go timers. By `perf`, the runtime's monitor thread takes 4% of the CPU of one of
  400 nodes, probably because it wakes for each 20 ms timer. A game server has timers of its own, so only the benchmark would gain.
- One connection per pair of stores. A store has about 30 busy ones to its peers, and a quarter of the
  packets on them are bare acknowledgements. It would save perhaps a fifth of all its packets.
- Resolving the entries of other partitions before they are durable. A batch would then be committed only
  once its guards are, which every reader of the log would have to decide.
- Decoding the next batch while storage applies the current one, about a fifth of that serial stage.
