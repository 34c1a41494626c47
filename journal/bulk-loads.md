# Bulk data bypasses the log

## Problem

All rows entered through one log: a load or a restore of 2 TB would take over two hours, however many stores there are. Each row was also written to the log, passed through the row cache, and was written again by a checkpoint and by compactions.

## Options

Only the chosen one of each pair was built, so the others have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do rows wait? | In Pebble at their final keys, hidden by each snapshot. The activation writes nothing, and parity files, the scrub and the disk's reserve cover the rows. | In files beside Pebble, ingested at the activation. No read would need a mask, but all copies would stop at once for a checkpoint and the ingestion of a thousand tables, and would lose their 5 s of snapshots. |
| Who encodes tables? | The loader, once for three copies. The network then carries compressed bytes. | Each store, as in a shard's import. That is three times the CPU, on the machines that have the least. |
| How does a request reach the sequencer? | An update sets the requested phase in the replicated state, and the holder follows it. Retries and failovers need no code. | A kind of queue entry. It would need an ID, an outcome and a format change for three events per load. |
| How does the sequencer see an activation? | Its window restarts, so every transaction in progress conflicts once. | As a range delete. That was the first plan, and it is wrong: the window is also the overlay for values, so conditions would find the rows absent for 5 s. A list of activations beside the window would spare other keys, but each path that loads a value would have to consult it. |
| Which version do rows get? | That of the step that begins staging | That of the activation, which is unknown when a table is written |
| How do copies agree after a resumption? | The load has a fingerprint of its input, so equal ranges have equal rows. The players of `trade` now depend only on their number. | Digests per run, compared at the activation. An unreachable copy would escape that, unless the batch had all digests. |
| What about a copy without the runs? | The engine marks the range as missing in the same snapshot, and the repair of lost ranges imports it. | Setting the store's loss directly. A read loads that before it pins its snapshot, and the goroutine that imports overwrites it. |
| Moves during a load? | Allowed, but old copies stay until the new ones have applied the activation. | Forbidding them would stop rebuilds for as long as a load is forgotten. |

A cluster has one load at a time, which makes a load a number and a phase that only grow.

## Results

`seqkv load --players 5000000`, 6.1 GB of keys and values, into `seqkv dev` with three stores of 4 GiB on one disk of a quiet 32-core VM, alternated:

| | 97845f1 | 3190d8b9 |
|---|---|---|
| Seconds | 52.6, 42.7, 39.9 | 11.7, 12.4, 11.3 |
| MB/s of rows | 116 to 153 | 492 to 540 |

The three stores wrote about 9.8 GB, which is 790 to 870 MB/s. Three `dd` with a final sync wrote 4.7 GB to that disk at 2,900 to 3,600 MB/s in five runs, and at 790 in the first. So the load reaches about a quarter of that disk's burst, not the 70% that were the goal. The loader used four to five cores of 32, and the cause was not profiled. Leads: each store ingests one table at a time, with three or more syncs, and each worker of the loader waits for the slowest copy before it builds its next table.

`seqkv restore` of a backup with 1.83 GB of rows, with the command and three stores of 1 GiB together on four cores of a busy machine, alternated:

| | 97845f1 | With this change |
|---|---|---|
| Seconds, with the check of the file | 29.4, 29.5, 27.0 | 10.1, 9.4, 8.9 |
| CPU seconds of one store | 25.7, 30.8, 22.5 | 3.2, 2.6, 2.5 |
| GB that one store had written at the end | 3.72, 3.49, 3.60 | 0.98, 0.98, 0.98 |

A store writes 0.54 bytes per byte of rows, which is its tables once. At that ratio 2 TB are 16 GB on each of 200 stores. On the busy machine, generating, encoding and sending took 6.8 CPU seconds per GB, which for 2 TB on 72 cores is about 3 minutes. Nothing above 6.1 GB or 14 stores has run.

## What failed

- Ingesting the runs of a store concurrently (`653265a2`) was expected to overlap their syncs. In alternated runs a load of 6.1 GB took 8.1, 10.6 and 11.4 s, against 10.5, 9.1 and 10.3 s, so it was reverted. The load reached 57 to 70% of `dd` in five of those six runs, and a restore from a backup 28 to 64%, with its check. In the sixth, `dd` was slower than the load.
- After an activation, the next batch read its operands at the last acknowledged batch, found them below the window, and read them again at once. The simulation reported a livelock, because local reads take no time there. Reads now wait for the activation.
- Restoring the leaving copies of a shard did not restore their store, which the same pass had removed from the topology. `cluster replace` during a load then never ended.
- Placing each shard on three consecutive stores is even, but with 14 stores the last and the first share a read group. After a load of 1.2 GB from three processes, the planner changed the topology five times in 45 s to restore the groups. Where the groups differ by at most 7.5%, each now gets one copy of everything. Smaller clusters keep those moves, because their smallest group would be too full.
- A store that lost power during a run delayed the load, and with it `cluster replace`, by the 30 s that a store may need for its disk. Two of 48 simulated seeds failed so. Stores now send keepalives meanwhile, and 5 s of silence end the wait.
- An error without a code counts as `UNAVAILABLE`, so the loader repeated an invalid line for three minutes.

## Left out

- `import --bulk` refuses deadlines. The stores drop index entries up to the last expiry, so a key whose deadline passes during the load would never expire. A restore has them, because nothing expires before it ends.
- Unsorted input is refused, not sorted.

[Backups, bases and restores in parallel](parallel-backup.md) continues this.
