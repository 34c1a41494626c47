# Rehearsal of the run on 2 TB

## Problem

The run takes 240 machines, so a step that fails or takes an hour is expensive. `scripts/rehearse-large-cluster.sh` runs all of its steps on one machine: the load in parts, `trade` with logins, a destroyed store beside restarts, the check, a base, and a restore in parts.

## Runs

| Stores with shards | Players | Loaders | Cores | Load | Bytes on disk per player | Fullest store | Base | Restore |
|---|---|---|---|---|---|---|---|---|
| 24 | 3,000,000 | 3 | 3, busy | 23 s | 1,945 | 1.00 times the mean | 31 s | 43 s |
| 62 | 1,500,000 | 12 | 3, busy | 28 s | 2,095 | 1.07 | 17 s | 30 s |
| 100 | 1,500,000 | 12 | 3, busy | 7 loaders failed | | | | |
| 200 | 5,000,000 | 18 | 32 | 44 s | 2,089 | 1.07 | 14 s | 22 s |

Each is one run, and the check passed in all that loaded. With 24 and 62 stores a full scan of the restored cluster passed too; with 200 it exceeded the time limit. The largest has 0.3% of the data. The later runs have table filters, and tables of 3 MB with 8% of parity. Three stores with tables of full size and filters took 1,940 bytes per player.

With 200 stores, placing 1,001 shards took 12 s, and the lost store's copies were rebuilt by 17 moves. **4,000 tx/s overloaded that machine:** 26% were refused, the cause given was the nodes' CPU, and the vCPUs waited 1,057 s for their host in 200 s. So the rehearsal says nothing about latency. With 24 stores at 400 tx/s, none was refused.

## At full size

| Quantity | Measured | For 1,650,000,000 players |
|---|---|---|
| Disk | 1,940 bytes per player in three copies | 16.0 GB per store, 17.1 on the fullest, and 1.1 more on each that takes a lost shard |
| CPU of a loader | 0.8 µs per row on a busy machine, a quarter of it in the kernel; 0.7 µs on a quiet one | 13,000 s, or 3 minutes on 72 cores |
| CPU of the stores | 0.6 µs per row for three copies | 50 s per store |
| Sent by the loaders | 1.6 bytes per byte of rows | 3.2 TB. In 20 minutes, 75 MB/s from each of 36 hosts. |
| The check | 44,600 players in 0.5 s, and 200,000 of the sample in 4 to 15 s | About 4,000,000 players, shared by all hosts |

## What it found

| Fault | Change |
|---|---|
| The check scanned every player. At the 73,000 players per second of three cores, 36 hosts would need over 10 minutes. | Each run first records the interval of logins that it can change. The check reads the players of all such intervals, whose counters must sum to zero, and compares a sample of the others with their loaded rows. A sum before the run was rejected, because reading those players would warm the caches. |
| With split keys from `seqkv init`, a load would place each sliver between two nearly equal bounds like a full shard. Every sixth shard is then empty, and in a read group of 66 stores the same 11 get all of those. This was found by reading. | The equal shares are placed, not the shards. The script no longer gives split keys. |
| Each loader asked every store ten times per second while it waited. | The interval grows with the stores, to 2 s. |
| On the overloaded machine, loaders exited when one call or their connection took 5 s. | `seqkv load` resumes for two minutes. |

## A wrong guess

After the rebuild, one store had 1.94 times the mean, which looked like a rebuild onto a single store. The 17 copies were spread. A store below the size of Pebble's base level rewrites everything in each compaction of level 0, and needs twice its size meanwhile. With 1.9 GB per store and a base level of 384 MiB, 110 s of `trade` compacted 29 MB.

Bulk loads over TLS and a forced recovery between two parts had no tests. Both worked unchanged.
