# Why a change of leader stalled for a second

## Questions

On 200 stores, [each change of leader](two-terabytes.md#faults-at-60000-txs) stalled 1.1 to 1.5 s, against 0.2 to 0.4 s on one machine. The timelines of that run show
that the election is not the stall: transactions took 240 to 420 ms around it, recovered, and then took 600 to 900 ms for two seconds. Each store had about 600 reads that
waited 120 to 230 ms for a batch. Its metrics have one sample in 10 s, and one machine does not carry 60,000 tx/s with that many stores and a network. So these need separate machines:

1. Which queue grows after a change of leader, and why are reads repeated? Streams reach their longest round from 50 stores on, so that many suffice.
2. Does it help if the reads that wait for a batch have frames of their own?
3. The answer to the first was the index of recent writes, which also fell behind at 180,000 tx/s. With that fixed and each entry sent to the log once, do 50 stores
   carry 180,000 tx/s beside 2,000 logins per second, and what stops them if not? That should be known before 2 TB are loaded again.

All runs are model-run on 2027-01-10, once each, on the machines of [the earlier runs](two-terabytes.md#questions), with `scripts/bench-large-cluster.sh`. A temporary
build wrote the growth of every metric to a file each 100 ms, in the log's stores, the relays and one node per host, and counted why each read was repeated.

## 60,000 tx/s on 50 stores

`2f9823d2`, with 4,000,000 players, 200 logins per second and 18 hosts of 4 vCPUs. The second run had the relays of `0b7bce8f`, whose repeated reads have frames of their own.

| Row | p99, ms | Longest first attempt of any host, ms | Second run |
|---|---|---|---|
| First 15 s | 2,916, with 3,086 refused | 3,093 | 86; 697 |
| No fault | 100 | 344 | 66; 239 |
| Killed leader | 105 | 258 | 84; 341 |
| Paused leader | 500 | 964 | 504; 887 |
| Rolling restart of the log | 117 | 398 | |

A kill did not stall for a second here. But the first leader lost half of its CPU and handed over after 4 s, and what followed had the shape of the earlier stalls:

| Seconds after the handover | Wait of a probe for the index, on the three replicas, ms | Reads repeated for lack of recent writes | A read, ms |
|---|---|---|---|
| Before | 5, 27, 1 | 28% | 116 |
| 0.5 | 155, 164, 125 | 65% | 226 |
| 1 | 61, 82, 159 | 97% | 227 |
| 2 | 91, 127, 5 | 26% | 157 |
| 3 | 107, 118, 13 | 11% | 139 |
| 4.5 | 3, 130, 4 | 0% | 19 |

**The index of recent writes could not take the backlog,** on machines that were half idle. Its profile had the reason. A login is a scan, and the first scan of a batch sorted it under the
read lock: 21% of a core at 60,000 tx/s, with which `Add` had to alternate. `Add` also took the lock once per batch, each time behind all lookups, and the goroutine that applies the log took it to
read the index's head. No earlier benchmark on one machine had logins at a high rate. The run of 2 TB had ten times as many as this one.

The frames of their own show no gain in these runs, since the second had a healthy leader and few repeated reads. They stay, because a frame with one waiting read held all others for a round of the stream.

**The pause** showed a second queue. The new holder decided 29,000 entries in its first 200 ms, and then none for 240 ms. Nodes had resent 5,900 entries whose verdicts were only late. Their outcomes had
to be read from the stores, in requests too large for the recent writes, and above 4,096 waiting entries the batches wait too.

## Changes

| Change | Commit | By itself |
|---|---|---|
| A batch is sorted by six bytes of each key after the common prefix, as integers | `ed084b94` | 540 to 594 ns per write before, 167 to 186 after |
| A scan finds both ends of its range by those, without reading keys | `4cb46b36` | A scan of 128 batches: 342 to 458 µs at first, 127 to 139 with the sort, and 58 to 71 now |
| `Add` takes all batches that are ready, and the head needs no lock | The same | Not timed alone |
| Buckets are loaded 64 at a time under the lock. Loaded before it, they were missed again, probably because the goroutine woke on another core. | `a3edc199` | 1,000 trades beside lookups: 2,967, 3,311, 3,211 µs before, and 2,226, 2,610, 2,022 after |
| While there are scans, another goroutine sorts a batch during its `Add` | `54ff383e` | 1,471, 1,546, 1,930 µs |
| A new holder keeps the outcomes of its first 2 s | `c879758e` | [Not timed alone](#one-machine) |

The times are from `BenchmarkScans` and `BenchmarkAddBesideScans`, alternated on a busy machine. These options were not built:

| Option | Why not |
|---|---|
| An index of prefixes instead of sorted batches | A range need not be a prefix, so both would be needed. |
| A scan visits all recent writes | 30 µs per scan by estimate, which is too much for `guild` with one in each transaction |
| Larger answers for lookups of outcomes | Each of 1,000 shards' parts decodes the whole answer. |
| Nodes resend only after a later entry's verdict | A node with one entry would wait 1 s for a lost request to resend. |

## 180,000 tx/s on 50 stores

`204b11c0`, which has the first three changes and [sends each entry to the log once](partitions-at-the-target.md). 1,000 nodes ran on 24 hosts of 8 vCPUs, with 2,000 logins per second.

| Queue partitions | Committed per second | Refused | p50 after 15 s | Conflicts | Wait for the sequencer |
|---|---|---|---|---|---|
| 4, for 45 s | **172,000** | 3.9%; more than half of those on one host that lost 65% of its CPU | 66 ms | 16% | 19 ms after 20 s |
| 1, for 35 s | **131,000** | 23% | 1,335 ms | 28% | 550 ms |

| With four, from second 20 | Mean ms | | The process | Idle | Withheld |
|---|---|---|---|---|---|
| Barrier | 29 | Log machine, cores of 8 | 2.9 | 3.1 | 0.5 |
| - wait for the index | 15 | Host, with the relay as the process | 1.0 | 3.8 | 1.2 |
| Enqueue | 12 | | | | |
| Wait for the sequencer, 70% busy | 19 | | | | |
| Commit of a batch | 10 | | | | |

The first 15 s, with every player cold, were overloaded, and the index missed again. `Add` took 44% of a core and the sort 25%, still in turns. The last two changes of the index followed from that profile.

**One log does not carry the target,** so queue partitions stay. Its leader had 1.5 idle cores, and the drain, which reads, summarizes and decodes on one goroutine, passed 190,000 entries per second. The backlog
was 107,000 entries, but nodes were told a delay of 40 ms: only full batches counted as a backlog, and a full chunk of the drain has 1,100 trades instead of 2,048. A third of the work went to conflicts.
Large chunks now count too (`d44a673a`), which has a test and was not run on separate machines.

The two clusters took 20 and 31 core-hours.

## Wrong guesses

- **The lookups of resent IDs were the stall.** They are 240 ms of a pause, and nothing after a planned handover.
- **The tunnel's bandwidth starved the index at 180,000 tx/s.** The index was its own limit. Both were changed before the next run, so their shares are unknown.
- **The sampler did not matter.** Three of the four stalls on 200 stores began within a second before all stores were asked for their metrics. Each store now has its own second.

## One machine

`2f9823d2` alternated with a build that added only the changes of the index and the kept outcomes. **It shows no certain gain,** because the host withheld 3 to 49% of the CPU. All checks passed.

```sh
seqkv bench --nodes 32 --rate 90000 --stores 7 --dedicated-log --relays 2 --relay-procs 5 --node-cores 10 --players 600000 --online-players 400000 \
    --login-rate 2000 --store-flag=--balance-interval=1h --warmup 3s --duration 6s --skip-scan
```

| | Before | After |
|---|---|---|
| CPU withheld, % | 5, 7, 3 | 14, 8, 49 |
| Wait for the index, mean ms | 1.3, 0.6, 0.5 | 0.8, 0.4, 4.6 |
| p99, ms | 431, 142, 57 | 148, 38, overloaded |
| CPU of the stores, µs per transaction | 131, 119, 122 | 116, 116, 138 |

The kept outcomes were not timed by themselves. With all changes, a pause on [200 stores](two-terabytes-again.md#faults-of-the-log) stalled the median host for 687 ms instead of 1,116.
