# Bounded work per batch

## Problem

One request of 41 KB stopped all commits, also after a restart: 1,000 range deletes or range reads over 1 MB while 100,000 keys expired. Expiry was behind, so the batch scanned each range with its values, outlasted the lease, and each successor did the same. `TestManyRangesDuringExpiryBacklogKeepTheEpoch` reproduces it on three stores. On PostgreSQL the same gigabyte of scans finished within the lease on a 32-core VM. `seqkv status --check` passed throughout, because a sequencer existed.

The earlier remedy for slow prefetches, batches of one entry after a holder that committed nothing ([large outcomes](large-outcomes.md)), cannot help when one entry is the cause. It is deleted.

## Audit

The figures are upper bounds from the limits of the API, for one batch.

| Work | Before | Now |
|---|---|---|
| Scans while expiry is behind | 1,024 scans of 4 MiB, all held until the last one ends | Rounds of 64 that share 16 MiB. A scan always returns one row, so a round can add 16 MiB. |
| Summaries for conditions, adds and expiry checks | 10,000 values of 256 KiB per entry, in requests that each hash 1 GiB | 256 keys per request, 16 at a time, and none starts after the timeout |
| Full values of idempotency keys | 16 MiB per round, 32 rounds | The same, within the timeout |
| Outcomes of resent IDs | 2,048 of 4 MiB, merged in the sequencer. A PostgreSQL gateway fetched them all before it refused. | 8 MiB and the part that crosses it. PostgreSQL adds the sizes first and sends at most 32 MiB. |
| Verdicts that repeat an outcome | 2,048 copies of 4 MiB | 8 MiB |
| Range reads without a prefix index | A sort of the whole window, 13 million writes, and 10,000 searches in each of its 200 runs per entry | 4 million steps, and 2,048 per entry |
| Keys against range deletes | Each of 60,000 keys in 200 runs | The window has at most 262,144 range deletes, which is 4 runs |
| Reservations | Each loser against 256 footprints of 1,024 writes | Indexed, with 256 steps per search ([serial stage](serial-stage.md)) |
| Entries that waited 4 s | Prefetched, then aborted | Aborted without a read |
| Deadlines | 8,192 per page, and no batch waits for them | Unchanged |
| Replay and rewind | Linear in the entries of 8 MiB per partition, and ended after 200 ms in a takeover | Unchanged |

## Options for reads

| Option | Why not, or why |
|---|---|
| Refuse such a transaction at the node | It is valid, and cheap unless expiry is behind or its values are large. The node knows neither. |
| Scans without values | The store still reads the values from disk, and a store of the previous release would send them. |
| The store refuses to summarize more than some bytes | A transaction with conditions on many large values commits today and would then never commit. A scan over millions of tombstones returns no byte and takes long too. |
| Limit the bytes of each scan to an equal share | One row of 256 KiB always fits, which leaves 256 MiB per batch. |
| **Byte limits where the result shows the size, and one timeout for the rest** | The holder decides every batch within its lease, whatever the cause. |

At first the timeout aborted every entry with a missing key. A stall of all links for 1 s then aborted ordinary transactions, and the history checker's rule `justified` failed. Loosening that rule was wrong, and was reverted.

| At the timeout | Why not, or why |
|---|---|
| Keep the batch waiting for up to 4 s | That exceeds the lease, and entries that need no read wait too. |
| Defer every entry | A resend has a new enqueue time, so an entry whose reads never finish would delay all others for as long as its caller resends. |
| Defer until the ID is 4 s old | The caller dates the ID, and may send it much later. |
| **Defer until 4 s after the first enqueue, and abort at once above 256 missing reads** | A stall only costs time. An entry of few but slow reads has at most five attempts with the default lease. The standby notes the enqueue times of skipped entries, so a handoff does not restart the 4 s. |

An entry whose earlier outcome is unknown cannot be aborted, because its ID may have committed. It is always deferred.

At first its node resent it at once, and each batch that had it waited for the timeout again. With the outcome's shard down, one
such entry delayed all commits by 1 s without end, and the resent IDs in its batch with it.

| For an unreadable outcome | Why not, or why |
|---|---|
| Defer at the first failure | Not built alone. The node would resend in a tight loop, a read that hangs would still cost the timeout each time, and the other IDs of the request would fail with it. |
| Read each ID separately in the batch | Not built. That is up to 2,048 requests, and the batch still waits for one that hangs. |
| **Defer at the first failure, and probe each ID outside the batches** | The node is asked to resend once the probe succeeds. Until then its own resends are deferred without a read. In `TestUnreadableOutcomeDelaysOnlyItsOwnEntry`, the other entries commit within 50 ms of simulated time. |

A probe's result decides nothing, so it needs no order with the batches. Each probe also has a read that needs no shard. If
that fails too, it counts towards the handover below; otherwise a lost shard would move the lease back and forth.

With the timeout, a holder whose own reads are broken would keep its lease and defer everything that needs one. So it hands over once no prefetch has had a result for a lease duration.

A transaction with conditions on gigabytes of values can still delay the others by the timeout, each time it is sent.

## Status

An idle sequencer commits an empty batch per second, so a sequence number that stands for 4 s with a queue is a stall. Empty batches can also commit while a drain is broken. That looks like the first entry after an idle period, so a status request then waits up to 1.5 s for a decision.
