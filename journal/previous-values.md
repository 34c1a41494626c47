# Previous values

## Problem

An expired auction reached a watch as the delete of a key, which names neither the seller nor the item. Nothing on the commit path
has the value that a write replaces: the sequencer gets digests of values above 20 bytes, and a batch refers to the queue instead of
repeating it. A consumer can be days behind, and must get the same answer then. A cluster that does not ask must pay nothing.

## Options

The figures of the options that were not built are estimates.

| Option | Cost | Why not |
|---|---|---|
| The feed reads the snapshot before each batch | One read per change, only while watched | Snapshots last 5 s and do not survive a restart. A consumer that restarts loses values for good. |
| Look each change up in the archive's index | About one object per change, 10 to 100 ms in a bucket | It needs an archive, and 1.2 million changes per second are out of reach. `History` does this, for one player. |
| A consumer keeps a copy of its range, in its node or in the cluster | The range twice, and a scan of it at the start | 2 TB for a consumer of all keys. Plain watches would get nothing. |
| A long snapshot per consumer, with the changes since in memory | A checkpoint per minute | 16 per cluster, lost at a restart, absent on PostgreSQL |
| Storage keeps an undo row for each recorded write | No wait in the pipeline | A new key space in shard copies, moves, repair, erasure and backups, a second implementation for PostgreSQL, and a join with every shard in the feed and the archiver |
| The client adds conditions on the values that it read | None in the cluster | Not for blind writes, adds, scripts or expiries, which are the point |
| Recorded keys are script operands: the sequencer has the full value before it decides | One read | A long value that an unacknowledged batch wrote defers the next writer. Expiries would need a second path through the deadline queue and through "expiry is behind". A transaction that deletes more than the limit could never commit. |
| **Read between the decision and the commit, and put the values into the batch** | Two reads per key, and a wait of the batch for the second | Built |

The chosen option changes no decision of the resolver, and treats puts, adds, scripts, idempotency keys and expiries alike. It is
exact for a simple reason: the batch has not been sent, so no snapshot has it, and `min_sequence` makes the snapshot have the
key's last write. The values then go wherever the log goes, so both backends, the archive, the standby and erasure needed no storage
of their own. The archive's erasure already dropped deletes as well as puts.

## Details

- **Two reads.** With only the second, a cold key would hold up every later batch for a disk read, and a write to an unavailable shard
  would stop the cluster. The first is the ordinary prefetch of a summary, which an entry waits for by itself, and which warms the row.
  It is also the whole answer for an absent key or a counter, so an outbox and a hot add need no second read.
- **One state per key and batch.** The feed derives the others, so a hot key costs one value per batch.
- **No timeout on the second read.** Omitting the values after a second was considered. A store failover takes about that long, and
  the batch would then be final without them. So the holder waits, and loses its lease if that lasts.
- **Large values in requests of 1 MiB.** Each attempt of that read still ends after 1 s. It first asked for 64 values at once, so a holder that
  could not read 16 MiB in a second repeated the same request until it lost its lease, and so did its successor. The race detector showed it on a
  loaded machine: 0 bytes in each of 11 attempts, and three lost leases. Now a round starts with four requests, keeps those that succeed, and
  doubles or halves. Sixteen at once were tried first, and all of them could time out together. A result also counts as progress for the lease.
- **16 MiB per batch.** 10,000 deletes of 256 KiB are 2.5 GB, and the size is unknown when the transaction is decided. Refusing such
  a transaction would let one reader break a writer, so the excess is omitted and counted. 8,192 expiries of 3 KB would exceed the
  limit in normal use, so a batch has 1,024 while any range is recorded.
- **Who asks.** A setting of the operator, as in PostgreSQL or DynamoDB, would be one more command and one more way to be wrong. The
  first request records its range instead, and the range expires. Then a deleted consumer or a race with its last call leaks nothing for good.
- **When it starts.** A field in the batch could say that exactly, but PostgreSQL stores the lease and the progress apart. A renewal
  of the lease names the state that the holder had seen, which proves the same without a new format. It takes up to 500 ms.
- **The standby** would have no ranges after a switch until a member called, so the expiries of that second would have no values. It copies the list.

## Cost

With every key of the `trade` workload recorded, at 4,000 tx/s on three cores of a machine with a load average of 90, the stores used 501,
540 and 549 µs per transaction, against 537, 525 and 538 without. The p99 was 38, 32 and 22 ms against 16, 29 and 25. That is noise.

At 60,000 tx/s on 24 cores the cost is large. These are single runs of `PREVIOUS_VALUES=true STEP=5 BACKLOG_STEPS=3 scripts/bench-consumers.sh bin log embedded:5000 dial:20000`:

| p50 and p99, ms | `2f9823d2` | `89e1ab62`, host busy |
|---|---|---|
| Nothing is recorded | 5.4, 13.9 | 8.3, 20.7 |
| Every key is recorded | 10.6, 30.8 and 9.0, 21.1 | 44, 159 and 21, 77 |
| Four embedded members also catch up from the log | 23, 577, at 60,000 trades per second | 176, 830, at 34,000 |
| Four with `Dial` | 1,109, and only 46,000 tx/s committed, at 19,000 | 89, 461, at 54,000 |

So recording every key doubles the latency, and with a catch-up from the log it overloads that machine. No profile was taken. A replay does not yield to
commits when a store lacks CPU, and decodes each batch's previous values into a map, once per member.

On seven cores of a machine with a load average of 130, the commit of a batch with 16 MiB of previous values took 112 to 147 ms. Under the race
detector it had no acknowledgement after 3 to 6 s, when the lease was lost, or after 26 s with a lease of 30 s, while the stores held elections. So
`TestPreviousValuesOfABatchAreLimited` runs only without the detector. A slow link between the stores may have the same effect, which was not measured.

Not done: a restore does not record until a consumer calls, so keys that are overdue at the restore expire without previous values.
