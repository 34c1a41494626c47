# Contention stays on its key

## Problem

One client committed a read-modify-write of one key 482 times per second, but with 1,000 per second offered only 145 committed.
At Zipf 1.0, players who had nothing to do with the popular ones had a p99 of 0.4 to 1.1 s. A [withheld verdict](fair-retries.md)
was released after 100 ms, so every waiter made ten attempts per second until its retry timeout, and nothing limited the waiters.
The CPU that this took was then blamed in refusals, as `node_cpu`. `seqkv top` showed 6,131 writes per second where 34 committed.

## How to refuse

| Option | Assessment |
|---|---|
| Store the conflict, and let the node refuse the retry | Not built. A node cannot tell a network client's retry from a new transaction. With passes for the admitted ones, either an arrival takes the pass, or the refused loser gets through again and is never refused. |
| Store the conflict, and report `OVERLOADED` | Not built. The history checker rightly rejects an outcome for an ID whose only request was refused. |
| Store an abort | Not built, for the same reason, and each refusal would take 72 hours of storage. |
| Skip the entry, and push a verdict that is never stored | Built. A deferral already works like this. |
| A new error reason | Not built. Every library of every release treats `OVERLOADED` as "no effect". |

Only an entry that has lost to a write is refused. Its read version stays stale, so the refusal is true even if the queue has a
second copy. That copy could still store a conflict, so a node that has resent the entry queries the outcome instead.
A first attempt that would commit is deferred, and loses when it returns.

Nodes of the previous release cannot parse the verdict. A hint in the hash of another record would have reached new nodes before the finalization,
but would have stayed in the protocol for good. Below cluster version 6 the excess gets its conflict after 400 ms instead.

## How long a queue may be

- **A verdict cannot be withheld for long.** The libraries turn to another endpoint after 500 ms of silence, and a resend gets the stored conflict at
  once. So the limit is 400 ms, after which a waiter races once and keeps its position.
- **One bound does not fit.** After a stall of 2 s, the most popular player of `trade` has 120 waiters, none of whom should be refused. A standing queue of
  2 s costs five attempts per commit. So the bound is 2 s until it is reached, and 300 ms from then on, like the backlog of a node.
- **The decision needs state by key.** In the middle of a batch the head of the queue may just have ended, and the outcome is written
  before the queues are rebuilt. So the end of a batch closes keys, and later batches only look them up.
- **Readers and wide transactions have their own count.** One that reads 100 popular keys would almost never find them all open.

## Retries and flow control

A retry counts toward its node's window, also while its verdict is withheld, but still does not wait for it. A turn times out after 10 ms, and a retry that
was refused by its node would break the promise against starvation. The sequencer paces them instead. A caller in a long queue makes 2.5 attempts per second,
and so does one that repeats a refusal at once, because a refusal takes 400 ms.

## What failed

All figures of this section are from the simulation in `internal/sequencer/machine`, with one key.

- **Letting only the first 8 or 16 waiters race,** to keep the gain of races on a slow network. While racers are away, the next ones move up and race too. A racer
  that returns is older than the head and becomes a second head, which splits the count. That took 5 to 27 extra attempts per commit, against 1.6 to 10 with a state by key.
- **Not deferring arrivals.** With 100 callers in a closed loop, the one that had just committed beat the head of the queue to its next read. On a real cluster p50 was 7 ms
  and p99 1.8 s, and four callers gave up. The head had waited more than 200 ms, so it was not exclusive until 32 bypasses.
- **The mean duration of a retry began at zero,** so the first overload was noticed late. It now begins at its first sample.
- **No races in a long queue.** With attempts of about 50 ms and very uneven hops, 60 offered per second then committed about 560 in 20 s, against 736 in the
  previous release. A racer can read the moment that a commit is visible, whereas the head first needs its verdict. I first took that loss for the price of the bound, and removed the case
  from `TestSimulationWithSaturatedKeys`. A review objected. The race costs too much only when many keys have one, so 128 waiters in all may still race.
  With a full queue of 32, 48, 64 and 96 they committed 634, 683, 704 and 735, and the p99 of the admitted rose from 3.9 to 9.3 s. 48 is kept, which is still 7% below the previous release.
- **Races without an age limit** let admitted transactions give up after 10 s at ten times the capacity. A head that has waited 2.5 s is no longer overtaken. With 2 s, that test failed again.
- **The first seconds of an overload are open.** At 180 to 530 per second and such attempts, the queue reaches several hundred before the key closes, and 100 to 180 of those
  first callers gave up after 10 s. A lower bound would refuse the backlog of a failover.

## When arrivals yield

A quiet machine with 32 cores, three stores and 100 node processes on loopback, two runs each. The load is that of `seqkv bench --workload hot-key` and `skew`, from
a separate generator. The rates are in percent of one client's in the same run, which was 588 to 784 per second.

| An arrival is deferred for the head | 100 callers: rate; p50, p99 | 1,000/s offered | 20,000/s offered |
|---|---|---|---|
| Always | 74, 73%; 182 to 200 ms, 205 to 221 ms | 76, 73% | 66, 60% |
| After one lost turn (kept) | 83, 76%; 270 to 310 ms, 310 to 349 ms | 84, 74% | 68, 60% |
| After three | 74, 76%; 2 ms, 417 to 425 ms | 74, 74% | 65, 63% |

The choice hardly matters there. In the simulation of a slow network, always deferring committed 22 per second and the kept rule 23 to 27.

## Results

In those six runs, beside 10,000 tx/s among 200,000 players, 1,000 tx/s of unrelated players had this p99 in ms. None of them failed.

| Zipf | p99 of the unrelated players | Refused among the others | Attempts per arrival |
|---|---|---|---|
| 0.5 | 8.6, 6.1, 6.3, 6.4, 5.9, 6.1 | None | 1.00 |
| 1.0 | 11.3, 6.8, 6.5, 6.3, 6.8, 7.2 | 14 to 17% | 1.3 |
| 1.2 | 7.5, 6.8, 8.1, 6.6, 6.4, 6.9 | 45 to 49% | 1.3 to 1.5 |

Those runs preceded the races on a slow network. Against the previous release, alternated on three cores of a busy machine, with 12 nodes, 1,500 tx/s among 40,000 players and
300 tx/s of unrelated ones. The new code also has the other changes of the commit and read paths.

| Code | Unrelated p99 at Zipf 0.5, ms | At 1.2 | Attempts per arrival at 1.2 | Commits per second at 1.2 | CPU per commit at 0.5, µs |
|---|---|---|---|---|---|
| `97845f1` | 17, 24, 21 | 240, 117, 519 | 7.1, 7.1, 7.6 | 1,036, 1,080, 1,040 | 1,328, 1,379, 1,446 |
| With queues | 27, 15, 38 | 31, 22, 47 | 1.4, 1.4, 1.5 | 1,063, 1,115, 1,066 | 1,458, 1,367, 1,327 |

Nothing was refused at Zipf 0.5. Rates above 11,000 tx/s with skew, and stalls under full load, were not run.

At a round trip of 5 ms on every link, with 12 nodes and 300 per second offered, on three cores of a busy machine, alternated:

| Code | One client | Commits per second | Attempts per arrival | p50 of all answers |
|---|---|---|---|---|
| `97845f1` | 34, 34, 34 | 52, 48, 47 | 13.7 | 2.2 s |
| With queues | 35, 38, 34 | 38, 35, 36 | 2.0 to 2.4 | 0.4 s |

So where CPU is plentiful, the unbounded race committed a third more on that key, for six times the attempts.

Clients of the network API have no refusal before the enqueue. In single runs at 1,500 per second on three saturated cores, the key committed 84% of one client's rate with embedded nodes,
59% through `Dial`, 41% through gRPC, 51% through RESP and 49% on PostgreSQL. No transaction gave up.

## What stands in the way of 90% on loopback

A turn in the queue has the same hops as a transaction of one client, but takes 1.8 ms instead of 1.3. The winner shares the log with the losers' batches, which raised the
commit stage from 0.7 to 0.85 ms. The rest was not measured; each turn also wakes another idle process.

The turn itself would have to be shorter. The next verdict is already durable, so it could leave when the previous retry is resolved. Its read would then have to wait in
the log's leader for that batch, because a retry that reads too early is not recognized and is refused. That needs a flag from the node to the barrier, and was not built.

## The losers' batches

A count showed two batches per commit. The log syncs a block of entries only with a batch, so it was the batches of losers that delayed the winner, and those losers get no verdict anyway.
They now wait for the next winner, for up to 5 ms, which leaves 1.3 batches per commit. That helps only while the cluster has little other traffic.
Network clients also say which commit is a first attempt, so that their node refuses it as an embedded one does. The libraries for RESP do not, because older nodes would refuse a new option.

`scripts/bench-hard-traffic.sh seqkv hot-key hot-key-dial` on the quiet machine, alternated. One client's rate comes from 1 s, and varied from 507 to 765.

| Code | Commits per second | Of one client's rate |
|---|---|---|
| With `maxWaitingLosers` 0 | 605, 600, 615 | 97, 90, 88% |
| Losers wait | 626, 677, 656 | 95, 115, 95% |
| The same through `Dial`, 1,500 offered | 503, 495, 498 | 99, 93, 83% |

The first row is above the 74 to 84% of the earlier runs. The commit path has changed since, and the generator is another one. With 20,000 offered, gRPC and RESP were not run again.
The early verdict was not built. What it would save is visible at 50 transactions per second: one takes 1.9 ms on idle processes, against 1.3 ms in one client's loop.

## Failovers

The previous release promised that a retry does not starve, and listed no failover among its exceptions. With queues, the backlog of a failover could close a key before its waiters had retried.
In the simulation, about 1,800 retries were refused that way. Remembering the replayed losers removed only a tenth. The others had lost in the backlog itself, looked up their withheld verdicts, and retried before their turns.
The successor now admits one retry for each of both kinds. A standby that takes over within half a second of its start still misses some: up to 400 in four seeds of ten.

A pause of the store leader stalled 30,000 trades per second for 0.8 s, among 250,000 players, and none was refused. That was one run of the case `stall`.
