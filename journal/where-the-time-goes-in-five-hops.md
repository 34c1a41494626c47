# Where the time goes in five hops

## Questions

[With relays](where-the-time-goes-with-relays.md), everything waited for the log's machines. Since then any majority confirms reads
and releases verdicts, the copies of a shard pass its stream on, and a throttled leader hands over. Those changes act on the cost of
packets and on unequal machines, which one machine does not have.

1. At the brief's size, what does each change gain by itself, and how far are p50 and p99 from `97845f1` and from the probe? That
   takes 3 log machines and 12 stores of 8 vCPUs, and 18 hosts of 4.
2. Does one log carry 180,000 tx/s from 1,000 nodes, and if not, which machine and resource stop it? The answer decides whether the
   queue partitions can go. That takes 24 stores and 36 hosts.

## Method

Model-run on 2027-01-10, with `trade`, `--dedicated-log`, one relay per host, a warm-up of 10 s, and a new cluster for each run. The
players were loaded through the log, so they are in the caches. `seqkv bench observe` ran beside each store. The probe sends only the
packets and syncs of this layout, and ran between the runs. Three values are the median machine, the one at 90% and the last.

The limit from the round trip of 2 ms is 5.8 ms. The practical limit is the probe, because the network is a tunnel in user space whose
delay grows with a machine's packet rate, and because the machines' hosts withhold up to 60% of their CPU.

## First look at the brief's size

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
