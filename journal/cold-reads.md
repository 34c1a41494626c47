# One disk read per cold player and cluster

The [table index](table-index.md) has since replaced the filter and the iterator of a miss.

## Problem

With 72 GB on 12 stores and 2,000 logins per second, misses took 4.7 to 5.6 cores of `b5e2587`. Three costs multiplied:

- The load of a player is a range read. Pebble's Bloom filters serve single keys, so it sought in every level and
  sublevel: 3 to 7 file reads.
- Each read group has its own copy of a shard, so three copies loaded every player.
- A miss delayed the hits in its frame. The delay started hedges, which missed on a second copy.

## Roofline

A player is 10 rows and 1.2 kB, which fit one block. A direct read of 8 KiB took 61 µs on the VMs' disks. So the floor
of a login is one read, or two if its index block is not cached, and about 100 µs of CPU with the system calls and the
insertion into three caches. At 2,000 logins per second that is 0.2 cores and 2,000 to 4,000 reads per second for the
cluster. `b5e2587` took 2,340 µs and 5 reads from the disk per login.

## Fewer reads per load

| Option | Result |
|---|---|
| **A Bloom filter of key prefixes per table, as a table property** | File reads per login in `BenchmarkLogin`: see [Gains](#gains). The previous release ignores the property, so it needs no cluster version. |
| A `Comparer.Split` that ends at the player, so that Pebble's own filters apply | Not built. The comparer is part of the stored format, and the previous release would misread the filters after a rollback. |
| A filter in the last level too | Not built. A table there nearly always has the player, and those filters would take most of the memory. A table gets one only if the other tables in its range have 500 times the filter's size. |
| Resident index blocks | Not built. They would save at most the 0.9 table reads per login above one, and 0.75 of those already hit the page cache. |
| Another engine | Not built, because one disk read per login leaves no factor of two. |

## One load per cluster

All three ran on the same VMs of the [large cluster](published-runs.md#data-larger-than-memory), once each and in this
order, from cold caches. Failures are refusals plus errors.

| Design | Failed in 0 to 30 s | In 30 to 100 s | Worst p99 of 10 s, 100 to 160 s | Loads per second at 140 s |
|---|---|---|---|---|
| Read groups, each loads for itself (`fe8385f`) | 959,034 | 311,485 | 190 ms | 13,387 |
| No read groups, one owner per shard (`99f4352`) | 305,736 | 1,514 | 137 ms | 4,985 |
| **Read groups; the copy that loads a range sends it to the others** | 123,405 | 0 | 108 ms | 2,250 |

The first row is pessimistic: its stores had restarted only 9 s earlier. The kill of one store then failed nothing in any
of the three. Asking the owner on a miss was not built: it adds a round trip to each miss, and saves nothing over sending.

A receiver needs no lock on the sender's state. A key that it has not cached is equal in its base and in all later
snapshots, so the rows of any batch between its base and its latest snapshot are valid for those keys.

## Hits before misses

| Change | Why |
|---|---|
| A store first answers what is in memory, and sends the rest in a second reply | One miss delayed a frame of up to 4 ms of reads. |
| Concurrent misses of a prefix share one load | A popular cold player was loaded once per read. |
| Hedges have a budget of one in 20 reads | They reached 2,600 per second and store, each a new miss. |
| A slow read is checked at growing intervals | Timers of 25 ms for every waiting read took about a quarter of the CPU in a cold start. |
| Two misses per CPU at 12 sublevels, instead of four in all | The old limit capped the cluster at 4,400 loads per second after a bulk load, with idle CPUs. |
| A shard's size is measured again only when its tables change | The estimates took 8% of the CPU. |

A hedge is not cancelled when its twin answers. With the budget, that would save at most one read in 20.

## Gains

`BenchmarkLogin` has one engine, so it shows the filter and the warm start without sharing. It was timed in turn with
`089216d`. Two of its three runs of the new code failed, because the benchmark opened a table that a compaction had deleted.

| | `089216d` | `67355b1`, one run |
|---|---|---|
| File reads per login | 3.9, 4.6, 4.6 | 1.3 |
| CPU per login, µs | 329, 438, 401 | 184 |
| p50 of a login, µs | 719, 928, 862 | 289 |
| CPU from a restart until all online players are read, s | 90, 93, 94 | 29 |

With six stores on one machine, the report has 5.1, 9.5 and 7.0 file reads per login. It counts every read, and
[most are not those of logins](#reads-that-are-not-logins). Write amplification there was 3.2, 3.8 and
3.3, against 3.0, 4.1 and 3.9 for `b5e2587`, over only 30 s.

On the large cluster, a login cost 504, 486 and 407 µs over all stores, from profiles of 15 s. `b5e2587` took 2,340 µs on
the VMs of the second run, so that is 21% where the goal is 20%. In the first run, 430 µs were in the load and 75 µs in
sending and caching the range. Of the load, a quarter is the system
call, a fifth opens the iterators of tables that the filter then excludes or reads, and a ninth creates Pebble's iterator.

## Reads that are not logins

We recorded the stack of each file read in a run with four stores, 600,000 players, 60,000 online and 60 logins per second.

| Cause | Seen | Change |
|---|---|---|
| First reads of online players | After 60 s of warm-up, the stores still loaded several times as many players as logged in. A load took 1.3 reads. | None. The least popular players trade once in 30 s. |
| The search for split keys | 19% and 45% of the reads of two stores. It ran after each change of a shard's tables, and each of its estimates reads the properties of some tables, with their prefix filters, past the block cache. | A key is kept while one estimate finds it between 35% and 65% of the shard. |
| Index blocks | 1% | None, so resident ones would gain nothing there. |

The profiles of the large cluster also showed that each miss built Pebble's iterator twice, without and with the filter, and grew
a new goroutine's stack inside Pebble, for 6% of its time. In a profile of one engine, the first fell from 3.6% to 1.9% of all
CPU and the second from 4.8% to 2.1%. The total, about 250 µs on a loaded machine, varied by more than that. Pebble has no way to
skip a table before it opens it. An iterator that is reused must be built again for each filter.

## Wrong guesses

- Sharing at first covered only ranges. The load of a single key ended at a boundary that the scan of the cache took for
  incomplete, so it was never sent.
- We expected the disk to limit a cold start. It was the limit on concurrent misses, and then the hedge timers.
- The reference bit did not tell players in use from the rows of a bulk load. It is now per run of rows, and a write
  without a read does not set it.
