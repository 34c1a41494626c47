# An entry waits for its reads by itself

## Problem

Batches resolve in order, and each first read the keys of its conditions, adds, scripts and idempotency keys. So one key on disk delayed every later commit.
At 3,000 payments per second to offline players, other trades had four times their p99. On separate machines even a key in a store's memory costs all of them a round trip.
Twelve conditions per transaction also limited the serial stage to 49,000 tx/s.

## Who keeps the waiting entry

| Option | Assessment |
|---|---|
| The sequencer, and a later batch refers to the earlier queue position | Not built. Storage, the standby, the archive and the index of recent writes all join a batch with one span of the queue, and the log could not be truncated at the cursor. It would save the resend. |
| The sequencer enqueues it again | Impossible. It has only the digests of long values. |
| The node reads the operands before it enqueues | Not built. It costs every such transaction a round trip, also on a hot counter that is in the sequencer's window. |
| **The node, which resends on request** | Built. Reservations and scripts already defer like this, every release's nodes understand it, and no format changes. The price is one more trip through the log. |

A resend is an ordinary entry, so no check can be skipped. It only finds its operands loaded, each with the version of its read, and the window supplies the later writes.

An outcome is different, because "no outcome" has no version. It stays true only if no entry with that ID runs during the read, which is why those wait together.
A review of the first draft found a second way to get it wrong. An entry that was deferred because its batch had repeated too many outcomes looked like one whose outcome was unknown.

The request to resend waits until the batch that skipped the entry is durable. Otherwise a successor could decide both copies, and the node would take a refusal of one for the fate of both.

## How long a batch waits

Deferring every miss would send each entry of `conditions` twice, with nobody to protect. So a batch waits until the others have lost as much time as the resends would cost.
The resends of a batch count as one of those others. If each counted, one slow moment would fill the batches with them, and they would justify further deferrals.
At first they did not count at all, and the simulation found a resend that waited 100 ms for the read of a later entry.

The first version skipped that wait only if reads usually took twice as long. Most payments were then deferred after 0.5 ms or more anyway, and the trades beside them had a median of 3.2 to 3.5 ms, against 2.4 to 2.7 alone.

Each outstanding read of outcomes first counted for its limit of 8 MiB. After a failover nearly every batch has one, so the fifth waited, and the simulation showed a stall for each slow read. It now counts for 256 KiB until one has had more.

## Conditions in the serial stage

I expected to move the search of the window to another thread. A profile showed a simpler cause: each condition missed in the window and in the cache, whose chains were long, and was then read from the store
and put into the cache, where it evicted another. But an entry with one missing condition pays the round trip anyway. So the store now looks up its further conditions, and only the first is cached.
A hot set of keys still enters the cache, one key per transaction. The hashes moved to the decoder.

`BenchmarkResolve/conditions`, in thousands of transactions per second of the serial stage, alternated on a busy machine: 105, 112 and 115 before, and 306, 288 and 359 after.
The store answers that each key is absent, and its time is not counted. The 49,000 above were a whole cluster's, so they are not comparable.

## Results

One quiet VM with 32 cores and three stores. `scripts/bench-hard-traffic.sh seqkv online offline conditions`, alternated, in ms. `offline` adds 3,000 payments per second among 950,000 players to
10,000 trades. Each store has 512 MiB for 1.2 GB of rows. That is milder than the case above, which had three times the players.

| Code | Trades: p50; p99 | Payments: p50; p99 | `conditions` at 60,000 tx/s: p50; p99 |
|---|---|---|---|
| No payments, `0f200b56` | 2.4, 2.5, 2.7; 5.0, 6.2, 4.6 | | |
| `1f26e116` | 3.8, 4.1, 3.9; 8.5, 7.7, 9.4 | 3.3, 3.6, 3.4; 8.1, 6.5, 8.1 | 4.3, 4.1, 4.3; 13.6, 36.9, 20.3 |
| `0f200b56`, with the first version of the wait | 3.2, 3.3, 3.5; 5.9, 7.5, 6.9 | 4.6, 4.9, 5.5; 8.2, 15.1, 9.9 | 3.4, 3.7, 3.6; 14.8, 7.3, 8.9 |
| No payments, `944be077`, on another VM of that kind | 2.3; 3.9 | | |
| `944be077` | 3.1, 3.0, 3.0; 5.4, 5.5, 5.1 | 2.8, 2.7, 2.6; 7.2, 7.1, 6.7 | |

The trades thus have 1.2 to 1.5 times their p99, and the goal of 1.25 is missed. In the last row, which also has faster reads of cold keys, the typical payment is as fast as one without a resend. So presumably most reads finish within the wait of their batch, and the trades pay that.
The 30% more commits cost something too, and were not measured apart. In the third row the payments paid 1.3 to 2.1 ms for their resend. On PostgreSQL, one run each at 1,000 tx/s on three busy cores showed no gain: a read took 0.8 ms of a transaction's 20.

## What remains

- An entry of 8 KiB or more still holds its batch for up to 50 ms, because the size of the values behind its keys needs [its own limits](bugs/conditions-on-large-values.md). So does a batch while expiry is behind, for the whole prefetch.
- The keys of a batch share requests, so a key of an unavailable shard also delays the other waiting entries of that batch.
- Beyond 4,096 waiting entries, batches wait again. That is the only backpressure against more misses than the disks can serve.
