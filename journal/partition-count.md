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

## The automatic count is gone

On separate machines with `76f7d6f6`, a `seqkv load` through the log opened two partitions. They were still open during the following run at 60,000 tx/s, whose p50 was 41 ms, against 27 ms with one log. And the signal was blind where it mattered: it summed the reports of stores, and the relays of hosts send none, so their load could never open a partition.

So the default is now one log, and from cluster version 6 the leader closes the partitions that an earlier release has opened. Before the finalization it leaves them, because the former request path may need them. Stores still report their enqueued bytes, without which a leader of that release would close partitions in the middle of an upgrade.

The code for several partitions remains. A cluster of version 5 runs it until its finalization, closing and removal are the online migration, and an explicit count is the way out for a workload that one log cannot write.
