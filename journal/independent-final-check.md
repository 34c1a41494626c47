# The final independent check of cluster version 6

A model that wrote none of the code ran this on 2027-01-10, with unchanged binaries from `2f9823d2` to `c518834e`. Each host had its own network
namespace. The runs were short of CPU, so they show wrong answers and say nothing about stalls. It extends the harness of the earlier tests of
[version 6](independent-test-of-version-6.md) and of [the standby](independent-test-of-standby-and-history.md). No run found lost data or a wrong answer.

## Promises and their checks

Clients record each request and its answer, and resolve each unknown outcome by resends and queries. The checker then replays the commits
in version order, and compares every answer with that replay.

| Promise | Check |
|---|---|
| An acknowledged commit survives, and every later read sees it | Each read's version is at least the highest that any client had seen before it began. A final scan equals the replay. |
| Commits are serializable, and versions have no gap or repeat | No commit's reads were overwritten, its conditions held, and its adds have the replay's sums. Each version has one commit. |
| A read, a scan or a long snapshot has one version | Its rows equal the replay at that version, also without values and in reverse. |
| An ID has one final outcome | Resends and queries race with the commit, or follow up to 12 s later through another node. |
| An idempotency key commits once | The replay has no such key before the commit, and has it before each duplicate. |
| A loser or a refusal has no effect, and a true cause | A refused ID is queried and must not have committed. A conflict or a failed condition names a write of the replay. |
| A script runs once, on the latest values | It returns the version and value of each key, also when it rejects. |
| A script's key expires at its deadline | A second key has the deadline, which later scripts compare with their commit time. |
| Pipelined `MULTI` blocks apply once, in order | Each increments a private counter, and returns the value that the previous one wrote. |
| A bulk import appears at one version or never, and replaces no commit | Other transactions read and write its range meanwhile. An abandoned import never appears. |
| A watch has each change once, in order, and ends before a bulk import or a new history | Its events between its first and last version equal the replay's changes in its range. |
| A previous value is the state before the change | It equals the replay, in watches and in `History`. |
| `History` is complete, and `ScanAsOf` has the rows of its version | As for a watch and a scan. A range delete that claims all its keys has them. |
| A consumer applies each change once, in order | Its members write what they get, and that equals a watch for each key. |
| A backup, a long snapshot or a watch starts after every acknowledged commit | Each starts directly after a commit, through a lagging, paused or deposed store. |
| A restore has the rows of its version | All rows equal the replay, although parts and stores are killed during the restore. |
| An upgrade, a rollback or a switch keeps all of these | One record spans them. After the switches, both clusters export the same rows. |
| A promotion or a forced recovery keeps a prefix | Only the last commits of a history have `ID_EXPIRED`, and the last kept one is that which a promotion printed. |
| An erasure leaves no value | No file of a store or the archive has a random marker, and no snapshot with it is readable. |
| One faulty machine needs no operator | Every process is ready within 120 s of each fault, and none exits by itself. |

The checkers detected all 63 corruptions of a record of the mixed workload, all 11 of the trades, and all 17 of the scripts workload. The
search for erased values found its marker when another prefix was erased.

## Final runs

Both ran on `c518834e`, on an otherwise idle machine with 32 cores of an AMD EPYC. There was no other run of that commit. Faults are
counted as in the [earlier runs](#earlier-runs). The first run had the first seven rows side by side, with 240 s of faults (160 s for the consumers) and
seed 821094. It saturated the cores, so nodes refused reads for `node_cpu`, and the relays stayed below their rate. The second had only
the relays, with 150 s of faults and seed 144055.

| Area | Cluster | Cores | Offered per second | Commits per second | Commits | Faults | Violations |
|---|---|---|---|---|---|---|---|
| Relays | A dedicated log, 6 stores, 1 to 4 partitions | 13 | 30,000 | 23,172, at most 32,446 | 5,627,848 | 75 | 0 |
| Blocks that share the write of a probe | The same with one partition, and 16 relays 1 ms from the log | 5 | 8,000 | 7,129, at most 11,386 | 1,725,500 | 55 | 0 |
| Scripts, pipelines, watches and `History` | A dedicated log, 7 stores, 1 to 4 partitions | 4 | 2,000 | About 1,200 | 277,992 | 79 | 0 |
| Bulk imports and backups | 5 stores with TLS | 3 | 1,500 | About 800 | 186,910 | 52 | 0 |
| Upgrade from `97845f1`, rollback, upgrade and finalization | 4 stores, 2 partitions | 3 | 2,000 | About 1,200 | 280,133 | 99 | 0 |
| Standby | 3 and 4 stores | 4 | 2,000 | About 1,000 | 233,292 | 100 | 0 |
| Consumers | Two clusters of 3 stores | Shared | About 150 | About 130 | 21,338 | 51 | 0 |
| Relays alone | As in the first row | 32 | 40,000 | 35,979, at most 42,428 | 5,535,057 | 49 | 0 |

Commits per second are means that include the faults, and the approximate ones are the commits divided by the duration of the faults.
The offered operations include those that conflict, fail a condition or are refused.

- The bulk area completed 7 imports, abandoned 5 and made 66 backups. One more backup failed, and its cause was not examined.
- Four restores had the rows of their versions: one of a backup, and three of archives, of which one spans the upgrade.
- The standby completed 28 switches. Its 7 promotions discarded 3 to 2,693 commits each, and each kept a prefix.
- The consumers applied 49,330 changes across 8 switches and 5 truncations.

A review of the changes from `2f9823d2` to `c518834e` in three places found no way to a wrong answer:

| Code | Why it holds |
|---|---|
| The sort and range search of recent writes | Both sorts number the same writes. Equal abbreviations, also those of trailing zero bytes, are ordered by the full keys. A batch above the limit gets no answer. |
| The outcomes that a sequencer keeps after a takeover | They are copies from durable batches, end with their resolver, and pass the same check of the horizon as stored ones. A miss reads the store. |
| Resends that require an outcome | The flag is outside the content hash, and only follows a refusal, which needs version 6. The waiter is linked again before the resend, which gets any outcome that it missed. |

## Earlier runs

These had binaries up to `24525628`, and 4 to 12 cores of a machine with a load average of 60 to 490.
Faults are kills, pauses, planned restarts, cut and delayed links, and empty or old disks, of stores, relays, nodes and archivers.
Their counts include changes of the layout, of the release and of the primary.

| Subject | Cluster | Faults | Commits | Result |
|---|---|---|---|---|
| Relays | A dedicated log, 6 and 14 stores, 1 to 4 partitions, up to 13,600 tx/s | 109 | 1,720,000 | Passed |
| Blocks that share the write of a probe | 16 relays at a round trip of 1 ms, up to 8,000 tx/s | 63 | 725,000 | Passed. A build with a counter showed that the relays shared writes. |
| Power losses and frozen disks | A dedicated log, 6 stores | 33 | 367,000 | Passed |
| Scripts, watches and `History` | 4 stores with TLS; a dedicated log with 7 and 20 stores | 100 | 200,000 | Passed |
| Entries that wait over 4 s; deadlines, gRPC and RESP | A dedicated log, 7 stores, two faults at a time | 53 | 545,000 calls | Passed |
| Previous values of up to 200 kB | 5 stores | 34 | 2,500 | No wrong answer |
| PostgreSQL | Two standbys and three gateways, with promotions | 20 | 38,000 | Passed |
| Bulk imports and backups | 5 stores with TLS; 8 imports, 97 backups | 86 | 228,000 | Passed |
| Upgrade from `97845f1`, rollback, upgrade and finalization | 4 stores; a dedicated log with 7 stores and TLS | 81 | 61,000 | Passed |
| Switches, and 11 promotions | 3 and 4 stores, once with TLS | 146 | 178,000 | Passed |
| Relays, scripts, imports, the upgrade, a standby and consumers at once | `242e40c6` on 12 cores | 218 | 230,000 | Passed, but the relays committed only 225 tx/s |
| Forced recoveries beside 9 imports, watches and an archiver | A dedicated log, 6 stores | 9 | 23,000 | Passed, but they discarded only 2 commits |
| Loss of a queue partition's majority | A dedicated log, 9 stores | 18 | 20,000 | Passed |
| Erasures beside planned restarts | 8 erasures, 73 restored caches | | | Passed |
| Promotions after one or all stores had lost their fallback | 3 runs | | | No wrong answer |
| A bulk import while a standby is detached or being attached | 3 runs | | | The attachment is refused, or the standby copies again. |

## Earlier runs that failed for other reasons

| Symptom | Cause |
|---|---|
| After a promotion, a shard was not served | All stores had lost the fallback: `TestKnownIssuePromotionWithoutFallbackLeavesShardUnserved` |
| `cluster recover` exited with 7 after the loss of a partition | Its lagging survivor also had the last copy of a shard: `TestKnownIssueIntactCommitLogKeepsBatchesWithoutEntries` |
| It exited with 7 without a dedicated log | Only some shards had a commit, which it [refuses](../docs/failures.md#force-recovery). |
| In those two runs, the replay lacked one and two versions | The cluster stayed down, so their outcomes stayed unknown. |
| Imports seemed to appear later than they had printed | The checker took the next unused version after the staging for the activation, but a recovery lay between them. |
| Two scripts failed without a cause | They exceeded the limit of 512 KiB of writes, which the checker did not know. |

## Not checked

- More than a mean of 36,000 tx/s.
- On `c518834e`: power losses, deadlines, stock gRPC, erasures, forced recoveries and PostgreSQL, which only the earlier runs had.
- Wrong clocks, full disks, tokens, buckets, and the C++ and C# libraries.
- An upgrade on PostgreSQL or with a standby, and a forced recovery beside a standby.
- That a change has a previous value whenever it should, except for consumers. Only wrong ones were reported.
- The cause of a loss within 15 s of a promotion or a forced recovery.
