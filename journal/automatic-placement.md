# Zones, and shards that split, merge and move by themselves

## Problem

Split keys were chosen manually, `rebalance` counted shards, and placement knew no zones: the loss of two stores of six
stopped everything. A split halved a shard's outcomes, so with sequential keys the first shard would have kept half of
all outcomes for ever.

## Design

`topology.Planner` takes a topology and measurements, and changes the topology. It has no clock and no I/O, so
`model_test.go` runs it against a cluster that has sizes and loads but no data. The figures below are from that model
(23 MB/s per importer, one round per second) unless they say otherwise.

| Question | Choice | Rejected, and why |
|---|---|---|
| How is load measured? | Each store samples about 2,000 keys per second, whatever the shards are. | Counters per shard give no split key, and are lost at each split. |
| How does it reach the leader? | One request per store and round. | Reports go from everyone to everyone ten times per second. |
| Where is a shard split? | At the shortest key between two quantiles. | The median key is inside a player. A configured delimiter is one more thing to know. |
| How is a sequential writer recognized? | A load split key from the earlier windows must also divide the latest. | Splitting at the median leaves an idle half each time. |
| How are outcomes spread? | Their share is a third quantity. Any key splits it, even one with no rows on one side. | A second map for outcomes changes the stored format and every reader of extents. |
| What prevents thrashing? | Each move lowers the sum of the fourth powers of all shares, by a margin. A shard counts as at most one store. | Rules per quantity can undo each other. |
| Read groups | A preference. | As a rule, 4 stores are groups of 2, 1 and 1, and two of them have 1.33 times the mean. |
| A zone is down | Its copies are not rebuilt in the other zones. | That adds half to their bytes, and leaves a zone with a majority until everything has moved back. |
| Merges | `FindExtent` accepts adjacent copies, so a merge is only a change of the map. | Joining copies on the stores first gives the older one the newer one's first readable version. |

## What each change gained

32 stores, 300 GB (900 GB of copies) from 25 sequential writers in 800 rounds, and then `trade`.

| Change | Effect |
|---|---|
| First version | 469 GB moved during the load |
| Appends even out bytes before old shards do; the part behind a writer rests for 30 rounds; only nearly empty shards move for a merge (measured together) | 438 GB. With one writer and 30 GB: from 116 to 49 GB. |
| A shard that is appended to moves only just after its split | 225 GB |
| Load splits at a sixteenth of a store instead of a sixth | A prefix with 30% of the load costs 29 GB of moves instead of more than 145 GB, and they end within 200 rounds. With coarse pieces, the planner moved the cold gigabytes around them. |
| A rebuild goes to the stores with the fewest new bytes, not the fewest bytes | With 8 empty stores added, 30 GB take 141 to 164 rounds. Before, the three empty stores of the zone got nearly all of it. |

The busiest store ends at 1.03 to 1.21 times the mean in all three quantities, with 4 to 32 stores.

## What failed

- `seqkv cluster rebalance` waited until nothing at all was pending. In the simulation, automatic moves kept that from
  happening for 30 s in 2 of 8 seeds. It now waits for what was pending at its change.
- On nine real stores on one loaded machine, one writer appended 58 MB/s to a shard that was moving. The import scanned
  behind the writer and did not reach the end, and the shard could not be split meanwhile. Each unrelated change of the
  source's copies also restarted the scan, because pages without old rows carried no position. Both faults of the scan
  are fixed, and such a shard is no longer moved. Scanning in descending order would remove the limit; it was not built.
- If all members of a shard change at once, no new copy can serve the snapshots of running transactions. The old copies
  now stay until those have expired.

## Latency during moves

Six stores on one 32-core machine, 1 GB in one shard, 15,000 tx/s of `trade`, three runs. With manual placement p99 was
11 to 14 ms. In the 25 s after placement became automatic it was 270 ms, 981 ms and over 1% failed, and 0, 1,562 and
5,196 transactions failed. The machine was about two thirds busy over the whole run.

A repetition showed level 0 growing from 1 to 14 sublevels while the shard was split to 74. Every split made each holder
take a checkpoint and reopen its streams of entries, and so did every dropped copy. Splits and merges now do neither,
and a drop takes no checkpoint.

`scripts/bench-moves.sh` then gave the figures in [published-runs.md](published-runs.md#moves), with no failure. For `replace`,
alternated with 630c42d, which lacks the changes in [shard-copies.md](shard-copies.md#what-32-stores-showed) and copies at
half the rate:

| | Median p99 of a second before, ms | After | Copied in 20 s, MB |
|---|---|---|---|
| 630c42d | 23, 13, 11 | 34, 19, 15 | 533, 694, 668 |
| 85efe63 | 16, 15, 13 | 37, 17, 18 | 900, 1,110, 1,143 |

So the later code moves 1.6 times the bytes, and no gain in latency is shown on one machine, where a dial is nearly free
and the 40 MB shards stay in the cache. The first pair ran on a busy host.

The slowdown of imports (`shard/pacer.go`) was not measured by itself, and its thresholds are guesses.

## Moves that never ended

On 32 VMs with 10 GB, shards kept moving through 150 s of steady `trade`. The first guess was that load shifts with the
routing of reads, but a shard's load is the sum over its copies. A store there writes its own size every few minutes,
so its size follows its compactions. `TestOverwrittenRowsCauseNoMoves` gives each store such a sawtooth:

| Planner | Moved in 200 rounds, of 15 GB |
|---|---|
| Before | 1.67 GB |
| The smallest copy is the shard's size, a tolerance of 15%, and 45 s of writes are noise (measured together) | 0.28 GB |
| 90 s of writes are noise | 0 |

Raising the tolerance for splits too made `TestShardsAreSplitSpreadAndMergedAutomatically` time out, so that stays at
10%. Counting the rounds of uneven load by that lower tolerance then let noise move 26 GB of large shards.

## Imports that held up the planner

During a load of 300 GB, a shard grew to 5.8 GB because it could not be split while it moved, and one store's rebuild of
4 minutes stopped all placement, so that bytes reached 1.77 times the mean.

- A heavy shard is now split at any time. The importer gives up what lies beyond its current shard, and the planner
  returns the writer's part to the former members. Otherwise each new part would join the importer's backlog.
- A rebuild postpones only the moves of shards that are not appended to, for at most 300 rounds.
- Idle stores take the waiting shards of a store that has lost its storage. In the model, 6 GB of one of 12 stores are
  redundant again after 40 rounds, where one importer needs 260. Those bytes are copied twice, since the store is refilled.

## Moves that spoiled the operator's split keys

12 stores with 12 equal shards, and 18 sequential writers of 72 GB. Without a move the result is exactly even. But at any
moment a store has three to six writers, so the planner moved their tails. Imports then waited for level 0, the
assignment froze, and the writers ended at different times. Afterwards stores had 8.2 to 15.1 GB and 130,000 to 255,000
keys per second, and the repair moved 100 to 200 MB/s for more than five minutes of `trade`.

The first attempt to reproduce it in the model used 16 writers, which gives each store exactly four, and moved nothing.

| Model, 24 GB, 18 writers | Moved before | After |
|---|---|---|
| The split keys are right | 5.7 GB | 0 |
| All data is in the last shard | 5.5 GB | 5.6 GB |

While most of the load is appends and the operator has made a shard per store, load now causes no move, and a tail
moves only for a difference in bytes that would also move an old shard. The first run on VMs with that
rule still moved 45 copies instead of 190, and ended with 6.8 to 11.6 GB. Half of those moves came 15 s into the load, probably
because only some stores had made their first checkpoint. So 60 s of appends now count as noise too.

Slower moves were rejected: in the runs with
and without imports, the uneven stores cost about as much latency as the imports did.

## A balanced cluster that kept moving

12 stores with equal shards and 2.4 GB changed their topology 84 times in four minutes. At a sixteenth of that size
(`PLAYERS=125000 SHARDS=12 INIT_FLAGS=--dedicated-log STORE_FLAGS='--min-shard-size 2MiB --copy-rate 4MiB'
scripts/bench-store-count.sh 15 3000`), there were 35 changes and 22 new copies in 150 s. The shares of each round showed four causes:

| Cause | Evidence | Change |
|---|---|---|
| A size has only the rows of the last checkpoint, and stores make theirs at different times. | Shares of 0.01 to 2.45 in a cluster that was exactly even. 12 moves followed, and 5 more repaired the load that those had shifted. | A store must be an outlier in bytes for 40 rounds. |
| The last seconds of the load looked like a hot shard. Its size was still zero, so the rule that waits for as long as a move takes did not wait. | 4 moves | The same for load, with 20 rounds |
| One noisy round passed the tolerance. | A move after 100 s, at a load of 0.85 | The same. The rounds count per store, because among 200 stores some store is always an outlier. |
| Shards passed the split limit one by one, and each completed move was a change. | 9 changes with a single split | Splits are made together. With digests, changes are 0.9 s apart. |

`TestBalancedClusterMovesNothingAfterItsLoad` staggers the first checkpoints in the model. It moved 3.0 GB before. With
the outlier rounds it still moved 0.1 GB, at the peaks of the sawtooth of overwritten rows, because any share outside 15%
had counted toward those rounds. They now count only beyond what such rows can explain, and nothing moves.

The price is that a real difference is corrected 20 to 40 s later. An added store and a shard that is appended to do not wait.

The next run on separate machines still made 14 new copies in the first 12 s of `trade`. The cluster had been idle, so
every share of the load was 0, which had counted as outside the tolerance all along. And with no earlier samples, the
first writes made every shard look appended to, which waits for nothing. Outliers now refer to the actual mean, nothing
happens for three rounds after the load has doubled, and a split by load waits for 10. With 45 s of idleness before
1,000 tx/s on 15 local stores, 11 new copies became none (one run each).

## Read jobs that split a balanced cluster

On 200 stores with 1,002 even shards of 2 GB, the answer checks of `seqkv bench` (10 to 35 s, 800 keys per request) led to
2,983 shards and over 160 new copies. The logs have no shares, so the causes below are those of the model in
`readjob_test.go`: 48 stores with 240 such shards.

| Cause | Change |
|---|---|
| The rounds of uneven load counted for the whole cluster. With large requests some store is always 10% from the mean, so both the wait for a split and the wait for as long as a move takes had always passed. | They count per store. |
| Each reader has its own range and ends at its own time, so the load really is uneven for longer than 10 rounds. The splits then shortened the wait for a move, which follows a shard's size. | A split waits for as long as a move of the shard, up to 60 rounds. A shard with half of a store's peak mean load still waits 10. |
| The first writes after the job make every shard look appended to, and the reads hide the doubling of the load. | A doubling of the writes also pauses the planner. |

| Planner | Even, noisy reads | Readers end after 10 to 45 rounds, then `trade` |
|---|---|---|
| Before | 503 shards | 653 shards, 1.6 GB moved |
| All but the longer wait for a split | 252 shards | 499 shards, 0.7 GB |
| All but the pause for writes | No change | 241 shards, 0.3 GB |
| All changes | No change | No change |
| Before, with 198 stores and 990 shards | 1,546 shards | 1,204 shards, 2.3 GB |
| All changes, with 198 stores | No change | No change |

The first guess was that an even shard of a bulk load, with 1/15 of a store's load, exceeds the split limit of 1/16. That
explains why hundreds split at once, but noise of 14% per shard would pass 1/12 too, so the limit stays.

The costs and limits:

- A moderately hot range in a shard of 2 GB is split after 60 s instead of 10. One with 30% of the load is split within 12
  rounds and moves within 24, as before.
- Needless splits had kept shards below the limit for bytes. In `TestLostProcessIsRebuiltByManyAndNewOnesAreFilled` the largest
  has 2.4 GB instead of 1.8 to 2.2, and the rebuild takes 132 to 198 rounds instead of 132 to 142 (five seeds).
- A store that stays 10 to 15% from the mean is not corrected and keeps its count, so a read job can then still cause splits.
- The change has not run on 200 real stores.
