# An independent test of cluster version 6

All runs are model-run, on 2027-01-10, by a tester that wrote none of the code. They used unchanged binaries from `f1e70ea4` to
`bf9a0941`, with one network namespace per host, on 4 cores of a machine with a load average of 60 to 160. So they show wrong answers,
and say little about stalls. The standby, the history and consumers were tested separately.

## Method

Each cluster had a `seqkv relay` on shared memory beside the load and beside one node, one node with an embedded relay, and one that
used the stores. The relays were killed, paused and cut off too.

| Workload | Operations | Check |
|---|---|---|
| Mixed | Transfers, scans, deadlines, watches, resends and queries, through Go, gRPC and RESP | A replay in version order, and the real-time order of calls |
| Scripts | Scripts that return what they read, conditions, adds, range deletes, idempotency keys, reads with and without values, long snapshots | The same replay. Every read, script result and restored row must equal it. |
| With bulk imports | `import --bulk` in 1 to 3 parts, killed, resumed and abandoned, into ranges that had just been deleted and that other transactions wrote | The rows appear at one version, replace no commit, and never appear after an abandonment |
| With pipelines | Up to 30 `MULTI` blocks per pipeline, on private and shared counters | Each `EXEC` applies once, in order |
| Trades | 3,500 to 4,000 tx/s of 5 to 20 keys | Versions, serializability and freshness |

## Runs

A round is one fault and its recovery.

| Aim | Faults | Rounds | Commits | Result |
|---|---|---|---|---|
| Any majority | Elections beside unequal delays and one-way cuts, old and empty disks, replaced stores, 3 and 5 replicas | 286 | 990,000 | Passed |
| Partitions and forwarded streams | Partitions opened and closed by command and by the rate, splits, faults of processes and links | 128 | 214,000 | Passed |
| The same with a round trip of 2 ms | As above | 46 | 60,000 | Only refusals, stalls and a known issue, see below |
| Bulk imports and backups | 63 completed imports and 11 abandoned ones, beside kills, power losses, rebuilds and moves | 154 | 325,000 | No wrong answer |
| Planned restarts | SIGTERM with dumps of the cache and long snapshots, kills, old disks, 26 more imports | 158 | 1,260,000 | Passed |
| Cold rows and the archive | 256 MiB stores, damaged files, range deletes | 35 | 95,000 | No wrong answer |
| Upgrade from `97845f1`, rollback, upgrade, finalization | Faults between the restarts | 97 | 204,000 | Only a known issue |
| Forced recovery | Two replicas of a dedicated log emptied, while the third or storage was behind | 22 | 50,000 | **Two commits had one version** |
| The same from a deposed leader, after the fix | | 20 | 45,000 | Passed |

15 backups taken during faults and 9 archived versions were restored in 1 to 3 parts, while parts and stores were killed. 3,600 random
Redis pipelines, with `WATCH`, `MULTI` and reads without values, had the replies of Redis.

The duplicate version led to [one bug that lost acknowledged commits](bugs/forced-recovery-deposed-leader.md). The first six recoveries
had missed it, because they discarded nothing.

## Runs that failed for other reasons

| Symptom | Cause |
|---|---|
| A lost ID was aborted instead of expired, after two restores | It was dated ahead: `TestKnownIssueRestoreAbortsLostIDDatedAhead` |
| `cluster recover` exited with 7 | Its message is that of `TestKnownIssueForcedRecoveryRefusesShardsWithoutCommonBatch` |
| A node did not start after several replacements, and the final scan timed out | The harness kept the retired addresses: `TestKnownIssueNodeWithRetiredAddressesDoesNotStart` |
| A stall of 31 s and an archiver that could not connect | Probably the harness's packet forwarder was starved: the stall began before any fault, and TCP connects timed out. With a higher priority it did not recur. |
| 12 refusals for `node_cpu` during a change of the layout | A compilation shared the cores |
| Single rows of five restores had no value | The checker had requested those pages without values. Four further restores with its fix passed. |
| Five stores exited | The tester had deleted their directories |

## Read but not run

The selection of mutations in Python, C++ and C# is conservative for prefixes, ranges and range deletes.

## Leads that remain

- A bulk load, an archiver or a watch during a forced recovery.
- An erasure beside a planned restart that retains a long snapshot.
- A retained snapshot whose Pebble sequence number is above the manifest's, after a failed ingestion.
- Whether a backup has the commits that were acknowledged just before it began. Only its content was compared.
- The simulation dumps every cache at a planned stop, so it rarely takes the checkpoint that a cache under 64 MiB takes instead.
- More than 4,000 tx/s, more than 8 stores, TLS and PostgreSQL.
