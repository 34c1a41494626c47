# Simulation of the whole cluster

## Problem

Two seeded simulators covered the sequencer's machine and the Raft replica, each against a model of
the other. The early drain lost commits in the code between them. The multi-process fault tests run
that code, but take real time and cannot replay a failure: `-fault-seed` repeats the draws and not
the timing.

## Options

| Option | Result |
|---|---|
| Rewrite every component as a state machine without I/O | Not built. It would replace most of the product, and Pebble has its own goroutines. |
| Plain `testing/synctest` with a dial seam in `internal/wire` | Not built, after reading the runtime. Time stops while a goroutine waits for a mutex, so a sync that sleeps under Pebble's mutex hangs. A process cannot be killed or paused. Nothing replays. |
| The same with `GOMAXPROCS=1`, no asynchronous preemption and seeded randomness | Not built. The monitor thread and the garbage collector still reorder the run queue by real time. |
| **A seeded scheduler in the runtime, added by a build overlay** | Chosen: about 35 short patches and 220 lines. |

In the chosen design a goroutine that is woken stays parked in a list, and the root of the synctest
bubble readies one at random when the previous one has blocked. Only one is ever runnable, so the
garbage collector and system calls may stay. Each goroutine and timer inherits a process number, which
makes SIGKILL, SIGSTOP and a wall clock per process a few lines each.

Package `net` is patched too, so the product has no seam, and the stores run through the real command
line. That paid off at once: the sequencer moved into the store process while this was written, and
the simulation needed no change to run it.

The cost is a first build of every package (220 CPU seconds) and patches that match one Go release.
A patch that no longer matches fails with its text.

## What replay needed

- Seeds for hash keys, map iteration, `select`, timer ties, `math/rand` and `crypto/rand`.
- `sync.Pool` is never cleared, and the starvation mode of `sync.Mutex` uses simulated time.
- Keys that are pointers or interfaces all get one hash. `context` cancels its children in map order.
- **Missed at first:** starting a thread draws a number from the starting thread's generator, and the
  number of threads during `init` varies. A package-level `maphash.MakeSeed` then had one of two values.
  One of six seeds showed it, in the order of the hot keys in a status reply. Comparing two logs with
  `-events` gave the first differing frame. After the fix, 60 of 60 seeds had equal hashes with
  `GOGC=50` and `GOGC=200`.

Still open in principle: `sync.Map.Range` over pointer keys, struct keys that contain pointers, and
code that reads the real machine, such as memory statistics.

## Planted bugs

Seeds that failed with only the named fault, while the sequencer still ran in a node:

| Bug | Fault | Seeds |
|---|---|---|
| No guard | `lose-drained-entries` | 10 of 16 |
| Read index without a quorum | `partition-from-stores` | 2 of 16 with a stale read, 6 more without progress |
| Recovery from any quorum | `rollback-with-stale-peer` | 16 of 16, none by the history: the stores notice, stall or loop |
| No fence | Partitions, pauses and stalled connections | 1 of 24 |
| No fence | Random thirds of the connections reset, released and held | 2 of 24 |
| No fence | Everything held, then released in a random order | 0 of 24 |
| No fence | Only the connection with the batches held, then the others, then the batches released | 15 of 16 |

The guess that random faults would find the missing fence was wrong. The deposed sequencer's own node
must still enqueue while its batches are held, or the successor answers every waiter first. So a link
records the frame types that it has carried.

With the planted recovery bug, a leader and a follower repeated one append of 215 KB per round trip.
Simulated time then passed so slowly that the run seemed to hang. Runs now end at 1 GiB of traffic.

### Margins

`TestPlantedBugs` tries up to 120 seeds, and any change of the product redraws them. A bug that a third of the seeds find is
never missed, and one that 3% find is missed after one change in 40. Of 42 bugs, 24 were found by all of 6 seeds, and 14 by two
to five. These were strengthened:

| Bug | Before, of 6 | Change | After, of 12 |
|---|---|---|---|
| `recovery-without-retry` | 0 | The new fault `restart-while-cut-off` always loses the first probes. | 12 |
| `no-guard` | 0 | It runs with the sequencer on a node. One in the store leader is cut off with its entries. | 5 |
| `read-delay-ignored` | 1 | `slow-storage` first delays each store in turn, so it hits one that has nodes. | 9 |
| `stall-blames-the-leader` | 1 | `stall-network` first stalls six times. | 5 |
| `failed-sequencer-returns` | 2, and none of 10 more | Half of the runs of `node-sequencer` have one preferred node. An eighth had one. | 8 |
| `no-fence` | 3 | Each order of the batches has its own fault. Drawing the order had halved the injections of the earlier one. | 11 |
| `prefetch-timeout-aborts` | | It replaces a pinned seed whose course no longer reached a prefetch timeout. `TestStallOfReadsOnlyDelaysAnOrdinaryEntry` finds it without any seed. | 5 |

The thinnest others were then `recovery-without-pending-voters`, found by 4 of 16 seeds, and `recovery-from-any-quorum`, by 5.

### One build, and directed faults

The planted bugs made the simulation the longest job of CI. Measured on a loaded machine:

| Cost | Before | After |
|---|---|---|
| Builds with a planted bug | 58, of 25 to 67 CPU seconds each (three timed), because a changed package recompiles its dependents | One, of about 100 CPU seconds |
| Builds without one | One per test, all at once from a cold cache (356 CPU seconds for one) | One |
| Runs per bug | Batches of four, so at least five with the replay, and a rare bug used four cores | One, and two more after each miss |

`overlay.AddVariants` begins each patched function with a branch to a function literal that has the patched body. So the patches stay
textual, and the product has no hook. The patch of a constant had to move to its use. The profile of a run is flat: the collector's
workers have 4%, and `GOGC=800` was between 12% faster and 12% slower than 200 in three layouts, so it stays.

The wrong guess about `slots-only-beside-keys` was that the power cut came too late. In the seed that was read, **no shard merged at all**
in six rounds: two neighbors merge only if they have less than 1/24 of the slots, whatever `--min-shard-size` is. The new faults first split
off 31/32 of the slots, as the process tests do. Eleven more bugs were thin too.

| Bug | Before | Change | After, of 8 |
|---|---|---|---|
| `slots-only-beside-keys` | About 1 in 20 | `split-twice-after-merge`: its second split always separates keys from their slots | 7 |
| `merge-of-a-partial-copy` | None of the first few | `merge-separated-shards` rebalances first | 6 |
| `recent-write-after-snapshot` | Seed 25 | `slow-all-storage`, with a busy workload. Reads avoid one slow store. | 8 |
| `recent-copy-below-floor` | None of the first few | The same | 7 |
| `recent-read-at-uncommitted-version` | 1 of 8 | The same | 8 |
| `recent-copy-ahead-of-snapshot` | Seed 15 | `delay-copy-reads`. Random delays on all connections gave 2 of 6, because they slow the commits too. | 8 |
| `held-verdict-released-by-later-epoch` | 1 of 8 | `depose-busy-store-leader` | 4 |
| `no-guard` | 0 of 8 | Layout `node-sequencer-puts`. With adds, the stores exit before any answer is wrong. | 8 |
| `stall-blames-the-leader` | 1 of 8 | `stall-leader-longer` leaves 400 ms for the election instead of 100 | 8 |
| `prefetch-timeout-aborts` | 1 of 8 | `stall-busy-network`. Holding the connections that had carried a read gave 0 of 6. | 4 |
| `promotion-keeps-the-new-copy` | 1 of 8 | The promotion begins when the new copy has all rows. At the start of the copy it gave 0 of 6. | 8 |
| `restore-keeps-deleted-keys` | Seed 4 | The history is checked before the archive's own scan, which had failed first | 8 |

`recent-write-missed-by-scan` and `recent-range-delete-missed` went from 3 to 8 with `slow-all-storage`. The thinnest are now
`cache-loads-image-without-deltas` (4 of 16) and `table-import-ends-early` (3 of 8). At a quarter, 120 seeds miss with a probability of 10^-15.
In one whole run, 53 of 60 bugs were found by the first seed, and the others within three.

Watches from the archive have two planted bugs, which 8 of 8 seeds find. A third, which repeats the events before the watch's version
in its first batch, was found by 0 of 6 and was not kept.

## Findings

- `Commit` could take twice its timeout: the read that checks a duplicate had its own. Fixed.
- For about 200 ms after a partition, a ready store refuses `set-replicas 5` with "too few reachable
  store processes". Nothing promises otherwise, so the simulation repeats operator commands.
- A store that starts on a full disk exited with Pebble's panic instead of an error. [Fixed](invalid-input-to-storage.md).
- No lost commit or wrong answer in about 2,000 seeds, over several commits. Preemption around
  mutexes, idle workloads and load bursts were added to widen the search, and have found nothing yet.

## Speed

A seed is 15 to 20 simulated seconds, about 10,000 calls and 4 CPU seconds on a loaded 32-core AMD EPYC VM.
`-seed-count 256 -planted-bugs` took 22 CPU minutes, and the default tests 53 s on two cores, both with
a warm build cache. Pebble's in-memory file system copies a whole file at each sync, which was 21% of
the CPU with log files of 1 MiB. The simulation's smaller segments also make it recycle them.
