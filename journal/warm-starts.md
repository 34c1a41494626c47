# Stores that start warm

## Problem

A restarted or rebuilt store was cold and said that it was ready. On the
[large cluster](../docs/scaling.md#data-larger-than-memory), a rolling restart of `b5e2587` failed 567,000 transactions,
a restart of all stores 531,000, and the loss of one 187,000.

## What to save

| Option | Result |
|---|---|
| **The cached key ranges, loaded from the tables in key order** | 25 µs per player, against 500 µs for a miss under load. It survives SIGKILL. It has no values, so an old, damaged or foreign list cannot give a wrong answer. |
| The rows themselves, at a planned stop | Not built. It would not help after SIGKILL, which is the row that still misses, and it needs a proof that the image matches the checkpoint. |
| The rows themselves, with each checkpoint | Not built. 1.3 GB every 30 s would add 43 MB/s of writes per store. |
| The rows of a peer | Not built. After a kill of all stores no peer has any. |

An idle store loaded 1.3 GB in 6.5 to 15 s. It read 5.7 GB for that through the kernel's readahead; one block per player
would be 2.2 GB. Under the full load it took 9 to 47 s.

## Changes, in the order in which runs asked for them

| Seen | Change |
|---|---|
| `Open` took up to 20 s after a kill | It no longer waits for a compaction. |
| The load filled 88% of the pool with rows of the bulk load that nobody had read | It loads the ranges with a reference bit, and the others only if all data fits. |
| Loaded leaves were half full | They are packed afterwards. |
| After a kill of all stores, misses took 15 s of CPU while the load took 8.7 s, for the same players | Only two misses run at once while the list is loaded. |
| A new copy took over its reads during 25,000 batches, cold | It loads the list of its source before it serves. The ramp is deleted. |
| The removal of an import's rows from memory also removed the rows that had just been loaded | It keeps those with a reference bit. |
| In a rebuild, loads rose from 2,000 to 11,000 per second and p99 to 600 to 800 ms | An import gets 3% of a pool that is over 85% full. |
| Moves went on while every store was cold | Moves and planned stops wait for up to 2 minutes while a store loads its list or has a queue of misses. |

## Runs during the work

One run each on the large cluster. The first lost a store to a race in the script, which started the new process before the
old one had exited.

| Code | Cold start: last failure | Kill of one store, rolling restart | Kill of all: last refusal |
|---|---|---|---|
| `b5e2587` | 220 s; 1,631,782 refused | 37,600 failed after the kill | Not run |
| List and sharing, admission by latency | 40 s | | 20 s |
| With [flow control](flow-control.md) | 22 s | None refused | 21 s |
| A later run, with all rows of the table | | None refused | 45 s |

## The published runs

The first ran the code of `c6b5d75`, and the other two `e2ba80b`. The second has no valid reference in memory. The last refusal of the cold start was in
second 18, 10 and 14, and after the kill of all stores in second 19, 18 and 22.

| Missed | What the runs show | Not tried |
|---|---|---|
| The full load 20 s after a kill of all stores | In the first 10 s the stores replay and load their lists, at 120,000 disk reads per second. In the next 10 s they use 47 cores, with 22,000 loads and 12,000 hedges per second. One store took 26 s for its list. | Saving the rows; no readahead |
| p99 in a rebuild | The median second's p99 rises from 90 to 150 to 190 ms for as long as copies run, with 50,000 table reads per second on the sources. The worst 10 s of the first run were about 20 s after the loss, before any copy; the cause is unknown. | Sending table files instead of rows |
| 3 to 15 errors in the row of the login storm | The row's last second has its most failures, and the kill of all stores follows it. So they are probably transactions that the kill interrupted. | A gap between the two rows |
| Warm p99 within 1.2 times that in memory | The worst 10 s of 600 are compared with those of 120, and the host withheld up to half of a store's CPU in the first run. p50 is 44 against 37 ms, and 38 against 40. | A reference of 600 s |

Data in memory is no slower. These runs of 85 s alternated on the VMs of the first run, with 4,000,000 players and
`--memory 8GiB`. A timeout ended each before its answer check. p50 and p99 are the medians of the 18 load machines.

| | p50, ms | p99, ms | Failed | Cores of all stores |
|---|---|---|---|---|
| `b5e2587` | 58, 43, 38 | 209, 104, 91 | 1,399, 126, 33 | 33.3, 32.4, 31.8 |
| `fc0659d` | 43, 38, 38 | 113, 84, 90 | 156, 11, 18 | 29.7, 29.7, 29.5 |

## Found by the independent check

- The import's 3% also applied to a repair, which never switches to tables. The repair of one truncated table was
  unfinished after 100 s, where a full copy took 16 to 31 s (layout `large`, seed 177000). A repair has its 15% again, but
  that is not enough: the seed failed again, at a load average of up to 125 and without a violation. The lost level-0 table spanned all
  400 MB of rows, which a repair imports through the cache; the copy before it took 23 s. Importing so wide a loss as a new copy
  is not tried.
- In `large-sharded` with seed 171000, a replacement missed its 45 s at a load average of 100 to 200, and the final scan timed
  out. Its copies were advancing. It is not fixed.
