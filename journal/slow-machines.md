# Moving work off slow stores

## Problem

On networked VMs one or two of twelve stores have twice the round trip of the others, and which ones changes
within minutes. Their nodes are more than 1% of the load, so they set the p99.

## Options

| Option | Verdict |
|---|---|
| Each node probes a second store and moves if it is faster | 200 handshakes per second with 400 nodes, and one sample says little. Not built. |
| Each store scores its own requests, and the sequencer spreads the scores | Works on PostgreSQL too, but a store without nodes has no samples, and scans distort them. Not built. |
| A slow store is avoided outright | All its nodes leave, it then looks fast, and they all return. Not built. |
| **Stores ping each other, and a slow one integrates a penalty** | Independent of the workload, and the same figure serves nodes, reads and streams. |

Nodes choose by weighted rendezvous hashing, so a change of one penalty moves only the nodes that it must.
The lower median makes one slow peer of two harmless. PostgreSQL gateways have no penalty.

## Lagging storage and slow reads

In two soaks a store kept its nodes although it made them fail: once its storage lagged by up to a second, and once its
reads took seconds with no lag ([soak.md](soak.md)). Answering a ping needs neither storage nor much CPU.

The penalty now also follows the sum of the lag and the mean read time, which the reports already had. Each alone fails:
reads are fast again once they go to another copy, and a slow disk causes no lag. The objections in the table apply less
than expected. A store without nodes still reads for its own barrier, and so sheds its penalty over 20 s and settles at
the share that it can carry. A store that is slow from scans should lose its other nodes too.

- The lag comes in steps of 50 ms. Compared raw, each of three equally lagging stores would be above the median a third of
  the time, and all would gain a penalty. So each store averages every report over a second.
- That average alone would let a pause of 0.5 s raise the penalty for seconds afterwards, so the current sample caps it.
- The sequencer reads from its own store wherever the nodes are. So a slow store also forwards its reads while it lags.

In the simulation, `slow-storage` delays one store's storage by 40 ms and requires the former latency to return. It does
not return with the planted bug `read-delay-ignored`.

## Gain of the round trip

12 stores at 60,000 tx/s, single runs of 8 s on the same VMs: p50 57 and p99 206 ms without penalties, and 56
and 167 with them. That is within the variation between runs. One to four stores had a penalty at the end of a
run, and a store with a penalty of 50 to 80% received about half of the packets of the others, because it remains a
follower and a source of entries. [health.md](health.md) covers leaders and the lease, and replaces the mean
round trip with the shortest.

## A store that loses its CPU

`scripts/bench-flow-control.sh ./seqkv store-starved` confines a follower to one core. In a trace of its metrics, its reads
were slow for 2 s, until its lag had raised the penalty to 100%. Afterwards it had no nodes, and p99 was that of the other two
stores. So the miss of the target of 1.2 times is the time of detection. Two designs shorten it. These are two alternated runs each,
with the p99 in ms of the seconds from the fault until it was under 20 ms:

| Penalty | First run | Second run | p99 after 5 s, against before the fault |
|---|---|---|---|
| Rises within 3 s (kept) | 194, 57, 46, 36 | 238, 586, 317, 121, 66 | 13 against 12; 9.8 against 12 |
| Within 0.5 s | 143, 61 | 424, 239, 162 | 9.6 against 12; 11 against 12 |
| The same, and a margin of 1 ms for reads instead of 10 | 99 | 725, 338, 82 | 10 against 9.6; 12 against 12 |

Neither meets the target, because the first second is as slow as before. Both would move all nodes of a store after one stall of
half a second, so neither was kept. An earlier run of the kept version had 26 against 7.8 ms after 5 s.
