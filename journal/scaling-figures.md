# Scaling figures of commit 6c00ec4

These are single runs of `trade` on networked AMD EPYC VMs: 8 cores for each store and for the sequencer, and 4 for the standby, each log store and each of 8 to 36 load machines. That network is far slower than a data centre's. Its round trip is 2 to 3 ms when idle and grows with a VM's packet rate, and VMs differ by up to three times from each other and over time. Layouts above 3 stores have `--dedicated-log`. The answer check ran without its scan.

```sh
seqkv init --stores STORES --split-keys "$(seqkv load --players P --print-split-keys SHARDS)" [--dedicated-log]
# On machine I of N:
seqkv load  --stores STORES --players P --part I/N --verdict-host HOST --exclude-from-lease
seqkv bench --stores STORES --players P --part I/N --verdict-host HOST --exclude-from-lease \
    --nodes 400 --rate 10000,60000 --start-at UNIX_TIME --skip-scan --output I.json
seqkv bench merge *.json
```

## Sustained rate

**No layout reaches 60,000 tx/s with p99 under 50 ms on this network.** The best was p50 40 ms and p99 96 ms, for 5 s on 12 stores. An attempt takes 13 one-way hops and two syncs, 20 ms at the idle round trip, and the slowest VM of a cluster sets its p99. More stores therefore add throughput but no sustained rate.

| Stores | Nodes | Highest rate under 50 ms for 5 s | Sustained for 60 s (p99) | Missed for 60 s (p99) | 60,000/s for 5 s, p50 / p99 |
|---|---|---|---|---|---|
| 3 | 400 | 10,000 | None | 5,000 (88 ms, cold caches), 10,000 (52 ms) | |
| 3 | 1,000 | 10,000 | 10,000 (42 ms) | 15,000 (53 ms) | |
| 6 | 400 | 20,000 | 10,000 (35 ms) | 20,000 (83 ms; 1.1 s with cold caches) | |
| 6 | 1,000 | 20,000 | None | 15,000 (59 and 90 ms), 20,000 (52 ms) | |
| 12 | 400 | None from 10,000 | 10,000 (45 ms) | | 48 / 175 ms |
| 12 | 1,000 | 10,000 | 2,000 (31 ms) | 5,000 (53 ms), 10,000 (73 ms) | 54 / 202 ms |
| 24 | 400 | None from 10,000 | 2,000 (37 ms) | 5,000 (65 ms) | 55 / 139 ms |
| 24 | 1,000 | None from 10,000 | 2,000 (38 ms) | 5,000 (53 ms) | 69 / 287 ms |

Each row had at most three 60 s runs, so the sustained rates are lower bounds. At those rates, the stores' CPUs were about half idle.

## Throughput and its limits

1,000 nodes for 37 s, with 4 M players above 100,000 tx/s. The host's CPU figure is measured outside the VMs and names only the busiest. The other figures are from each VM's kernel and from a probe beside the load, as median / maximum over the stores.

| Stores | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| Offered per second | 50,000 | 60,000 | 120,000 | 180,000 |
| Committed per second | 49,800 | 60,000 | 119,900 | 176,300 |
| p50 / p99, ms | 87 / 1,306 | 59 / 194 | 98 / 482 | 175 / 2% failed |
| Conflicts | 8% | 6% | 6% | 12% |
| Busiest VM, from the host | Load, 70% | Load, 100% | Load, 49% (89% by its own count) | At most 85% |
| Store CPU | 55 / 67% | 57 / 62% | 57 / 66% | 56 / 71% |
| Store packets received per second | 45,000 / 50,000 | 29,000 / 31,000 | 28,000 / 32,000 | 27,000 / 32,000 |
| Store MB/s sent | 60 / 173 | 67 / 78 | 78 / 87 | 68 / 78 |
| Round trip from a store, ms | 8 / 13 | 6 / 7 | 9 / 11 | 11 / 16 |
| Round trip from the sequencer, ms | 8 | 8 | 11 | 32 |
| Limit | The leader's links | The load machines' CPU, then packets | Packets of the stores and the sequencer | Packets of the sequencer |

Latency also limits the rate: the most popular player has 60 trades per second at 60,000 tx/s, and can commit only about one per attempt's duration.

## One queue partition or several

p50 / p99 in ms on the same 6 stores without `--dedicated-log`, 400 nodes, 5 s each. One partition is faster at a low rate and sends 130 MB/s from its leader at 40,000 tx/s, so the default is one per store.

| Partitions | 10,000/s | 20,000/s | 40,000/s |
|---|---|---|---|
| 1 | 27 / 46 | 31 / 89 | 44 / 164 |
| 6 | 27 / 56 | 33 / 77 | 42 / 130 |

## Rebuild under load

12 stores with `--memory 3GiB --rebuild-delay 5s`, 20 GB, 10,000 tx/s, `--online-players 500000 --login-rate 300`. One store got SIGKILL. Three others each imported 1.8 GB in 77 to 82 s, and no transaction failed. **p99 did not stay under 50 ms**: it was 70 ms over the 135 s.

| Period | Median of the per-second p99 | Worst second |
|---|---|---|
| 20 s before the kill | 40 ms | 92 ms |
| During the imports | 46 ms | 145 ms |
| The 28 s after them, until the end of the run | 98 ms | 220 ms |

## Data larger than memory

This table predates read groups, overlapped reads and the limit on imported rows. 24 stores with `--memory 3GiB --rebuild-delay 10s`, 400 nodes, 60,000 tx/s, `--online-players 1000000 --login-rate 2000`. The stores' table files were dropped from the VMs' page caches every 2 s. Steady state is 35 s after a 25 s warm-up.

| | 10 GB (8.2 M players) | 100 GB (82 M players) |
|---|---|---|
| Bulk load, from 24 VMs | 22 s | 190 s |
| Storage per store, and peak resident memory | 0.8 GB, 2.3 GiB | 7.6 GB, 2.6 GiB |
| Committed per second | 59,900 | 59,900 |
| p50 / p99 | 65 / 194 ms | 64 / 204 ms |
| Row cache hit rate | 98.9% | 94.2% |
| Write amplification, in steady state soon after the load | 6.8 | 15 |
| From a start after SIGKILL to ready, under load | 4.0 s | 3.6 s |
| Rebuild of a lost store, under load | 27 s, with the delay | 144 to 282 s per 4.6 GB shard; a store's three are copied in parallel |
| p99 of a run with those faults | 217 ms | 1.6% failed; two stores were lost at once |

## Faults under load

For 85 s at 60,000 tx/s on 24 stores, with splits and moves running, one VM was destroyed, two lost power and two were partitioned, among them two replicas of the commit log. The history checker ran beside the load and found no violation in 44,037 operations, and the commits that all clients counted equal the versions used. 0.5% of the transactions were refused or given up, and the longest took 3.6 s. That run predates overlapped reads.

With them, 7 stores ran 10,000 tx/s for 110 s through three rounds of splits and moves. Two stores and both lease candidates lost power, two stores were partitioned, and one was destroyed during a move. The checker found no violation in 220,298 operations, and the counted commits again equal the versions used. 0.2% were refused or given up, and the longest took 2.5 s.

## Stalls

On the one machine of [Performance](published-runs.md), conflict retries included. No transaction failed. Partitions and rolling restarts were not timed on this layout.

```sh
seqkv bench --stores 6 --nodes 400 --players 400000 --rate 20000 --duration 3s --event E --trials 5
```

| Event | Median stall | Longest stall |
|---|---|---|
| `kill-sequencer` | 92 ms | 162 ms |
| `kill-store-leader` | 444 ms | 519 ms |
| `kill-store-follower` | 87 ms | 203 ms |
| `pause-sequencer` | 512 ms | 526 ms |
| `pause-store-leader` | 690 ms | 909 ms |
| `pause-both` | 1.06 s | 1.12 s |

## Cost of the node count

Idle `seqkv node --max-procs 1` processes and three stores on that machine. An election is the mean of five SIGKILLs of the sequencer, less the idle cost. Packets are the loopback interface's.

| Nodes | 100 | 400 | 1,000 |
|---|---|---|---|
| Idle CPU of all nodes, and of all stores, ms/s | 115, 296 | 357, 481 | 809, 797 |
| Idle packets per second | 2,200 | 6,400 | 14,200 |
| CPU per election in all nodes, and in all stores, ms | 318, 27 | 1,332, 94 | 3,224, 197 |
| Packets per election | 2,800 | 11,700 | 31,400 |
| Anonymous resident memory of the idle sequencer | 11 MB | 15 MB | 22 MB |

At 60,000 tx/s with 1,000 nodes the sequencer has about 500 MB.
