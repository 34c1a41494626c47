# 2 TB on 200 stores

## Questions

The [rehearsal](rehearsal-2tb.md) had 0.3% of the data on one overloaded machine, so these need separate machines:

1. A tenth, 165,000,000 players on 20 stores of 2 vCPUs, gives each store its real share. Does it fit the disk, how long do
   the load, a rebuild and a backup take, and what does a cold player cost there?
2. 200 stores of 1 vCPU with the players in memory give the real fan-out of relays and of the log. Do they carry 60,000 and
   180,000 tx/s, and what stops them if not?
3. A base of 2 TB needs 0.9 TB of storage beside the stores. At a tenth, with eight machines as a bucket: how long do a base
   and a restore in parts take, and which phase limits them?
4. With those answered: the rows of 2 TB, and the rolling restart and the killed leader on separate machines.

All runs are model-run on 2027-01-10, once each, with `scripts/bench-large-cluster.sh` and `--dedicated-log`. The machines are those
of [the earlier tables](where-the-time-goes-in-five-hops.md#method): a round trip of 2 ms at best, through a tunnel in user space, on
hosts that withhold up to 60% of a machine's CPU for seconds or minutes. Three values are the median machine, the one at 90% and the last.

## A tenth

| Step | Commit | Result |
|---|---|---|
| Load of 201 GB, one part on each store | `9b6b56c5`; `4c275d7f` | 197 and 165 s; 16.0 GB per store |
| 6,000 tx/s with 200 logins per second | `9b6b56c5` | p50 10 and p99 48 ms. With a destroyed store and four restarts, none was refused, and p99 was 58 ms. |
| Rebuild of that store | | 60 s of `--rebuild-delay` and 97 s of copying |
| `backup --max-rate 0`, for 25 s | | 590 MB/s |
| Base in a SeaweedFS bucket | `4c275d7f` | 272 s for 219 GB, which are 97 GB there. The archiver's 8 vCPUs were 83% busy, most of all with the S3 gateway. Beside it, 3,000 tx/s had a p99 of 97 ms. |
| Restore of it and 301,000 commits, in 20 parts | | **279 s**: the check 79 / 83 / 95 s, and the rows 142 / 162 / 163 s. The answer check passed. |

A restore's parts each have one store's share, so 2 TB on 200 stores should take as long, if the bucket delivers 6 GB/s. That was not run.
A base and a backup pass through one process, so their time grows with the data.

## 200 stores with little data

`9b6b56c5`, with 30,000,000 players and 18 or 36 hosts. It cost 69 core-hours, and found three faults:

| Seen | Cause | Change |
|---|---|---|
| 200 loaders made 4,054 shards instead of 1,002, and took 83 s instead of 13 | Each loader asks for the placement. The first placement kept its three sources busy, so later ones saw fewer available stores and chose other bounds. | The topology has the number of the load that it was placed for. |
| 180,000 tx/s collapsed to 47,000, and no queue partition opened | A follower decoded the log again for each store that was behind. The admitted bytes then stayed below `--partition-rate`. | [Both fixed](partitions-at-the-target.md) |
| The one store that was profiled spent 15% of a core on its view and routing table | It was rebuilt for every view | The same entry |

At 60,000 tx/s from 18 hosts, the median host had a p50 of 21 and a p99 of 64 ms. Hosts that lost 40 to 50% of their CPU had 1.5 s.
That run's check is void, because the next run began while the slowest hosts were still reading.

## 2 TB

1,650,000,000 players on 200 stores: 191 of 2 vCPUs, and 9 of 8 for queue partitions. The log had three machines of 8. Of 15 large
machines and 44 hosts, 3 and 8 were left out after a trial, of which 5 hosts had lost more than a fifth of their CPU. The commit is `340ed566`.

### Load

**244 s**, with one part on each store, for 2.01 TB in three copies. A store then has 16.0 GB, and the fullest 17.1.

| | |
|---|---|
| Limit | 14,400 CPU seconds of the loaders on 454 vCPUs are 32 s. With the stores, the kernel and the tunnel, the small machines computed for about 140 s. |
| Parts finished | The first after 109 s, half after 180, 90% after 204, and the last after 244 |
| Median store until then | 23% computing, 49% kernel and tunnel, 0% disk, 15% withheld, 12% waiting |
| The last | Their loaders used 91 CPU seconds against a mean of 72, so they were slower machines. A part waits for the slowest copy of each run. |

### 60,000 tx/s for 10 minutes

The first attempt had 18 hosts, and three queue partitions that the run at the target had opened. Healthy hosts had a p50 of 47 ms. Two
lost 41 and 59% of their CPU, although both had lost none in the trial, so it was stopped after 90 s. The run below has one log, by
`cluster set-partitions 1`, and 32 hosts, so that a starved one has less to do.

| | Over all hosts | Median host |
|---|---|---|
| p50 | 44 ms | 45 ms |
| p99 | **1.3 s** | **337 ms**; 68 to 166 in the median second of each half minute |
| Refused of 39.6 million | **231,666** | 3, for contention on the most popular player |
| Given up; errors | 10,928; 16 | |

Two hosts had all but 97 of the refusals. They lost 38 and 21% of their CPU over the whole run. The leader moved once, when its delay was 30 ms
against 5, and the run had 506 fallback lookups, which were not examined. 14 s after that move, 175 stores were a second behind the log.

| Phase | Mean ms | p99 ms | Mean with 18 hosts and little data, on other machines |
|---|---|---|---|
| Read, in the node | 24 / 28 / 176 | 116 / 176 / 1,591 | 12 |
| - barrier, with its pacing | 23 / 26 / 112 | 93 / 110 / 1,020 | 10 |
| - read of a copy, in parallel | **4.5** / 7.4 / 79 | 51 / 90 / 735 | 4.1 |
| Commit, in the node | 28 / 32 / 142 | 129 / 169 / 1,272 | 11 |
| - wait for the sequencer | 2.4 | 18 | 1.3 |
| - commit of a batch | 15 | 48 | 5.1 |

| Median machine | Computing | Kernel and tunnel | Disk | Withheld (last) | Waiting | Packets received per second |
|---|---|---|---|---|---|---|
| Log | 20% | 24% | 1% | 7% (8%) | 49% | 11,300, and 21,000 inside the tunnel |
| Store | 8% | 20% | 0% | 4% (34%) | 67% | 1,400 |
| Host | 16% | 27% | 0% | 5% (38%) | 50% | 5,200 |

The limit is 5.8 ms. **The size of the data is not what costs the time:** a copy answers as fast as with little data, and in a fifth of the time of
the log. The stores made 4,900 table reads per second for 2,000 logins. The time is at the log's machines, whose tunnel delayed packets by 10 ms and whose
hosts withheld up to 43% in periods of 10 s. Each replica gets 6,000 probes and 7,000 blocks per second on separate connections, the reports of 200 stores, and the
acknowledgements of their streams. Whether 32 relays instead of 18 or the machines doubled the times was not separated.

There is **no valid figure for the same machines with all rows in memory**, so the goal of 1.25 times is not shown. That run began while the slowest hosts
were checking the previous one, lost a host that way, and ran beside the moves described below. Its median host had a p50 of about 60 ms. The
probe of the topology gave no output there. The same overlap added one commit during the check of the 10 minutes, which therefore failed with
"a scan after the run read version 52000451, expected 52000450" and is void. The later checks read the same players, and passed.

### Faults at 60,000 tx/s

| Row | Seconds | Refused | p99 ms | p99 of the worst 10 s | Longest first attempt by host, ms |
|---|---|---|---|---|---|
| No fault | 30 | 0 | 210 | 221 | 339 / 430 / 489 |
| One store is destroyed, and 20 restart | 260 | 0 | 266, or 1.27 times | **778**, or 3.5 times | 922 / 1,041 / 2,152 |
| Rolling restart of the log's stores | 60 | 33 | 770 | 1,032 | **1,089** / 1,580 / 2,087 |
| Killed leader, twice | 25 each | 2,839; 315 | 1,012; 1,286 | 1,630; 1,581 | **1,186** / 1,302 / 3,118; **1,482** / 1,692 / 2,424 |
| Paused leader | 20 | 4,314 | 1,384 | 2,179 | **1,116** / 1,335 / 2,443 |

The store's 37 copies were rebuilt 131 s after its loss, including `--rebuild-delay`. The check of all 20,190,000 players that had been online passed.

The stalls of the restart all came with the leader's handover. By the stores' logs, a new holder had the lease within about 0.35 s of each kill, but the next two
seconds committed only 24,000 to 49,000 each. In the first second after the first kill, the new holder skipped 7,400 resent entries and set 6,700 aside for reads from the stores. Those
were 12,000 reads of 79 ms, of which 2,500 were repeated and 3,900 hedged, and a batch then took 47 ms to commit. That the lookups of resent IDs cause the stall is a guess from those counts. After the second kill the lease moved twice, 0.7 s apart. A killed log store needed 12 s from its start until it followed the leader again,
and a stopped one 2 to 3 s.

After SIGKILL of all stores without load, 114 of 203 were ready after 44 s and 197 after 69 s; the others were loading their caches.

### 180,000 tx/s

| Run | Committed per second | Refused | p50 | Copy reads that waited for a batch |
|---|---|---|---|---|
| `340ed566`, defaults, 36 hosts of 4 vCPUs, 75 s | **92,000**; more once partitions had opened, after 45 s | 48% | 1.2 s | 80,000 per second, 138 ms each |
| `b3a238e7`, four partitions, 30 hosts of 8, 90 s | **110,000** | 37% | 1.7 s | 95,000 per second, 156 ms each |

Both checks passed, with 31 and 409 fallback lookups. The second run followed the kill of all stores by two minutes, had 2,980 shards with 62 copies in progress, and one replica of a
partition on 2 vCPUs.

| Second run | Mean ms | | Computing | Kernel and tunnel | Withheld (last) | Waiting |
|---|---|---|---|---|---|---|
| Barrier | 74 / 84 / 128 | Log | 25% | 26% | 9% (10%) | 44% |
| - wait for the index of recent writes | 38 | Store | 19% | 36% | 7% (55%) | 35% |
| Read of a copy | 83 / 108 / 129 | Host | 23% | 25% | 7% (42%) | 42% |
| Wait for the sequencer, 59% busy | 441 | | | | | |
| Commit of a batch | 24 | | | | | |

No machine was saturated, so this is coordination. Two of the three replicas missed their index for most probes, and restarted their streams from the partitions every 2 s. Each miss
makes reads wait for the stream to storage, which one follower sent alone, at 116 MB/s. [Partitions at the target](partitions-at-the-target.md) has the fixes between the runs and the next steps.

### Other findings

- A backup read 510 MB/s for 17 s, which is 72 minutes for all.
- Steady load for 11 minutes moved nothing, but **each answer check made the planner split and move shards**: from 1,002 to 2,983, with 169 copies in three minutes. That is since fixed in the model of the planner, and has not run on stores.
- The script's sampler asks all stores for their metrics in the same second, and the p50 of that second was often a third higher.

## Wrong guesses

- Cold rows were expected to be the problem at 2 TB. They never showed in a table.
- More hosts were meant to shield the run from starved ones. Two were starved all the same, and the log got more packets.
- A trial of 7 s was taken to select good machines. The withheld CPU moves between machines within minutes.
- Runs were scheduled by the clock, with the time of a typical check between them. The check reads the players of all earlier runs, and the slowest host takes three times as long
  as the fastest. That voided two checks and the baseline.

The tenths took 33 core-hours, and 2 TB 464.

## Many stores on one machine

`scripts/bench-store-count.sh` for 6 s on a quiet 32-core VM, `f1e70ea4` alternated with `f484b955`:

| | `f1e70ea4` | `f484b955` |
|---|---|---|
| 200 idle stores: ready, s | 5.5, 3.8, 4.3 | 4.1, 4.4, 4.4 |
| Cores | 3.6, 3.1, 3.2 | 3.3, 3.3, 3.3 |
| Packets per second and store | 110, 112, 110 | 112, 113, 113 |
| µs per transaction at 8,000 tx/s, 6 stores | 985, 979, 937 | 943, 1,030, 925 |
| 48 stores | 1,625, 1,684, 1,560 | 1,563, 1,757, 1,708 |

48 stores cost 1.7 to 1.8 times as much as 6, and have 3,400 packets per second each, or 21 per transaction against 14. The goal of 1.3 is missed.
