# 2 TB with a faster index

## Questions

[The first run](two-terabytes.md) missed its rows at 60,000 and 180,000 tx/s, had no valid run in memory to compare with, and stalled for a second at each change of leader.
Since then [the index of recent writes](stalls-with-many-stores.md), the streams' sources, the entries that the log receives and its packets have changed. On 50 stores that was enough
for 172,000 tx/s. The stall did not show on 50 stores, and the rows name 200 stores with 2 TB. So, at that size:

1. How much of 180,000 tx/s commits, and where does the time go?
2. What is the p99 of 10 minutes at 60,000 tx/s with logins, against the same machines without any?
3. How long are the stalls of a lost store, of restarts, and of a killed or paused leader?

## Method

Model-run on 2027-01-10, once each, at `d768a87e` with the [temporary tracing](stalls-with-many-stores.md#questions). The layout is that of the first run: 191 stores of 2 vCPUs, 9 of 8, and
three log machines of 8, which were the fastest of 12 in a trial. The hosts had 8 vCPUs: 24 at 180,000 tx/s, and 17 of them at 60,000. Three values are the median machine, the one at 90% and the last.
**The machines were starved more than in the first run:** over the 10 minutes, those of the log lost 22% of their CPU on average, the hosts 19 / 43 / 63%, and the small stores 14 / 28 / 53%.

The load took **371 s**, with parts ending after 205 / 269 / 371 s. One copy missed a range, and imported it in 20 s. The last run's check read all 7,990,000 players that had been online in any run, and passed.

## 60,000 tx/s

| Row | Seconds | p50 ms | p99 ms | p99 of the worst 10 s | The median host's p99 in its median second | Refused | First run: p50; p99; refused |
|---|---|---|---|---|---|---|---|
| No logins, so all rows in use are in memory | 45 | 39 | 210 | 237 | 93 | 0 | |
| 2,000 logins per second | 600 | 36 | **428** | 1,212 | 88 | **397** of 36 million | 44; 1,300; 231,666 |
| One store is destroyed, and 20 restart | 175 | 27 | 453 | **1,139** | 50 | 0 | 48; 266; 0 |

So p99 is **2.0 times** that in memory, and misses the goal of 1.25. The median host shows no difference, and the rows differ most in how long they ran and how starved the machines were. 8,288 transactions
of the 10 minutes still conflicted after 2 s. The lost store's copies were rebuilt after 145 s. No role and no shard moved in the 10 minutes.

| Phase, over the 10 minutes | Mean ms | | Machine, in cores | The process | Idle | Withheld |
|---|---|---|---|---|---|---|
| Read, in the relay | 25 | | Log, of 8 | 1.7 | 3.3 | 1.8 |
| - barrier, with its pacing | 20 | | Store, of 2 | 0.2 | 1.2 | 0.3 |
| - wait for the index | 2 | | Host, of 8, with the relay as the process | 0.8 | 3.7 | 1.7 |
| - read of a copy, in parallel | 10 | | | | | |
| Enqueue, until its reply | 28 | | | | | |
| Wait for the sequencer | 2 | | | | | |
| Commit of a batch | 11 | | | | | |

The limit is 5.8 ms. The stores made about 2.4 table reads per login, and 0.2% of the reads were repeated. **What stands in the way is the CPU that the machines lose.** A batch took 7 ms to commit in the minute in which the leader
lost 14%, and 18 ms in that in which it lost 41%; the median host's p50 followed, from 24 to 54 ms. The p99 over all is that of the last hosts: the one that lost 63% had a p50 of 208 ms. On
[machines that lost 1%](log-packets.md#on-separate-machines), with 12 stores, the same rate had a p99 of 37 to 51 ms.

## Faults of the log

These are the longest first attempts of the hosts, in ms.

| Event | Now | Refused; errors | First run |
|---|---|---|---|
| None, in the 14 s before | 272 / 747 / 1,083 | | 339 / 430 / 489 |
| Restart of the first follower | 293 / 1,372 / 2,513 | 9,693 in all three restarts | |
| Restart of the second | **1,312** / 2,962 / 3,070 | | |
| Restart of the leader | **281** / 1,637 / 2,926 | | 1,089 / 1,580 / 2,087 |
| Killed leader | **1,355** / 2,443 / 3,231 | 5,939 | 1,186 / 1,302 / 3,118 |
| Killed leader again, 20 s later | **5,559** / 5,938 / 6,061 | 42,593; 9,280 | 1,482 / 1,692 / 2,424 |
| Paused leader | **687** / 1,349 / 2,269 | 678 | 1,116 / 1,335 / 2,443 |

The second stall after a planned handover is gone: the index waited at most 7 ms, and the relays' reads took at most 46 ms on average. The three long ones have other causes:

- **The second follower.** While it was away, the only other follower lost half of its CPU and served all streams. Every commit needed that machine.
- **The first kill.** The standby took the lease, but the other follower had won the election, so the lease moved again 0.6 s later. Commits in between took 114 to 228 ms, and the second
  holder read the outcomes of 7,900 resent entries, probably because they were older than its ID filter. An election that prefers the standby's store would avoid both.
- **The second kill was a double fault.** The first victim needed 16 s from its start until it followed the leader, and was 20 s behind when that was killed 1.5 s later. A new leader was elected at once,
  but had no majority for 4 s.

## 180,000 tx/s

With four queue partitions, for 70 s, **132,000 tx/s committed** and 26% were refused, against 110,000 and 37% in the first run and 172,000 on 50 stores. The p50 of the last 35 s was 578 ms.

| Last 35 s | Mean ms |
|---|---|
| Barrier | 36 |
| - wait for the index | 22 |
| Read of a copy | 63; 6% of them are repeated, and wait for storage |
| Enqueue | 20 |
| Wait for the sequencer | 40 |
| Commit of a batch | 14 |
| Lag of the slowest shard, which limited admission | 120 to 1,369 |

In the first 30 s the sequencer limited the rate, on a machine that lost 22 to 35% of its CPU. After that, **the streams to storage stood in the way.** One follower sends them all. It sent 100 to 116 MB/s, about the limit of
its tunnel, while it lost 13 to 33% of its CPU, and it had most of the index's misses. Forwarders timed out, so their stores asked the log too. When the streams moved to the other follower, that sent 160 MB/s for 10 s.
The next step is to divide the streams between both followers. It costs a second split of each round, and was not built.

## Wrong guesses

- **50 stores predict 200.** The bytes per transaction are the same, but some of 200 stores are always starved, and the slowest shard limits admission.
- **Hosts of 8 vCPUs have enough reserve.** Their latency follows the withheld CPU although half of their time is idle.
- **20 s between two kills suffice.** The first run had 25 s, and its victim was back after 12.

The cluster took 318 core-hours.
