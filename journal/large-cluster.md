# 300 GB on 32 stores

32 stores of 4 cores and 24 GB of free disk, 3 log stores of 8 cores, 16 load machines. 250,000,000 players from 16
sequential writers, with no split keys. Then `trade` at 60,000 tx/s with 2,000,000 online and 2,000 logins per second.
Every figure is one run.

## Three loads

| Commit | Settings | What happened |
|---|---|---|
| `630c42d` | 6 GiB, 1 GiB of log, 32 MiB/s | 160 MB/s, and 2.4 bytes on disk per byte. The fullest store had 1.9 times the mean at a third of the data. Stopped. |
| `f9060bb` | The same | 280 MB/s for 8 minutes. Then three stores stalled, and one disk filled. Stopped at 73%. |
| `2fef38b` | 8 GiB, 2 GiB of log, 96 MiB/s | Finished in 21 minutes: 234 MB/s, 1.7 bytes on disk per byte, fullest store 1.09 times the mean. |

The last load had help twice. Seven slow writers were restarted with twice the concurrency. All were paused for a
minute when one store reached 1.6 times the mean and 21 of its 24 GB; 50 s later it had 1.16 times the mean.

What the first two found:

| Fault | Evidence | Change |
|---|---|---|
| One range tombstone per imported row | 24% of a store's CPU in Pebble's table statistics | Tombstones are joined |
| Moves never ended under steady load | 300 topologies in 5 minutes at 10 GB | Uncompacted overwrites do not count |
| An import's set of recent writes had no limit | 62% of the CPU in the collector, 24 sublevels, storage 450 s behind | A pass ends when the engine has no room, and the long wait is between passes |
| An incoming shard was never split | One copy of 5.8 GB took 4 minutes | Split while it moves |
| One rebuild stopped all placement | Bytes reached 1.8 times the mean | Placement continues |
| A full store kept the shards that had moved away | 24 GB for minutes | It frees them |

The last three changes came after the third load, and have run only in tests.

## The run

Commit `2fef38b`, 37 minutes, 125,081,794 commits; the answer check passed without its scan. Two store VMs were lost
by accident, so none was destroyed on purpose. `dd iflag=nocache` ran over all tables every minute; its effect was not
verified. p50 and p99 are those of the median second.

| Seconds | State | p50, ms | p99, ms | Failed |
|---|---|---|---|---|
| 0 to 60 | Cold caches | 428 | Failed | 36% |
| 180 to 395 | All stores up | 90 | 1,991 | 2.0% |
| 398 to 460 | One store lost, before `--rebuild-delay` | 90 | 1,319 | 2.4% |
| 460 to 900 | Its rebuild | 168 | Failed | 6.5% |
| 1,000 to 1,320 | 8 stores added, a second store lost, and its rebuild | 156 | Failed | 6.8% |
| 1,320 to 1,500 | One copy left, on the slowest store | 88 | 1,716 | 1.3% |
| 1,500 to 2,220 | Moves to the new stores, which reached 40% of the mean | 169 | Failed | 6.3% |
| 10 GB, 60 to 180 | 30 of the same VMs and two new ones | 59 | 212 | 0.04% |

The 10 GB run has no valid answer check. Some parts of an aborted earlier start were still running for its first
45 s, so the parts read different first versions. That also warmed its caches.

The rebuilds took about 8 and 9 minutes. The second had all but one shard after 5.

Bottlenecks:

- **CPU.** Stores were 78% busy: 1.6 cores in the process, 0.5 in the VM's tunnel, and the rest in the kernel or
  stolen. Of the process, 22% served reads, mostly cache misses, and 21% filtered and sent entries: each entry is
  decoded once for each of the 29 stores without a replica of its partition. That grows with the number of stores.
- **Admission, by inference.** A read took 66 ms at the node, wait for admission included, and about 20 ms at the
  store. A node's smallest window is 16 requests, so 400 nodes carry 60,000 tx/s only below 107 ms. Slow answers that
  are no congestion, such as the 1.7% of verdicts that were withheld for a popular player, may have held the windows
  there. No experiment separated this from CPU.
- **A rebuild waits for its slowest receiver.** That store had a slowness of 100% and 12 sublevels, and imported
  5 to 20 MB/s. The assignment does not look at slowness.

Not tried: stores of 8 cores, which the budget did not allow for this long; fewer partitions; one pass over each entry
for all receivers.

## A wrong guess

A store seemed to send 60,000 TCP segments per second against a roofline of 22,000. Per connection, three quarters of
them belong to the VM's tunnel, which is TCP too. The product sends about 9,000.
