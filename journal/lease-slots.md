# The lease is two slots that any store process may time

## Problem

400 candidates must neither poll nor stampede, a crash must be noticed in well under 300 ms, a
successor needs a warm conflict window, and the same logic has to work on stateless PostgreSQL
gateways, which have no leader among them.

## Options

1. The Raft leader keeps the candidate list and the timer. It needs a second implementation for
   PostgreSQL, and every candidate has to register again after an election.
2. The store grants the lease to a candidate of its choice. A paused candidate then costs a whole
   lease, 2 s, and there may be several paused ones.
3. The replicated state has a holder slot and a standby slot, each with a renewal counter. Every
   store process runs the same `lease.Arbiter`: it vacates a slot whose counter has not moved for its
   timeout, conditionally on that counter, and offers the standby slot to its own candidates, one
   every 20 ms. The node claims the slot itself, so a paused node costs 20 ms.

Option 3 was chosen. Every takeover goes through the standby slot, so a cold start, a crash, an expiry
and a planned handoff are one code path. The price is that renewals are log records, about 8 per second.

## Details that mattered

- Closing the renewal connection vacates the slot only if that connection wrote the latest renewal.
  Without the condition, a holder that moved to another store process would lose its lease.
- The offer goes to the most recently registered candidate. In a rolling restart that node has been
  restarted already, so the lease moves about twice per wave, not once per node.
- A batch in doubt must raise the epoch, so that no later batch in flight can land late. The store
  client first retransmits the identical batches, which `store.ApplyBatch` accepts as repetitions:
  within one epoch a sequence number has one content. A batch counts as in doubt only when that gives no answer. Otherwise every
  transfer of Raft leadership would discard the conflict window.
