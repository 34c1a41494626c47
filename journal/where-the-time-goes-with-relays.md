# Where the time goes with relays

## Question

Relays on the hosts, entries to all log replicas and reads from the log's recent writes are in, with pacing that follows the load.
On one machine a packet costs almost nothing and the delay is fixed. On separate machines the delay grows with a machine's packet
rate, and the probe collapsed there without pacing. So one machine cannot answer this:

At the reference size, does the new path lower p50 and p99 against `97845f1` on the same machines, does its pacing hold, and which
phase is the longest now?

The smallest cluster for that has 3 log machines and 12 stores of 8 vCPUs, and 18 hosts of 4.

## Method

Model-run on 2027-01-10. `trade` with `--players 2000000 --nodes 400 --rate 60000 --warmup 10s --duration 30s`, `--dedicated-log`,
12 initial shards and `--memory 12GiB`, on a new cluster for each run, in the order of the table. The new builds had one relay per
host. `seqkv bench observe` ran beside each store. The probe sends only the packets and syncs of the final layout, in which any
majority answers. Its p50 is the practical limit of these machines. The limit from the 2 ms round trip alone is 5.8 ms for five
hops, and 6.8 ms for the six that a transaction takes now.

The new builds loaded the players in bulk, so their caches were cold at the start of the warm-up. The release loaded them through the
log, into its caches. Two log machines were replaced before the last three rows, and one of the new ones was worse.

| Run | p50 ms | p99 ms | p99 of the median host | Failed of 1.8 million | CPU withheld from the log machines | Topology versions |
|---|---|---|---|---|---|---|
| `0b95100f` | 42 | 322 | 286 | 208 | 6, 24, 6% | 18 or more |
| Probe | 18.5 | 60 | 26 | | | |
| `97845f1` | 69 | 256 | | 880 | 16, 7, 23% | 88 |
| `0b95100f`, manual placement, with profiles | 53 | 254 | 208 | 325 | 26, 11, 26% | 6 |
| `0b95100f` | **85** | **350** | 333 | 1,085 | 36, 21, 39% | 13 |
| `97845f1` | 74 | 278 | | 994 | up to 30% | 86 |
| `0943b392` | 51 | 155 | 135 | 327 | 54, 11, 21% | 16 |
| Probe | 34 | 94 | 75 | | | |
| `97845f1` | 75 | 273 | | 1,201 | up to 45% | 96 |

Failures gave up after conflicts, except for 23 refusals in the first row. That row's answer check is void: its parts read their
first version while others were still loading. All other checks passed. The run of `0943b392` made 8 fallback lookups, which are not
explained.

**The goal of 50 ms is missed, and so is 1.25 times the probe.** The p50 was 1.5 and 2.2 times the probe's in the same minutes, and the
p99 1.65 and 5.3 times. Against the release, the p50 was lower in three runs of four, and the p99 clearly lower in only one.

## The run of 0943b392

Three values are the median machine, the one at 90% and the last.

| Phase | Mean ms | p99 ms | `97845f1` next, mean |
|---|---|---|---|
| Transaction (p50 instead of the mean) | 51 / 60 / 66 | 135 / 193 / 253 | 75 over all hosts |
| Read in the relay | 14.8 / 18.4 / 20.1 | 51 / 78 / 86 | 17.5 / 25.5 / 27.8 |
| - barrier, with the recent writes | **13.7** / 15.7 / 18.1 | 47 / 50 / 51 | 10.2 / 15.8 / 16.0 |
| - read of a copy, in parallel | 4.7 / 6.5 / 7.9 | 23 / 38 / 39 | 11.0 / 15.9 / 17.1 |
| Enqueue in the relay | 28.4 / 31.7 / 33.4 | 78 / 94 / 96 | 32.4 / 57.1 / 66.2 |
| - wait for the sequencer | 3.9 | 22 | 17.5 |
| - commit of a batch | **18.1** | 50 | 5.0 |
| - - sync | 2.7 / 15.4 / 15.4 | 12 / 104 / 104 | 1.0 / 5.5 / 5.5 |

| Machine | Computing | Kernel and tunnel | Disk | Withheld | Waiting | Packets received per second | MB/s sent |
|---|---|---|---|---|---|---|---|
| Log leader | 32% | 26% | 3% | 11% | 26% | 9,100 | **104** |
| The follower that kept up | 16% | 23% | 4% | 21% | 34% | 5,600 | 34 |
| The other follower | 3% | 19% | 3% | 54% | 21% | 2,000 | 1 |
| Median store | 9% | 15% | 0% | 23% | 54% | 2,300 | 9 |
| Median host | 21% | 27% | 0% | 15% | 28% | 2,600 | 6 |

## What stands in the way

- **Everything now waits for the log's machines.** A copy answers in 4 to 5 ms, but every read also waits for the leader, which takes
  14 to 20. The commit of a batch took 12, 14, 24 and 18 ms in the four runs, and followed the CPU withheld from those machines, as
  the p50 did. The release had opened three queue partitions on the stores, so its log carried no entries and committed in 4 to 6 ms.
- **The streams to storage are the log's largest load.** They were 47% of the CPU samples of a follower, which sent 64 MB/s. In the
  last run one follower fell behind, and the leader sent 104 MB/s, presumably those streams and whole entries for that follower.
  That undoes what sending only references had saved (16 and 25 MB/s in the first two runs).
- **The last hosts were slower machines.** They lost 37 to 59% of their CPU. In the first run, the last host's p50 was 2.8 times the
  median's. The median host's p99 was also far above the probe's, so slow hosts are not the whole tail.

The next steps that these figures support are, in this order: one stream per shard that its copies pass on, reads that any majority
confirms, and a handover from a leader that has twice the delay of its followers. In the first run such a leader kept its role.

## Wrong guesses

- Placement looked like the cause of the first run's tail: it made 57 splits as the load began, which is fixed since. With manual placement the p99 was
  still 254 ms.
- The pacing looked too slow, because a barrier took 3.6 times a shard read. But idle stores, which do not pace, saw 9 ms too.
- Replacing the two worst log machines was expected to give a quiet log. It gave the slowest follower of all runs.

## On one quiet machine

`d88c3c13` alternated with `97845f1` on 32 vCPUs, three runs each, all checks passing. The first three rows are
`--stores 6 --dedicated-log --nodes 24 --rate 3000 --node-delay 3ms --store-delay 3ms --players 300000 --duration 4s`.

| Case | `97845f1` | `--relays 0` | `--relays 4` | Ratios of the medians (goals 0.8 and 0.5) |
|---|---|---|---|---|
| `trade`, p50 ms | 48.3, 48.1, 47.3 | 37.1, 36.4, 37.3 | 23.5, 23.2, 23.3 | 0.77, 0.48 |
| `guild`, two reads | 56.7, 56.4, 55.8 | 49.6, 49.7, 50.5 | 31.1, 30.8, 31.2 | **0.88, 0.55** |
| `market`, three reads | 64.3, 64.5, 64.9 | 58.9, 58.4, 57.9 | 39.2, 38.8, 38.8 | **0.91, 0.60** |
| `trade`, CPU µs per transaction | 1,532, 1,523, 1,465 | 2,375, 2,199, 2,243 | 2,491, 2,339, 2,377 | Less pacing at a low rate costs half as much again |
| Three stores, 400 nodes, 60,000 tx/s for 8 s: p99 ms | 37, 14, 18 | 21, 15, 26 | **109**, 27, **102** | The last run with relays had 6 failures |
| Its CPU µs per transaction | 372, 343, 346 | **368, 363, 368** | 388, 393, 364 | 1.06, 1.12 |
| The same at 100,000 tx/s, with `9ba8cecb`: p99 ms | 582, 62, 70 | **83, 93, 53** | | Neither sustains it |

Each further read costs 7.8 ms, of which 6 are the round trip. `market` at half of the release would leave 14 ms for its commit after
three such round trips, so it needs five hops and almost no waits. Three stores on one machine have all data local, so a relay only
adds a hop there. Why its p99 is so much worse was not examined.
