# The change feed

## Problem

A game server that wanted new mail had to poll an outbox, and a cursor over transaction IDs saw 2,053 of 2,400 events,
because IDs are not in commit order. The log has every change in version order, but only storage could read it, and it
was truncated within a minute. The target is 100,000 prefix watches over 400 nodes and one watch of all keys at 60,000
tx/s, with a stalled consumer delaying nobody.

## Where to match

| Option | Cost at 60,000 tx/s | Result |
|---|---|---|
| A joiner per watch | 100,000 readers of the log | Not built |
| Every node gets the whole feed and filters | 400 copies of about 30 MB/s | Not built |
| One joiner per store process, an index of ranges, one connection per node | One expansion and one search per change and store | Built |
| Match where storage applies the batch | No second expansion | Not built: a shard has only its own keys, so transactions would have to be reassembled across stores, and a slow match would delay reads |

The figures of the options that were not built are estimates. In a profile of one store at 10,000 tx/s with 3,753 watches on
a loaded machine (`seqkv bench --nodes 8 --rate 10000 --players 100000 --watches 10000`), the feed was 6.7% of its CPU:
2.9% the join and 3.4% the search. That run had a delay after the verdict of 14 ms at p99 for the players and 2 ms for all
keys. The machine had a load average of 60 on 32 cores, so these only show that nothing waits for a timer.

The first index was only a treap with the highest end in each node, because a range delete needs overlap queries and watches
come and go. The guess that this would be fast enough was wrong: with 43,757 watches on a loaded machine, the search took
14 µs per transaction, mostly in cache misses, which at 60,000 tx/s is most of the one goroutine that a cursor has.
`BenchmarkMatchTrade` (33,000 watches, 10 keys):

| Change | Before, µs | After, µs |
|---|---|---|
| A search also returns the interval in which its result holds, so adjacent keys cost two comparisons. Not alternating. | 8.4, 8.8, 10.1 | 3.7, 5.0, 6.9 |
| A hash table per prefix length serves keys; the tree remains for other ranges and for range deletes. Alternating, on a quieter machine. | 2.5, 1.9, 2.5 | 0.70, 0.73, 1.00 |

Progress marks go to a twentieth of the watches every 50 ms, in runs of 64 per connection. Sending all at once would hold the
cursors' mutex for a pass over all watches and wake 100,000 goroutines together. Spreading them only by connection still
woke 6,250 at once in each of 16 single-threaded nodes. Those runs, at a load average of 60 to 90, had a delay of over 1 s
at p99 and refused commits, while a run without watches had a commit p99 of 164 ms. One run with the present spreading
had 396 ms and a commit p99 of 744 ms, at a load average of 110. The load hides how much of that is the watches, so the gain
is not established. The nodes used 200 to 225 µs per transaction with the watches and 132 µs without, at 10,000 tx/s; the
100,000 marks per second are the likely cause, and do not grow with the rate.

## At 60,000 tx/s

The roofline for 100,000 player watches on 400 nodes, one watch of all keys and the archiver:

| Work | Per second | Least CPU |
|---|---|---|
| A join and a search on each of 3 stores, and a join for the archiver | 240,000 transactions at 2 to 4 µs | 0.8 cores |
| Events of watched players, each a packet to a sleeping process | 12,000 at about 100 µs | 1.2 cores |
| All changes, twice, with decoding and compression | 110 MB | 0.7 cores |
| Progress marks, each waking a goroutine with a cold cache | 100,000 at about 10 µs | 1 core |
| Keepalives of the watch connections | 4,000 at about 100 µs | 0.4 cores |

The costs per item are from profiles on a loaded machine and from the hardware table, so the sum of 4 cores is an estimate.
The benchmark alone uses about 21 of 32. The last two rows carry no change, so they were cut: a connection with many watches gets its
marks up to 4 s apart, and a keepalive is skipped after events. A longer interval would save little more, and a watch
resumes from its last mark, so it would lengthen the replay after a failover. Neither change was timed by itself, because the
shared machine committed only 50,000 tx/s with the watches.

With both, `scripts/bench-history.sh` had a commit p99 of 18.9 and 20.9 ms, against 13.7 and 15.0 without consumers: 38% more,
where the target is 20%. The median rose by 15 to 23%. No profile was taken on the idle machine, so the cause is inferred: about
3 more busy cores on a machine that is two thirds busy, and the [archiver's writes](archive.md#writing-the-log) to the disk of the logs.
In one of the two runs the watch of all keys had a p99 of 223 ms, with a median of 0.6 ms. That was not traced.
With only stalled consumers the p99 was 15.1 and 18.5 ms. Those runs had 10 s of warm-up instead of 25, so they do not show
whether that is a cost. One candidate in both cases is the log, which grows for a feed instead of recycling its files.

Not tried: sending events on a node's home connection, where most could share a packet with a read reply or a verdict, and
letting a cursor collect batches for a few milliseconds, for which the delay of 4 ms leaves room.

The test of the longer interval found that a watch lost its last mark on an idle cluster. A merge of cursors advanced the
version that the store also took for the one that the node knew.

## Slow consumers

A ring of recent batches per store would cost memory and still need the log for a consumer beyond it. So there is no ring.
A watch without credit leaves its cursor and starts again like a new one, and all cursors are alike: two that reach the
same version merge. A cursor without watches keeps its position for 5 s, so a consumer that is only a little slow needs no
new search. For that it must leave at the end of a batch, hence the overdraft.

A first draft reassigned a congested watch at once if the socket had drained in the meantime. Within a batch that returns
it to its cursor just after the transaction that it lacks. Reading the code found it; `blockWatch` prevents it.

At first any late watch could start a cursor, up to 8. A benchmark that opened 100,000 watches one after another, all from one
version, during the load kept all 8 replaying the same log: the feed took 67% of a store's CPU, and commits were refused.
Now a watch waits while a similar replay is under way, and the waiting ones share the next. A smaller fixed limit would
have put a watch that resumes after a failover behind replays of minutes. The benchmark also opens its watches before the
load now, so the gain of this rule was not measured by itself; `TestLateWatchesShareAReplay` covers it.

A version is found by stepping back from the head and bisecting with ordinary batch reads. An index lookup would be faster,
but would need a new frame for stores without a replica of the commit log.

## Retention

| Option | Why not |
|---|---|
| Holds per consumer | A durable registry, and a consumer that never returns must be timed out anyway |
| Always 10 minutes | Up to 8 GiB to replay at each restart and to copy to a new replica, in clusters without any feed |
| 10 minutes while a feed was recently open anywhere, otherwise 64 MiB | Built. It costs one flag in the reports. |

The 64 MiB keep a first `seqkv watch --after-version` working on a small cluster.

On PostgreSQL the log has four tables, which were emptied whole. With a retention, three would stay tiny and the fourth hold
everything, and emptying it would cut the history to seconds. The cleaner therefore deletes up to a cutoff within a table.

## RESP

Pushed messages would need RESP3 or a dedicated connection, flow control, and new code for resuming in three libraries. A
long poll that names its version can be repeated on any node, so the libraries' failover covers it unchanged. The node keeps
the watch open between polls. It costs one round trip per reply, and one per second on a quiet range.
