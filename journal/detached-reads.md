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

SERIAL_TABLE

## Results

RESULTS

## What remains

- An entry of 8 KiB or more still holds its batch for up to 50 ms, because the size of the values behind its keys needs [its own limits](bugs/conditions-on-large-values.md). So does a batch while expiry is behind, for the whole prefetch.
- The keys of a batch share requests, so a key of an unavailable shard also delays the other waiting entries of that batch.
- Beyond 4,096 waiting entries, batches wait again. That is the only backpressure against more misses than the disks can serve.
