# Where the time goes in five hops

## Questions

[With relays](where-the-time-goes-with-relays.md), everything waited for the log's machines. Since then any majority confirms reads
and releases verdicts, the copies of a shard pass its stream on, and a throttled leader hands over. Those changes act on the cost of
packets and on unequal machines, which one machine does not have.

1. At the reference size, what does each change gain by itself, and how far are p50 and p99 from `97845f1` and from the probe? That
   takes 3 log machines and 12 stores of 8 vCPUs, and 18 hosts of 4.
2. Does one log carry 180,000 tx/s from 1,000 nodes, and if not, which machine and resource stop it? The answer decides whether the
   queue partitions can go. That takes 24 stores and 36 hosts.

## Method

Model-run on 2027-01-10, with `trade`, `--dedicated-log`, one relay per host, a warm-up of 10 s, and a new cluster for each run. The
players were loaded through the log, so they are in the caches. `seqkv bench observe` ran beside each store. The probe sends only the
packets and syncs of this layout, and ran between the runs. Three values are the median machine, the one at 90% and the last.

The limit from the round trip of 2 ms is 5.8 ms. The practical limit is the probe, because the network is a tunnel in user space whose
delay grows with a machine's packet rate, and because the machines' hosts withhold up to 60% of their CPU.

## First look at the reference size

`76f7d6f6`, 400 nodes, 2,000,000 players, 60,000 tx/s for 30 s. No machine was replaced. The rows are in the order of the runs.

| Run | p50 ms | p99 ms | p99 of the median host | Epoch changes | Batch commit, mean ms |
|---|---|---|---|---|---|
| Probe | 26 | 80 | 55 | | |
| Defaults, with which the load had opened two queue partitions | 41 | 234 | 118 | 2 | 9.9 |
| One log, as in all later rows | 27 | 186 | 90 | 1 | 9.2 |
| Probe | 18.5 | 74 | 31 | | |
| The leader confirms and releases | 41 | 299 | 252 | 2 | 10.6 |
| `97845f1` | 52 | 166 | | 0 | 5.1 |
| Probe | 17 | 68 | 30 | | |
| Any majority, but relays always ask the leader too | 31 | 214 | 87 | 2 | 14.1 |
| Copies do not forward | 23 | 139 | 54 | 0 | 6.9 |
| Probe | 21 | 54 | 42 | | |
| As the third row | 26 | 168 | 58 | 0 | 7.6 |

All checks passed. It found three faults that one machine had not shown:

- **The handover from a slow leader oscillated.** Steal time follows load, so whoever leads loses more, and each move took two epochs.
  That confounds the rows with epoch changes, so they do not give the gain of any majority by itself.
- **The leader still sent 80% of all entries.** One stall of a follower marked every relay as late for seconds.
- **A load opened queue partitions, which then stayed** and cost 14 ms. They no longer open by themselves.

The p99 over all hosts was that of two hosts which lost 55% of their CPU: 307 and 432 ms, against 82 to 120 on the others. With the
relay on the host, a starved host delays its transactions at four steps instead of two, and the release's p99 was as good as ours.

## First look at the target

`19a9d8a9`, 1,000 nodes, 6,000,000 players, 20 s. The stores had 4 vCPUs instead of 8, since they had been 75% idle. Two log machines
and six hosts that had lost more than a fifth of their CPU in a trial were replaced by spares.

| Offered | Committed | p50; p99 ms | Wait for the sequencer; batch commit, ms | Log machines: computing, kernel, waiting |
|---|---|---|---|---|
| Probe, 180,000 | All | 20.5; 92 | | |
| 180,000 | 165,785 | 690; 10% failed | 94; 52 | 34%, 28%, 32% |
| 140,000 | All but 0.02% | 44; 170 on the median of the 32 hosts whose results were fetched | 2.9; 16 | 28%, 26%, 42% |

The log's machines were a third idle in the overload, so the limit was serial work, which the profiles named:

- The leader answered waiting probes on the goroutine that applies the log, behind the lock of the index of recent writes. A slow
  commit made more probes wait, which made commits slower.
- Each replica answered 14,000 to 18,000 probes per second, and a third of the rounds were repeated after a fixed timeout.
- One follower sent all streams to storage, 110 MB/s, and it also ran the sequencer's standby.
- Followers synced 205 to 350 times per second against the leader's 1,030, and had to ask for 4 to 8% of the blocks.

## The reference size

`1b96f970`, which fixes those faults, alternated with `97845f1`; 30 s each. The 33 machines were kept from the target's cluster below.
In its trials, 6 of the first 21 machines of 8 vCPUs and 8 of the first 26 hosts had lost more than a fifth of their CPU, and were left out.
The release had opened its queue partitions. All checks passed, and no run had an epoch change or a fallback lookup.

| | p50 ms | p99 ms | p99 of the median host | Failed of 1.8 million |
|---|---|---|---|---|
| New | 18.4, 16.8, 18.2 | **76, 117, 105** | 44, 39, 37 | 0, 0, 0 |
| Probe, right after each | 15.0, 15.5, 16.0 | 54, 66, 46 | 34, 30, 35 | |
| New against the probe (goal 1.25) | 1.23, 1.09, 1.14 | **1.42, 1.78, 2.31** | 1.31, 1.29, 1.06 | |
| `97845f1` | 33.6, 32.0, 39.4 | 122, 95, 115 | | 52, 113, 197 |

The first run by phase:

| Phase | Mean ms | p99 ms |
|---|---|---|
| Transaction (p50 instead of the mean) | 18.0 / 22.1 / 38.8 | 44 / 78 / 145 |
| Read, in the node | 8.2 / 11.0 / 18.3 | 25 / 45 / 94 |
| - barrier, with its pacing | 7.6 / 9.2 / 12.8 | 22 / 26 / 49 |
| - read of a copy, in parallel | 2.6 / 3.8 / 6.6 | 13 / 19 / 38 |
| Commit, in the node | 11.2 / 13.6 / 19.7 | 36 / 48 / 86 |
| - wait for the sequencer | 1.5 | 6 |
| - commit of a batch, until the leader knows | 5.4 | 16 |
| - - sync | 0.5 / 0.8 / 0.8 | 3 |

| Median machine | Computing | Kernel and tunnel | Disk | Withheld (last) | Waiting | Packets received per second | MB/s sent (last) |
|---|---|---|---|---|---|---|---|
| Log | 15% | 24% | 1% | 7% (11%) | 52% | 9,200 | 18 (33) |
| Store | 6% | 8% | 0% | 2% (25%) | 80% | 2,000 | 9 (15) |
| Host | 20% | 22% | 0% | 6% (33%) | 50% | 2,400 | 7 (7) |

The p50 is half of the release's, and 3.1 times the limit from the round trip. **The p99 over all hosts is missed, and is no better
than the release's.** It is the tail of two or three hosts that lost 23 to 45% of their CPU: the last had a p99 of 145, 430 and 207 ms.
A host needs 500 µs per transaction, of which half is kernel and tunnel, so one that keeps half of its 4 vCPUs is nearly saturated. The
probe has one process per host instead of 23, and suffers less.

## The target

`1b96f970`, 180,000 tx/s for 20 s, on the machines that the benchmark defines. Two log machines and five hosts were replaced. One run each,
in this order; all checks passed.

| Run | Committed per second | p50 ms | p99 ms | p99 of the median host | Failed |
|---|---|---|---|---|---|
| One log | 179,751 | 93 | 498 | 482 | 0.09% |
| Probe | | 30.5 | 300 | 291 | |
| `97845f1`, with its queue partitions | 179,837 | 70 | 369 | | 0.07% |
| **Four queue partitions** | 180,205 | **46** | **153** | **96** | 0.07% |
| Probe | | 18 | 71 | 61 | |
| One log, with two changes of leader | 157,358 | 157 | | | 12% |

The runs with one log had 2 and 0 fallback lookups, which are not explained.

| Phase, mean ms | One log, first run | Four partitions | `97845f1` |
|---|---|---|---|
| Read, in the node | 48 / 52 / 58 | 27 / 32 / 65 | |
| - barrier | 29 / 31 / 35 | **25** / 27 / 31 | |
| - - wait for the index of recent writes | 6.9 | **11.3** | |
| - read of a copy | 7.7 / 9.4 / 11.9 | 3.0 / 5.5 / 11.8 | |
| Commit, in the node | 78 / 82 / 86 | 22 / 25 / 46 | |
| - wait for the sequencer | 20.1 | 10.1 | 27.5 |
| - commit of a batch | 22.7 | 4.8 | 3.3 |

| Median machine: computing, kernel and tunnel, withheld, waiting | One log | Four partitions | `97845f1` |
|---|---|---|---|
| Log | 32, 24, 15, 35% | 16, 23, 6, 50% | 11, 20, 2, 60% |
| Store | 8, 10, 4, 74% | 9, 11, 7, 66% | 21, 23, 5, 38% |
| Host | 25, 20, 4, 44% | 27, 22, 3, 42% | |

**One log does not carry the target on these machines, so the queue partitions stay.** Its machines then have a third of their time
left, and the sequencer's serial stage was 62% busy, so any lost CPU forms a queue. The probe, which has one log too, had a p99 of 71 to
300 ms.

With partitions, the read is the longest phase. The index must fetch each batch's entries from the partitions before it can answer,
and the interval between probes is at its limit of 8 ms. The next step is to index the entries when the sequencer drains them, or to
let the partitions' replicas supply the recent writes.

Automatic partitions were restored after these runs. In one run of `6742092d` on the machines of the reference size, the load opened three of them, and
130,000 tx/s from 18 hosts then had a p50 of 37 ms and a p99 of 138 ms, with 0.03% failed. They have not opened under the load of
relays alone on separate machines, and the target has not run with default settings.

## Wrong guesses

- One log was 14 ms faster than three partitions at 60,000 tx/s, and the release had refused 40% at the target on half the machines.
  From that we removed the automatic partitions before one log had carried the target. On the full machines the release carried it,
  and beat one log. The removal lasted 47 minutes.
- Followers seemed to wait for missing blocks 63 and 88% of the time. That sum counts overlapping appends; 124 and 271 appends per second
  waited 5 and 3 ms each.
- A handover from the machine that loses most CPU was expected to help. Under load the leader is that machine, whichever it is.
- Letting copies forward their streams was the first step that the earlier table called for. It relieves the follower (56 against 87 MB/s),
  but in the only pair of runs the latency was no lower with it.

These runs took 215 core-hours.
