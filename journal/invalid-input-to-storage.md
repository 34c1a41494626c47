# A full disk at the start, and mismatched add results

## Full disk

`pebble.Open` writes a new manifest, and calls `Logger.Fatalf` if that fails, so the store panicked.

| Option | Result |
|---|---|
| Recover the panic around `pebble.Open`, which releases its resources after one | Built, and the test still crashed: for an existing database, a flush goroutine writes the manifest. |
| Let that write wait for space, as it does later | No panic, but nothing can cancel the wait, so SIGTERM would hang. |
| **Write and delete a file of the manifest's size first, and let the write wait** | A full disk is an error that the store retries each second. Only a disk that fills in between blocks the open. |

The simulation had tolerated any exit of a store with a full disk. It now tolerates only one after SIGTERM: by reading,
Pebble still panics if a shutdown ends a wait of its manifest, which loses nothing.

## Add results

A batch has the results of adds, and the queue has the adds. If they disagree, storage can neither invent a value nor
skip a reported commit, so every copy stops, again at each replay.

| Option | Result |
|---|---|
| Check in the sequencer | Covers every backend, but compares the resolver's output with its own input a few lines later. Not built. |
| Check only results that have a detail | Free for most workloads, but misses a result that is absent. |
| **The leader decodes the winners of partition 0 before the append** | Covers the default layout. It decodes each winner once more, an estimated 0.4 µs. Not measured on the commit path. |
| Fetch the entries of other partitions too | A round trip on the commit path. Not built, and neither is the check in a PostgreSQL gateway. |

A batch whose guard is lost was decided on other entries. It skips the check, so that it is still refused as fenced.
