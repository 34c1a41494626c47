# Entries go to all log replicas

## Problem

At `97845f1` the log's leader sent every byte of every entry to each follower. On separate machines at 60,000 tx/s it sent
110 MB/s and a follower 37 ([table](where-the-time-goes-97845f1.md)). A program that sends only a layout's packets had a
p50 of 30 ms there with relays on the hosts, and 24 ms when those also sent their entries to the followers.

## Design

The relay sends each block to all replicas, and the leader's append has a reference. All of it is between the replica's
links and Raft: a missing block is a delayed or lost append, so Raft's proofs and the log files are untouched.

| Question | Choice | Why not the other |
|---|---|---|
| What is hashed | SHA-256 of all but the first 16 bytes, which travel in the reference | The leader stamps the header with cluster time, so a hash of the whole record matches no copy. A relay has a node's rights, so XXH3 would let it give two replicas different entries. The follower computes the cache's key itself, which is the verification. |
| How long a follower waits before it asks | Not at all; it takes the copy that arrives first | The replica's clock has ticks of 10 ms. A block has one hop and its reference two, so a miss is rare: 0.1 to 0.3% with relays, and 1 to 2% among three stores on one machine. |
| How it asks | A fetch of the missing entries | A rejection of the append needs no new message, but puts Raft into its probing state, and resends everything in flight. It remains the repair for a lost fetch. |
| Who notices a slow link | The follower scores each relay by its misses, and the leader sends a late relay's bytes with the reference | With a penalty in the leader, each test for the end of the fault would cost a fetch. One relay with a slow link to each follower, or two with one each, would delay all commits. |
| Who gets copies | Every follower that the leader's last answer did not name | See below. |
| Which blocks | Those of 2 KiB or more | A copy is one more packet for each follower. Below a few entries, that costs more than the leader's bytes. The threshold itself was not varied. |

## What was wrong at first

- **References were found by the address of the entry's bytes.** The Raft library clones each proposal, so none was ever found, and
  all 200 seeds of the simulation passed without using one. The test now requires that followers have waited for blocks.
- **A relay sent its copies whatever became of them.** A follower that catches up, or whose relays are late, gets the bytes from the
  leader, and so got them twice. On a link that is more than half used it would have stayed behind for good. That was
  found by reading, not in a run. The leader's answer now names such followers, and the relay skips them for 1 s.

The simulation of the log has three planted bugs for this: a digest that omits a byte, a block that changes after it was hashed,
and an append that is handled without its block. The first seeds find each.

## Alone

One quiet machine of 32 vCPUs, three alternated runs of 5 or 6 s, with the former [window of three blocks](commit-pacing.md).

```sh
seqkv bench --stores 6 --dedicated-log --nodes 96 --relays 8 --rate 40000 --node-delay 1ms --store-delay 1ms --players 600000
```

| | Without | With |
|---|---|---|
| Bytes of entries that the leader sends per transaction | 1,040, 1,046, 1,047 | 41, 40, 39 |
| All that the leader sends, MB/s | 64, 64, 64 | 24, 24, 24 |
| Packets that the leader receives per second | 10,601, 10,566, 10,291 | 10,590, 10,588, 10,516 |
| Packets per transaction, whole machine | 2.2, 2.1, 2.1 | 2.4, 2.4, 2.4 |
| CPU µs per transaction: leader; all stores; relays | 46, 47, 48; 140, 141, 145; 149, 150, 155 | 47, 47, 46; 145, 146, 144; 152, 152, 152 |
| p50; p99 ms | 20.0, 19.6, 21.0; 36, 35, 38 | 19.9, 19.9, 19.9; 39, 36, 36 |

Three stores, `--nodes 400 --rate 60000 --players 600000`, where the leader's own process has a third of the entries:

| | Without | With |
|---|---|---|
| Bytes of entries that the leader sends per transaction | 1,033, 1,029, 1,031 | 507, 439, 376 |
| CPU µs per transaction in the stores | 190, 188, 190 | 192, 190, 183 |
| p50; p99 ms | 7.4, 6.0, 6.8; 78, 17, 18 | 9.0, 6.1, 7.9; 29, 16, 24 |

So it removes 62% of the leader's traffic, and gains neither CPU nor latency on one machine, where bytes are nearly free. The p50 of three stores was
higher in each pair, by less than the spread of the runs.

## On separate machines

One run at 60,000 tx/s with 18 relays, together with other changes. The leader sent 65 MB/s, streams to storage included, where `97845f1` had
110 on other machines. References replaced 83% of the bytes of entries, and the followers fetched 0.3 and 0.6% of the blocks. What it gains in
latency there was not measured alone.

## The references were mostly unused

With `76f7d6f6` on separate machines at 60,000 tx/s, the leader replaced only 21% of the bytes by references, and four relays sent 18 to 30% of their possible copies. The followers had missed 4% of the blocks. On one machine under overload, the leader sent 1,200 bytes per transaction, which is every entry twice.

Two rules combined. A follower that has been off the CPU for a few milliseconds handles the leader's appends before the blocks that wait in its other sockets, so it missed three in a row of every relay at once. And a late relay is told to skip that follower for 1 s, so it sent only the two or three blocks of one round trip per second, of the 12 to 24 hits that ended its lateness.

| Change | Why not otherwise |
|---|---|
| The misses of one tick count once, and a hit of a late relay counts as much as a miss | Counting only a miss that the fetch wins would leave a relay whose link is slower by less than a round trip undetected, and it would delay every commit. Not skipping a follower for lateness would send it each byte twice while its link is the problem. |
| The leader keeps a reference for 1.5 s instead of 0.1 to 0.2, and an append that waits for the follower's window counts as referenced | The window of 8 MiB is 100 ms at the target's rate, and the slowest follower on separate machines had a p99 sync of 104 ms. Each such sync would have moved it to whole entries for a second. This one was found by reading, and only the simulation of the log shows it. |

At 140,000 tx/s the leader then still sent 22% of the bytes, and the followers missed 4 and 8% of the blocks, so a relay now skips a follower for 200 ms instead of 1 s. A miss holds all later appends of that follower. On one saturated machine that took 0.35 ms on average, and `seqkv_log_block_wait_seconds` now measures it.

At 180,000 tx/s after that, references replaced 94% of the bytes. The followers missed 2.4 and 4.7% of the blocks, and held 124 and 271 appends per second for 5.1 and 3.2 ms on average. The waits of consecutive appends overlap, so their sum is no share of the time.

With the first change alone, on four cores of a busy machine (6 stores, one relay, 10,000 tx/s, one run each), the leader sent 311 bytes per transaction instead of 1,110. A follower that is further behind, or whose link from the relays has a backlog, still costs the leader the bytes of all entries once. Throttling that would keep the group without a spare voter for longer.
