# Where the time goes at 97845f1

The first table of the main job on separate machines. Model-run on 2027-01-10, one run per row.

## Set-up and limit

`trade` with `--players 2000000 --nodes 400`, all data in memory. Three log machines and 12 store machines had 8 vCPUs each,
and 18 game hosts had 4, with 22 node processes on each. Packets went through a tunnel in user space. Its round trip was 2 ms at
best and grew with a machine's packet rate, and the hypervisors withheld 7 to 60% of the CPU.

A read needs two one-way hops, and a commit three hops and one sync. So the limit is 5 x 1 ms + 0.8 ms = **5.8 ms**. A program
that sent only those packets took 9.5 ms at 500 tx/s on these machines, and 17.5 ms at 60,000.

| Offered tx/s | Committed | p50 ms | p99 ms | Failed |
|---|---|---|---|---|
| 20,000 | 19,940 | 51 | 164 | None |
| 60,000 | 59,967 | **62** | **512** | 0.1% given up |
| 60,000, ten minutes earlier. An aborted run overlapped its start, so its answer check is void. | 53,700 | 68 | | 10% refused |
| 60,000 of `hotkey` | 36,232 | 858 | | 38% refused. A batch took 110 ms to commit; the cause was not isolated. |
| 180,000 from 1,000 nodes, with 6,000,000 players | 106,328 | 909 | | 40% refused. Entries waited 229 ms in the queue partitions. |

## Phases at 60,000 tx/s

Three values are the median machine, the one at 90% and the last.

| Phase | ms | Remark |
|---|---|---|
| Transaction, p50 by host | 58 / 75 / 96 | The packets of this layout alone took 37 in the same minutes |
| Transaction, p99 by host | 491 / 557 / 686 | 4.1% of the attempts conflicted |
| Read in the node's store, mean | 29 / 41 / 50 | |
| - barrier | 7.8 / 9.5 / 9.6 | Overlaps the next row |
| - read from another store | 9.9 / 12.1 / 12.2 | The median store repeated 8% of them |
| - wait of a copy for a batch, when there was one | 30 / 47 / 53 | |
| Enqueue in the node's store, mean | 40 / 49 / 60 | A block took 23. The rest was probably the wait for a free block. |
| - wait for the sequencer | 3.0 | Its serial stage was 19% busy |
| - commit of a batch | 12.7 | 0.8 of it was the sync |

| Median machine | Computing | Sending (kernel and tunnel) | Disk | Withheld | Waiting | Packets received per second | MB/s sent |
|---|---|---|---|---|---|---|---|
| Log | 14% | 18% | 1% | 7% | 58% | 6,600; the leader 12,400 | 37; the leader **110** |
| Store | 15% | 20% | 0% | 18% | 46% | 14,200; the last 30,800 | 16 |
| Host | 14% | 24% | 0% | 17% | 43% | 6,100 | 5 |

## Why the last ones were last

- **Waiting for others.** Every host had a bad p99, so the tail arose in the cluster. A transaction took 10 hops, or 12 with
  queue partitions, and 9 pacing waits.
- **Slower machines.** One store lost 33% of its CPU to its hypervisor, and one host 58%.
- **More work.** Nodes changed their store 1,219 times in 55 s, and the busiest store had 2.3 times the entries of the median.
  Placement changed the topology 84 times in the four minutes from the load on, which probably caused the cache misses.

## Conclusion

The machines were idle for about half of the time, so less work per machine would not help: the coordination has to change.
A program with only the packets of this layout never reached a p99 of 50 ms either (66 to 138 ms on quiet machines). With relays
on the game hosts and entries sent to all log replicas, it had 29 to 36 ms, and half the median.
