# Fewer controllers and time constants

## Problem

The limit for the core path is 20 controllers and 110 time constants. There were 23, and the count of [controllers.md](../docs/internals/controllers.md) gave 216 lines. Three of those were assignments, which the command now omits. Most of the constants were not mechanisms: each package had named its own retry delay, poll interval and timeout.

## Controllers

| Controller | Result | Cost |
|---|---|---|
| Timeout backoff | Deleted. A node keeps a link whose large frame is incomplete and has moved within 500 ms. | In simulated time, a node leaves a store that pauses within a large reply after 521 ms instead of 21. A reply of 6 MiB on a link with stalls of 100 ms is requested once; the test allowed three times. |
| Size of read groups | Deleted. A node's read limits its reply to 32 KiB, so 128 reads have at most 4 MiB. PostgreSQL now applies that limit before it copies the values. | A group has at most 128 reads of fewer than 7 keys, where it could have 512. Reads without a limit and outcome lookups no longer share a connection's group. CPU was not measured. |
| Isolation of reads | Deleted. A read of a shard whose copies all report a lag above 1 s leaves its group at once, like a cache miss. | During the first second of such a lag, groups wait. The controller also acted only after the first timeout. |
| Watch window | Kept, by calculation. | A fixed 128 KiB limits a watch to 3 MB/s at a round trip of 40 ms, and a fixed 16 MiB lets 32 stalled watches fill a node's budget. |
| Coalescing of streams | Kept. | It [gained](commit-path.md#each-change-by-itself) 4 ms at p50 on separate machines, and a fixed interval would add to the latency on one. |

The first guess was that isolation needed no replacement, because hits no longer wait for misses and at most 64 groups can be blocked. A server with a mock backend refuted it. It had 20 nodes with ordinary reads, and one whose reads fail after 1 s. The share of ordinary reads that took over 500 ms, in three runs of 8 s on an overloaded machine:

| Failing reads | With isolation | Without, and no replacement |
|---|---|---|
| About one per millisecond | 4.4, 4.8, 5.4% | 13.3, 13.3, 15.0% |
| One per 50 ms | 1.0, 1.2, 1.3% | 2.6, 2.8, 3.1% |

The replacement is in the router, which that mock lacks, so only a unit test shows it. A read that waits while some copy reports less lag, such as one for a silent last copy, delays its group until that copy is no longer live.

## Time constants

Package `timing` has 21 durations in place of about 120. This removes names and accidental differences, and few mechanisms: the polls are still polls. Most of them wait for reports, for Pebble or for free space, which have no signal, or run only in a shutdown.

Timeouts of failure detection and of leases keep their values. These changed:

| Duration | Before | After |
|---|---|---|
| Polls for memory, refused compactions, the drain and a safe stop | 1 to 10 ms | 2 ms |
| First redial, retries of streams and joins, first repeated outcome query | 1 or 5 ms | 4 ms |
| Retries of group changes, imports, snapshots, accepts, outcome queries and writes to a full disk | 50 to 250 ms | 200 ms |
| Redial of a peer, and of an incompatible one | 40 ms, 2 s | 50 ms, 1 s |
| Pings on Raft's links | 250 ms | 100 ms |
| Expiry of idle snapshots and of pins, copy of hot keys | 100 ms to 1 s | 250 ms |
| A node's wait for the next batch | 250 ms | 200 ms |
| Joins, usage requests, group changes, slots of a gate | 5 s | 4.9 s |
| Read of deadlines | 1 minute | 30 s |
| Resolution of the conflict window | 20 ms | 10 ms |
| Longest sample of read latency | 400 ms | 500 ms |
| Repeated log messages | 1 to 10 s | 10 s |

A change of one shared constant now reaches all its users. Where two values were close but one belongs to failure detection, both remain, such as the 150 ms of `localReadTimeout`.
