# Runs behind the published figures

[docs/performance.md](../docs/performance.md) has the current results. This entry has the runs from which they were drawn, with the other runs that the manual quoted until commit `1322ccb`. "The current code" is a commit between `b5e2587` and that one.

## One machine

One 32-vCPU AMD EPYC VM with 125 GiB and one virtual disk runs everything: three stores with fsync, every node, and the load generators. [Benchmarking](../docs/internals/benchmarking.md) defines the workloads and the method.

The figures are of the second release (`b5e2587`), except those of [recovery and slow machines](#recovery-and-slow-machines). The VM shares its host, and the same run varies by a factor of two in p99. A cell lists every run in order, or their range. Every run in a table passed its answer check. "Withheld" is the share of the CPU that the host took from the VM.

## Throughput and latency

```sh
seqkv bench --nodes 400 --rate 60000 --duration 60s
```

`trade` on default settings with `--skip-scan`, in three runs of each release in turn. Each held a p99 under 50 ms in two.

| | Second release | First release (`6c00ec4`) |
|---|---|---|
| p50 | 10.3, 9.2, 8.7 ms | 42, 13.4, 9.2 ms |
| p99 | 27, 84, 22 ms | 155, 35, 21 ms |
| p99.9 | 41, 243, 33 ms | 571, 55, 60 ms |
| Given up, of 3.6 million | 0, 15, 0 | 910, 0, 0 |
| Withheld | 4.3, 4.3, 2.6% | 14.8, 5.9, 0.4% |
| CPU per transaction, whole machine | 338 to 346 µs | 325 to 341 µs |
| Sent per transaction | 4.4 kB | 6.2 to 6.4 kB |
| Written to disk per transaction | 3.5 to 3.6 kB | 4.5 to 4.9 kB |
| Peak resident memory of a node | 52 to 53 MB | 42 to 45 MB |
| Peak resident memory of a store | 5.2 to 5.4 GB, with the sequencer | 4.3 to 4.8 GB, and 0.6 to 0.8 GB in each of the sequencer and its standby |

The current code is as fast as the second release. In turn with it, and with the final scan, p50 was 7.4, 7.4 and 6.5 ms against 7.8, 7.2 and 6.3, and p99 19, 17 and 13 ms against 27, 16 and 13.

The ranges of the first two releases' p99 and CPU overlap. On this VM, TLS was measured only on the [first release](figures.md#figures-of-6c00ec4).

The [baseline](baseline.md) (`4e1d378`) committed 0, 21,470 and 24,908 of these 60,000 tx/s in runs of 15 s. In turn with it, the second release committed all of them with p99 18, 15 and 15 ms, while the host withheld at most 0.7%.

### Without pinning, and with 1,000 nodes

```sh
seqkv bench --rate 60000 --duration 60s --skip-scan FLAGS
```

The goal is a p99 under 50 ms. Both settings met it in two of three runs, and missed it when the host withheld the most CPU. The two releases ran in turn.

| `FLAGS` | Release | p50, ms | p99, ms | Failed | Withheld, % | CPU per transaction |
|---|---|---|---|---|---|---|
| `--nodes 400 --node-cores 0` | Second | 18.6, 8.9, 8.5 | 60, 22, 21 | 12, 0, 0 | 9.4, 0.7, 0.3 | 373 to 409 µs |
| | First | 94, 18.2, 19.5 | 958, 55, 62 | 24,249, 7, 0 | 12.6, 2.8, 1.7 | 357 to 402 µs |
| `--nodes 1000` | Second | 16.7, 7.7, 13.2 | 70, 17, 38 | 15, 0, 0 | 4.9, 0.1, 4.0 | 365 to 391 µs |

The first release lost more CPU to the host in each pair, so the table may overstate the gain.

### Highest sustained rate

```sh
seqkv bench --nodes N --rate R --duration 60s --skip-scan
```

One run per row. **400 nodes sustain 90,000 tx/s and 16 nodes 135,000.** The goals of 120,000 and 180,000 are missed. Rates above 100,000 use 4,000,000 players. The 16 nodes ran with GOGC 100, not with the benchmark's present 400.

| `N` | `R` | Committed per second | p50 | p99 | Failed | Withheld | CPU per transaction, nodes + stores | Packets per transaction |
|---|---|---|---|---|---|---|---|---|
| 400 | 80,000 | 80,013 | 9.4 ms | 22 ms | 0 | 0.3% | 157 + 154 µs | 5.0 |
| 400 | 90,000 | 90,034 | 14.2 ms | 41 ms | 85 | 0.7% | 156 + 134 µs | 4.4 |
| 400 | 100,000 | 99,951 | 27 ms | 89 ms | 1,949 | 1.7% | 153 + 120 µs | 3.6 |
| 16 | 135,000 | 135,045 | 14.1 ms | 40 ms | 0 | 0.1% | 69 + 117 µs | 1.4 |
| 16 | 150,000 | 148,827 | 24 ms | 1.4 s | 66,128 | 0.2% | 68 + 108 µs | 1.0 |
| 16 | 180,000 | 114,365 | 528 ms | Failed | 4,001,945 | 0.8% | 102 + 124 µs | 0.7 |

The limit is CPU. At 100,000 tx/s, 400 nodes use 15.3 of their 16 cores. At 150,000, 16 nodes use 10.1 of their 12 cores, and the stores 16.0 of their 20. The goal of 4.2 packets per transaction is met only near saturation, where more messages share a packet.

## Network path

```sh
seqkv bench --nodes 400 --transport T --rate R --duration 60s --skip-scan
```

400 client processes call eight `seqkv node` processes, which share their cores with the stores. **Each protocol sustains three quarters of its goal, and none held the goal in all three runs.** The goal is a p99 under 50 ms at 60,000 tx/s, or 40,000 for `grpc`.

| `T` | Offered tx/s | p50, ms | p99, ms | Failed | Withheld, % | CPU per transaction: clients, nodes, stores, µs |
|---|---|---|---|---|---|---|
| `dial` | 45,000 | 8.9 | 20 | 0 | 0.2 | 180, 149, 160 |
| `dial` | 60,000 | 31, 13, 13 | 276, 40, 41 | 712, 0, 0 | 2.0, 0.1, 0.0 | 168 to 184, 107 to 118, 122 to 126 |
| `resp` | 45,000 | 8.1 | 20 | 0 | 0.2 | 180, 155, 153 |
| `resp` | 60,000 | 17, 14, 13 | 73, 55, 45 | 0 | 0.2, 0.1, 0.1 | 168 to 171, 117 to 123, 117 to 123 |
| `grpc` | 30,000 | 7.9 | 16 | 0 | 0.0 | 290, 220, 209 |
| `grpc` | 40,000 | 12, 12, 11 | 58, 47, 58 | 0 | 0.2, 0.1, 0.0 | 277 to 280, 177 to 181, 144 to 152 |

The limit is CPU: at the goal's rates, the nodes and the stores keep their cores 80 to 85% busy. The [journal](network-api.md#roofline-per-transport) has the roofline.

With `--nodes 16 --rate 95000 --duration 10s --warmup 2s`, which is 70% of the rate that 16 embedded nodes sustain, on four `seqkv node` processes. These runs are too short to establish a sustained rate.

| `T` | p50, ms | p99, ms | Failed | CPU per transaction: clients, nodes, stores, µs |
|---|---|---|---|---|
| `dial` | 14, 11, 12 | 42, 28, 31 | 0 | 82 to 83, 73 to 76, 95 to 100 |
| `resp` | 16, 14, 16 | 47, 51, 61 | 11, 0, 5 | 83 to 84, 77 to 78, 98 to 99 |

### Redis transactions

```sh
go run -C peers . --systems valkey --rates 6000,9000,12000 --players 250000 --warmup 1s --duration 4s
go run -C peers . --systems seqkv-resp --rates 30000,45000,60000 --warmup 1s --duration 4s
```

The same client code runs `trade` with WATCH, MULTI and EXEC from 16 processes against [durable Valkey](../docs/internals/benchmarking.md#comparison-with-postgresql-and-valkey) and against seqkv. seqkv holds a p99 under 50 ms at 45,000 tx/s. That is 7.5 times the rate at which Valkey holds it, and 5 times one at which it does not. The steps are only 4 s, and Valkey has a quarter of seqkv's players.

| System | Offered tx/s | Committed tx/s | p50, ms | p99, ms |
|---|---|---|---|---|
| Valkey | 6,000 | All | 18, 14, 14 | 46, 36, 37 |
| Valkey | 9,000 | 8,884 to 9,053 | 38, 28, 21 | 117, 130, 72 |
| Valkey | 12,000 | 9,172 to 11,122 | 867, 547, 137 | 1,535, 1,012, 471 |
| seqkv | 30,000 | All | 7.6, 6.6, 6.6 | 33, 11, 30 |
| seqkv | 45,000 | All | 14, 10, 10 | 45, 28, 32 |
| seqkv | 60,000 | 52,314 to 59,653 | 418, 83, 19 | 916, 332, 56 |

[Client libraries](#client-libraries) has the rate of each library.

## Contention, large values and overload

```sh
BENCH_FLAGS=--skip-scan scripts/bench-traffic.sh ./seqkv SECONDS CASE
```

Three runs each, on default settings, without the final scan. They are too short to establish a sustained rate. The floods are 100 clients beside `trade` at 2,000 tx/s from 6 nodes, and the three on limited links ran at the same time. The other cases have 400 nodes. No transaction failed unless the row says so.

| `CASE` | Load | Seconds | Goal | Result |
|---|---|---|---|---|
| `market` | 60,000 tx/s | 12 | p99 under 50 ms | **289**, 48, 32 ms. The first run had 13% withheld and gave up 82. |
| `documents` | 60,000 tx/s, and bursts | 12 | The same | 29, 24, 23 ms |
| `trade-all` | 60,000 tx/s | 12 | The same | 33, 24, 21 ms |
| `blobs` | 40,000 tx/s | 12 | Small ones within 1.5 times the p99 of `trade` | 17, 16, 16 ms against 23, 12, 13 ms |
| `trade` | 60,000 tx/s | 10 | Longest under 150 ms | 134, 70, 48 ms |
| `popular` | 20,000 tx/s, 50,000 players | 15 | The same | 34, 35, 61 ms |
| `ranking` | 60,000 tx/s | 8 | 100 keys commit within 3 attempts | At most 2 attempts |
| `commits` | Flood of 4 MiB | 10 | p99 under 100 ms, no epoch change | 89, 37, 45 ms; 324, 402, 338 MB/s. **One epoch change** in the first run. |
| `commits-5-cores` | The same on 5 cores | 10 | The same | 77, 76, 70 ms; 277, 284, 307 MB/s |
| `commits-link` | The same at 300 Mbit/s | 10 | The same, and 70% of the link | 51, 52, 63 ms; 16, 15, **13** MB/s of 18.75, because the leader sends each byte twice |
| `scans-link` | Scans of 4 MiB at 300 Mbit/s | 10 | The same | 65, 59, 68 ms; 104 to 105 MB/s of 112.5 |
| `30kb-link` | Commits of 30 kB at 300 Mbit/s | 10 | The same | **100**, 98, 90 ms; 17, 16, 17 MB/s |
| `overload` | 220,000 tx/s; refusals are retried at once for 3 s | 30 | Goodput within 15% of the peak | **71,300**, 127,700, 127,200 tx/s. At 115,000 offered, `trade` commits 99,600 to 115,200. |
| | | | Normal latency 2 s after its end | **4 s** in each run; the callers retry for the first 3 |

The first `overload` run committed only 4,000 to 7,000 tx/s for 6 s, and then recovered while the overload lasted; the [cause is unknown](congestion.md#figures-on-a-machine-of-its-own). Where the nodes' own CPU is the limit, the callers that wait take a share of it, and goodput falls by a third or more.

Beside a flood of 4 MiB commits, small transactions miss the goal with more stores than replicas (p99 0.8 s at 300 Mbit/s) and on PostgreSQL (0.3 s), in one run each on a busy machine; see [lanes](../docs/internals/architecture.md#lanes). One player can commit about one transaction per median latency; see [fair retries](../docs/internals/sequencer.md#fair-retries). This page has no figures for `hotkey`, `inventory` or `mixed`.

After 400 MB of a queue are deleted by key, a scan of its head takes 0.9 to 1.0 times as long as one from its first row, and 2.2 MB remain on disk 2.2 s after a restart (`go test ./internal/store/bundled/engine -run '^$' -bench 'QueueHead/^by_key,cached=false' -benchtime 1x`).

These are the costs of the mechanisms, as shares of the CPU profiles of the `ranking` runs, which are `trade` but for one transaction per second (`--profile-dir`):

| Mechanism | Share |
|---|---|
| Admission | 0.7 to 1.8% of the nodes |
| Compression | 2.4 to 3.0% of the stores |
| Fair retries | 0.1% of the stores |
| Lanes | 0.1 to 0.2% of the stores |

At 5,000 tx/s, compression leaves 61% of the bytes of `trade`'s entries, 48% of `documents`' and 88% of `blobs`'. That is `seqkv_store_compressed_entry_bytes_total` over `seqkv_store_entry_bytes_total` in the report of `--json`.

## History

```sh
WARMUP=25 scripts/bench-history.sh seqkv none active
scripts/bench-history.sh seqkv stalled
go test . -run '^$' -bench ExpiringIdempotencyKeys -benchtime 1x
```

`trade` at 60,000 tx/s with 400 nodes for 60 s, in three rounds. The consumers are 100,000 watches of players, one watch of all keys and an archiver on the stores' disk. In the first round the host withheld up to 11% of the CPU, and transactions failed in every case: 1,659 without consumers, 45,460 with stalled ones and 1,064,475 with active ones.

| | Target | First round | Second and third |
|---|---|---|---|
| Commit p99 without consumers | | 766 ms | 13.7, 15.0 ms |
| With the consumers | 20% more | Failed | 18.9, 20.9 ms: **38% more** |
| With a watch that is not read and a paused archiver | No delay | Failed | 15.1, 18.5 ms, after a shorter warm-up |
| Verdict to a player's watcher, p99 | 20 ms | 259 ms | 3.5, 4.1 ms |
| Verdict to the watcher of all keys, p99 | 20 ms | 599 ms | **223**, 9.2 ms |
| Largest lag of the archive | 5 s | 3.7 s | 1.6, 1.6 s |
| Restore of 85 s of log, with the check and a base of 10,000,000 keys | 5 times as fast | 18.3 s, for 29% fewer commits | 11.8, 13.0 s: 7.2 and 6.5 times |
| Keys with a TTL that are written and expired per second, at most 54 ms late (40 s, stores of 256 MiB in one process) | 60,000 | **56,200** | **56,100, 57,800** |

The consumers [add CPU](change-feed.md#at-60000-txs) to a machine that is already two thirds busy. The restore's fold held every changed key; a log with [more keys](archive.md#replay) replays more slowly.

## Stalls

```sh
seqkv bench --nodes 400 --rate 60000 --duration 5s --warmup 2s --skip-scan --event-duration 1s --trials 4 --event E
```

A stall is the longest time that a transaction of a surviving node took, in the worst trial, in ms. `A / B` is that of the transactions with one attempt, and that with conflict retries. "No fault" is the worst of the 5 s before the events of the same runs. "Quiet" leaves out the runs in which the host withheld 6 to 8% of the CPU; in the others it withheld at most 2.9%. The goals are for 10 trials, which most rows lack.

Rows marked † add `--sequencer-nodes 1`, so the sequencer has its own process. In the others it is in the store leader. Every failure was a transaction that kept conflicting, except in the last row.

| `E` | Goal | Trials | No fault | Stall | Quiet | Failed | Result |
|---|---|---|---|---|---|---|---|
| `rolling-restart`: the nodes | 100 ms for one attempt; with retries 100 ms above no fault | 4 | 191 / 197 | 108 / 1,487 | 98 / 1,487 | 0 | Missed |
| `rolling-restart`: the stores | The same, and no failure | 4 | 191 / 197 | 197 / 2,270 | 159 / 176 | 53 | Missed |
| `rolling-upgrade` with `--old-binary` `6c00ec4`: upgrade | 250 ms, p99 under 50 ms, no refusal | 2 | 82 / 1,384 | 184 / 2,045; p99 54 | 184 / 553; p99 45 | 1 | Missed with retries; p99 met when quiet |
| Its rollback | The same | 2 | 82 / 1,384 | 182 / 2,060; p99 57 | 123 / 390; p99 36 | 2 | The same |
| `kill-sequencer` † | 200 ms | 12 | 66 / 191 | 63 / 205 | 55 / 76 | 0 | Met when quiet |
| `kill-store-leader` | 500 ms | 8 | 191 / 197 | 331 / 798 | 280 / 322 | 0 | Met when quiet |
| The killed store's return | Ready in 10 s | 8 | 191 / 197 | 501 / 2,519 | 177 / 1,019 | 256 | Missed: 10.4 to 22.3 s |
| `pause-store-leader` | 1 s | 8 | 191 / 197 | 512 / 930 | 494 / 718 | 0 | Met |
| `partition-store-leader` † | 1 s | 8 | 54 / 62 | 585 / 624 | The same | 0 | Met |
| `pause-sequencer` † | 1 s | 12 | 66 / 191 | 581 / 2,383 | 459 / 641 | 5 | Met when quiet |
| `partition-sequencer` † | 1 s | 8 | 54 / 62 | 508 / 2,284 | The same | 6 | Missed in one trial; the others took up to 651 |
| `pause-both` † | 1 s | 12 | 66 / 191 | 1,071 / 1,575 | The same | 0 | Missed |
| `partition-both` † | 1 s | 8 | 54 / 62 | 915 / 1,757 | The same | 0 | Missed |
| `drop-store-leader` † (2% loss) | The role moves within 5 s | 2 | 54 / 62 | 2,277 / 4,274 | The same | 173,000, mostly refusals | **Missed: no move within 30 s** |

The last row predates the present [rule for slow machines](../docs/internals/sharding.md#slow-machines), and the rows that pause or partition the store leader predate the wait of 400 ms before an election. Except for the killed store, the table omits the phase after a victim's return. Its worst stall was 540 / 1,030, apart from 110 / 2,228 with 20 failures after a kill of the sequencer on the busy host. The [journal](restarts.md#trials-at-full-load) has the trials and the bottlenecks.

## Recovery and slow machines

These ran on the same kind of VM while other programs kept it busy, so the times are upper bounds. `TEST` stands for `go test ./test -v -count 10 -run TEST`, which has a light load.

| Event | Command | Goal | Result |
|---|---|---|---|
| A store restarts while another is gone, with 3 and with 6 stores | `TestRestartWhileStoreIsGone` | Commits within 5 s of its start | 0.1 to 1.3 s in 40 restarts |
| All 6 stores are killed, and one outside partition 0 never returns | `TestQueueStoreDoesNotReturnFromCrashOfAll` | Commits resume | After 0.4 to 2.0 s in 10 trials |
| One of three zones is killed | `TestAutomaticPlacement`, four times | Like one store | Commits 0.05 to 0.24 s after the exits, in 12 trials |
| The store leader has 50 ms of delay | `TestRolesLeaveSlowStore` | The roles move within 5 s | 3.1 to 3.3 s in 6 trials; p99 not measured |
| A sequencer node has 50 ms of delay | `TestLeaseLeavesSlowPreferredNode` | The same | 2.3 to 3.4 s in 6 trials; p99 not measured |
| A sequencer node loses 2% of its packets | `seqkv bench --nodes 40 --rate 5000 --players 100000 --sequencer-nodes 1 --event drop-sequencer` | The same, and p99 within 1.5 times | 3.0 to 3.1 s in 4 trials; p99 then 21 to 26 ms, against 27 and 34 ms |
| The lease is on a game server without spare CPU | `seqkv bench --nodes 40 --rate 5000 --players 100000 --store-flag=--sequencer-priority=0 --event busy-sequencer` | The same | 2.3 to 2.5 s in 10 trials; p99 then 13 to 51 ms, against 20 ms, and above 1.5 times in three |
| A store returns after 60 s at 13 MB/s of writes | `seqkv bench --nodes 12 --rate 14500 --players 100000 --link-mbit 1000 --event kill-store-follower --event-duration 60s` | 70% of the link, at the same p99 | Missed: 64 to 73% in 3 runs; ready in 6.4 to 9.7 s; p99 27 to 42 ms, against 17 to 20 ms |

## Against PostgreSQL and Valkey

```sh
go run -C peers .
```

These figures are of the first release (`6c00ec4`). `trade` with 1,000,000 players from 16 client processes, one system after the other within 15 minutes. The steps are 15 s, not the 60 s that a sustained rate calls for, so all three rates are optimistic: see seqkv's 16-node rows in the [journal](figures.md#throughput-and-latency). seqkv's processes are pinned to cores and the peers' are not.

| System | Highest rate with p99 under 50 ms | Highest committed rate | p50 at 2,000 tx/s |
|---|---|---|---|
| seqkv | 161,000 | 167,400 | 2.1 ms |
| PostgreSQL 18.6, SERIALIZABLE | 6,580 | 8,290 | 2.4 ms |
| Valkey 9.1, `appendfsync always` | 5,510 | 10,100 | 4.5 ms |

That is 24 times PostgreSQL's rate. The peers' rates vary with the disk: PostgreSQL has reached 10,600 on another VM of this kind, which would make it 15 times.

[The comparison](peers.md#steps-of-60-s) has later runs with their steps.

## Separate machines

These are runs of `trade` on networked AMD EPYC VMs. That network is far slower than a data centre's: its round trip is 2 to 3 ms when idle and 7 to 9 ms at a store under load, and whole runs differ by 30% from minute to minute.

```sh
seqkv init --stores STORES --dedicated-log --split-keys "$(seqkv load --players P --print-split-keys S)"
# On load machine I of N, once all loads have finished:
seqkv load  --stores STORES --players P --part I/N
seqkv bench --stores STORES --players P --part I/N --exclude-from-lease \
    --nodes NODES --rate R --duration 60s --start-at UNIX_TIME --skip-scan --output I.json
seqkv bench merge *.json
```

**No layout reaches 60,000 tx/s with p99 under 50 ms on this network.** The stores have 8 cores and default settings, and three more hold the commit log.

| | Stores | Nodes | Players | Offered tx/s | p50, ms | p99, ms | Failed | Runs |
|---|---|---|---|---|---|---|---|---|
| Second release | 24 | 400 | 4,000,000 | 60,000 | 32 | 84 | 0 | 1 |
| | 24 | 1,000 | 4,000,000 | 180,000 | 64 | 521 | 0.3% | 1 |
| Without reads from lagging copies | 12 | 400 | 1,000,000 | 60,000 | 47 to 52 | 179 to 360 | 0.06 to 0.08% | 3 |
| First release | 12 | 400 | 1,000,000 | 60,000 | 54 to 57 | 172 to 218 | 0.08 to 0.09% | 3 |
| A probe that sends only the packets and syncs | 12 | 400 | 1,000,000 | 60,000 | 36 | 85 | | 1, short |

The limit is the network's latency under load: at 60,000 tx/s on 24 stores, a read takes 15 ms and a commit 19 ms. With 1,000,000 players, almost all failures are trades that still conflicted after 2 s: the most popular player has 60 per second, and can commit about one per attempt's duration. At 180,000 tx/s, 70% of the failures are refusals.

### Data larger than memory

[`scripts/bench-large-cluster.sh`](../docs/internals/benchmarking.md#several-machines) runs 60,000 tx/s from 400 nodes on 72 GB, with 2,000,000 players online and 2,000 logins per second. There are 12 stores and 3 for the commit log, each with 8 cores, `--memory 4GiB` and 3 GiB of page cache. Each cell has three runs of 31 minutes, on three sets of VMs, which began 53 to 98 s after the bulk load. All passed the answer check without its scan.

| Row | Seconds | Refused | Error or unknown | Given up | Median p50, ms | p99 of the worst 10 s, ms | Against warm; goal |
|---|---|---|---|---|---|---|---|
| Cold, from second 30 | 90 | 0 | 0 | 1,535, 1,389, 827 | 56, 57, 47 | 367, 217, 219 | 1.5, 1.2, 1.2 |
| Warm | 600 | 0 | 0 | 4,727, 5,003, 2,913 | 44, 42, 38 | 243, 179, 185 | |
| Rolling restart of the stores | 330 | 0 | 0 | 2,356, 2,757, 1,707 | 41, 44, 40 | 238, 274, 199 | 0.98, **1.53**, 1.07; 1.5 |
| Rolling restart of the nodes | 60 | 0 | 0 | 698, 406, 205 | 48, 40, 38 | 264, 123, 136 | 1.09, 0.69, 0.73; 1.5 |
| SIGKILL of one store | 70 | 0 | 0 | 629, 407, 277 | 42, 40, 36 | 245, 180, 165 | 1.01, 1.01, 0.89; 1.5 |
| 200,000 logins in 10 s; p99 of the other players | 60 | 0 | **3, 15, 13** | 553, 266, 378 | 44, 39, 41 | 152, 114, 137 | 0.62, 0.63, 0.74; 1.5 |
| SIGKILL of all stores, from second 20 | 80 | 0, 0, **928** | **5**, 0, 0 | 698, 440, 891 | 39, 39, 44 | 971, 207, 1,376 | 4.0, 1.2, 7.4 |
| Loss of a store, and its rebuild | 300 | 0 | 0 | 3,394, 4,157, 4,609 | 48, 53, 52 | 647, 209, 338 | **2.67**, 1.17, **1.82**; 1.5 |
| Three stores added | 240 | 0 | 0 | 2,704, 2,543, 2,031 | 50, 47, 45 | 319, 259, 248 | 1.32, 1.45, 1.34; 1.5 |

- The omitted first 30 s of the cold start and 20 s after the kill of all stores had 0.9 to 1.0 million failures per run.
- A transaction is given up when it still conflicts after 2 s. The most popular player trades about as often as an attempt can commit.
- With the data in memory (`PLAYERS=4000000 ONLINE_PLAYERS=0 LOGIN_RATE=0 MEMORY_GIB=8 PAGE_CACHE_GIB=unlimited ROWS="cold:40 warm:120"`), the VMs of the first and third run had a p99 of 107 and 154 ms in the worst 10 s of 120. The warm row is **2.3** and 1.2 times that; the goal is 1.2.
- Over all stores, a login takes 410 to 500 µs of CPU and 1.9 to 2.2 file reads, of which 1.2 to 1.3 reach the disk. The second release took 2,340 µs and 5 reads from the disk, in one run.

On one 32-core machine, a rolling restart refuses nothing, where the second release refused 66,000, 133,000 and, on a busy host, 720,000 transactions. While the stores restart, p99 is 93, 55 and 62 ms, against 55, 44 and 51 ms before.

```sh
seqkv bench --stores 6 --players 10000000 --online-players 1000000 --login-rate 1000 --store-memory-mib 3072 \
    --store-flag=--log-retention=1GiB --nodes 200 --rate 30000 --warmup 60s --duration 30s --event rolling-restart --skip-scan
```

### One hour

Three stores of 8 cores with default settings, 400 nodes, 1,000,000 players and `--soak --duration 3600s`. One run each; both passed the answer check with its scan, [counted from the earliest part](soak.md#two-runs-of-an-hour-commit-1895612).

| Offered tx/s | p50 | p99 | Given up | Refused | A store's memory | Level-0 sublevels | Highest compaction debt, first and last 20 minutes |
|---|---|---|---|---|---|---|---|
| 30,000 | 29 ms | 83 ms | 236 of 108 million | 0 | 4.4 to 4.8 GB | At most 5 | 2.4 and 3.3 GB |
| 60,000 | 63 ms | 322 ms | 0.08% | 0.02% | 4.6 to 5.1 GB | At most 5 | 4.2 and 6.4 GB |

The goal of no failure is missed on this network, where an attempt takes about as long as the most popular player has between two trades.

### 300 GB

32 stores of 4 cores with `--memory 8GiB --log-retention 2GiB --copy-rate 96MiB`, no split keys, and `--players 250000000 --online-players 2000000 --login-rate 2000 --nodes 400 --rate 60000`. Eviction of the tables from the page cache was requested every minute. The code was commit `2fef38b`, without the later changes to placement and admission. The load, which was paused once for a minute so that moves could catch up, took 21 minutes and 496 GB of disk. The fullest store then had 1.09 times the mean bytes, and the busiest 1.2 to 1.3 times the mean load.

**This cluster does not carry the load.** Its stores were 78% busy, and the goals of 1.25 times the p99 at 10 GB, of no failure and of a rebuild in 5 minutes are missed. The rows are parts of one run of 37 minutes, and of one at 10 GB. p50 and p99 are those of the median second.

| | Duration | p50 | p99 | Failed |
|---|---|---|---|---|
| 10 GB, warm caches | 2 minutes | 59 ms | 212 ms | 0.04% |
| 300 GB, from minute 3 | 3.5 minutes | 90 ms | 2.0 s | 2.0% |
| Rebuild of a lost store | 8 minutes | 168 ms | Failed | 6.5% |
| Moves to 8 new stores, after the loss of a second store | 12 minutes | 169 ms | Failed | 6.3% |

99% of the failures are refusals. The 300 GB run passed its answer check without the scan; the 10 GB run has no valid check. The [journal](large-cluster.md) has the timeline and the bottlenecks.

### Moves

`scripts/bench-moves.sh SEQKV_BINARY SCENARIO 15000 30` runs `trade` at 15,000 tx/s on six stores with 800,000 players, and changes the layout after 10 s. These are three runs on one 32-core AMD EPYC VM, of which the first had a busy host. No transaction failed.

| Scenario | Copied in 20 s | Median p99 of a second, before; after | Worst p99 of a second after |
|---|---|---|---|
| `balance`: one shard is split and spread | 1.5 GB | 14, 13 and 14 ms; 27, 16 and 21 ms | 59, 32 and 32 ms |
| `replace`: one store is destroyed and two are added | 0.9 to 1.1 GB | 16, 15 and 13 ms; 37, 17 and 18 ms | 197, 47 and 74 ms |

## PostgreSQL backend

One 32-core AMD EPYC VM runs everything: 100 node processes, three gateways, and PostgreSQL 18 as a primary and two
standbys (`ANY 1`) on one disk.

```sh
seqkv bench --backend postgres --workload trade --nodes 100 --players 250000 --rate 13000 --warmup 5s --duration 60s
```

| Run | Committed per second | p50 | p99 | Failed | vCPU seconds withheld by the VM's host |
|---|---|---|---|---|---|
| 1 | 13,000 | 21.5 ms | 49.7 ms | 0 | 39 |
| 2 | 12,676 | 24.9 ms | Failed | 10,193 | 338 |
| 3 | 12,550 | 174 ms | Failed | 25,315 | 1,027 |

One run of three holds p99 under 50 ms, so 13,000 tx/s is not established as a sustained rate. The limit is the time
of a synchronous commit, 2 to 5 ms with three servers on one disk. Separate machines are not measured.

```sh
seqkv bench --backend postgres --nodes 16 --rate R --duration 60s --skip-scan
```

With 1,000,000 players and the default warm-up of 3 s, the run can begin while the loaded rows are still being written to the
tables. Every transaction committed, but no rate held p99 under 50 ms. One run each:

| `R` | p50 | p99 | Seconds with p99 over 50 ms |
|---|---|---|---|
| 7,000 | 17.2 ms | 264 ms | 3 |
| 8,000 | 19.6 ms | 252 ms | 6 |
| 10,000 | 21.5 ms | 852 ms | 11 |

## Client libraries

`clients/check.sh time` runs the example of each library against `seqkv dev`, in one process and a closed loop. A transaction reads 12 keys and writes 6. These are the ranges of three runs of 2 s each on an idle 32-vCPU AMD EPYC VM; the CPU of C# includes its just-in-time compilation.

| Library | In progress | tx/s | p50, ms | p99, ms | Client CPU per transaction, µs |
|---|---|---|---|---|---|
| C++ | 1 | 505 to 611 | 1.6 to 2.0 | 2.3 to 2.8 | 130 to 149 |
| C++ | 64 | 11,272 to 12,436 | 5.1 to 5.7 | 8.4 to 8.7 | 27 to 31 |
| C# | 1 | 403 to 469 | 2.0 to 2.3 | 3.7 to 5.2 | 1,599 to 1,898 |
| C# | 64 | 9,987 to 10,549 | 5.7 to 5.9 | 10 to 11 | 251 to 269 |
| Python | 1 | 488 to 520 | 1.9 to 2.0 | 2.7 to 3.0 | 361 to 387 |
| Python | 64 | 1,798 to 1,970 | 26 to 29 | 82 to 94 | 631 to 694 |

One Python process saturates at about 1,900 tx/s. [Performance](#network-path) has the protocol with 400 clients.

## A sidecar node

A `seqkv node` beside one game server (a sidecar) at 150 tx/s uses:

| Client | CPU per transaction | Share of a core | Private memory |
|---|---|---|---|
| `Dial` | 297 µs | 4.5% | 43 MB |
| RESP, as the C++ and C# libraries use it | 311 µs | 4.7% | 43 MB |
| gRPC | 399 µs | 6.0% | 43 MB |

Each row is one run of `seqkv bench --transport T --nodes 4 --api-nodes 4 --api-node-procs 1 --node-cores 0 --rate 600 --players 20000 --duration 45s` on a 32-core VM that other programs kept busy. The binary adds 37 MB, which all processes on a machine share.

## Import and export

`scripts/bench-import.sh SEQKV_BINARY VALUE_BYTES TOTAL_MB [FLAG...]` imports random values into three new stores with
`--memory 8GiB`. In three runs on one 32-core AMD EPYC VM:

| Arguments | Of the file | Of keys and values |
|---|---|---|
| `100 700` | 205 to 237 MB/s | 174 to 201 MB/s |
| `100 700 --concurrency 48` | 249 to 265 MB/s | 211 to 225 MB/s |
| `1000 1500` | 249 to 263 MB/s | 244 to 257 MB/s |

These imports take 4 to 6 s and fit in memory. One that is much larger also waits for checkpoints and compactions.

On that machine an export of 1,000,000 keys took 1.7 to 2.0 s.

## Size of a store

[`BenchmarkScale`](../docs/internals/storage.md#size) gave this table. These figures are of the second release, which has no [prefix filters](../docs/internals/storage.md#rows-that-are-not-in-memory), on a 32-core AMD EPYC VM with a limit of 20,000 open files. Times are the median and range of three measurements of one store, with eight readers.

| On disk | 5.3 GB | 14 GB | 49 GB |
|---|---|---|---|
| Models (extrapolated) | 53 GB | 140 GB | 490 GB |
| Tables | 1,648 | 4,379 | 15,480 |
| Cold read of one key, p99 | 1.8 ms (1.7 to 5.3) | 1.7 ms (1.5 to 2.3) | 2.4 ms (2.3 to 2.7) |
| Cold read of a player's 10 keys, p50 | 0.8 ms | 0.7 ms | 1.1 ms |
| The same, p99 | 2.0 ms (1.9 to 2.1) | 1.8 ms (1.7 to 1.9) | 3.0 ms (2.8 to 3.0) |
| File reads for one key; for 10 | 3.3; 3.4 | 3.9; 4.0 | 5.7; 6.8 |
| Write amplification, over 32 checkpoints | 11 | 16 | 18 |
| Memory beside the pool, with a 49 MiB block cache | 66 MiB | 73 MiB | 103 MiB |
| Start-up, without the replay of the log | 38 ms (36 to 40) | 67 ms (47 to 80) | 169 ms (152 to 178) |

Cold reads and write amplification grow with the number of levels. Memory and start-up time grow linearly with the number of tables, by 2.8 KiB and 9 µs each, because Pebble lists and checks every file.

## Import of a shard

`BenchmarkImport`, in three runs on that VM:

| Path | Rate | CPU per GB, with generating the rows |
|---|---|---|
| Tables | 96 to 99 MB/s | 4.9 to 5.6 s |
| The pool alone | 55 to 57 MB/s | 9.0 to 9.9 s |

## Figures that later ones have replaced in the manual

| Case | Command | Hardware | Release | Result |
|---|---|---|---|---|
| Embedded nodes | As above | One VM | Third | p50 14.3, 6.8, 5.9 ms; p99 45, 20, 17 ms |
| Highest sustained rate | `--rate 90000` | One VM | Second | p99 41 ms; **the goal is 120,000 tx/s** |
| `Dial` | `--transport dial --rate 45000` | One VM | Second | p99 20 ms; at 60,000 tx/s **276**, 40, 41 ms |
| RESP | `--transport resp --rate 45000` | One VM | Second | p99 20 ms; at 60,000 tx/s **73**, **55**, 45 ms |
| gRPC | `--transport grpc --rate 30000` | One VM | Second | p99 16 ms; at 40,000 tx/s **58**, 47, **58** ms |
| 48 stores, with 48 nodes on their relays and 20,000 players | `scripts/bench-store-count.sh 48 8000` | One VM | Fifth | **Overloaded:** 4,100 to 4,500 tx/s commit, on 16 to 20 cores. Six stores carry all on 8 cores in two runs of three. |
| Large cluster: 72 GB on 12 stores of 4 GiB, 2,000 logins per second | `scripts/bench-large-cluster.sh` | Many VMs | Third | p50 44, 42, 38 ms; p99 of the worst 10 s **243, 179, 185 ms**; 0.01% failed, all by conflicts |
| Its rolling restart | The same | Many VMs | Third | None refused; worst 10 s 238, **274**, 199 ms |
| Its loss and rebuild of a store | The same | Many VMs | Third | None refused; worst 10 s **647**, 209, **338** ms |
| Its restart after all stores are killed | The same | Many VMs | Third | Refusals end after 19, 18, **22** s (goal 20) |
| 300 GB on 32 stores of 4 vCPUs | [Journal](large-cluster.md) | Many VMs | Second | **Overloaded:** p99 2 s; 2% failed |

## The table of the manual at 2f9823d2

These rows were from the second and third release. The manual now has newer runs of most, and the limits of the others in a few words.

| Case | Command | Hardware | Release | Result |
|---|---|---|---|---|
| CPU of 12 stores at a low rate | `--stores 12 --nodes 200 --rate 20000,2000`, second step | One VM | Third | **5.5, 6.0 cores**; the goal is a quarter of the second release's 10.9, 10.7 |
| 1,000 nodes | `--nodes 1000` | One VM | Second | p99 **70**, 17, 38 ms |
| Highest sustained rate from 16 nodes | `--nodes 16 --rate 135000` | One VM | Second | p99 40 ms; **the goal is 180,000 tx/s** |
| Redis `WATCH`, `MULTI` and `EXEC`, for 4 s | `go run -C peers . --systems seqkv-resp --rates 45000` | One VM | Second | p99 45, 28, 32 ms |
| One client process, for 2 s | `clients/check.sh time` | One VM | Second | C++ 12,000, C# 10,000, Python 1,900 tx/s |
| [Recipes](../docs/recipes.md), from one Go client | `scripts/with-dev-cluster.sh seqkv go test -bench . ./examples/recipes` | One VM, shared | Third | Rank 500,000 in 3.5, 3.1, 3.0 ms; 16 matchmakers are 8.5, 9.7, 10.9 times as fast as one |
| 100,000 watches and an archiver | `scripts/bench-history.sh seqkv none active` | One VM | Second | p99 **38% higher** (goal 20%); one run of three failed on a busy host |
| Import of 700 MB | `scripts/bench-import.sh seqkv 100 700` | One VM | Second | 205 to 237 MB/s |
| A game workload with a scan and a dependent read | `scripts/bench-flow-control.sh seqkv guild-400` | One VM | Third | p99 22, 23, 26, 21, 16 ms; none failed |
| Bursts of four times the rate | `scripts/bench-flow-control.sh seqkv` `bursts` | One VM | Third | p99 in the bursts 14, 19, 27, 12, 27 ms |
| Another program takes a quarter of the CPU | `scripts/bench-flow-control.sh seqkv` `cpu-hog` | One VM | Third | p99 25, 37, 35, 32, 67 ms; none failed |
| Overload: 260,000 tx/s for 30 s | `scripts/bench-flow-control.sh seqkv` `overload-embedded` | One VM | Third | **111,000** to 162,000 tx/s commit, with a p99 of **1.6 s** (goal 200 ms); normal 1 s afterwards |
| Small transactions beside a flood of 4 KiB commits | `scripts/bench-flow-control.sh seqkv` `flood-4k` | One VM | Third | p99 55, 19, 47, 19, 23 ms |
| Beside one of 30 kB commits | `scripts/bench-flow-control.sh seqkv` `flood-30k` | One VM | Third | p99 **196, 151, 106, 112, 169 ms** (goal 100) |
| The sequencer's serial work per transaction | `--workload guild --nodes 16` | One VM | Third | **4.3 µs** (goal 3) |
| Stall when the sequencer is killed, paused or cut off | `--event kill-sequencer,pause-sequencer,partition-sequencer --sequencer-nodes 1` | One VM | Third | 192, 845 and 712 ms |
| Stall when the store leader is paused or cut off together with a separate sequencer | `--event pause-both,partition-both --sequencer-nodes 1` | One VM | Third | **2.8** and **3.2 s** (goal 1) |
| Rolling restart with data larger than memory | [Journal](warm-starts.md#on-one-machine) | One VM | Third | None failed after the warm-up; p99 of the worst 10 s **23**, 27, **168** ms, against 12, 23, 77 ms before the restart |
| Stall in a rolling upgrade from the second release, and in its rollback | `--event rolling-upgrade --old-binary OLD` | One VM | Third | **878** and **714 ms** (goal 250); p99 up to **93** and 40 ms; none failed |
| The sequencer is in a game server without spare CPU | `--event busy-sequencer --store-flag=--sequencer-priority=0` | One VM | Third | It moves after 3.1 to 3.4 s; **9,340 transactions failed** in 10 trials |
| PostgreSQL backend | `--backend postgres --nodes 100 --players 250000 --rate 13000` | One VM | Second | p99 49.7 ms in one run; **failures in the other two** |
| Against other systems: highest rate from 16 clients with p99 under 50 ms, in one run of four or five steps | `go run -C peers . --duration 60s --systems NAME --rates LIST` | One VM | Third | 160,000 tx/s for seqkv, its highest step; 4,000 for PostgreSQL 18.6, which missed 6,000; 5,000 for durable Valkey 9.1, which missed 7,000 ([plot](peers/third-release.svg), [steps](peers/third-release.tsv)) |
| Three stores for an hour | `--soak --duration 3600s` | Many VMs | Second | p99 **322 ms**; **0.1% failed** |

These rows compared the fifth release with the fourth. The manual now has only the figures of the fifth.

| Case | Command | Hardware | Release | Result |
|---|---|---|---|---|
| Embedded nodes for 8 s, alternated with the fourth release | `--duration 8s` | One VM | Fifth | p99 21, 15, 26 ms, against 37, 14, 18 ms; **368, 363, 368 µs** of CPU per transaction, against 372, 343, 346. |
| The same for 6 s through one relay, alternated with the fourth release | `--relays 1 --relay-procs 5 --rate 90000,60000 --duration 6s` | One VM | Fifth | At 60,000 tx/s, p99 18, 22, 16 ms against 38, 15, 19, and 318, 316, 311 µs of CPU per transaction against 380, 348, 344. At 90,000, p99 49, 33, 31 ms against 267, 45, 39. |
| Relays on the hosts, at a round trip of 6 ms | `--stores 6 --dedicated-log --nodes 24 --relays 4 --rate 3000 --node-delay 3ms --store-delay 3ms --players 100000 --duration 3s` | One VM | Fifth | p50 relative to the fourth release: 0.41 for `trade`, 0.49 for `guild` and **0.56** for `market` (goal 0.5). With `--relays 0`: 0.69, 0.74 and **0.82** (goal 0.8). |
| 3 log machines, 12 stores and 18 hosts with relays, for 30 s | [Journal](where-the-time-goes-in-five-hops.md#the-reference-size) | Separate VMs, as the journal describes | Fifth | p50 18, 17, 18 ms and p99 **76, 117, 105 ms**, against 34, 32, 39 and 122, 95, 115 ms for the fourth release. The median host's p99 is 44, 39, 37 ms. |
| 180,000 tx/s from 1,000 nodes on 36 hosts, with 24 stores and four queue partitions, for 20 s | [Journal](where-the-time-goes-in-five-hops.md#the-target) | The same | Fifth | p50 46 ms, p99 **153 ms** and **96 ms** on the median host; 0.07% failed. The fourth release has 70 and 369 ms. One run each. |
| `Dial`, RESP and gRPC at 60,000 tx/s for 10 s, alternated with the fourth release | `--transport NAME --warmup 3s --duration 10s` | One VM | Fifth | p99 **126, 81, 62 ms** for `Dial` and **104, 80, 80 ms** for RESP, against 155, 82, 53 and 152, 82, 71 ms. gRPC has **10, 7, 5%** refused, against 22, 4, 2%. The host withheld CPU in the first runs. |

## The fifth release against the fourth

`2f9823d2` and `97845f1` ran alternately on an otherwise idle VM of 32 vCPUs, three times each, with `--skip-scan` and a warm-up of 1 to 3 s. Every check passed. The host withheld up to 5.2% of the CPU. The commands are those of the manual.

| Case | `2f9823d2` | `97845f1` |
|---|---|---|
| 1,000 nodes: p50 and p99, ms | 6.6, 7.7, 6.2; 31, 39, 19 | 10.2, 11.7, 7.2; 317, 35, 22 |
| Their CPU per transaction, µs | 391, 388, 388 | 405, 370, 367 |
| 16 nodes at 140,000 tx/s for 4 s: p99, ms | 94, 47, 86 | 381, 123, 28 |
| Then at 170,000: p50 and p99, ms | 21, 19, 25; 249, 54, 331 | 105, 25, 20; 1,122, 62, 51 |
| `guild-400`: p99, ms | 21, 25, 26 | 26, 29, 23 |
| `overload-embedded`: median second, tx/s | 159,000, 153,000, 139,000 | 154,000, 152,000, 154,000 |
| Its worst second | 131,000, 124,000, 119,000 | 141,000, 135,000, 140,000 |
| Its p99 of the admitted, ms, and those given up | 1,093, 836, 746; 1,562, 1,765, 1,377 | 954, 849, 1,019; 2,912, 3,036, 3,160 |
| `flood-4k`: p99, ms, and MB/s | 19, 20, 18; 388, 375, 363 | 21, 21, 20; 316, 323, 317 |
| `flood-30k`: p99, ms, and MB/s | 40, 39, 42; 476, 480, 464 | 54, 46, 68; 402, 397, 395 |
| `bursts`: p99 in the bursts, ms | **22, 25, 21** | 17, 14, 14 |
| `cpu-hog`: p99, ms | 36, 47, 22 | Not run |
| Import, MB/s of keys and values | 162, 158, 160 | 144, 150, 145 |
| PostgreSQL 15 at 10,000 tx/s: p50 and p99, ms | 22, 22, 22; 34, 35, 31 | 21, 22, 23; 32, 32, 33 |

The import had 205 to 237 MB/s in the second release, on another VM. The fourth release is as slow as the fifth here, so that difference was not examined. The steps of 16 nodes begin 2 s after a load of 4,000,000 players, and vary too much to compare.

### Bursts, and the network transports

The bursts looked like a regression. The guess was that the stores' GOMAXPROCS grows too slowly, which would show at the start of each burst. `42cab7c5` then ran for 16 s, with the timeline of each 50 ms, and with the three transports for 5 s after a warm-up of 2 s. The host withheld at most 0.6%.

| Case | `42cab7c5` | `97845f1` |
|---|---|---|
| In the bursts: p50 and p99, ms | 4.6, 4.7, 4.7; 24, 13, 15 | 7.7, 5.5, 5.2; 48, 13, 15 |
| The stores' CPU per transaction in that run, µs | 434, 441, 434 | 421, 380, 381 |
| `Dial` at 60,000 tx/s: p50 and p99, ms | 11.4, 12.3, 10.9; 57, 52, 53 | 18.9, 12.6, 11.9; 105, 44, 183 |
| RESP at 60,000 | 14.7, 13.4, 11.6; 99, 73, 67 | 16.4, 14.1, 13.6; 81, 69, 57 |
| gRPC at 40,000 | 15.0, 10.5, 10.0; 145, 90, 97 | 15.0, 11.7, 11.8; 116, 88, 68 |

The guess was wrong: no burst starts slowly, and every stage in the sequencer's store has a p99 below 4 ms. The slow transactions are late in their own node, in the second and fourth burst of every run, and in the first run of `97845f1` too. That period suggests that the garbage collections of the 400 nodes, which start together, fall into those bursts; it was not verified. A run of 11 s has three bursts, so one of them decides its p99.

The p99 of RESP and gRPC is higher in each pair, within ranges that overlap, at an equal or lower p50 and the same CPU. That was not traced.

### Runs of 60 s

The main job, with the final scan, alternately. Every check passed, and no transaction failed.

| | `3129e3b4` | `97845f1` |
|---|---|---|
| Withheld | 14.6, 0.9, 0.7% | 4.9, 9.8, 0.5% |
| p50, ms | 14.3, 5.8, 5.9 | 10.1, 12.5, 6.6 |
| p99, ms | 45, 14, 15 | 33, 36, 15 |
| p99.9 and the longest, ms | 72, 23, 26; 1,497, 78, 100 | 62, 59, 24; 205, 868, 109 |
| CPU per transaction, µs | 333, 359, 375 | 346, 327, 354 |

`3129e3b4` then ran [seqkv's steps of the comparison](../docs/peers.tsv) once, with 16 nodes and 1,000,000 players, and passed its check. **It did not sustain 120,000 tx/s, where the third release had [sustained 160,000](peers/third-release.tsv).** The p50 of that step was 7.6 ms and its p99 1 s, which suggests a stall and not a standing overload. The host withheld almost nothing. The run's intervals and logs were not kept, and `97845f1` did not run these steps on that VM, so it does not tell a regression from a slower disk. PostgreSQL and Valkey were not run again.

## 16 nodes at 120,000 tx/s

One run of the comparison with other systems had a p99 of 1,013 ms and 13,082 failures at 120,000 tx/s, with a p50 of 8 ms. Its logs were not kept. `97845f1` then alternated with `c518834e` on the same kind of VM, and
the stall did not recur. All checks passed.

```sh
seqkv bench --nodes 16 --players 1000000 --warmup 3s --duration 60s --rate 60000,120000 --skip-scan
```

| At 120,000 tx/s | `97845f1` | `c518834e` |
|---|---|---|
| p50, ms | 12.1, 7.9, 7.8 | 7.4, 6.5, 6.0 |
| p99, ms | 98, 20, 20 | 23, 23, 16 |
| Longest, ms | 478 failed, 167, 201 | 461, 650, 94 |
| CPU, µs per transaction | 178, 178, 178 | 189, 189, 186 |

The new code takes 5% more CPU here, all of it in the stores. One run of each at 130,000 tx/s, on another VM, had a p99 of 34 ms for the release and 53 ms for the new code. The host withheld 1.6 times as much CPU from the latter.
