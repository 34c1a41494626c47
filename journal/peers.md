# Comparison with PostgreSQL and Valkey

## Problem

A comparison is worth only as much as the tuning of the other systems. `peers/` drives them with the
generator and transaction code of `seqkv bench`; this entry records the settings that were tried.

All runs: `trade`, 1,000,000 players, 16 client processes, 10 s per rate after 2 s of warm-up, one
search per row, PostgreSQL 18.6 and Valkey 9.1.0, a separate 32-core AMD EPYC VM. The steps are
shorter than the 60 s that a sustained rate calls for, so every figure is optimistic.

## Tuning

| Peer | Connections | I/O threads | Sustained tx/s | Highest committed tx/s |
|---|---|---|---|---|
| PostgreSQL | 32 | | 9,600 | 10,887 |
| PostgreSQL | 64 | | 2,330 (search ended early) | not reached |
| PostgreSQL | 128 | | 6,750 | 11,430 |
| Valkey | 128 | 6 | 6,920 | 10,230 |
| Valkey | 512 | 6 | 3,080 (search ended early) | not reached |
| Valkey | 512 | 1 | 4,380 (search ended early) | not reached |

The defaults are the best row of each, but these differences are mostly noise, for the reason below.

## What went wrong

The first search stopped after two failed rates in a row. Both peers had stalls of about 100 ms at
any rate, so PostgreSQL "sustained" 2,330 tx/s with a p50 of 2.3 ms, a quarter of its capacity. That
would have made seqkv's ratio four times too good. Two changes followed, and were measured only
together:

- The search rises until the system is saturated, and only then bisects.
- The loaded data is synced before the first rate, because its write-back was the suspected cause.

PostgreSQL then sustained every rate up to 10,600 tx/s. Valkey was not measured again: that run hit
its time limit first. Its figure is therefore the weaker of the two and may be too low.

Valkey's maximum latency was often 0.7 to 0.95 s at rates with a good p99. The likely cause is that the
last `WAITAOF` calls of a step wait for the replicas' once-a-second acknowledgement.

## Result at commit 9587ee7

| System | Sustained tx/s | Highest committed tx/s | p50 at 2,000 tx/s |
|---|---|---|---|
| seqkv | 102,000 | 117,262 | 3.76 ms |
| PostgreSQL | 10,600 | 11,375 | 2.02 ms |
| Valkey (from the tuning runs) | 6,920 | 10,230 | 3.85 ms (512 connections) |

seqkv and PostgreSQL are from one run. seqkv had 9.6 times PostgreSQL's rate, against a target of 20,
and was slower when idle. Above 102,000 tx/s it failed more than 1% of the transactions while its p50
was still under 30 ms.

![p99 against offered rate](peers/peers.svg)

Every step is in [peers/peers.tsv](peers/peers.tsv).

## Steps of 60 s

One run on an otherwise idle machine, with fixed rates and no search, gave [these steps](peers/third-release.tsv). seqkv sustained its
highest step, so 160,000 tx/s is a lower bound. PostgreSQL missed 6,000 and committed 3,734 of 8,000, but then 7,588 of 10,000.
The cause was not examined, and its 4,000 may be too low: in steps of 15 s it had sustained 6,580, and Valkey 5,510.
