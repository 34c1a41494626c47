# The handover of a stopping leader

## Problem

A stopping leader hands over the lease and then the leadership, with about ten hops and four syncs in series. On loopback that takes 6 to 30 ms.
With 3 ms of delay for each packet, the successor held the lease 54 and 57 ms after the start.

## Options

| Option | Result |
|---|---|
| The holder finishes its batches and transfers the leadership. The standby acquires as the new leader, without waiting for the vacancy. | 52 and 62 ms. Dropped. |
| The holder appends the standby's acquisition behind its last batch, and transfers at once | Not built. It needs a new kind of update, and by count still takes the 32 ms of a transfer. |
| **200 ms between the two handovers** | Kept. No transaction waits for both, and each takes about 32 ms. |

The wrong guess was that the two ran strictly in series. The acquisition already overlapped the election. A new leader also sends nothing
after the first entry of its term until that is acknowledged, so its acquisition takes two round trips.

These are the longest first attempts of five trials, in ms, with one run each:

```sh
seqkv bench --rate 600 --nodes 6 --relays 1 --players 50000 --store-delay 3ms --node-delay 3ms --event restart-store-leader --trials 5
```

| | Without a fault | Restart of the leader |
|---|---|---|
| At once | 51 | 77, 71, 79, 68, 90 |
| 200 ms apart | 50 | 72, 60, 64, 53, 57 |

Nodes still look up their waiting IDs once when the holder changes.

## Nodes leave first, and in turn

A stopping store told all its nodes to leave right after the handover. At 400 nodes, 103 of them then had a transaction above 50 ms in one of two trials,
and started transactions up to 64 ms late, so their cores were saturated. They now leave before the handover, 2 ms apart. That was not measured alone.
