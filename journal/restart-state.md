# The state that a planned stop leaves

## Problem

At 400 nodes and 60,000 tx/s, a store was ready 5 s after its start, against a goal of 2 s. Before that it spent 8 to 10 s
on its last checkpoint and its exit, at full speed on the disk of the log. It then loaded 10,000,000 rows from up to five runs of tables for 3 to 3.6 s,
and replayed what had arrived during the checkpoint and the restart.

## The limit

| Work for a pool of 2.6 GB | CPU | On four cores |
|---|---|---|
| Zero the huge pages | 0.3 s, and up to 7 s where the VM's host must supply them | 0.1 s |
| Copy the rows from the page cache, verify them and place them | 0.7 s | 0.2 s |
| Apply the 200,000 transactions of a downtime of 3.3 s | 1.2 s | 0.4 s |

These are estimates, and add up to 0.7 s. A load from the tables takes 4 to 9 s of CPU, because it decompresses and merges each run.

## Options

| Option | Verdict |
|---|---|
| The pool in shared memory | Not built. Linux gives it no huge pages by default, `/dev/shm` has 64 MB in a container and does not outlive a pod, and the pages have erased values in their unused bytes. It would not help after SIGKILL either, because a kill can interrupt a write in place. |
| Report ready with a cold cache | Not built. The next store would stop while this one misses on every read. |
| A faster load from the tables | [Built for crashes](replay.md#the-fifth-release). It leaves the checkpoint and its replay. |
| A copy of the raw pages | Not built. It writes erased values to the disk, and each change of the layout would void it in an upgrade. |
| **The rows in key order, with one bit for those that the checkpoint lacks** | Chosen. It also replaces the last checkpoint. |

The files are not synced and are deleted within seconds, so they normally never reach the disk. The start deletes each part
as soon as it has read it, so the pool takes over its memory.

| Danger | Rule | Test |
|---|---|---|
| Damaged, truncated or exchanged files | Each block's checksum depends on its position. | `TestUnusableRestartStateIsIgnored` |
| Another release or a repair has opened the tables | The state has a hash of the manifests. | The same |
| An import has added tables since the checkpoint, so a cached gap is not empty | No dump | `TestImportPreventsDump` |
| Erased values | Only the latest state of each row is written. | `TestDumpHasNoDeletedValue` |
| A forced recovery relies on a position that a crash would take back | The store makes a checkpoint before it reports that. | `TestPositionFromDumpIsDurableOnceReported` |
| Each restart postpones the checkpoint | The age carries over, and from a minute on the stop makes one. | None |
| A slow disk | After 5 s, only dirty rows are written. | `TestRestartedEngineMatchesModel` |

The simulation dumps every cache, whatever its size.

## Gain

One store without load, with 500,000 players on four shared cores, wrote its dump in 0.15 and 0.21 s. It was ready after 0.40 and 0.50 s
and 1.2 s of CPU, against 5.9 s and 20 s of CPU after a kill.

These runs alternated on a VM with 32 vCPUs and no other work: `scripts/bench-readiness.sh seqkv --duration 22s`. The store stays down
for 1 s after its exit. All are model-run, nothing failed, and all checks passed.

| | Before (`8e21a868`) | With the dump (`a4f06a43`) |
|---|---|---|
| From SIGTERM to the next start, s | 12.0, 10.0, 9.9 | 3.4, 3.4, 3.3 |
| From the start to readiness, s | 4.97, 5.51, 4.96 | 2.21, **6.55**, 1.77 |
| Of that, the cache, s | 3.0, 3.6, 3.4 | 0.96, 1.07, 0.86 |
| Longest first attempt during the return, ms | 262, 153, 167 | 163, 212, 110 |
| The same without a fault | 248, 165, 113 | 155, 142, 112 |

The 6.55 s were [another bug](bugs/start-zeroed-the-heap.md).
After that fix, and with [a more parallel replay](replay.md#the-fifth-release), three runs with `--duration 42s` had these figures. The
other three, which alternated with them, lacked only the change of the replay.

| | `6f07ca94` | `2c07f114` |
|---|---|---|
| From the start to readiness, s | **2.02**, 1.30, 1.25 | 1.30, 1.20, 1.10 |
| Of that, a cache of 2.0 GB, s | 0.81, 0.68, 0.66 | 0.76, 0.68, 0.66 |
| Longest first attempt during the return, ms | 118, 60, 65 | 66, 69, 29 |
| The same without a fault | 499, 56, 72 | 67, 97, 90 |
| p99 during the return, and without a fault, ms | 57, 28, 31; 41, 10, 10 | 22, 23, 14; 12, 11, 11 |

So the return doubles p99 for two seconds, and causes no stall above those without it. Only a follower was timed, on one machine.
