# Published figures

The README quoted 161,000 tx/s from steps of 15 s, although the same commit missed the goal at 120,000 tx/s for
60 s. It now quotes only runs of 60 s on default settings, and
[published-runs.md](published-runs.md) lists every run, including the misses.

| Figures of that page | Commit |
|---|---|
| `trade`, embedded | `df02541`, in turn with `6c00ec4` |
| The network path | `1895612` |
| Stalls | `4198d78` |
| Recovery and slow machines | Commits of the hour before `4198d78` |
| `--node-cores 0`, 1,000 nodes, highest sustained rate | `630c42d` |
| `market` | `2d37490` |
| `ranking`, large values | Earlier commits after `6c00ec4`; not repeated |

The comparisons with the baseline and with the peers were not repeated.

## The network path

Runs of 5 s had suggested that `dial` carries 60,000 tx/s. None of three runs of 60 s sustained it, and one of three
at 40,000 tx/s refused 266,703 transactions. In that run a transaction cost 639 µs of CPU, against 505 and 522 µs in
the other two, and the host withheld 2.5%. The causes are in [the entry on the network API](network-api.md#the-collapse-of-dial).

## Event runs that did not finish

At `7fff007`, the one finished run gave 165 and 251 ms for rolling restarts of the nodes and the stores, 596 ms for a kill
of the leader and 904 ms for its pause, with retries.

Of three runs of `--event rolling-restart,kill-store-leader,pause-store-leader` at 60,000 tx/s, the second finished,
with 82 s of load. The first was stopped by a timeout of 125 s, just after a store had restarted. The third exited
with code 1 after about two minutes. Its last messages were `no store process can serve`, with
`handshake with ...: context deadline exceeded`, and `transaction was aborted`. Neither printed the result of its
answer check, and their logs were not kept.

The first was probably no hang: with 82 s of load, the load of the players and the final scan, the finished run needed
almost as long, mostly for stores to become ready ([replay.md](replay.md)).

The last messages of the third are those of a node's log, whose end the benchmark prints when a node fails to stop or to
connect. The same command on an overloaded machine wrote both into the logs of the nodes, while commits fell to 700 per
second. Two faults can then end a run, and which one did is not known:

- A node gave up each heartbeat after 1 s and tried another connection. While every store was later than that, a
  restarted node could not connect within its 20 s, and a running one kept replacing its connections and never resent a
  failed request. `TestNodeConnectsAndKeepsItsLinkWhileEveryStoreIsLate` reproduces this. A late heartbeat now stays pending.
- The benchmark gave a node 30 s to stop, but one transaction may take 40 s to learn its outcome.

What overloaded that run is not known either. The benchmark now also writes its timeline when it fails. After these changes, all
nine event runs at 60,000 tx/s finished and passed their check, two of them with all three events.

## Stalls on earlier commits

```sh
seqkv bench --nodes 400 --rate 60000 --event E --trials 10
```

A stall is the longest time that a transaction of a surviving node took, in the worst trial, including the return of the failed process. The first figure counts transactions that needed one attempt. The second includes conflict retries: a popular player allows one commit per round trip, so at 60,000 tx/s that figure exceeds 100 ms with no fault at all.

The figures are from two runs on a separate VM of the same kind, with fewer than ten trials. No transaction failed unless the row says so.

| Event | Goal | One attempt | With retries | Trials | Host |
|---|---|---|---|---|---|
| None: the 8 s before the events, with `--sequencer-nodes 1` | | | 1.8 s | 1 | |
| SIGKILL of the sequencer, with `--sequencer-nodes 1` | 200 ms | 90 ms | 1.7 s in the first trial, otherwise 152 ms | 5 | |
| Pause of that sequencer | 1 s | 472 ms | 833 ms | 2 | |
| SIGKILL of the store leader with its sequencer | 500 ms | 473 ms | 1.1 s, and 2.8 s with 257 failures while it returns | 2 | Busy |
| Pause of the store leader with its sequencer | 1 s | 2.8 s | 5.2 s, with failures | 3 | Busy |

In the run marked "busy", the host withheld 22% of the CPU, and two stores could not carry the load. A new sequencer was in place within 330 ms of each of its faults. A killed store was ready 22 to 33 s after its start, which misses the goal of 10 s.

Rolling restarts, partitions and a fault of both roles in separate processes have not been timed at this load on those commits. The [journal](restarts.md#timeouts-that-added-up) has smaller runs, and the figures of the first release.

## Contention on earlier commits

```sh
seqkv bench --workload W --nodes 400 --rate 60000 --duration 8s --warmup 2s --skip-scan
```

Three short runs each, in which no transaction failed.

| Workload | p50 | p99 | Longest | Most attempts | CPU per transaction |
|---|---|---|---|---|---|
| `ranking` | 5.9 to 7.1 ms | 12 to 17 ms | 44 to 51 ms | 3 | 319 to 340 µs |
| `ranking`, with [fair retries](../docs/internals/sequencer.md#fair-retries) compiled out | 7.0 to 9.7 ms | 16 to 66 ms | 89 to 720 ms | 14 to 32 | 343 to 353 µs |
| `market`, with fair retries compiled out | 14 to 26 ms | 33 to 72 ms | 164 to 606 ms | 10 to 22 | 406 to 424 µs |

The 100-key transactions of `ranking` took at most 32 ms. One player can commit about one transaction per median latency, and the most popular one gets 60 per second here. With a median above about 15 ms, that player's transactions queue for seconds.

## Figures of 6c00ec4

These were measured on the release `6c00ec4` and its predecessors, on the VM of [published-runs.md](published-runs.md). Each row is one run unless it says otherwise.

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

## An earlier headline, against `6c00ec4`

400 nodes, 60,000 tx/s, 60 s, in turn, on a quieter host than the current figures. No transaction failed.

| | Before `8731da6` | Previous release (`6c00ec4`) |
|---|---|---|
| p50 | 7.6, 7.1, 6.7 ms | 10.6, 7.8, 8.6 ms |
| p99 | 16.8, 18.3, 14.5 ms | 29.5, 15.7, 17.8 ms |
| p99.9 | 26, 27, 40 ms | 56, 25, 26 ms |
| Longest | 95, 313, 123 ms | 383, 95, 206 ms |
| Withheld | 1.1, 1.3, 0.1% | 1.5, 0.1, 0.8% |
| CPU per transaction, whole machine | 342 to 352 µs | 326 to 349 µs |
| Sent per transaction | 4.3 to 4.4 kB | 6.2 kB |
| Written to disk per transaction | 3.6 to 3.7 kB | 4.6 to 4.9 kB |
| Peak resident memory of a node (private) | 51 MB (9 MB) | 42 to 43 MB (8 to 9 MB) |
| Peak resident memory of a store | 5.0 to 5.1 GB, with the sequencer | 4.3 to 4.4 GB, and 0.6 to 0.8 GB in each of the sequencer and its standby |
