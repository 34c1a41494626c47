# The copy of a standby, and its fallback

## Problem

The first copy ran at 12 MB/s in one process, and its outcomes took one stream. A standby behind both the log and the archive
stopped until an operator ran a new copy, during which it could not be promoted. That is when a region is most likely to
fail: after a long outage of its link.

## Where the time went

The benchmark's 600 MB took 48 s, and 360 MB took 54 to 65 s. The guess was the waits of the bulk loads. But data below 512 MiB
took no bulk load at all: it was read in pages of about 0.4 MB, one per round trip of 80 ms. A run of a bulk load read its pages
in the same way. A store now streams all pages of a range, which backups use too, and the threshold is 64 MiB.

## Rows

The rows move in key order, in slices of about a minute. Each is a bulk load from a snapshot of its own, to which the standby
first advances the rows that it has. The follower gives each of up to 16 stores a `bulkload.Part`, and afterwards stages whatever
is missing, so a helper needs no state and may fail. The first slice places all keys once. Before, each slice did, which at 2 TB
would have made thousands of shards, and the planner could merge the empty ones between two slices.

| Rejected | Why |
|---|---|
| One snapshot, and then the feed | The log holds minutes |
| Pages from any snapshot beside the feed, like a base | A page may be written only while the standby is behind it, so the feed must be held back for each reader. Rows could not bypass the log. |
| One bulk load for all keys, and slices with a part of every shard | It would use all stores at once. But the feed would write into a hidden range, which the expiry sweep and the checkpoints take for empty, and a late run could overwrite newer rows. |

## Outcomes

72 hours at 60,000 tx/s are 15 billion outcomes. They go through the log, but no longer delay the protection: a promotion makes
every unknown earlier ID expired, so it needs only the rows. The feed has supplied the outcomes since the first slice, which are
the ones that clients still ask for. For that, a page must wait until the standby has its batch, or a promotion could report a
commit whose writes it lacks. The first version missed that an ID can be dated up to 5 minutes ahead: after a short copy, a
promotion kept its writes without its outcome and did not expire it, so a resend would have applied it twice. The copy now
records the latest date of such an ID. Making the promotion cover that date expired all new IDs for minutes, as seed 310 of
`standby-promotion` showed. So the rows become promotable, and the fallback ends, only once the feed has passed it.

| Streams, on 4 shared cores with 3 stores per cluster | Outcomes per second |
|---|---|
| 12, each passing on all but 32 pages of its range | 350,000, with idle CPUs: every connection ended before its window had opened |
| 12, of which the widest halve their ranges | 1,060,000 |

With halves, the lowest unread ID advances at a twelfth of the rate, so the state records every range.

Not built: outcomes as tables. Each copy would have to track the IDs that it lacks through crashes and moves, and a gap there
makes a transaction run twice. Importing them as a lost range would move each outcome over the link three times.

## The fallback

| Option | Result |
|---|---|
| Stage the difference, and apply it at the end | It needs a replicated place for up to all rows, and a promotion during the application would have to finish it |
| A second keyspace in the engine | The feed must be applied to the new rows, so the cache, the exports and the repairs would need two generations |
| A hard-linked copy of the engine's directory | Built. The engine knows nothing of it, and a store that adopts it is like one that has restarted. |

Three things could mix the two states:

- A shard that moves leaves its fallback behind. So leaving copies stay, as during a bulk load, until the members have applied
  the promotion.
- A store that imports from a peer which is already in the new copy would save later outcomes in its fallback. The peer refuses.
- The new copy advances `expired_through` past deadlines of the old rows. The promotion resets it.

## Warm caches

The feed caches only what is written. Loading a player at its first write would miss what is only read. So each store asks for
the primary's cache list, which new copies already use, and loads the ranges that it lacks from its own disk. A promotion to a
fallback loads the list that was saved with it. The time of a pass over a large cache has not been measured; at one page of
32,768 rows per round trip it is about 4 minutes for 100 million.

## Results

On the VM of [the standby's results](standby.md#results), at a round trip of 80 ms and with an idle primary, at a0903d37:

| Data | Stores per cluster | Rows | Outcomes |
|---|---|---|---|
| 360 MB and 480,000 outcomes | 3 | 7.4, 6.9, 6.7 s, against 65, 54, 60 s at 13365307 | 2.4, 2.0, 2.2 s |
| 7.2 GB and 30,000,000 outcomes, one run | 6 | 28 s, or 255 MB/s | 15 s, or 2,000,000 per second |

```sh
go run ./test/cmd/standbybench -binary bin/seqkv -stores 6 -store-memory 4294967296 -standby-dir /dev/shm \
    -cpus 0-7/0-11/12-30/31 -outcomes 30000000 -players 6000000 -cases outcomes,players,copy
```

No store was busy: each used 0.7 to 1.0 cores during the rows. They took two slices, each with about 5 s of waits for checkpoints
and new connections that had to open their windows; the shares were not traced. In a profile of 1.2 GB on shared cores, a store
of the primary took 5.8 ns per byte, 60% of it in zstd. It compresses one page at a time per eight cores, so a slice on three
stores of that size is limited to about 500 MB/s. 2 TB would take 1.1 hours at that limit and 2.2 at the measured rate, and the
outcomes of 72 hours 2 more. These are extrapolations, without load.

## What remains

- A slice is one range of keys, so at 2 TB it spans one or two shards on each side. All stores build tables, but only 3 to 6
  read pages and 3 to 6 write. The size of slices has run only on gigabytes.
- The outcomes of 72 hours take hours, during which a switch is refused. A new copy takes all of them again.
- The promotion does not check that each shard still has a copy with a fallback. Without one, that shard is
  [unavailable](bugs/promotion-without-fallback.md).
- The time of a promotion to a fallback grows with the number of tables, because each store opens its engine twice.
