# Published figures

## Figures of 6c00ec4

These were measured on the release `6c00ec4` and its predecessors, on the VM of [docs/performance.md](../docs/performance.md). Each row is one run unless it says otherwise.

### Throughput and latency

```sh
seqkv bench --workload W --nodes N --rate R --duration T
```

| Workload | Nodes | Offered tx/s | Duration | p50 | p99 | p99.9 | Failed | CPU withheld by the host |
|---|---|---|---|---|---|---|---|---|
| `trade`, with `--store-flag=--outcome-retention=2m` | 400 | 60,000 | 10 min | 8.9 ms | 28 ms | 47 ms | 0 | 1.0% |
| `trade` | 400 | 80,000 | 60 s | 13.2 ms | 40 ms | 69 ms | 12 | 0.6% |
| `trade` | 400 | 90,000 | 60 s | 16.3 ms | 52 ms | 96 ms | 44 | 0.3% |
| `trade` | 400 | 100,000 | 60 s | 32.5 ms | 327 ms | Failed | 11,007 | 1.6% |
| `trade` | 16 | 100,000 | 60 s | 12.2 ms | 34 ms | 60 ms | 13 | 4.6% |
| `trade`, 4,000,000 players | 16 | 120,000 | 60 s | 16.6 ms | 60 ms | 91 ms | 33 | 2.5% |
| `trade`, 4,000,000 players | 16 | 135,000 | 60 s | 14.8 ms | 58 ms | 95 ms | 43 | 0.6% |
| `trade` | 1,000 | 60,000 | 30 s | 17.6 ms | 53 ms | 109 ms | 0 | 1.2% |
| `trade`, with `--tls` | 400 | 60,000 | 30 s | 14.1 ms | 39 ms | 60 ms | 0 | 1.6% |
| `trade`, with `--node-cores 0` | 400 | 60,000 | 30 s | 24.8 ms | 99 ms | 182 ms | 24 | 2.4% |
| `trade`, during the first 1 GB of a `seqkv backup` | 400 | 60,000 | 40 s | 12.3 ms | 35 ms | 61 ms | 0 | 1.5% |
| `trade`, every verdict unparseable (`scripts/build-unparseable.sh`) | 400 | 20,000 | 15 s | 7.7 ms | 18 ms | 26 ms | 0 | 3.8% |
| `trade-all` | 400 | 60,000 | 30 s | 16.8 ms | 75 ms | 129 ms | 0 | 1.5% |
| `hotkey` | 400 | 60,000 | 30 s | 15.0 ms | 42 ms | 67 ms | 0 | 3.6% |
| `inventory` | 400 | 60,000 | 30 s | 11.0 ms | 34 ms | 55 ms | 0 | 1.9% |
| `mixed`, with bursts to 60,000 | 400 | 20,000 | 30 s | 3.8 ms | 53 ms | 84 ms | 0 | 1.1% |

Runs of 60 s or more and the 1,000-node run had `--warmup 10s`, or `30s` with 4,000,000 players. A failure is a transaction that was still conflicting after 2 s, except for 7,003 refusals at 100,000 tx/s on 400 nodes. Another run with 1,000 nodes, of 60 s, had a p50 of 10.1 ms and a p99 of 26 ms. Three more `mixed` runs, of 20 s on a quieter VM, had a p99 of 12 to 15 ms.

The highest rates shown to be sustained are 80,000 tx/s with 400 nodes and 100,000 with 16. In the 10-minute run the median second had a p99 of 20 ms, and 7 of the 600 seconds were over 50 ms.

With 400 nodes the limit is CPU, mostly in socket calls and process wake-ups. At 60,000 tx/s a `trade` costs 343 µs by the machine's counters, and sends 6.2 packets and 6.2 kB. The per-process counters add up to slightly more: 164 µs in the nodes, 167 in the three stores and 31 in the sequencer and its standby. With 16 nodes at 135,000 tx/s it costs 163 µs, and the slowest seconds are those in which checkpoints share the one disk with the logs.

At 180,000 tx/s offered for 10 s (`--rate 60000 --event overload --event-duration 10s`), 400 nodes committed 111,700 tx/s. Over the whole run they refused 643,965 transactions before the enqueue, and gave up on 4,706 that kept conflicting. p99 was back under 50 ms after 1 s.

Resolving and folding on one thread runs at 1.0 to 1.2 million `trade` tx/s, or 650,000 to 790,000 with the decoding that runs beside it (`go test ./internal/sequencer/resolver -run '^$' -bench Resolve/^trade$`, two runs).

### Memory and disk

In the 10-minute run all of these were level after the third minute.

| | Peak resident | Of which private |
|---|---|---|
| Node | 43 MB | 9 MB; the rest is the `seqkv` binary, shared by all processes |
| Sequencer, and its standby | 790 and 795 MB | 456 and 444 MB |
| Store, with 1,000,000 players | 4.3 GB | 4.2 GB |

That binary has 33 MB of code, and a game server that links only the library has 11 MB. Once level, the three stores together kept about 7.3 GB of log and 6 to 7 GB of tables.

### Against the `baseline` commit

`trade` with 400 nodes for 5 s per rate; three runs of each commit in turn. The baseline is commit `4e1d378`, whose benchmark does not pin processes.

| Offered tx/s | Baseline: committed | p99 | `6c00ec4`: committed | p99 |
|---|---|---|---|---|
| 10,000 | All | 10 to 22 ms | All | 7 to 8 ms |
| 20,000 | 98% to all | 21 ms, 2.1 s and failed | All | 8 to 11 ms |
| 60,000 | 6,400 to 24,300 | Failed | All | 16, 17 and 31 ms |

### Rolling upgrade

```sh
seqkv bench --nodes 400 --rate 60000 --players 700000 --duration 5s --event rolling-upgrade --old-binary OLD
```

The goal is a p99 under 50 ms and no stall over 250 ms. The upgrade to `6c00ec4` missed it. "The previous release" below is the one before `6c00ec4`. Every run passed its answer check, and no verdict arrived by the fallback timer.

| `OLD` | Phase | p99 | Stall, one attempt | With retries | Failed |
|---|---|---|---|---|---|
| The previous release: three runs | Before | 59 to 138 ms | 140 to 178 ms | 0.9 to 1.9 s | 0 |
| | Upgrade | 54 to 75 ms | 169 to 235 ms | 2.0 to 2.1 s | 1 to 4 |
| | Rollback | 74 to 439 ms | 0.5 to 2.2 s | 2.1 to 3.5 s | 24 to 2,119 |
| This code limited to protocol 1 (`scripts/build-protocol-1.sh`): two runs | Before | 17 to 18 ms | 33 to 36 ms | 137 to 165 ms | 0 |
| | Upgrade | 28 to 42 ms | 109 to 151 ms | 451 to 519 ms | 0 |
| | Rollback | 47 to 62 ms | 187 to 229 ms | 402 to 606 ms | 0 |

In the runs with the previous release, nodes refused 0, 66 and 1,881 transactions; the other failures kept conflicting. On a busy host its rollback has [stalled for 8.3 s](restarts.md#upgrade).

The long stalls of a rollback begin when a store of the previous release returns. It reports ready, and takes nodes, before it has loaded its cache.
