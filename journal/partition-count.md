# The number of queue partitions

## Problem

`b5e2587` gave each store a partition, and each partition streams to every store. On VMs, 12 stores at 60,000 tx/s had p50
47 ms and used 26 cores, against 33 ms and 21 cores with `--queue-partitions 1`. But that one log refused 7.5% at 120,000 tx/s.
A trade is about 960 bytes before compression, so one log there carries 57 MB/s and not 115.

## The signal

| Option | Verdict |
|---|---|
| **Enqueued bytes against `--partition-rate`** | Chosen. The default of 80 MiB/s lies between those two rates, and with the headroom of 1.25 a cluster at 60,000 tx/s returns to one log. |
| The log's queueing delay | Not built. It says when to open a partition but not when to close one, so a cluster on slow disks would queue once per cycle. A stalled leader or a lack of CPU shows as the same delay. |
| A capacity that is learned from that delay | Not built. One overload of the CPU would leave a worse layout behind. |

The cost of the choice: where one log cannot write `--partition-rate`, the cluster does not grow by itself.

## Removal

| Option | Verdict |
|---|---|
| Only close | It makes a partition idle, and opening it again costs nothing. But an upgraded cluster would keep a Raft group per store for good. |
| Remove, and use the index again for a new group | Not built. A store that returns with an old disk has entries of the former group at positions that the new one uses too, and would apply them before it learns the topology. |
| **Close; remove later; never use the index again** | Chosen. Removals stop at 16 usable indexes, so a daily peak cannot use up the 64. |

A process with an old topology can enqueue in a closed partition at any time. So the removal names the cursor at which the
members reported the entries as unneeded, and the commit log refuses whichever comes second: the removal or a batch beyond it.

## One log did not earn their removal

On separate machines with `76f7d6f6`, a `seqkv load` through the log opened two partitions. They were still open during the following run at 60,000 tx/s, whose p50 was 41 ms, against 27 ms with one log. And the signal was blind where it mattered: it summed the reports of stores, and the relays of hosts send none. So `61a2a21c` removed the automatic count, before one log had carried the target. That was premature. One run each, with 24 stores:

| Rate | Layout | p50 ms | p99 ms |
|---|---|---|---|
| 140,000 tx/s | One log, median host | 44 | 170 |
| 180,000 | One log | 93 | 498 |
| 180,000 | One log, second run | 157,000 commit, 12% refused | |
| 180,000 | `97845f1`, with its automatic partitions | 70 | 369 |
| 180,000 | `--queue-partitions 4`: the dedicated log and three others | 46 | 153 |

So the count is automatic again, with three changes. A store adds the bytes that hosts' relays propose to it. The rate must exceed 100 MiB/s, which is 115,000 trades of 915 bytes, for 10 s, and stay low for 120 s before partitions close. And above that rate each partition gets two thirds of it, which gives the measured four at the target.

The threshold lies between a rate at which one log won and one at which it lost, and was not measured more closely. No run on separate machines has opened partitions under load from hosts' relays. A load through the log that lasts over 10 s still opens some, for two minutes.

[Later](partitions-at-the-target.md), the log's replicas prefetched the other partitions' entries, and the log's queueing delay became a second signal. It only lowers the threshold to two thirds, and only until the load falls, so an overload leaves no worse layout behind.
