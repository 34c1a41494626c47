# Fair retries

## Problem

A retry raced new arrivals and other retries. The most popular player of `trade` gets 60 transactions per
second (90 at 20,000 tx/s with 50,000 players), and about 90% of the pairs among them overlap, so that player can
commit about one per attempt. Some callers lost for 2 s and gave up, 589 in 20 s on VMs. After a failover the
backoff of `RunTransaction` made the backlog of that player last 2 s. A transaction over 100 popular keys met
several writes in each attempt.

## Options

| Option | Assessment |
|---|---|
| Backoff, with any schedule | Modelled in [restarts.md](restarts.md#conflict-backoff). None bounds the wait. |
| Leave a delayed entry in the queue | A batch consumes a span, so every entry behind it would wait, including the retry that it waits for. |
| Keep it in the sequencer, and name it in a later batch | Not built. Truncation, the feed, shards, PostgreSQL and the standby all assume that a cursor has passed what is consumed. |
| Abort the younger entry | No new protocol, but a blind write would fail without any cause of its own. |
| Withhold the loser's verdict until its turn | Built. It needs no format, and no logic in a client. It cannot stop a new arrival, so alone it does not help a wide transaction. |
| Skip the younger entry, and ask its node to resend | Built. `StatusSkipped` already means "no outcome" to every store and to the previous release. It costs another copy of the entry and one outcome lookup. |

The last two are combined, and the second applies only after a second loss or to a transaction with 64 reads.
A first loss does not show that the caller retries at all, and a new arrival that overtakes a retry is still a
commit. This keeps deferrals rare: 14 for 1,120 used reservations in the first run below.

Three details came from thinking through bad cases, not from measurements:

- A waiting reservation blocks nobody, and only an older one blocks. Otherwise the queue of one popular player
  would hold the keys of all its trading partners.
- Age ended after 1 s, until [slow transactions starved](#slow-transactions-starved). On a key with more demand than commits, strict order would give each turn to a caller at
  its retry timeout, which would leave it unused.
- Only "the older one writes what I read" makes a retry wait. The first version also waited for the reverse,
  which serializes pairs that can both commit. The gain was not measured.

## Recognizing a retry

A retry has a new ID, and the entry format is frozen. A marker in the ID would need logic in every client. The
overlap of read sets fails for dependent reads: in `market`, a rival shares more keys with the lost attempt than
its retry does. So a retry is an entry with the same node and first read, or with the same set of reads, whose
read version is not older than the verdict. Identical transactions on one node cannot be told apart; they commit
one per turn, but not strictly in order.

## Measurements

`ranking` with 400 nodes at 60,000 tx/s for 8 s, on a machine of its own. Three alternating runs with reservations
turned off and on, both without a backoff. The host withheld 2.4% of the CPU in the first run, and at most 0.7% in the others.

| Reservations | p99 ms | Longest ms | Most attempts, 100-key transaction | CPU µs per transaction | Sequencer busy, of 8 s |
|---|---|---|---|---|---|
| Off | 65.6, 16.6, 15.9 | 720, 89, 308 | 26, 14, 32 | 353, 343, 350 | 3.54, 3.43, 3.42 |
| On | 16.6, 15.9, 12.5 | 48, 44, 51 | 2, 2, 3 | 340, 339, 319 | 3.52, 3.59, 3.30 |

With them no transaction needed more than three attempts, and their cost is below the noise.

16 nodes, 3,000 tx/s for 8 s, one run each on a busy machine, before and after:

| Players | Attempts that lost | p99 | p99.9 | Longest | Given up |
|---|---|---|---|---|---|
| 2,000 | 6.7%, 4.5% | 28, 21 ms | 50, 33 ms | 128, 55 ms | 0, 0 |
| 500 | 25.9%, 15.5% | 82, 43 ms | 321, 94 ms | 2,020, 110 ms | 1, 0 |

At 20,000 tx/s with 50,000 players, on the same busy machine, the longest transaction followed the median
latency. With a median of 4.9 to 5.7 ms it was 61 to 97 ms in 6 runs; without reservations, 73 to 177 ms in 4 runs
with a median of 4.1 to 6.0 ms. With a median of 6.1 to 7.7 ms it was 131 to 743 ms in 3 runs, and 251 and 263 ms
without. From 12 ms the top player has more demand than commits. The longest was then 0.5 to 1.1 s either way, and
order made more transactions slow: 773 and 1,630 took over 100 ms, against 223 to 338. A race needs no verdict
between two commits, so a saturated key probably commits somewhat more often without order.

## On separate machines

12 networked stores, 60,000 tx/s, where an attempt takes 50 ms and the top players have more demand than commits.
Reservations were switched off and on between runs of 20 s:

| Code | Off: p50 ms | Failed | On: p50 ms | Failed |
|---|---|---|---|---|
| As first built | 47, 51, 60 | 594, 711, 893 | 67, 106, 71 | 2,619, 8,735, 3,490 |
| Resends need no lookup | 63, 49, 53 | 1,102, 647, 824 | 72, 47, 48 | 6,839, 1,555, 1,820 |

Two thirds of the batches had a resend of a deferred entry. Its ID was known, so the batch waited 11 ms for an
outcome lookup in another store, and with it every later batch. On one machine that lookup is local and deferrals
are rare. The resolver now remembers the IDs that it deferred. The same commit put a counting filter in front of
the comparisons with exclusive reservations. The sequencer was then busy for 7.7 to 8.7 s of 20 instead of 11.5
to 11.9, against 4.8 without reservations; the filter's share of that was not measured by itself.

Order still gave up twice as many transactions as a race. Single runs of 16 s:

| Variant | p50 / p99 ms | Failed |
|---|---|---|
| Off | 56 / 262 | 714 |
| On | 55 / 270 | 1,619 |
| Exclusive only below an age of 200 ms | 56 / 431, 67 / 656 | 860, 1,339 |
| That, and a verdict waits 100 ms instead of 250 | 50 / 217 | 638 |

The last variant is kept. It also had the fewest failures in a series with about 90% of the load: 417, against
761 with the age limit alone and 734 with no exclusive reservations for small transactions.

## Slow transactions starved

An independent check at a load average above 100 had 8 blind writers on 16 keys, and scanners that read those keys and
wrote one of them. Most scanners lost 20 times in a row. The cause was the 200 ms age limit above. It took a long wait for
a saturated key, where a race has a winner among the retries. But blind or faster writers win every race against a slower reader,
and a few scanners in a queue reach that age even with short attempts.

Most attempts of one scan in the simulation, over two seeds, with 8 closed-loop blind writers. A dash is more than 60, or more than 10
in the last column:

| Scanners | Code | 5 ms | 20 | 50 | 100 | 150 | 200 | 235 | 300 and 1,000 |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Before | 3 | 3 | 3 | 3 | 3 | - | - | - |
| 1 | After | 3 | 3 | 3 | 3 | 3 | 4 | 4 | - |
| 4 | Before | 3 | 3 | - | - | - | - | - | - |
| 4 | After | 3 | 3 | 5 | 7 | 7 | 8 | 9 | - |
| 8 | Before | 3 | 36 | - | - | - | - | - | - |
| 8 | Exclusive at any age, which ends after 1 s | 3 | 4 | 12 | 36 | - | 41 | - | - |
| 8 | After | 3 | 5 | 9 | 11 | 12 | 14 | 18 | - |

Transactions that gave up after 2 s on saturated keys, in the workload of `TestSimulationWithSaturatedKeys`: attempts of about 50 ms,
12 seeds of 20 s. Age has no end unless the row says so.

| Variant | 1 key, 20 tx/s | 30 | 60 | 200 keys, 125 tx/s | 250 |
|---|---|---|---|---|---|
| Transactions, about | 4,800 | 7,200 | 14,500 | 30,000 | 60,000 |
| Before (age ends after 1 s) | 0 | 219 | 5,765 | 50 | 5,461 |
| Exclusive at any age, which ends after 1 s | 907 | 3,759 | 11,084 | 2,812 | 16,984 |
| Exclusive at any age | 1,462 | 5,312 | 12,860 | 4,474 | 21,953 |
| From 200 ms, exclusive in every second attempt | 0 | 1,602 | 6,959 | 635 | 7,808 |
| That, unless a retry of similar duration won the last race | 0 | 600 | 6,146 | 269 | 6,228 |
| That, unless only such retries won it | 0 | 807 | 6,220 | 208 | 6,977 |
| Exclusive after 16 bypasses, prototype | 0 | 145 | 5,976 | 17 | 5,485 |
| After 64, prototype | 0 | 109 | 5,914 | 34 | 5,209 |
| After 32, kept | 0 | 109 | 5,891 | 17 | 5,320 |

Classifying the winner was the first guess. It probably fails because new arrivals also win races on a saturated key. A count of
bypasses needs no classification, and limits the cost to one exclusive attempt in 32 commits. The 2% more failures at 60 tx/s do not come
from exclusive attempts: the prototype had the same 5,914 with no limit on bypasses. The 1 s age limit is gone, since it sent a
scanner to the end of the queue before its turn.

Exclusivity alone is not enough. If exclusive attempts follow each other, deferred writes reach their 250 ms in the middle of one,
commit and defeat it, and this can repeat without end. So:

- The attempt that counts bypasses also lets the deferred entries commit, and no younger reservation can defer them meanwhile. The price is
  that a fast, younger transaction on the same keys has no protection during that attempt.
- A deferred entry is released when its blocker stops being exclusive. Without that, four scanners of 150 ms that did not conflict with
  each other starved in a prototype.
- A transaction that loses its exclusive attempt starts anew, or one that can never commit would stay the oldest. The first version did
  that even if an older reservation had interfered, and 8 scanners needed up to 31 attempts instead of 18.

Attempts of 250 ms or more still starve. Protecting an attempt means deferring the writers of its keys for as long as it takes, so some
bound must exist. A longer one was not tried: one slow caller would add it to the latency of every such writer, and a node
resends an undecided entry after about 1 s.

`TestSlowScannersDoNotStarveAmongBlindWriters` runs four scanners of 100 ms on a cluster. At a load average near 200 it failed three times of
three before the change, with 30 losses in a row. Afterwards no scan needed more than 8 attempts, also on two cores. The change was not
measured on separate machines.

`BenchmarkSerialStage` at 60,000 tx/s shows no difference, but it ran at a load average of 250, where runs differ by 20% or more. Medians of
seven pairs, in µs of thread CPU time per entry, before and after: `game` 2.3 and 2.6, `points-conflicts` 5.5 and 4.8,
`game-conflicts` 5.3 and 5.5, `mixed-conflicts` 6.8 and 6.9.

## The bound that remains

One turn is a verdict, a read, an enqueue and a batch. Neither of these was built:

- Publishing the next verdict when the previous retry is resolved, not when it is durable. It saves about a
  third of a turn, but by estimate the read would then miss that write about four times in ten, and lose a whole turn.
- A verdict that carries a snapshot version, so that the retry's read needs no barrier. It saves two hops, only
  for `RunTransaction`, and changes the verdict format. It cannot carry values, of which the sequencer has digests.

## What went wrong

- A request to resend is the one verdict that no lookup finds. `TestUnparseableVerdictsAreLookedUp` showed
  entries waiting for the 1 s timer. A node now resends an ID whose verdict was unparseable and has no outcome.
- A first version of the simulation's burst test expected two attempts at most. Seed 11 had a slow first attempt
  overtake the first retry, which the design allows; it now expects three, and one conflict per transaction in all.
- An entry lists its keys and its ranges separately, and the signature took the first key for the first read. In `guild` that key
  depends on a scan, so four of five retries were not recognized, and each waiter sat out a whole reservation. The rate and p99 hid
  it. It showed as exactly one transaction given up in four of five runs of `scripts/bench-flow-control.sh ./seqkv guild-400`. The first
  range is now a signature too. Its cost in the serial stage was not measured. The first five runs below preceded the change, and the sixth ran between the new ones:

| Signatures | Longest transaction, ms | Given up | Most attempts | Reservations that expired |
|---|---|---|---|---|
| First key | 886, 2,194, 2,115, 2,127, 2,092, 1,873 | 0, 1, 1, 1, 1, 0 | 11 to 22 | 80 to 83% |
| And first range | 130, 163, 286, 148, 131 | 0 | 3 or 4 | 1.5 to 2.1% |

## Cost of counting bypasses

`BenchmarkSerialStage` on an otherwise idle machine, three alternated runs of 1,000 batches. Its slowest case took 4,096, 4,488 and 4,517 ns per entry
before, and 4,429, 4,089 and 4,158 after. In each of the other six cases the ranges overlap too.

## Attempts of uneven length

An independent check of `4df9e02` found two regressions of the bypass count, both with periodic durations. `TestUnevenAttemptsDoNotStarve` is its model.

| Case | Cause | Change | Most consecutive losses: at `887ed57`, at `4df9e02`, now |
|---|---|---|---|
| Long and short attempts alternate | The exclusive timeout followed the short attempt, and expired in the long one | It follows the longest attempt | 13, 600, 4 |
| An older scanner alternates 280 and 60 ms | It always expired before it lost, so it stayed the oldest and reset the others' counts | An attempt of 250 ms or more loses its age | 16, 351, 3 |

That check had 17 clusters, 620 faults and 772,821 commits, on both backends, sharded and mixed with `b5e2587`, and found no other broken promise.
It did not cover TLS, expiry, restores, long snapshots, range deletes, the libraries of other languages or separate machines.
