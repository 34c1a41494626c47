# Partitions, barriers and the commit log on networked machines

## Problem

On networked VMs (2 ms idle round trip, 4 to 18 ms under load) the first sharded runs had a p50 of
57 ms at 30,000 tx/s and collapsed at 40,000, with stores under 50% CPU. All figures are single runs
of 8 to 12 s with 400 nodes. The VMs differ by up to 3x, so only large differences mean anything.

[sharded-reads.md](sharded-reads.md) has the later redesign of reads.

## Changes

| Change | Before | After | Note |
|---|---|---|---|
| One partition per store, not one per three stores | Enqueue 15 to 19 ms on followers | 4 to 10 ms | A store that leads its partition forwards nothing. |
| Timeouts in nodes that follow the latency; barrier by votes; entry streams paced to 1.5 round trips | 12 stores at 60,000 offered: 15% or more short | 4% refused, p50 101 ms | Measured only together. |
| `--dedicated-log` | p50 101 ms, barrier 15 to 30 ms, batch commit 23 ms | p50 45 ms, 6 to 9 ms, 6.4 ms | The log also moved from two slow VMs to fast ones. Later runs on unselected VMs gave 62 to 69 ms. |
| Hedge delay of 4x a peer's average latency | 13% of one store's forwarded reads hedged at 180,000 tx/s, 1.3% at 60,000 | 0.2 to 0.3% over all stores at 60,000 | Not repeated at 180,000. |

The barrier by votes asks the leader for its committed batch and a follower for its term at the same
time. That is one round trip where a read index through the leader takes two, and uses no clock.

## One partition or three, on three stores

p50 / p99 in ms.

| Where | Rate | 1 partition | 3 partitions |
|---|---|---|---|
| Networked, same VMs in turn | 20,000 | 24 / 39 | 28 / 52 |
| | 40,000 | 44 / 107 | 41 / 92 |
| Networked, different VMs at once | 20,000 | 69 / 187 | 29 / 94 |
| | 60,000 | 53,600 committed/s | 81 / 264 |
| One 8-core VM, 16 nodes | 25,000 | 26 / 82, 160 us of store CPU | 21 / 98, 165 us |
| A slower one, overloaded | 25,000 | 23,400/s, 161 us | 23,500/s, 175 us |

The run on different VMs almost made three partitions the default. Repeating it on the same VMs showed
that the difference at 20,000 was the VMs. Three partitions win only once the leader's links are
full (129 against 93 MB/s sent at 40,000), and cost 3 to 9% more CPU on one machine. Three stores keep
one partition. On six stores, one partition was measured later, on the same VMs as six in turn. It won at
10,000 tx/s (p99 46 against 56 ms), probably because only partition 0 is drained before it is durable,
and lost at 20,000 (89 against 77) and 40,000 (164 against 130), where its leader sent 130 MB/s. Nobody
needs six stores for 10,000 tx/s, so the default stayed one partition per store.

## What failed

- **p99 under 50 ms at 60,000 tx/s.** Nine round trips of 5 to 10 ms cannot fit, and above 1% of
  conflicts the p99 is a retried transaction. Removing the home store's hop from reads would save one
  of the nine, but nodes would need the shard map and a connection to every store.
- **A deeper batch pipeline** was tried, but the changed sequencer failed to start, so there is no figure.
- **A rebuild stalled commits for a few seconds** in the 100 GB run. A script error had taken down a
  second store. One importer's checkpoints took 13 s each, its storage stalled for memory, and it had
  one of only two live copies of a shard, so admission refused transactions everywhere. An importer now
  waits for a checkpoint after each tenth of storage's memory. [shard-copies.md](shard-copies.md) has the next measurement.
- **Two rebuilds took 280 s, not the 140 s of the throttle.** One's source sent nothing for 30 s. An
  importer picks its source at random and does not leave a slow one until its 3 s segment ends.
