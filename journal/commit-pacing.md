# Pacing of blocks and batches

## Problem

A relay had at most three partial blocks in flight, each until it was durable. On separate machines a block took 23 ms and an
enqueue 40 ([table](where-the-time-goes-97845f1.md)). The wait grew with the length of the path, whether or not anything was busy, and
blocks that left together returned together. No pacing at all is no option: that network costs per packet, and a program that sends only
the layout's packets collapsed with an interval of 1 ms where 3 ms worked.

## Options

| Interval | Verdict |
|---|---|
| Fixed, 3 ms | Not built. It adds 1.5 ms to every commit of an idle cluster, and is too short for twice the relays. |
| The leader divides a budget of blocks per second among the relays | Not built. The budget is a property of the hardware, and it needs a field in the protocol. |
| **A share of the queueing delay:** the round trip of a block less the shortest recent one | Chosen. It needs no message, and rises with whatever the packets load. |

`flow.Pacer` takes a third of that delay, and at least a sixteenth of the round trip, within 0.5 to 8 ms. A block leaves at once if none is
in flight. The first version took half. On a machine with a load average of 160, where the shortest round trip is far below the mean, it sat at its
limit of 8 ms and was slower than the window: a p50 of 78 and 89 ms against 66 and 69, in very noisy runs. With a third it
never exceeds the window's own mean interval.

## Blocks

One quiet machine of 32 vCPUs, three alternated runs of 5 or 6 s, with [entries to all replicas](multicast.md) on both sides.

| Case | Flags of `seqkv bench` |
|---|---|
| Long | `--stores 6 --dedicated-log --nodes 24 --relays 4 --rate 3000 --node-delay 3ms --store-delay 3ms --players 200000` |
| Busy | `--stores 6 --dedicated-log --nodes 96 --relays 8 --rate 40000 --node-delay 1ms --store-delay 1ms --players 600000` |
| Three | `--nodes 400 --rate 60000 --players 600000` |

| Case | Figure | Window | Pacer |
|---|---|---|---|
| Long | Mean commit, ms | 20.3, 20.1, 20.4 | 17.2, 17.1, 17.4 |
| | p50; p99 ms | 30.0, 29.8, 30.5; 40, 40, 41 | 27.4, 27.2, 27.8; 33, 32, 33 |
| | Blocks per second; leader's CPU µs per transaction | 750; 204, 201, 227 | 1,700; 245, 234, 286 |
| Busy | Mean commit, ms | 12.9, 13.0, 12.9 | 11.3, 11.3, 11.6 |
| | p50; p99 ms | 19.9, 19.9, 19.9; 39, 36, 36 | 18.6, 18.6, 18.9; 34, 33, 38 |
| | Packets that the leader receives per second; its CPU µs per transaction | 10,600; 47, 47, 46 | 15,000; 55, 55, 54 |
| Three | p50; p99 ms | 9.0, 6.1, 7.9; 29, 16, 24 | 6.3, 5.5, 10.9; 18, 15, 31 |
| | CPU µs per transaction in the stores | 192, 190, 183 | 192, 194, 172 |

The host withheld CPU during the last run of Three. **The gain costs packets:** 42% more on the leader in Busy, where they cause no
queue. In one run on separate machines, with 18 relays at 60,000 tx/s, the interval settled at 3.9 ms. An enqueue took 24 ms there, of
which a batch's commit was 11.8; `97845f1` had 40 on other machines.

Those runs precede the burst: a sender that has left intervals unused may now send four blocks without a wait. In Long that raised
the blocks from 1,700 to 2,800 per second, and the mean commit went from 17.2 to 17.0 ms, on different commits.

## Batches

Behind two batches in flight, and always on a sharded layout, the sequencer cut a batch every 2 ms. It now has a pacer too, within 1 to 2 ms.
Of three alternated runs, the host withheld so much CPU in two that their p50 was several times that of the third, or the load was refused.
The table has the third. The wait of a batch's oldest entry fell by 0.7 to 1.1 ms in each of the six pairs of Long and Sharded.

| Case | Figure | 2 ms | Pacer |
|---|---|---|---|
| Long | Mean commit; p50; p99 ms | 17.0; 24.8; 35 | 16.0; 23.7; 29 |
| | Batches per second; CPU µs per transaction in the stores | 448; 958 | 784; 1,052 |
| Sharded: `--stores 12 --nodes 48 --relays 4 --rate 5000 --players 200000` | Mean commit; p50; p99 ms | 3.3; 4.1; 9 | 2.8; 3.6; 10 |
| | Batches per second; CPU µs per transaction in the stores | 472; 932 | 922; 1,142 |
| Three | Mean commit; p50; p99 ms | 8.0; 11.9; 56 | 9.1; 13.7; 51 |
| | CPU µs per transaction in the stores | 166 | 162 |

So it buys up to 1 ms with 10 to 22% of the CPU of lightly loaded stores, and returns to 2 ms when the log has a queue. Three shows no gain.
Long now spends 16.0 ms on four hops of about 3.4 ms and a sync of 0.8, which leaves 1.6 ms for both waits.

## A slow follower

`--event delay-store-follower` delays each packet of one follower by 50 ms. These are the p99 of whole transactions, in ms, from the same quiet run.

| Case | Each second before | First 5 s | Next 2 s |
|---|---|---|---|
| Long | 28, 28, 31 | 33.1 | 27.6 |
| Busy | 34, 39, 36 | 49.0 | 40.9 |

The aim is 1.25 times. Busy misses it in the first seconds, for a reason that was not isolated. In a noisy run, neither exceeded the worst second before the delay.

## Not built

- **Delayed answers to proposals.** They are off the path of a verdict now, but TCP would acknowledge about every second block by itself, which
  leaves about a third of the saving. That is an estimate.
- **One connection for blocks, read rounds and verdicts.** It would about halve the packets between a relay and the leader. Read rounds
  would then wait behind blocks of up to 256 KiB, which the separate connections exist to prevent.
