# Soaks on separate machines

Three stores of 8 cores with default settings, 9 load machines of 4 cores, 400 nodes, `trade` at 30,000 tx/s with
1,000,000 players. The goal is an hour with no failure, and level latency, memory and compaction debt.

## One hour, commit `0cb59ed`

The cluster never stopped, and the answer check passed with its scan: 106,313,973 commits. A store's resident
memory stayed at 4.1 to 4.3 GB, level 0 had 3 to 5 sublevels in the samples, and no checkpoint stalled. **The goal
is missed:** 1,559,577 transactions were refused and 131,923 given up, 1.6% in all.

| Minutes | Median second's p50 | Its p99 | Failed |
|---|---|---|---|
| 0 to 6 | 24 to 28 ms | 43 to 53 ms | 0 |
| 6 to 28 | 28 ms to 1.9 s | 66 ms to failed | 1,639,831 |
| 28 to 50 | 47 to 81 ms | 94 to 203 ms | 51,556 |
| 50 to 60 | 30 to 34 ms | 59 to 72 ms | 113 |

The median went from 25 ms to 1.3 s within four seconds, in minute 7. From then until minute 22 one follower
reported 49 times that its storage was more than 1 s behind; the other two never did. The cause is not
established. A second cluster of 35 VMs ran other loads during most of that hour, and the VMs' own stolen time was
not recorded. If that follower's machine was slow, the product still has a fault here: nodes leave a store for its
round trip, and not for a storage that lags by less than a second.

## Half an hour, commit `7fff007`

The same VMs with new data directories; the second cluster ran only during the first six minutes. The step did not
recur. 53,997,551 transactions committed, none was refused, 53 were given up on conflicts, and the answer check
passed with its scan. p50 was 31 ms and p99 75 ms. Per three minutes, the median second's p50 was 28 to 33 ms, and
38 ms in the last three, which had 43 of the failures. Resident memory was 4.0 to 4.6 GB. Both the code and the
neighbours differ from the first run, so this does not show which of them mattered.

## 2,000,000 players, commit `630c42d`: cache misses starve compactions

Twice the players were meant to halve the most popular player's rate, and so remove the give-ups. That was a wrong
guess: the rows no longer fitted the default cache, 29% of keys missed it, and misses took half of each store's CPU.
Failures began in minute 10, and the run was stopped in minute 26.

| Store | CPU busy | Stolen | Level-0 sublevels, minute 1 to 21 | Compactions |
|---|---|---|---|---|
| 0, on a slower processor | 88% | 1 to 6% | 2, rising steadily to 23 | 11 MB/s, 0.19 cores |
| 1 | 72% | 0 to 1% | 3 to 5 | 44 MB/s |
| 2 | 70% | 30% from minute 17 | 3 to 4 | 48 MB/s |

Store 0 had about 1,300 goroutines in Pebble, most of them waiting for the block cache's locks. The scheduler gave a
compaction the share of one of them. Each new sublevel made a miss dearer (1,900 µs of CPU per 8 keys against 320 on
store 1), so the store could not recover, which breaks invariant 11. Its pings were normal and its storage did not
lag, so its nodes stayed. This may also be what happened to the follower in the first run.

The engine now admits four clients' misses per CPU, and one per two CPUs from 12 sublevels (`engine/misses.go`). The
sequencer's reads are exempt. Store 0 was restarted with that change under the same load: it had 11 sublevels after a
minute and 10 for the next three, at 87% CPU. The restart also ended its backlog of reads, so only the level figure
afterwards is the change's. The cluster still refused work, because two stores had no CPU left for this many misses.

## Two runs of an hour, commit `1895612`

Two clusters of three stores at the same time, 1,000,000 players, `--soak`, with 6 and 10 load machines. The figures of
each 10 minutes are those of the median second.

| Minutes | 30,000 tx/s: p50, p99 in ms | Failed | 60,000 tx/s: p50, p99 in ms | Failed |
|---|---|---|---|---|
| 0 to 10 | 28, 57 | 8 | 72, 228 | 42,357 |
| 10 to 20 | 27, 52 | 2 | 71, 267 | 48,387 |
| 20 to 30 | 27, 54 | 0 | 67, 191 | 43,183 |
| 30 to 40 | 28, 73 | 7 | 55, 150 | 19,427 |
| 40 to 50 | 29, 58 | 43 | 60, 164 | 41,043 |
| 50 to 60 | 36, 79 | 176 | 58, 166 | 24,212 |

At 30,000 tx/s every failure is a trade that conflicted for 2 s. The most popular player has one every 33 ms, and a
read and a commit took 31 ms, so its queue grows whenever the VMs slow down. Why the last 10 minutes were slower is not
known; the run at twice the rate did not slow down. Compaction debt rose by about half over the hour in both runs,
while the directories grew to 6 and 12 GB and level 0 stayed at 4 to 5 sublevels. An hour does not show where it ends.

`seqkv bench merge` refused both runs: the parts had read first versions up to 312 apart. Each part's soak client had
begun to commit before `--start-at`. With every part's first version set to the lowest, in copies of the files, the
whole check passed: commits equal versions, each version was reported once, and the scan's sums hold. The soak client
now waits for the start. That fix has not run on several machines.

A run on one machine was stopped after 7 minutes, because a build had raised the load average to 880. No hour has run
on a quiet machine.
