# Stores that start warm

## Problem

A restarted or rebuilt store was cold and said that it was ready. On the
[large cluster](published-runs.md#data-larger-than-memory), a rolling restart of `b5e2587` failed 567,000 transactions,
a restart of all stores 531,000, and the loss of one 187,000.

## What to save

| Option | Result |
|---|---|
| **The cached key ranges, loaded from the tables in key order** | 25 µs per player (60 µs with a cold page cache), against 500 µs for a miss under load. It survives SIGKILL. It has no values, so an old, damaged or foreign list cannot give a wrong answer. |
| The rows themselves, at a planned stop | Not built. It would not help after SIGKILL. |
| All rows, with each checkpoint | Not built. 1.3 GB every 30 s would add 43 MB/s of writes per store. |
| **A part of the rows with each checkpoint** | Added later: see [Saved rows](#saved-rows). |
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
| The full load 20 s after a kill of all stores | In the first 10 s the stores replay and load their lists, at 120,000 disk reads per second. In the next 10 s they use 47 cores, with 22,000 loads and 12,000 hedges per second. One store took 26 s for its list. | Since tried: [Saved rows](#saved-rows) |
| p99 in a rebuild | The median second's p99 rises from 90 to 150 to 190 ms for as long as copies run, with 50,000 table reads per second on the sources. The worst 10 s of the first run were about 20 s after the loss, before any copy; the cause is unknown. | Sending table files instead of rows |
| 3 to 15 errors in the row of the login storm | The row's last second has its most failures, and the kill of all stores follows it. So they are probably transactions that the kill interrupted. | A gap between the two rows |
| Warm p99 within 1.2 times that in memory | The worst 10 s of 600 are compared with those of 120, and the host withheld up to half of a store's CPU in the first run. p50 is 44 against 37 ms, and 38 against 40. | A reference of 600 s |

Data in memory is no slower. These runs of 85 s alternated on the VMs of the first run, with 4,000,000 players and
`--memory 8GiB`. A timeout ended each before its answer check. p50 and p99 are the medians of the 18 load machines.

| | p50, ms | p99, ms | Failed | Cores of all stores |
|---|---|---|---|---|
| `b5e2587` | 58, 43, 38 | 209, 104, 91 | 1,399, 126, 33 | 33.3, 32.4, 31.8 |
| `fc0659d` | 43, 38, 38 | 113, 84, 90 | 156, 11, 18 | 29.7, 29.7, 29.5 |

## Saved rows

The logs and metrics of the third run show where the time after a kill of all stores goes. A store listens about 1 s after
the kill, and its logs have leaders after 2 s. The replay and the load of the list then run together, for 10 to 23 s and
on 4 to 5.4 cores. A start under load took 66 to 103 s of CPU. In a rolling restart, without a replay or reads, it still took
about 45 s above the steady use. So the limit is the CPU time of the load. Packing is 1% of it.

The floor per player is about 10 µs: 4 µs of page faults in the pool, 4 µs to insert ten rows, and 2 µs to decompress them.

These loads had one engine with 6,000,000 players, of whom 300,000 were cached, 8 CPUs and an empty page cache. The machine's
load average was 70 to 160, so only CPU time and bytes count.

| Design | CPU per player, µs | Read from the disk per player, kB |
|---|---|---|
| The list, 6 loaders with readahead | 65, 56, 60 | 15.7 |
| The list, 32 loaders with readahead | 70, 74, 60 | 15.7 |
| The list, 32 loaders with exact block reads (`c91fde1`) | 187, 170, 153 | 8.6 |
| **Saved rows**, after 14 more checkpoints, with 330,000 players | 24, 27, 18, 17 | 1.0 |
| The most used players first | Not built. With an exponent of 0.5, a quarter of the players has only half of the reads. | |

Each checkpoint writes images of the cached rows of the next part of the keyspace, of two thirds of its own size. It keeps
hard links to those of its tables that overlap an earlier image. A start merges each image with its links, and uses the list
for the parts that this leaves less than 80% cached. A write amplification of 3.2 to 4.5 thus rises by 15% to 21%, by
calculation. With the 120 MB of a checkpoint on the large cluster, the images should cover the keyspace after six or seven.

| Danger | Rule | Test |
|---|---|---|
| An image is older than the checkpoint | The links. Without one of them, the image is not used. | `TestSavedRowsHaveTheChangesOfLaterCheckpoints`, `TestDamagedSavedRowsCostNoRows`, and the planted bug `cache-loads-image-without-deltas` |
| Files of another store or time | Their random names are in a catalog that is ingested with the checkpoint. | `TestSavedRowsOfAnotherEngineAreIgnored` |
| An import changes tables between checkpoints | It first removes the files. | `TestImportedTablesDiscardSavedRows` |
| A repair or an earlier release changes tables | Both empty the staging directory, which has the files. The catalog also names its position. | `TestCatalogOfAnotherCheckpointIsIgnored` |

Wrong guesses:

- Exact reads halve the bytes, but each costs a system call that waits for the disk, which is most of a miss's CPU time.
- The first version loaded the players that the images lacked from the tables. Those 14% took 60% of the CPU. They are now left
  to misses, each of which serves three copies.
- Images at first had only ranges with a reference bit. Eviction clears that of online players too.

One run on the large cluster, at `eb9503d`, lost its reports and has no answer check. Every fifth second of one load machine's log
showed a warm p50 of 28 to 35 ms and no refusal in the rolling restart. After each of three kills of all stores, failures ended within
20 s. On one machine, the rolling restart could not be timed at a load average of 200. By
reading, nodes and peers avoid a store until it is warm. Its load, about 30 s of CPU on 8 threads, competes with the other stores
there, and is the likely cause of the p99; the moves of leaders are another.

## Found by the independent check

- The import's 3% also applied to a repair, which never switches to tables. The repair of one truncated table was
  unfinished after 100 s, where a full copy took 16 to 31 s (layout `large`, seed 177000). Giving a repair its 15% again was
  not enough, so it now [writes tables](storage-repair.md#a-wide-loss) too.
- In `large-sharded` with seed 171000, a replacement missed its 45 s at a load average of 100 to 200, and the final scan timed
  out. Its copies were advancing. Each import waited 5 s for the snapshots before a checkpoint, once or twice, and automatic
  placement had made 27 shards. A store that rebuilds from empty storage now lets those snapshots expire at once. As after a
  restart, other copies answer for them. Twelve shards of 22 MB then took 1.8 to 5.6 s each at a load average of 120. Moves
  in the same run took 11 s each: they still wait, because all copies of a shard may be importing.

## On one machine

```sh
seqkv bench --stores 6 --players 10000000 --online-players 1000000 --login-rate 1000 --store-memory-mib 3072 \
    --store-flag=--log-retention=1GiB --nodes 200 --rate 30000 --warmup 60s --duration 30s --event rolling-restart --skip-scan
```

With saved rows and eight warmers, two runs refused nothing after the warm-up. The p99 of the worst 10 s was 122 and 57 ms in the
restart, against 50 and 17 ms before it.

The six stores share 16 cores, and use 13 of them without a restart. In a system-wide profile of the restart, the load of the cache
was 8.4% of the samples, compactions 9.4% and socket writes 14%. The slow seconds were those in which a store began its load.
The guess had been that nice values protect the serving stores. They do give them their CPU time, which is why eight warmers
were hardly faster than two. But no core was idle any more, and a commit has about 15 wake-ups that can each wait for a time slice.
That wait is inferred from the rows below, and was not traced.

These are three rolling restarts of one cluster, whose worst 10 s had a p99 of 21 ms before them:

| Warmers | p99 of the worst 10 s, ms | Longest transaction, ms | Load of one store, s |
|---|---|---|---|
| 2 | 33 | 219 | 4.1 to 6.6 |
| 8, starting 3 s later, after the log has caught up | 77 | 492 | 3.9 to 7.6 |
| 1 | 26 | 75 | 8.8 to 14.8 |

| Design | Assessment |
|---|---|
| Always one or two warmers | A store on its own machine would start up to six times as slowly, for no gain. |
| One warmer while other copies serve | Not built. The same loss for a planned restart. |
| `SCHED_IDLE` for the warmers' threads | Not built. They hold locks of the row cache, and a garbage collection waits for them. |
| **Three quarters of the cores, less those that other processes use** | Kept. It changes nothing on a store's own machine. While reads wait for the load, it yields to nobody. |

Alternated with `b5e2587` once, at `9562596`:

| Code | Refused | Worst 10 s before the restart, p99 ms | In the restart | Longest transaction, ms | Bytes written per transaction | Tables written in 30 s, GB |
|---|---|---|---|---|---|---|
| New | 0 | 12 | 23 | 65 | 7,165 | 4.55 |
| New | 0 | 23 | 27 | 93 | 6,795 | 4.17 |
| `b5e2587` | 208,013 | 54 over all 30 s | Failed | 4,073 | 7,625 | 4.18 |
| New; the host withheld 1.4% of the CPU | 0 | 77 | 168 | 1,945 | 7,033 | 4.58 |

So the ratio is 1.8, 1.2 and 2.2, and **the target of 1.5 is missed in two runs of three**. One warmer, the final checkpoint and the
catch-up of the log still raise the use of the shared cores from about 72% to 82%. A login cost 509, 577 and 1,149 µs.

## All stores in the fifth release

The goal is no refusal from 5 s after a kill of all stores. **It is missed with six stores.** Each row is one model-run trial of `--event restart-all`, with the tables in the page cache.

| Cluster | Machine | Load before the kill, s | Share of the cache from saved rows | Load of the cache, s | Last refusal, s |
|---|---|---|---|---|---|
| The command above: 6 stores, 1,000,000 of 10,000,000 players online, 30,000 tx/s | 32 vCPUs, no other work | 90 | 47 to 70% | 15 to 21 | **19 or later.** A timeout ended the run about 22 s after the kill, without its check. |
| 6 stores of 620 MiB, 200,000 of 1,300,000, 6,000 tx/s | 4 shared cores | 80 | 52 and 91% in two stores | Up to 16 | **11** |
| 3 stores of 1,100 MiB, 200,000 of 1,200,000, 6,000 tx/s | The same | 130 | 81 to 89% | 4.3 to 6.5 | 4.7 |

All stores share one machine's cores here, and those are the limit. A profile of the first 6 s of the second row is flat: the ranges that no image had
took 17% of the stores' CPU, the images 7%, splitting the backlog for the shards 7%, applying it 6%, and the garbage collector at least 7%. In the third row an
image cost about 8 µs per player, and the last 15% of the players took two thirds as much as all images.

So the coverage of the images matters most, and it needs six or seven checkpoints after a start or an import. A planned stop of all stores uses [dumps](restart-state.md) instead, and was not timed under load either.

### With full images

One model-run trial at `ba3ac114`, with a profiler, on four cores of a busy machine, after 200 s of load:

```sh
seqkv bench --stores 6 --store-memory-mib 620 --players 1300000 --online-players 200000 --login-rate 200 --nodes 4 --rate 5000 \
    --store-flag=--log-retention=256MiB --warmup 190s --event restart-all --skip-scan
```

The last refusal came **6.0 s** after the kill, and the check passed. The images supplied 85 to 95% of each cache.

| Time after the kill | |
|---|---|
| 0.7 s | The log has a leader and a sequencer. |
| 2.6 to 5.3 s from their start | The stores have loaded their images. |
| 4.3 / 5.1 / 7.2 s | The first, the median and the last store are ready. Commits resume with the first. |

**What stands in the way is CPU time.** From the second to the fifth second the stores alone used 3.2 to 4.1 of the four cores, and the full load needs 3.1. Of their 25 s in the first 8 s, the images took
4.8 s, the ranges without an image 2.1, applying the log 1.6, reading it 1.1, the collector 1.0 and compactions 1.0. An image costs 8 µs per player and copy, of which 70% is the merge with its
deltas. Images that cost nothing would save about 1.2 s here.

The first row above has five times the players on four times the cores, so by this count it needs at least 7.5 s. The goal thus needs about one core per 120,000 cached players of a
store, which the stores of one machine do not have. Separate machines were not timed under load.
