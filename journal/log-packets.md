# The packets of the log's machines

All runs are model-run, on 2027-01-10. [Replication](../docs/internals/replication.md#one-write-per-relay-and-round) has the rules.

## Problem

With 32 relays and 200 stores on separate machines, each replica of the log received and sent 21,000 packets per second, and its tunnel
queued them ([2 TB](two-terabytes.md)). The replicas limited the probes of all relays to 6,000 per second, but nothing limited the blocks. Each
block causes a reply, a frame of verdicts and two reports of its commit, and TCP acknowledges each of those that has no answer.

## Counting

A raw socket in the benchmark's own network namespace counted the TCP segments of each replica for one second, by the frame types in them. A segment
without data was assigned to its connection. Four busy cores cannot keep 32 relays busy, so these builds had 6 relays and a budget of 1,125
probes per second, which gives the same interval of 5.3 ms, and sent blocks of any size to the followers. One run each, per second:

```sh
seqkv bench --stores 6 --dedicated-log --relays 6 --nodes 6 --rate 3000 --node-delay 1ms --store-delay 1ms --players 100000
```

| A follower | `2f9823d2` | Shared write |
|---|---|---|
| Receives probes alone; blocks alone; both | 1,125; 1,448; 0 | 503; 265; 625 |
| - acknowledgements of its replies; of its reports of commits | 353; 470 | 267; 343 |
| - Raft and reports | 1,101 | 1,048 |
| - **all** | **5,316** | **4,000** |
| Sends replies to probes; reports of commits | 1,118; 913 | 1,073; 651 |
| - acknowledgements of blocks | 955 | At most 206 |
| - announcements | 217 | 212 |
| - **all** | **4,740** | **3,575** |
| The leader receives; sends | 4,962; 6,320 | 3,981; 5,266 |

A relay had only three transactions per interval here, in bursts, so 30% of the blocks found no round.

Linux delays an acknowledgement only on a connection that has recently answered within 40 ms, and then only until the second small
segment is read. So a connection with data in one direction pays one acknowledgement per segment, and one with an occasional answer half of that. Only
strict alternation pays none. That is from knowledge of the kernel and agrees with the counts; no socket option was tried.

## Options

| Option | Verdict |
|---|---|
| **The block leaves with the probe, on the link of blocks** | Chosen. It removes the block's packet and its acknowledgement, and puts blocks under the budget of probes. It needs no change of the protocol. |
| The block on the link of probes | Batches and reports use that link too, and the detection of a path that drops large packets needs the two apart. |
| **The leader's reply to such a block waits for the next reply to a probe** | Chosen. Two replies to one write would be acknowledged by themselves. |
| The replicas count blocks as well | Not built. The leader sees all blocks, and a follower only those of 2 KiB or more, so their controllers would diverge. A relay without any read round for 0.5 s therefore stays outside the budget. |
| The report of a commit waits for the reply to the next probe | Not built. By the counts it takes a follower from 3.5 to 2 packets per relay and interval, and adds half an interval to each commit. A longer interval buys nearly the same for the same delay. |
| Only one follower reports to a relay | Not built. A verdict would then depend on one given machine. |
| **A follower without the standby announces itself every 500 ms instead of every 50** | Chosen. An announcement takes three packets, and nothing waits for that follower's. It is the one that serves the streams to storage. |
| Rounds of 100 ms for the streams of 200 stores | Not built. They are 4,000 packets per second each way on one follower, and this would halve them. But the timeouts of streams, of the index and of admission all follow the round. |
| One connection for the reports in both directions | Not built. At 250 ms it takes three packets instead of four. |

## 32 relays on one quiet machine

32 vCPUs, `7fa66293` alternated with both chosen changes, three runs each. The flags are those above, with `--stores 9 --relays 32 --nodes 64 --rate 40000
--players 400000`. **Both were overloaded,** so the latencies compare nothing, and repeated probes inflate the counts.

| Per second | Before | After |
|---|---|---|
| The followers receive | 14,300 to 16,600 | 11,700 to 12,800 |
| They send | 14,400 to 18,100 | 11,500 to 12,800 |
| The leader receives | 18,500, 15,500, 16,700 | 12,300, 12,800, 13,700 |
| It sends | 21,400, 17,900, 18,700 | 13,600, 13,900, 15,900 |
| p50; p99 ms | 776, 116, 133; failed, 714, 963 | 170, 145, 127; 1,509, 1,210, 1,136 |
| With `--stores 6 --relays 4 --nodes 16 --rate 10000`, which shares no write: p50; p99 ms | 10.9, 11.0, 10.9; 17.3, 19.0, 16.9 | 11.1, 11.1, 11.1; 18.0, 17.4, 18.8 |

## Idle stores

`scripts/bench-store-count.sh 200` in the same runs, from the 5th to the 20th second. Packets per second and store, with their acknowledgements:

| | Before | After |
|---|---|---|
| Reports | 57 | 57 |
| Heartbeats of the streams to storage, every 80 ms and then every 160 | 23 | 12 to 14 |
| Announcements | 4.6 | 3.8 |
| Others | 5 | 5 |
| TCP's keepalives | 9 | 0, with a period of one minute that was not kept |
| All | 99, 99, 99 | 78, 78, 79 |

The earlier figure of 113 was from a window of 6 s. All idle connections were opened together, so their keepalives come in one burst every 15 s, which that window
contained. The longer period would save 7 packets. The goal does not need it, and a connection to a machine that has lost power would stay open four times as
long as the simulation assumes. With the keepalives of 15 s the sum is about 88, which is calculated and not measured.

## 48 stores against 6

**Not cut.** A profile of all 48 stores at 1,500 tx/s, on four cores of a busy machine, has no function of this project that is worth replacing:

| Stores | Share of the CPU | Within that: socket calls | Go's scheduler | Monitor |
|---|---|---|---|---|
| The 3 with the log | 33% | 22% | 5% | 7% |
| The next 21, which take nodes | 49% | 17% | 22% | 8% |
| The last 24 | 18% | 10% | 19% | 9% |

Each of 24 relays has too few transactions to share a packet or a wake-up, and only 3 of them have a replica of the log at hand, against 3 of 6. Below a
round trip of 0.5 ms nothing paces them, so the shared write does not apply. Pacing them to the budget would save at most a quarter of the probes at 8,000 tx/s.

A host's four packets per transaction to 200 stores are [unchanged](partitions-at-the-target.md#the-cpu-of-a-host) too.

## Wrong guesses

- **A flag for the waiting round would suffice.** The timers of the block and of the round expire together, so the block's could fire between the end of that wait and the
  write of the probe. A block now also waits while the round is being written, and for one interval after a round that had to wait. The counts on four busy cores
  were too noisy to show the gain of either.
- **The digests cost packets.** They travel in the reports, and cost only bytes.

## On separate machines

The shared write saves packets and delays blocks. One machine was overloaded with that many relays, and [2 TB](two-terabytes-again.md) ran only with it. Does it lower the latency
where packets are expensive? The smallest cluster for that has the three log machines, 12 stores and 24 hosts, whose relays alternate.

Model-run on 2027-01-10 at `708d2d40`, with 400 nodes, 1,000,000 players and 60,000 tx/s. The figures are for the last 17 s of 22, in the order of the runs, of which the first had cold stores. The median host lost 1 to 2% of its CPU.

| | Without | With the shared write |
|---|---|---|
| p50, ms | 32.3, 22.5, 20.2 | 19.3, 18.2, 18.3 |
| p99, ms | 112, 63, 42 | 51, 37, 42 |
| Blocks per second | 6,000, 9,700, 11,800 | 5,300, 5,600, 5,500 |
| Commit in the median host's nodes, mean ms | 29.8, 14.9, 12.6 | 11.6, 11.2, 11.1 |

**It stays.** The p50 is 2 to 4 ms lower, and the ranges of p99 touch. All checks passed, without the scan. The cluster took 14 core-hours.
