# The history checker and the fault tests

## Problem

The guarantees had to be checked from outside, by code that the authors of the product did not write,
on histories of millions of calls.

## Options

| Option | Result |
|---|---|
| Search for a linearization (porcupine), or infer dependency cycles | Not built. The search is exponential in concurrency, and neither checks scans, conditions or the details of a lost transaction. |
| Replay in the reported version order on an independent model | Chosen. A wrong order cannot hide: it breaks a read, a real-time bound or the replay. It checked 2.2 million calls in one run. |

A loser has no version. The checker bounds its position between the highest version reported before
it was sent and the lowest version sent after its verdict, and requires its outcome to be exact at
one version in between. Only versions that wrote one of its keys are tried.

For a power loss on one machine, buffering unsynced writes in the process would have hidden them from
a restart after a plain SIGKILL. The test file system writes through and keeps an undo log per inode
instead, which the test applies after the kill.

## Bugs found

None was a wrong answer or a lost commit. All were found within 70 minutes of the first running cluster.

| Symptom | Cause | Found by | State |
|---|---|---|---|
| All stores exited when their disks were full. | A checkpoint treated ENOSPC as fatal. | `TestFullDisksRefuseWorkAndRecover` | Fixed |
| A store panicked on a full disk, occasionally. | ENOSPC in Pebble's manifest is fatal to Pebble. | `full-disk` | Fixed |
| No commit while the sequencer could send but not receive. | Each retransmitted renewal extended the lease. | `partition-inbound` | Fixed |
| 20,000 commits became over 120,000 queue entries, and nearly all were aborted for 45 s. | Fixed 20 ms timeouts made nodes change connections and resend what was only slow. | `TestBacklogOutlastsLease` | Fixed |
| Then the same idle cluster admitted 5 tx/s. | Admission kept shrinking against latency that the disk caused. | The same | Fixed |
| A store with a truncated table file exited at every start. | Pebble does not report that as corruption. | `truncation` | Fixed |
| A store used 1,041 MiB with `--memory 1GiB`. | The budget omitted storage's mapped memory. | `TestOverloadIsRefused` | Fixed |
| Every transaction was aborted, indefinitely, after all stores restarted with clocks that were behind. | The nodes' cluster clocks did not follow the step back, so the outage counted as queue wait. | Rule `justified`: aborts after 1.3 s instead of 4 s | Fixed |
| No sequencer while the store leader's links had 162 ms of one-way delay. | A lease update took 650 ms and each attempt was abandoned after 600 ms. | `delay` | Fixed |
| A corrupt store began its rebuild after 52 s, once, on an overloaded VM. | Each reader of a damaged block of 168 kB searched it for a flipped bit, for 2.5 s and in turn, and closing the engine waited for all. With six readers that took 15.4 s. | `corruption` | Fixed: a corrupt engine reads no table, and closes in 1 ms |

An abort is always safe, so the rule that aborts need a cause looks too strict, and its first two
reports were errors of the test. Its third was the clock bug.

## Errors in the tests

- The rule that an abort needs a query or 4 s in the queue measured on the clients' clock. The queue
  wait is defined by cluster time, which restarts from a wall clock when every store restarts. The
  rule then exempted every such restart after any clock jump, which a second reader found too wide. It
  now exempts one only if a store's wall clock can be ahead of cluster time.
- 20,000 clients that retried refusals every 20 ms seemed to starve the proxies in the same process. That was the
  wrong guess: making them back off only hid two bugs of the node ([congestion](congestion.md)). The
  20 ms retries are restored.
- With the race detector the backlog and overload tests missed their timeouts on 8 cores (calls of
  8.9 s, and a resend storm). They are skipped in race builds. With only the test process built that
  way, calls took 10 s while a 10 ms sleep took at most 0.35 s. A goroutine dump showed the callers
  queued on the mutex under which `wire.Conn.Write` copies a frame. It is not held during I/O, so the
  cause is CPU time, but a call cannot time out while it waits there. With only the processes built that
  way, a store used 2.5 GiB and the backlog did not drain in 45 s. Neither run had a wrong answer.
- The planted missing fence survived 40 rounds of connection resets and partitions of the sequencer.
  A deposed sequencer learns its state from a view within milliseconds, and its node gets the
  successor's verdicts first. The fault `depose-unnoticed` holds both back; it finds the bug in one round.
- The planted stale read was found with delay alone at first, and later not within 80 s. Cutting a
  store off from its peers finds it in one or two rounds.

## Runs

| Commit | Machines | Faults | Result |
|---|---|---|---|
| 62a3f5d | 8-core VMs, all layouts, 238 of the faults with the race detector | 1,495 in the clusters that passed | The manifest panic, the clock bug, the slow rebuild, and port collisions in the test setup |
| e3c7559 | The same, without the race detector | 2,453 | One manifest panic |
| 30891fb | The same | 3,771 | One outage under delay |
| 7bd8d6b (protocol 2) | A 32-core VM, all layouts | 398 | The same outage |
| 424dcf1 | The same | 559, of which 172 came from runs with only `delay` | No failure |
| 62a3f5d and 30891fb | 11 networked VMs with a three-store and a sharded cluster | 89: 34 power losses, 36 partitions, 9 pauses, 8 slow disks with packet loss, 2 destroyed machines | 6.0 million calls without a violation |

On the networked VMs, each fault hit the processes of both clusters on that machine, and the sharded
cluster was splitting shards or changing its replica count every 9 s. The load was 2,000 to 4,500 calls
per second per cluster, far below peak. The data always fitted in the row cache, so these runs reach
Pebble only through restarts, copies and outcome lookups.

## The last check

A second tester added the layouts `large` (about 560 MiB on disk and a row cache of 128 MiB; half of
the lookups miss) and `tls`. All seven layouts then ran on networked VMs with 8 cores, each cluster on
one VM. The counts are those of the clusters that passed.

| Commit | Faults | Calls | Clusters that failed | Runs of `./test` | With the race detector, as in CI |
|---|---|---|---|---|---|
| 1ea6ec4 | 5,004, of which 461 in `large` | 4.3 million | 3 of 37 | 10 of 10 passed | 9 of 9 passed |
| 970e22f | 3,145, of which 159 in `large` | 3.2 million | 1 of 34 | 9 of 9 passed | 6 of 6 passed |
| 970e22f with the `OPTIONS` fix | 977, of which 7 in `large` | 0.9 million | 1 of 19 | Not run | Not run |

No history that was checked had a wrong answer or a lost commit. The history of the cluster whose
store exited could not be completed.

| Symptom | Cause | State |
|---|---|---|
| `sharded`: a replica with a rolled-back disk awaited two stores forever. | Both had left its group since, and it probed only the members and seeds on its disk. | Fixed in 970e22f |
| `postgres`: one valid ID was refused as dated 650 s ahead, just after all gateways restarted with clocks 10 minutes apart. | Gateways that started together each took their own wall clock, and all jumped to the latest within a second. A node also kept the earlier time until its next heartbeat. Both were reproduced. | Fixed: one gateway seeds the clock under a lock, and a node refreshes its clock before it refuses |
| `large`: a rebuild took 150 s instead of about 5 s. | One store lost its disk, and the copy found latent corruption in a second. Both then copied from the third at 3.5 MB/s. A copy abandons its stream every 3 s, and the test proxy kept reading such streams to their end, so they accumulated. On 4 cores it discarded 1,050 MiB in 15 s while a copy fell from 30 to 9 MB/s. | An error of the proxy, which now resets the connection as TCP does. Both copies then held 48 MB/s. |
| `short-log`: a store exited at its start after Pebble's `OPTIONS` file was truncated. | A damaged comparer name was not classified as corruption. | Fixed after 970e22f |
| `tls`: no verdict for the 45 s in which a follower could send but not receive. The lease stayed with its holder. | The holder had taken over while the store leader was cut off from the nodes. It drained through that follower, whose keepalives continued. | Commits resumed when the link did. A process that fails its freshness barrier now sends no keepalives (`TestStreamOfCutOffProcessFallsSilent`). `TestNodesLeaveFollowerThatCannotReceive` routes one kind of request through the follower and then cuts it off. With the fix reverted, `drain` had no commit for 45 s, while `lease`, `commit` and `home` passed. With it, all four passed in 3 of 3 runs. |

Documented behaviour without a test: the stall and latency targets (benchmark only), the second signal
that ends a process at once, the three steps that replace a certificate authority, the limits of 256
stores and 1,024 shards, the loss of all copies of a shard, the systemd units (they pass `systemd-analyze verify` of systemd 252), and random faults in a
cluster of mixed releases.

After the keepalive change, one more long run on a 32-core VM (layouts `three`, `five`, `short-log`,
`sharded`, `postgres` and `tls`, 60 s each) passed 437 faults and 620,153 operations.

## The check of the early drain, the poll loop and speculative reads

A tester who wrote none of the product read every product change from 5365ace to a9685ef, except the last
fix below, which is the tester's own.

| Symptom | Cause | State |
|---|---|---|
| With followers at 5365ace and a newer leader, acknowledged commits were lost and versions repeated, in 3 of 3 runs of one fault. | The early drain began at cluster version 2, but earlier builds already ran that version and ignored the guard. Found by reading; `TestRollingUpgrade` starts from version 1. | Fixed in 63a46c1: it needs version 3. A mixed cluster then passed that fault in 4 of 4 runs, before and after the finalization. |
| `large`: a store without its disk had copied 149 MiB after 45 s. | The limit that protects cached rows during an import admitted 4.7 MB/s ([shard copies](shard-copies.md)). | Fixed in a9685ef |
| The planted stale read no longer matched the source. | It was built only with `-planted-bugs`. | `TestPlantedBugsMatchSource` now runs always. |

Two bugs were planted for the new code. All eight were found in their first round.

- No guard. Cutting the leader off from the stores in both directions reached the bug only in the third
  round, probably because the followers cannot forward entries to it then. `lose-drained-entries` holds
  only what the leader sends, and found it in the first round of 4 of 4 runs. With the full workload
  every store exited at the batch, whose add results did not fit its entries, so no history could be
  completed. That test therefore commits only puts.
- A speculative read that ignores the write filters, in the layout `sharded`.

| Commit | Layouts | Faults | Calls | Clusters that failed |
|---|---|---|---|---|
| 3558311 | `three`, `five`, `short-log` and `sharded`, with 11 kinds of fault | 294 | 309,724 | 0 of 8 |
| 15b1db9 | All seven | 415 | 440,816 | 1 of 8: the slow rebuild. Its 96,227 calls, which are not counted here, had no violation. |
| a9685ef | All seven, two runs at once | 704 | 458,634 | 0 of 16 |

The runs used a 32-core VM. The plan was 1,000 faults on the last commit, but the failed cluster used up
the machine time: it spent 3.5 minutes compressing a history of 3.5 GB.

`TestBacklogOutlastsLease` and its 20 ms retries are as in their first version, except that race builds skip
it. Two benchmark tests now expect a stall of over 300 ms instead of 1,000 ms from a paused or cut-off
sequencer. That bound only shows that the fault had an effect, and 300 ms is the shortest takeover.

## The check of protocol 4

A tester who wrote none of the product compared the tests with those of 6c00ec4 and looked for paths that
the recorded load did not reach.

| Gap | Evidence | Change |
|---|---|---|
| The planted missing fence was no longer found. | 40 rounds of `depose-unnoticed` without a violation. The deposed sequencer's own node used to get its verdicts directly. Now they pass through a connection that the fault has reset, and all other nodes hear the successor first. | Every other time, the fault holds the successor's batches too, so that the late ones arrive first. Found in round 1. |
| Tests that kept their default options changed their meaning with the default placement. | A sequencer in the store leader sends no drain, lease or commit frame to a follower, so three of the four cases of `TestNodesLeaveFollowerThatCannotReceive` held nothing. The same applies to the slow lease update and to the renewal during a backlog. | They run with a node as sequencer again. |
| Tests that were pinned to a node left the default placement untested. | By reading | They and the planted bugs run with both. The fence and the guard are planted under a node only; the simulation has both too. |
| Only 0.2% of values were large, and none above 32 KiB. No transaction read 64 keys. | By reading: fragments and exclusive reservations ran under random faults only by chance. | The variants `blobs` and `contention`, and two planted bugs: a withheld verdict before its commit, and a deferral reported as a refusal |
| No fault of real processes outlasted the 3 s of a demotion by design. | A round holds for at most 3 s. | The variant `demotion` |
| No history went through gRPC, RESP or a client with several endpoints. The benchmark's RESP client had no conditions. | By reading | The variant `transports`. `TestRedisCommandsUnderFaults` checks the Redis subset, and fails on a verdict before the commit. |
| Mixed releases met random faults only on three stores, and never during the finalization. | By reading | The layouts `mixed`, `mixed-sharded` and `mixed-postgres` |
| The resolver's property test let any verdict be 250 ms late, and the admission test no longer bounded the latency during an overload. | By reading | Only a conflict may be withheld. The bound of 500 ms is back. |
| The placement model's case with 32 stores and one writer had been replaced by a smaller one after it failed. | It moved 92.8 GB against a limit of 67.5 GB. Its writer of 37 MB/s is not moved by design, so at least 29/32 of the 90 GB must move. | The case is back for its checks of balance and stability, with a limit of 92.25 GB; it now moves 90.0. The old limit is not met. |

Two checks are weaker by design. With deadlines, a transaction that read a range may be aborted without a query.
The simulation repeats an operator command that is refused for too few reachable stores; the tests of real processes do not.

The first `blobs` variant kept the layouts' `--copy-rate 256KiB`, and `short-log+blobs+demotion` with seed 304 missed
the 45 s for a move. The copy advanced at about 47 KB/s under load and completed its 6.7 MB in 59 s. A move may slow
to an eighth of its rate, and the variant got 4 MiB/s for a while. But so slow a copy is not what delays reads, so no import
is now slowed below 1 MiB/s, and the variant has 256 KiB/s again. That history had no violation.

Seed 304 then passed four minutes, with each copy at the full rate, and missed the timeout with 12.6 MB in 45.1 s. Nothing
is copied twice. The data has no bound: the blobs are about 6 MB, and 104,857 outcomes and 22,698 idempotency keys had added
about 75 bytes per transaction. So every layout with slow copies misses the timeout in a run that is long enough.

| Option | Why not, or why |
|---|---|
| A longer timeout, or a rate that grows with the data | Both would hide a slow copy again. |
| A short outcome retention, and idempotency keys with a TTL | The checker looks up every ID at the end, and a TTL needs the whole change feed. |
| Exempt outcomes from `--copy-rate` | They are most of the bytes of a real store. |
| Check the cluster at an estimated 9 MiB, and give the remaining time to a new one | Built in `e3b38fa` and reverted: it changed a test because it had failed. |
| A [cheaper copy](copy-cost.md) | It does not help. The rate limit alone needs more than 45 s for 11.25 MiB. |

So this failure remains.

### The excise of expired outcomes

Pebble [drops the rest of a table](storage-repair.md) if a read fails while it cuts that table. The expiry cannot
lose rows that way. It excises only if every table in the span lies wholly inside it, and Pebble reads no such
table. Only the same goroutine ingests tables, and every compaction ends its outputs at the end of a keyspace.

One interval was open: Pebble reports the end of a compaction before it lists the outputs. The first expiry after
a start could then miss an output that crossed the end of the span, and a failed read in that instant would have
lost unexpired outcomes. The expiry now takes Pebble's mutex in between. This was found by reading, and got [its test](bugs/outcome-expiry-race.md) later.

### Runs

All ran on a 32-core VM with a load average of 60 to 110 from other work.

| Commit | Faults | Calls | Result |
|---|---|---|---|
| Before 6f2db78, five layouts | 173 | 115,186 | Passed |
| 6f2db78, six layouts | 312 | 300,415 | Passed |
| 6f2db78, simulation, 120 seeds | 1,645 | 2,021,500 | Passed |
| f56a58f, seven layouts | 666 | 495,821 | The slow move above, and one panic |
| df02541, six layouts | 728 | 574,713 | One early expiry in `five+demotion+ttl` with seed 307, from a [step of cluster time](cluster-time.md) |

The panic: after `power-loss-all` in `automatic-node+blobs` with seed 303, a store got a node's drain of a queue
partition before it had built its first view, and read the replica count of a nil topology. It needs a node as
sequencer, several partitions and a slow start. `TestRequestsWithoutTopologyFail` now sends each kind of request
in that state. That cluster's history could not be completed, so its calls are not counted.

| Commit | Layout | Faults | Calls |
|---|---|---|---|
| 7fff007 | `postgres+ttl+contention` | 150 | 120,080 |
| 7fff007 | `mixed+contention` | 232 | 190,186 |
| 7fff007 | `tls` | 194 | 156,533 |
| 7fff007 | `five+demotion+ttl` | 112 | 209,882 |
| 7fff007 | `three+contention+transports` | 182 | 250,387 |
| 7fff007 | `automatic-node+blobs` | 128 | 94,753 |
| 7fff007 | `sharded+contention+blobs` | 147 | 197,794 |
| 7fff007 | `three-node+ttl+contention` | 193 | 135,229 |
| 7fff007 | `postgres-node+blobs+transports` | 118 | 92,833 |
| 7fff007 | `automatic+demotion+contention` | 105 | 178,250 |
| 7fff007 | `short-log+demotion` | 107 | 153,380 |
| 7fff007 | `mixed-postgres` | 165 | 119,907 |
| 7fff007 | `sharded-node+transports` | 177 | 97,047 |
| 7fff007 | `mixed-sharded` | 210 | 98,395 |
| 7fff007 | Simulation, 80 seeds | 1,130 | 1,137,257 |
| ff9dafa | Six layouts, `mixed-sharded` with seed 505 among them | 607 | 529,983 |

One call broke a rule, in `mixed-sharded` with seed 505 at 7fff007. A scan failed at once with `STORAGE_CORRUPT` while
one copy was damaged and a partition hid the intact ones. Nodes do not retry that error. Since ff9dafa a read gets it
only if every copy reports it. No history had a wrong value, a wrong outcome or a lost commit.

The planted missing fsync was once not found: two stores lost their whole logs and rightly refused to serve. That bug
now syncs the first 16 KiB of a segment, and was found in 8 of 8 runs. The layouts `large` and `five-node` did not
run on the last commits.

## The check of imports into tables, lagging reads and the commit clock

A tester who wrote none of the product read the changes from 630c42d to 98013b1 while random faults ran.

| Symptom | Cause | Found by | State |
|---|---|---|---|
| A deleted key returned after its shard was imported again. | The destination had applied a delete, and a source that was ahead sent a later row of that key, which went into a table. The import was abandoned before the later put. `DropRange` skipped the key, because the cache knew it to be absent. The next import forgot that absence and uncovered the row. A source sends such a row as the last of a page, during a restore, or if it is of the first release. | Reading. The engine's model never abandons an import. | Fixed in b281dde: `Importer.Close` forgets absence too. `TestAbandonedImportLeavesNoRowOfDeletedKey` |
| `cluster replace` of a lost store did not finish within 30 s. | An importer was streaming from that store. A machine without power closes no connection, so the import and all behind it waited for the stream's timeout of 30 s. | Simulation seed 100358 at 849ace2 | Fixed in 6f30a90: a pass ends when its source is no longer live. `TestImportLeavesSilentSourceThatIsNoLongerLive` |
| After a restart of the primary, the gateways got no new PostgreSQL connection for 100 s, at a load average of several hundred. | Probably a livelock: about 48 sessions each replaced their attempt after 2 s, and the server forks for abandoned connections too. Its accept queue filled while open connections kept working. The slow server was not reproduced. | `postgres+transports`, seed 9004, at 98013b1 | Changed in 8d2567f: an attempt lasts 10 s, and the next call waits for the same one. `TestSessionKeepsItsConnectionToSlowServer` |
| All gateways stopped with "PostgreSQL has lost confirmed commits", twice, in `postgres-lose-unreplicated`. | The test's failover compared two standbys that had just restarted and were still replaying their own WAL, and promoted the shorter one. The other then reconnected without end, as one that is past the fork does. The gateways were right to stop. | Seeds 9304 and 9104 | `pgcluster.Promote` waits for the replay, and the manual says so. Neither history could be completed. |
| `large`: a replacement missed its 45 s. | The copy of 406 MB took 46.5 s at a load average of about 180, and an earlier one of 465 MB in the same run 19.9 s. It advanced throughout. Its source twice missed the liveness timeout, which now ends a pass. | Seed 9301 | Not fixed. Its 316,915 calls had no violation. |

Backups and the archive's base still wait 30 s for such a stream. That delays no commit, read or move.

Reading found no wrong answer in speculative reads, the handover of entry streams, parallel replay, the shorter leader
timeout, the takeover from a deposed holder, the commit clock, packed restores, reused buffers or the clients' resends.

The expiry rules compare deadlines with the commit times that the product reports, so a commit clock that stopped passed
every rule. The rule `commit-time` now compares commit times with the clients' clock in histories without faults. With a
stopped clock planted, it was the only rule that `TestWorkloadWithoutFaults` broke. Under faults a lag is allowed,
and only the sequencer's own simulation bounds it.

### Changed tests

| Change | As strict? |
|---|---|
| The lane's queue may be 20 ms instead of 15 ms. | No. The simulated queue is 14.9 ms in every run, so 15 ms is back. |
| The bulk window's test of one store (40 ms) became one of three stores (50 ms). | No. The first still passes, and is back beside the second. |
| The placement model with 32 stores and one writer may move 99 GB instead of 67.5 GB. | No, and the old limit cannot return: a writer that is not moved forces 81.6 GB. The model moves 90.0 GB. |
| `+blobs` copies at 4 MiB/s. | The rules and timeouts are equal. A fault hits a running copy less often there, which the layouts without it still cover at 256 KiB/s. |
| The lease tests accept a handoff by a slow process. | Not quite: they check no role after such a handoff. With renewals planted to wait for the drain, `TestBacklogOutlastsLease` fails with both placements. |
| The tests of automatic placement raise `--min-shard-size` to make a merge due. | Stricter on spreading. A merge after deletes alone is left to `TestEmptyShardsAreMergedExceptAtManualKeys`. |
| The planted missing fsync keeps the first 16 KiB. | Yes. The bug is smaller, and must break the same rules. |
| The rebuild model counts copies on leaving stores. | Yes. They are live, complete copies, and a lost store's do not count. It needs 160 of its 240 rounds. |
| Two readiness tests replace `TestHealthEncoding`. | Yes. They pin the two strings that protocol version 3 compares, in the constants that a store also sends. |
| The rule `early-expiry` and the sequencer's simulation follow the commit clock. | The rule is stricter: it lost its 10% and its exemption. The simulation allows a lag only after a jump. |
| Contract tests reopen a stream that is unavailable before its first message. The PostgreSQL upgrade test shortens the feed retention. The slow link's test uses simulated time. `TestBatchOverLostEntriesIsRefused` stops its second follower later. | Yes. No assertion was lost. |
| The gateway's overload test accepts 12 large entries instead of 16. | Yes. It follows the reserve for small entries, and checks that too. |
| The benchmark's stall after a kill must exceed 70 ms instead of 200 ms. | It follows the shorter leader timeout, and only shows that the fault had an effect. |

### Runs

All ran on a 32-core VM with a load average of 100 to 880 from other work. The counts are those of the clusters that passed.

| Commit | Clusters or seeds | Faults | Calls | Result |
|---|---|---|---|---|
| 849ace2 | 15 clusters, `-fault-seed` 7001, 7101 and 7201 | 2,513 | 1,629,739 | Passed |
| 849ace2 | Simulation, 600 seeds from 100000 | 8,336 | 9,673,028 | The stalled import |
| a8267d8 | 5 clusters, `-fault-seed` 8001 | 969 | 1,390,095 | Passed |

## Power loss on separate machines, commit `1895612`

`checkload` with four embedded nodes, on VMs whose unsynced writes were dropped.

| Layout | Power losses | Of all stores at once | Operations | Commits | Violations |
|---|---|---|---|---|---|
| Three stores and a `--priority 2` node | 15 | Twice | 1,032,498 | 101,998 | None |
| Four stores, five shards | 12 | Twice | 531,491 | 55,340 | None |

Commits resumed within 2 s of the restarts each time. In the first layout, one store was down for 18 s and a second
lost power meanwhile; commits resumed when that one returned, without the first.
| 98013b1 | 20 clusters, `-fault-seed` 9001, 9101, 9201 and 9301 | 3,045 | 2,532,907 | 17 passed. The stalled connections, a wrong promotion and the slow copy |
| 98013b1 | Simulation, 456 seeds from 200000 | 6,377 | 7,188,117 | Passed |
| 8d2567f | 4 clusters with PostgreSQL, `-fault-seed` 9004 and 9104 | 555 | 680,944 | 3 passed. A wrong promotion |
| 8d2567f with the corrected promotion | 3 clusters with only the three promotion faults, `-fault-seed` 9401 | 34 | 154,512 | Passed |

The runs of 98013b1 had every layout, variant and transport. 8d2567f differs from it only in the PostgreSQL gateway.
No history that was completed broke a rule.

## Data larger than memory

Stores now share the rows that they load, start from a saved cache list, skip tables by prefix filters, and answer a
frame's misses in a second reply. The simulation never evicted a row, and the layout `large` forwarded no read.

| Option | Result |
|---|---|
| Real processes with 450 MB of rows | Kept as `large-sharded`. A run takes 87 s on a loaded machine, and reaches about 5,000 misses after its last restart. |
| The simulation with 256 to 512 KiB of storage memory and about 1 MB of rows | Chosen for the planted bugs. Four seeds load 72,000 ranges, share 93,000 and answer 1,500 misses in a second reply, in 40 s. |

The overlay counts seven paths, and `TestDataLargerThanMemory` fails if its runs miss one. A simulated link that is slow
enough for a shared row to outlast a checkpoint would time out first, so `delay-shared-rows` delays the frame inside the
receiver.

| Planted bug | Found |
|---|---|
| Shared rows are cached although their batch precedes the base. | Seed 1 |
| A range that the cache list calls empty is cached without a read. | Seed 1 |
| The prefix filter omits deletes; it omits keys that end in `5`. | Seed 1, both |
| The second reply has its results in reverse order. | Seed 1 |
| A load is cached although the base has advanced since. | Not in 92 seeds. A checkpoint and an eviction must fall between the read and the insertion. `TestSlowLoadDoesNotCacheOverwrittenRow` forces that. |
| Shared rows are cached whether or not the copy is exact. | Not in 28 seeds. By reading, an import refuses them, and deletes those that came before it. |

The last two are not in the list of planted bugs. Reading found no way to a stale or foreign row.

| Symptom | Cause | State |
|---|---|---|
| Simulated time stopped in `large-sharded` with seed 114. | A corrupt engine refuses every read of a table, and Pebble repeats a failed compaction of level 0 at once. That was a busy loop until the engine had closed. Only this layout had a deep enough level 0. | Fixed by a delay of 1 ms. With it the same run passed. |
| A killed store of `large-sharded` was not ready after 45 s, at a load average of up to 200. | Automatic placement had split the four shards into 27. The short log no longer had the store's checkpoint, so it was rebuilt, and most shards of 8 to 28 MB took about 5 s each. An import that writes tables ends only when the base has them. | The layout places manually, as was intended. The wait per shard remains. That history of 86,930 calls had no violation. |

| Commit | Layouts | Calls | Result |
|---|---|---|---|
| ced5140 | Simulation, `large` and `large-sharded`, seeds 100 to 129 of each | 1,741,005 | The busy loop |
| ced5140 | `sharded+demotion` and `sharded+blobs+demotion`, `-fault-seed` 2301, 146 faults | 387,816 | Passed |
| 094b1de | Simulation, `large-sharded`, seeds 200 to 223 | 440,067 | Passed |
| 094b1de | `large-sharded`, `-fault-seed` 2401, 24 faults | 214,723 | Passed |

### Tests that changed after b5e2587

| Change | As strict? |
|---|---|
| Deadlines are compared with the commit time less the reported lag of the expiry clock. | Yes: that is the value that commit times had before. `commit-time` checks both clocks. A commit without an event gets the larger lag of its neighbours. |
| The simulated layouts `three` and `five` and the variant `demotion` set `--rebuild-delay 3s`. | Yes. That is the former delay, and the other layouts have the default. |
| `TestRollbackJustAfterDemotion` cuts the member off from both peers. | Yes. The new rule needs that, and the planted bugs must still fail it. |
| `TestFreshReadOmitsExpiredKeys`, `TestRollbackJustAfterPromotion`, `TestGapStartsNewBase` | Stricter: no exemption for slow reads, eight seeds, and a truncation that lasts. |
| The export across snapshots sets `AllowInconsistent`. | Yes. That is the former behaviour. |
| `TestImportedCopyGetsReadsGradually`, `TestLeaderTimeoutFollowsTheRateOfAppends`, `TestStaleViewsDoNotRaiseTheTargetForGood` and the tests of protocol version 3 are deleted. | So are their mechanisms. |
| The PostgreSQL upgrade at default retention runs without watches. | No: it checks no feed. `TestUpgradeInAnyOrderNeedsNoFallbackLookup` now watches a PostgreSQL upgrade. |

## After the resend at a gap

An independent check of `bc5593e` used this checker on plain, sharded, PostgreSQL and mixed clusters, most with `+contention`. Eight runs
had 1,082 faults and 376,790 commits, and two more forced 125,181 resends. None broke a rule. A sequencer that never reads stored
outcomes broke three. TLS, large data and peak load were not covered.
