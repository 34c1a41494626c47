# Bounds of the log, and the waits outside the engine

## Retention

With one follower dead, the 8 GiB retention filled 8 GiB disks in 190 s.

| Option | Result |
|---|---|
| Truncate while less than 20% is free | A disk that is 81% full of data keeps no log, and every rolling restart becomes a rebuild. |
| **Half of the space that is free or used by the log** | Shrinks smoothly, and leaves storage as much as the log has. |

Truncated files become spares and free no space for two minutes. They count as the log's; otherwise the
limit would fall with each truncation until nothing was left.

## Index memory

Each record has 48 bytes in the Raft log's index and 48 in the partition's. By calculation, 8 GiB of
300-byte records are 20 million records and 1.9 GB. Packing would save a sixth, and an index on disk
would put reads under the replica's mutex. So the number of records is limited: the index has an eighth
of the memory, half of which may serve an absent copy. If the part that a majority still needs fills it
all, transactions are refused.

A store used to force a checkpoint by the bytes that it had applied itself. That missed the limits of
other stores, such as those of a dedicated log, so the store with the log now asks in its report.

## Invalid batches

The check is before the append and not in the fence. Replicas of two releases must agree on every stored
batch, and a refusal at replay would drop the acknowledged batches after it. Two things cannot be checked
there at an acceptable cost:

- Whether the results of adds match the entry, which would need every entry decoded on the commit path.
  For a while the transaction then wrote nothing and an alert fired. That was reverted: the client had been
  told COMMITTED, and a stopped cluster is better than a lost trade. Only a sequencer that resolved other
  entries than the log has can cause it.
- Whether a span of another partition exists. The leader of partition 0 checks only its own queue and the
  partition count. Storage would wait for the missing entries.

## Audit of the waits

By reading, against the rule that no wait depends on work that nothing forces to run.

| Wait | Depends on | Result |
|---|---|---|
| Truncation | A checkpoint of a majority of copies | Forced by the reports, see above |
| `DISK_FULL` | Truncation and the deletion of spares | Fixed by the retention. A disk that is full of rows needs an operator. |
| Import on a full disk | The deletion of the old storage, which waited for the import | The old storage goes once a majority of peers is intact |
| Import of one shard | A source | It blocked all other shards for good; it now yields after `--rebuild-delay` |
| Import past a damaged block | The source that has it | Sources are chosen per range |
| Compaction of an unreadable block | The disk | Repaired after a minute |
| Expiry of outcomes | The horizon | It never caught up; see [cluster-time.md](cluster-time.md) |
| Admission by queue depth, pending bytes and lag | The sequencer, the log writer and the consumer, which run while work exists | Unchanged |
| Proposals, barriers and wait lists | Deadlines that the monitor's tick enforces | Unchanged |
| Shutdown | A peer's rebuild or recovery | Bounded by the shutdown timeout |
| Recovery of a replica | Its peers | Deliberate, with an override |
| First catch-up after a start | One tick with a lag of at most 50 ms | Later also [a steady lag of up to 1 s](bugs/steady-lag-never-ready.md) |
