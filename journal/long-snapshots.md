# Long snapshots

## Problem

A version can be read for 5 s after it is superseded, because older snapshots are undo records in memory. Under
load a scan expired after 1 to 4 million keys, so an audit of one state was impossible.

## Options

None of these was timed; the choice is by what each must hold.

| Option | Holds | Verdict |
|---|---|---|
| Keep undo records for longer | Every overwritten value in memory, about 60,000 transactions' worth per second | Minutes at most |
| One export stream per shard, as a backup has | One connection and one copy per shard | No point reads, no reverse scans, and one failure ends it |
| Pebble checkpoint directories, recorded in the commit log | Whole tables on disk; survives restarts | A new stored format and a second engine to open per snapshot |
| **A Pebble snapshot on every copy, named by a random ID** | One old value per changed key on disk | Chosen |

The chosen one reuses `engine.Export` and the read path's fan-out, hedging and failover, and stores nothing while
the store runs.

## Across a restart

A rolling restart ended every long snapshot and export, so "none fails" was untrue for a reader of 20 s. None of these
options was timed either.

| Option | Verdict |
|---|---|
| Hard links to all tables at the creation, and a second Pebble on them after a restart | It survives a crash too. But every snapshot would keep whole compacted tables, up to the size of the store, and an erasure would have to end all that have an erased row in any file. |
| Copy the pin from a peer after the restart | It reads and sends a whole shard. |
| **Leave the snapshot open while Pebble closes, and recreate it at its sequence number before the next Pebble compacts** | Chosen. It costs a few bytes, and reads, disk use and erasure stay as they are. |

Pebble has no call for that, so `tableindex/snapshot.go` sets two private fields under Pebble's mutex, and
`TestRestoredSnapshotKeepsItsRows` fails if a new version breaks it. A Pebble that ran without the snapshot may have dropped its
rows. So the record is part of the [restart state](restart-state.md), which is valid only with the manifest that the stop left. For
the same reason a crash still ends that store's pin.

A store that was starting answered `SNAPSHOT_EXPIRED` to a backup, which then never asked it again. It now answers
`UNAVAILABLE`, and so does one that is stopping.

## Details that the first sketch missed

- An export needs a checkpoint, which can take longer than a call may. Until it is written the snapshot is pinned in
  memory anyway, so reads use that.
- A read touches one copy of one shard, so the idle timeout would drop all other pins. A store that serves a read
  renews the snapshot on every store, at most every 30 s.
- After a move, the pin is on a store that the routing table no longer names. Snapshot reads try the other live
  stores after the current copies. A scan of a merged shard still needs one store that pinned all of it.
- Each creation forces a checkpoint on every store, and a read-only token may create snapshots. So a released one
  counts toward the limit of 16 until it is 15 s old, and `seqkv scan` opens none for a single page.
- An export keeps expired outcomes. A snapshot reads none, and releases them.

## Exports that lose their snapshot

`seqkv export` used to continue at a newer snapshot, warn and exit 0, so a script took a mix of versions for one.

| Option | Consequence |
|---|---|
| Open another long snapshot and start again | The lines are already on standard output. |
| Continue, and exit with an error at the end | `export \| import` loads a complete-looking mix, and a script cannot tell it from a failure. |
| Fail when the snapshot expires (chosen) | A large export under load fails on PostgreSQL. `--allow-inconsistent` keeps the old behavior for that case. |

Go kills a process that writes to a closed standard output, so `export | head` skipped the deferred release. Catching
SIGPIPE fixes that case only. A command that was blocked on a full pipe also ignored SIGINT and SIGTERM, and one that
was interrupted during `CreateSnapshot` never learned the ID to release. A backup needs none of this, because its pins
belong to its streams.

## In the client libraries

A transaction was the only way to read from Python, C++ and C#, so an audit expired after 2 to 3 million keys. The
question was who releases the snapshot of a process that is killed.

| Option | Consequence |
|---|---|
| The node releases it when the creating connection closes | Released at once. But the libraries close a connection after a timeout and fail over, and the first node cannot know that the second one is serving the reads. One reset would end an audit of an hour. |
| The idle timeout of 5 minutes, as in Go and gRPC (chosen) | The commands stay stateless. A job that crashes 16 times in 5 minutes blocks other snapshots until the first expires. |

Renewals would keep a leaked handle alive for 24 hours, so no renewal refers to its handle, and garbage collection or
the last destructor releases it. `CONTINUE` is in the node so that no library computes the end of a prefix. Creation
is not idempotent, so it is resent after 3 s instead of 500 ms. Reads are retried for 30 s, also after `OVERLOADED`.

Python summed 6,000,000 balances in 51 s, on 12 shared cores. The sum was exact, although 25,000 trades committed
during about half of that time.
