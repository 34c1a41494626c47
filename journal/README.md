# Journal

One file per design decision: the problem, the options with their numbers, the choice, and what
failed. Figures here describe the commit and machine that they were measured on; the current ones
are in [docs/performance.md](../docs/performance.md).

## Commit path

- [The baseline](baseline.md)
- [Where the time goes at 97845f1](where-the-time-goes-97845f1.md)
- [Where the time goes with relays](where-the-time-goes-with-relays.md)
- [Where the time goes in five hops](where-the-time-goes-in-five-hops.md)
- [What the fixes on the request path cost](cost-of-the-fixes.md)
- [Dropping cluster versions 3 and 4](dropping-versions-3-and-4.md)
- [The commit path of protocol 4](commit-path.md)
- [Scaling figures of commit 6c00ec4](scaling-figures.md)
- [Soaks on separate machines](soak.md)
- [300 GB on 32 stores](large-cluster.md)
- [Entries go to all log replicas](multicast.md)
- [Pacing of blocks and batches](commit-pacing.md)
- [Draining entries before they are synced](early-drain.md)
- [A batch refers to the queue instead of repeating it](batch-refers-to-queue.md)
- [Protocol version 2](protocol-version-2.md)
- [Cluster version 3 without protocol version 3](cluster-version-3.md)
- [One home link per node, verified instead of hedged](home-link.md)
- [The relay on the game's host](host-relay.md)
- [Shared memory between nodes and their relay](shared-memory.md)
- [The CPU of a game host, and the highest rate on one machine](host-cpu.md)
- [A paced poll loop for the connections of nodes](poll-loop.md)
- [Wake-ups and run queues with 400 node processes](wake-ups.md)
- [Congestion collapse, and admission control](congestion.md)
- [Flow control by queueing delays](flow-control.md)
- [Fewer controllers and time constants](fewer-controllers.md)
- [The packets of the log's machines](log-packets.md)
- [Lanes for large messages](lanes.md)
- [Compression of entries](compression.md)
- [Large outcomes in one read](large-outcomes.md)
- [Reads without values](keys-only-reads.md)
- [Bounded work per batch](bounded-work.md)
- [The memory of a backlog](backlog-memory.md)

## Sequencer

- [When to cut a batch, and what stays in the serial stage](batch-pipeline.md)
- [Batches keep arrival order](batch-reordering.md)
- [The conflict window is a log of writes with hash chains](conflict-window.md)
- [Fair retries](fair-retries.md)
- [Contention stays on its key](contention.md)
- [The serial stage](serial-stage.md)
- [Scripts in the sequencer](scripts.md)
- [An entry waits for its reads by itself](detached-reads.md)
- [Jobs yield to players](jobs.md)
- [The lease is two slots that any store process may time](lease-slots.md)
- [Idempotency keys that hold ordinary data](idempotency-keys.md)
- [Expiry](expiry.md)
- [Commit times after an outage](commit-times.md)
- [Cluster time in the bundled store](cluster-time.md)

## Replication and failures

- [The write and read path of the replicated log](log-write-path.md)
- [Bounds of the log, and the waits outside the engine](log-bounds.md)
- [Recovery of a replica that cannot trust its disk](replica-recovery.md)
- [A forced recovery that loses commits starts a new history](forced-recovery.md)
- [A discarded majority must not take the term of a recovery](superseded-logs.md)
- [Catch-up of a returning store](catch-up.md)
- [Restarts while a store is gone](demotion.md)
- [Restarts and failovers](restarts.md)
- [What follows a failover](failover-recovery.md)
- [Why a change of leader stalled for a second](stalls-with-many-stores.md)
- [Replay after a kill](replay.md)
- [The state that a planned stop leaves](restart-state.md)
- [A full disk at the start, and mismatched add results](invalid-input-to-storage.md)
- [Failure detection with slack](failure-detection.md)
- [Moving work off slow stores](slow-machines.md)
- [One health signal, and one handover](health.md)
- [A leader that is short of CPU](cpu-share.md)
- [The handover of a stopping leader](planned-handover.md)
- [Stores on a machine that is shared with nodes](shared-machine.md)

## Shards

- [Partitions, barriers and the commit log on networked machines](scale-out.md)
- [Hops and packets of a sharded transaction](sharded-reads.md)
- [Recent writes from the log](recent-writes.md)
- [Any majority confirms reads and releases verdicts](any-majority.md)
- [Copying a shard while the log runs](shard-copies.md)
- [The cost of a shard copy](copy-cost.md)
- [Streams to storage by shard](streams-by-shard.md)
- [The source of the streams to storage](stream-sources.md)
- [The number of queue partitions](partition-count.md)
- [Queue partitions and 200 stores](partitions-at-the-target.md)
- [Each entry reaches a log replica once](entries-arrive-once.md)
- [Messages that follow the load](message-count.md)
- [Digests instead of a mesh of reports](report-digests.md)
- [A shard that no store served](shard-recovery.md)
- [A disk that keys have filled](full-disk.md)
- [Zones, and shards that split, merge and move by themselves](automatic-placement.md)

## Storage

- [An ordered row cache with write-back](storage-row-cache.md)
- [Checkpoints and the page cache against the tail](checkpoint-pacing.md)
- [A wait for a compaction that nothing started](compaction-progress.md)
- [Deletes: trims that leaked, and queues that scanned their tombstones](deletes.md)
- [Outcomes that expire by dropping tables](outcome-tables.md)
- [Pebble's settings at 500 GB](storage-at-scale.md)
- [The depth of level 0](level0-depth.md)
- [One disk read per cold player and cluster](cold-reads.md)
- [Cold rows through an index in memory](table-index.md)
- [Stores that start warm](warm-starts.md)
- [Repair of damaged storage](storage-repair.md)

## History and backup

- [The change feed](change-feed.md)
- [Named consumers, and watches from the archive](consumers.md)
- [Previous values](previous-values.md)
- [The archive](archive.md)
- [The history index](history-index.md)
- [The archive under faults of its destination](archive-readiness.md)
- [Erasure](erasure.md)
- [Long snapshots](long-snapshots.md)
- [Backup and restore](backup.md)
- [Backups, bases and restores in parallel](parallel-backup.md)
- [Bulk data bypasses the log](bulk-loads.md)
- [Rehearsal of the run on 2 TB](rehearsal-2tb.md)
- [2 TB on 200 stores](two-terabytes.md)
- [2 TB with a faster index](two-terabytes-again.md)
- [The figures of `seqkv status`](status-figures.md)
- [A standby cluster](standby.md)
- [The copy of a standby, and its fallback](standby-copy.md)
- [A standby on separate machines](standby-on-separate-machines.md)
- [Clients of a pair, and the cancellation of a switch](standby-clients.md)

## PostgreSQL

- [PostgreSQL: the write path, and the missed target](postgres-write-path.md)
- [PostgreSQL: trust only what a later synchronous commit covers](postgres-confirmation.md)
- [PostgreSQL: confirm by what the standbys have flushed](postgres-flush-positions.md)
- [PostgreSQL: remember a loss of commits](postgres-lost-commits.md)
- [PostgreSQL: reclaim the log without exclusive locks, and bound every wait](postgres-log-cleanup.md)

## APIs and security

- [The Go transaction API](go-api.md)
- [Replies and transaction functions that outlive their call](unfinished-functions.md)
- [The network API and Dial](network-api.md)
- [One budget for the memory of clients](api-budget.md)
- [The RESP front end and the client libraries](resp.md)
- [Recipes that scale](recipes.md)
- [TLS identities and tokens](security.md)
- [The busiest keys, the slowest stage and the monitor token](top.md)

## Tests, benchmarks and structure

- [CI in lanes](ci-in-lanes.md)
- [The history checker and the fault tests](history-checker.md)
- [An independent test of cluster version 6](independent-test-of-version-6.md)
- [An independent test of the standby, the history and consumers](independent-test-of-standby-and-history.md)
- [The promises of the standby](promises-of-the-standby.md)
- [The promises of the history and of consumers](promises-of-history-and-consumers.md)
- [The final independent check of cluster version 6](independent-final-check.md)
- [Simulation of the whole cluster](simulation.md)
- [Tests that failed now and then, and the order of CI](test-reliability.md)
- [The load generator](load-generator.md)
- [Runs behind the published figures](published-runs.md)
- [Published figures, and those of 6c00ec4](figures.md)
- [Comparison with PostgreSQL and Valkey](peers.md)
- [Splitting the bundled store into packages](layout.md)

## Bugs

One file per bug: who found it, its cause, the fix or the failed attempts, its test and its cost. The cost of all fixes together is in
[docs/performance.md](../docs/performance.md).

- [`cluster add` reported completion before any data had moved](bugs/cluster-add-returned-before-moves.md)
- [A former leader took the lease after its pause](bugs/former-leader-deposed-the-holder.md)
- [Inputs that failed, modelled on reports about other stores](bugs/inputs-from-public-reports.md)
- [An empty shell variable turned an option into a value](bugs/option-taken-for-value.md)
- [An erasure failed on a conflict with its own abandoned write](bugs/bucket-conflict-was-permanent.md)
- [Approved stops ended all commits (outage-9)](bugs/approved-stops-ended-commits.md)
- [A base that spanned a forced recovery was published](bugs/archive-base-across-recovery.md)
- [An archiver exits after a forced recovery that has lost no commit](bugs/archive-discarded-batch-without-commit.md)
- [An archiver hung after a forced recovery](bugs/archive-divergence-hang.md)
- [Two archivers on a slow bucket contended for the head](bugs/archive-head-contention.md)
- [An abandoned write moved the head back](bugs/archive-head-moved-back.md)
- [Restarts of an archiver prolonged a dead hold](bugs/archive-hold-across-restarts.md)
- [An archive on a hung mount blocked its commands](bugs/archive-hung-directory.md)
- [An erasure waited for a renamed archive](bugs/archive-id-and-path.md)
- [SeaweedFS hid objects behind delete markers](bugs/archive-incomplete-listing.md)
- [The archive fell behind on a slow bucket](bugs/archive-lag-on-slow-bucket.md)
- [A loss before the newest base went unnoticed](bugs/archive-loss-before-newest-base.md)
- [A second archiver replaced a complete manifest](bugs/archive-manifest-overwritten.md)
- [A late archiver mixed two histories](bugs/archive-mixed-histories.md)
- [A disaster during an outage of the archive loses more than 5 s](bugs/archive-outage-loss.md)
- [Archive files got the owner of an unrelated directory](bugs/archive-owner-from-other-directory.md)
- [A snapshot of an archive's volume counted as a rename](bugs/archive-snapshot-taken-for-rename.md)
- [A brief 404 for a manifest counted as a gap](bugs/archive-transient-404.md)
- [An unreadable `erased` stopped archiving](bugs/archive-unreadable-fence.md)
- [The archiver exited when a removed store's address served another cluster (outage-26)](bugs/archiver-exit-at-reused-address.md)
- [set-partitions automatic had no effect under an older leader](bugs/automatic-partitions-under-older-leader.md)
- [Concurrent transactions with many conditions collapsed into aborts](bugs/background-reads-collapse.md)
- [One damaged copy failed a backup](bugs/backup-damaged-copy.md)
- [A backup failed after it had replaced the earlier file](bugs/backup-directory-sync.md)
- [One store with hung reads failed backups](bugs/backup-hung-reads.md)
- [A backup did not start again if its store was killed or paused](bugs/backup-lost-connection.md)
- [Blank RESP lines leaked the budget](bugs/blank-line-leak.md)
- [A missed report postponed the reassignment of copies on a full disk](bugs/blocked-copies-on-silent-full-store.md)
- [A proxy's page passed for an S3 response](bugs/bucket-proxy-responses.md)
- [A store rejected its own cache list (suspect-32)](bugs/cache-list-with-long-keys.md)
- [Calls beyond 5 s without CPU, and the checker's 8 s](bugs/call-duration-limit.md)
- [A canceled call sent all other calls to the next node](bugs/canceled-call-and-endpoint.md)
- [C# never closed a dead connection while its calls were canceled](bugs/canceled-calls-keep-dead-connection.md)
- [A canceled transaction reported a failure on an expired value](bugs/canceled-expiry-check.md)
- [Changes of members that never completed (outage-12)](bugs/changes-that-never-completed.md)
- [One failed read of a new table ended a store](bugs/checkpoint-read-error-ended-store.md)
- [Clients did not reach a healthy endpoint](bugs/client-failover-to-healthy-node.md)
- [A node or a backup used another cluster (data-10)](bugs/client-used-another-cluster.md)
- [Clipped range deletes exceeded the size of a watch message](bugs/clipped-range-deletes.md)
- [A command bound an empty store to its own cluster](bugs/command-bound-an-empty-store.md)
- [A command returned before the copies of a split shard](bugs/command-returned-before-split-copies.md)
- [Conditions on large values delayed every other commit](bugs/conditions-on-large-values.md)
- [A forced recovery ignored `--copied-directories`](bugs/copy-decision-ignored.md)
- [An exception from a C++ callback ended the process](bugs/cpp-callback-exception.md)
- [The C++ library aborted the process](bugs/cpp-process-aborts.md)
- [C++ stopped renewing a snapshot after one refusal](bugs/cpp-snapshot-renewal.md)
- [C# accepted a client certificate from a server](bugs/csharp-certificate-usage.md)
- [C# threw SocketException for a committed transaction](bugs/csharp-exception-after-commit.md)
- [Damaged copies released the log (data-3)](bugs/damaged-copies-released-the-log.md)
- [A dead store held the log during a move (outage-4, part of suspect-27)](bugs/dead-store-held-the-log-during-a-move.md)
- [Keys outlast their deadlines after a reboot of all stores (no fix is possible)](bugs/deadlines-after-reboot-of-all-stores.md)
- [A discarded membership made intact stores delete their logs](bugs/discarded-membership-deletes-logs.md)
- [An empty snapshot ID read the current state](bugs/empty-snapshot-id.md)
- [An empty store joined any cluster at its peers (suspect-5)](bugs/empty-store-joined-any-cluster.md)
- [An empty store waited for an unreachable log replica](bugs/empty-store-waited-for-a-holder.md)
- [Empty stores counted against the cluster](bugs/empty-stores-blocked-start.md)
- [C++ and C# never tried the second address of a name](bugs/endpoint-addresses.md)
- [Erased values stayed in feed cursors and in pg_stats (security-11)](bugs/erased-values-in-cursors-and-statistics.md)
- [A failed unlink kept erased values, or blocked every erasure](bugs/erasure-after-failed-unlink.md)
- [Backups from before a forced recovery kept erased values](bugs/erasure-after-forced-recovery.md)
- [A cut-off archiver wrote erased rows afterwards (suspect-17)](bugs/erasure-cut-off-archiver.md)
- [A PUT that the bucket executed late undid an erasure](bugs/erasure-delayed-put.md)
- [`sudo seqkv erase` left files that their owner could not read (promise-6)](bugs/erasure-file-owners.md)
- [An erasure without its lock undid another (security-9)](bugs/erasure-lost-lock.md)
- [An erasure took what it could not see for erased (security-10)](bugs/erasure-missing-objects.md)
- [A running or killed backup kept erased values (security-8)](bugs/erasure-partial-backups.md)
- [An erasure left values in the archive of a standby](bugs/erasure-missed-archive-of-standby.md)
- [`erase --backup *.backup` took files for prefixes](bugs/erasure-paths-as-prefixes.md)
- [An erasure gave the archive of a quiet PostgreSQL cluster a gap](bugs/erasure-postgres-gap.md)
- [A late PUT of a segment that the retention had deleted undid an erasure](bugs/erasure-put-after-retention.md)
- [An erasure gave a stopped second archive a gap (data-18)](bugs/erasure-second-archiver.md)
- [An erasure waited for writes and archivers that did not exist](bugs/erasure-waits-without-cause.md)
- [An evicted HTTP call got a response without its body](bugs/evicted-call-empty-response.md)
- [Example trades dropped a deadline and accepted a negative price](bugs/example-trades.md)
- [An expired version was "unavailable" after a move (promise-2)](bugs/expired-version-after-move.md)
- [The expiry clock skipped an outage of some stores](bugs/expiry-clock-after-restart.md)
- [data-24: an unreachable copy made a snapshot expire](bugs/expiry-needs-every-holder.md)
- [An expiry exceeded the size of a watch message](bugs/expiry-version-bytes.md)
- [An import skipped keys that were live in the exported cluster](bugs/export-under-lagging-expiry-clock.md)
- [Python and C# reported a failed add that depended on an expired key](bugs/failed-add-after-expired-read.md)
- [A failed sync broke the chain of log segments](bugs/failed-log-sync.md)
- [Frequent failovers delay the expiry of outcomes (open)](bugs/failovers-delay-outcome-expiry.md)
- [Each failover between machines delayed all deadlines](bugs/failovers-delayed-deadlines.md)
- [A malformed batch from a faulty sequencer stops every copy (suspect-22)](bugs/faulty-sequencer-stops-storage.md)
- [Fewer replicas kept the stale copies (data-2)](bugs/fewer-replicas-kept-stale-copies.md)
- [Finalization cut off an older archiver](bugs/finalize-and-archivers.md)
- [One flipped bit per store lost thousands of intact rows](bugs/flipped-bit-lost-wide-range.md)
- [The archiver continued a discarded history (data-7)](bugs/forced-recovery-archive.md)
- [`cluster recover` succeeded while no shard could be read (suspect-2)](bugs/forced-recovery-cold-start.md)
- [A recovered cluster had batches that no storage could apply](bugs/forced-recovery-missing-entries.md)
- [A forced recovery from an old disk used versions again (suspect-1)](bugs/forced-recovery-old-disk.md)
- [Failed transactions took effect after the recovery of a queue partition (data-6)](bugs/forced-recovery-queue.md)
- [A refused `cluster recover` had already excluded the missing logs](bugs/forced-recovery-refusal.md)
- [A second forced recovery hid what the first had discarded](bugs/forced-recovery-repeated.md)
- [A forced recovery waited for a queue replica that had kept running](bugs/forced-recovery-running-survivor.md)
- [A store without shards blocked a forced recovery](bugs/forced-recovery-store-without-shards.md)
- [A forced recovery discarded commits that a running store had](bugs/forced-recovery-unapplied-entries.md)
- [A forced recovery used versions again (suspect-1)](bugs/forced-recovery-versions.md)
- [A forced recovery refuses shards without a common batch](bugs/forced-recovery-without-common-batch.md)
- [A queue partition that could not form made its healthy members unready](bugs/forming-partition-makes-stores-unready.md)
- [Go watches had no progress marks on an idle cluster](bugs/go-idle-progress-marks.md)
- [An append to a returned key overwrote the next field](bugs/go-result-aliasing.md)
- [Go leaked long snapshots while a store was paused](bugs/go-snapshot-resends.md)
- [Stock gRPC calls that reached their deadline during layout changes](bugs/grpc-deadline-during-layout-changes.md)
- [The tests of repairs tolerated a rebuild (test-6)](bugs/hidden-rebuilds-in-tests.md)
- [A restore's hold made b5e2587 refuse its archive](bugs/hold-beside-the-marker.md)
- [A restarted store never caught up while the leader's log reads hung](bugs/hung-log-reads-of-the-leader.md)
- [A commit that ran was answered with ID_EXPIRED](bugs/id-expires-during-call.md)
- [An idle partition never counted a dead holder as lost](bugs/idle-partition-hid-dead-holder.md)
- [An import never ended while outcomes were added faster than it copied (suspect-26)](bugs/import-behind-new-outcomes.md)
- [Import accepted too late a deadline, and export printed no command for the rest](bugs/import-deadline-limit-and-export-advice.md)
- [A delayed chunk overwrote a resumed import](bugs/import-delayed-chunk.md)
- [Imports waited for a store whose table reads hung](bugs/import-from-hung-source.md)
- [An import collapsed on a slow link](bugs/import-over-slow-link.md)
- [Status printed a `cluster recover` that could not succeed (promise-4)](bugs/impossible-recover-command.md)
- [Errors of the API with an imprecise reason](bugs/imprecise-api-errors.md)
- [A damaged or partly copied log counted as intact](bugs/incomplete-log-counted-as-intact.md)
- [Trailing whitespace in JSON took quadratic time](bugs/json-trailing-whitespace.md)
- [TestKubernetesProbes found its port in use](bugs/kubernetes-test-ports.md)
- [outage-1: streams stayed on a follower that was behind](bugs/lagging-stream-source.md)
- [One large transaction under many watches exceeded the memory budget](bugs/large-event-with-many-watches.md)
- [Concurrent large JSON requests starved their node](bugs/large-json-requests-starved-the-node.md)
- [Lookups of a large outcome blocked reads](bugs/large-outcome-lookups.md)
- [A second endpoint made a large read fail](bugs/large-read-with-two-endpoints.md)
- [Large transactions exceed a small memory budget](bugs/large-transactions-exceed-small-memory.md)
- [No node started on the last of three gateways](bugs/last-gateway-starts-no-node.md)
- [A crash left a moved log for ever (promise-5)](bugs/leftover-moved-log.md)
- [A function that leaves a task running commits its partial writes](bugs/leftover-task-writes.md)
- [Unlimited retries were off, and a handler's TimeoutError was swallowed](bugs/library-timeout-values.md)
- [Links under stale DNS led to the wrong store for good (outage-3)](bugs/link-to-the-wrong-store.md)
- [Long reservations deferred too many writes](bugs/long-reservation-limit.md)
- [A loss in one shard blocked the moves of other shards](bugs/loss-in-another-shard-blocked-moves.md)
- [A lossy recovery during an upgrade used versions again](bugs/lossy-recovery-during-upgrade.md)
- [A block that all copies have lost affects other work (partly fixed)](bugs/lost-block-affects-other-work.md)
- [A lost request to resend waits for the timer (suspect-31)](bugs/lost-resend-request.md)
- [A running majority waits for a missing store (suspect-20, suspect-27)](bugs/majority-waits-for-missing-store.md)
- [A damaged manifest on every copy left nothing served (suspect-4)](bugs/manifest-mirror.md)
- [A merge ended a long snapshot (suspect-28)](bugs/merge-ended-long-snapshot.md)
- [A failover between releases can add to the lag of the expiry clock (open)](bugs/mixed-failover-adds-expiry-lag.md)
- [On Mono, a watch over TLS did not start while the thread pool was busy](bugs/mono-watch-start-over-tls.md)
- [A moved directory made a lossless recovery start a new history](bugs/moved-directory-started-new-history.md)
- [A node with mostly retired store addresses waited in silence](bugs/node-with-retired-addresses.md)
- [Obsolete deadlines filled the disks (outage-5)](bugs/obsolete-deadlines-filled-disks.md)
- [Obsolete deadlines of one key kept expiry behind](bugs/obsolete-deadlines.md)
- [A store deleted its data for an old topology (data-12)](bugs/old-topology-deleted-data.md)
- [An older store in a cluster of version 5](bugs/older-store-in-version-5.md)
- [An untested race, and a benchmark whose parts disagreed](bugs/outcome-expiry-race.md)
- [An overload of large transactions was not refused](bugs/overload-of-large-transactions.md)
- [An overload of conditions on large values kept moving the lease](bugs/overload-of-large-value-conditions.md)
- [EXEC after a WATCH of an oversized key](bugs/oversized-watch.md)
- [A function failed on a sum that included an expired value](bugs/own-add-on-expired-value.md)
- [Packaging and platforms](bugs/packaging.md)
- [A store that died during the creation of a partition left the others unready (outage-22)](bugs/partition-creation-loses-member.md)
- [One command failed its whole pipeline](bugs/pipeline-errors.md)
- [Placement relied on stores with full disks (outage-11)](bugs/placement-on-full-disks.md)
- [A store with hung disk writes blocks the rebuild or removal of another](bugs/placement-on-hung-disks.md)
- [Where a store discards data](bugs/places-that-discard-data.md)
- [The simulation did not recognize a planted loss of commits](bugs/planted-bug-has-new-symptom.md)
- [A damaged position on every copy lost all rows](bugs/position-lost-on-all-copies.md)
- [PostgreSQL: a base backup was taken for a standby (outage-17)](bugs/postgres-base-backup-taken-for-standby.md)
- [PostgreSQL: an empty server started a second cluster](bugs/postgres-empty-server-started-cluster.md)
- [PostgreSQL: a long backup slowed each flush (outage-19)](bugs/postgres-flush-during-long-backup.md)
- [PostgreSQL: deletes cannot free a full volume (open)](bugs/postgres-full-volume.md)
- [PostgreSQL: a gateway marked the server that had every commit](bugs/postgres-intact-server-marked.md)
- [PostgreSQL: conditions and reads on many large values stalled other clients](bugs/postgres-large-values-block-reads.md)
- [PostgreSQL: gateways with different login roles blocked each other](bugs/postgres-login-roles.md)
- [PostgreSQL: a loss of commits went unnoticed after a log cleanup (data-9)](bugs/postgres-loss-after-log-cleanup.md)
- [PostgreSQL: losses that no gateway has witnessed (suspect-3)](bugs/postgres-loss-without-witness.md)
- [PostgreSQL: a lost expiry went unnoticed after a gateway restart](bugs/postgres-lost-expiry-after-restart.md)
- [A node joined the old cluster at reused gateway addresses](bugs/postgres-reused-gateway-address.md)
- [PostgreSQL: each silent host delayed a failover by 2 s](bugs/postgres-silent-hosts.md)
- [PostgreSQL: a gateway with a slow link kept the flush (outage-18)](bugs/postgres-slow-flush-owner.md)
- [PostgreSQL: a gateway on a slow link never caught up](bugs/postgres-slow-link.md)
- [PostgreSQL: a standby on the old timeline confirmed commits (data-8)](bugs/postgres-standby-on-old-timeline.md)
- [PostgreSQL: four suspected outages (suspect-29)](bugs/postgres-suspected-outages.md)
- [PostgreSQL fault tests assumed that the log had not rotated](bugs/postgres-tests-missed-rotation.md)
- [PostgreSQL: the upgrade of a gateway stopped logical subscribers](bugs/postgres-upgrade-stopped-subscribers.md)
- [PostgreSQL: a resumed watch exceeded the documented connections (promise-12)](bugs/postgres-watch-connections.md)
- [Python wrote the name of an enum member](bugs/python-enum-arguments.md)
- [Overlapping reads of a Python transaction lost updates](bugs/python-overlapping-reads.md)
- [A seqkv error hung a Python process pool](bugs/python-picklable-errors.md)
- [Range deletes across many shards stopped a store](bugs/range-deletes-across-shards.md)
- [Many range deletes filled the disk](bugs/range-deletes-filled-the-disk.md)
- [Range deletes on a full disk exceeded --memory](bugs/range-deletes-on-a-full-disk-exceeded-memory.md)
- [A pause of the controller started the rebuild of a running store](bugs/rebuild-after-controller-pause.md)
- [`cluster recover` failed although the missing replica had returned](bugs/recovery-refused-after-return.md)
- [A removal was accepted while the full spare was silent](bugs/removal-beside-silent-full-store.md)
- [Small damage made every store discard all its rows (data-4)](bugs/repair-discarded-all-rows.md)
- [A repeated Redis command applies twice](bugs/repeated-redis-command.md)
- [`cluster replace` was refused after a forced recovery of five replicas](bugs/replace-refused-after-recovery.md)
- [`cluster replace` waits for another lost store](bugs/replace-waits-for-other-lost-store.md)
- [The reserve of a full disk (suspect-24)](bugs/reserve-of-a-full-disk.md)
- [Restore and export never completed on a slow link](bugs/restore-and-export-on-slow-link.md)
- [A restore dropped the batches after the last commit](bugs/restore-batches-after-last-commit.md)
- [A damaged segment hid its intact duplicates](bugs/restore-damaged-duplicate-segment.md)
- [A restore failed on a slow cluster](bugs/restore-fenced-by-itself.md)
- [A restored cluster decides a lost ID that is dated ahead](bugs/restore-id-dated-ahead.md)
- [A restore cannot connect over a long round trip](bugs/restore-long-round-trip.md)
- [A restore by time included later commits of the second release](bugs/restore-time-of-second-release.md)
- [A brief 404 ended a restore](bugs/restore-transient-404.md)
- [Restores under a clock that is behind reused versions](bugs/restore-under-earlier-clock.md)
- [A restore gave up at EIO, and wrote a redirected file unchecked](bugs/restore-unreadable-base-and-redirected-file.md)
- [Earlier releases missed a resumed base](bugs/resumed-manifest-for-earlier-releases.md)
- [The retention deleted the input of a running restore](bugs/retention-deletes-restore-input.md)
- [The retention of a full archive looked like a loss](bugs/retention-on-full-volume.md)
- [The retention deleted unrelated files, and stopped at an undeletable one](bugs/retention-unrelated-and-undeletable-objects.md)
- [A returning gateway steps cluster time (open)](bugs/returning-gateway-steps-cluster-time.md)
- [A returning store made keys expire early](bugs/returning-store-expires-keys-early.md)
- [Connections of a revoked token kept clients out](bugs/revoked-connections.md)
- [A slow leader keeps its role after alternating faults](bugs/role-stays-after-alternating-faults.md)
- [A rollback during the recovery of a shard (suspect-12)](bugs/rollback-during-shard-recovery.md)
- [Scan pages with deadlines exceeded 4 MiB](bugs/scan-page-deadlines.md)
- [The second read of a transaction returns an expired key](bugs/second-read-of-expired-key.md)
- [The undo of a second exploit reinstated the first](bugs/second-undo-reinstates-exploit.md)
- [outage-6: a sequencer that could not read kept the lease](bugs/sequencer-that-cannot-read.md)
- [A sequencer that received no large packets kept the lease](bugs/sequencer-without-drain.md)
- [Shared ranges exceeded a store's memory (suspect-19)](bugs/shared-ranges-exceeded-memory.md)
- [A store with hung reads did not exit after SIGTERM (suspect-28)](bugs/shutdown-with-hung-reads.md)
- [Storage skipped commits after a full disk (data-1)](bugs/skipped-commits-after-full-disk.md)
- [A slow link to the first endpoint prevented failover](bugs/slow-endpoint-failover.md)
- [Suspected regressions of large commits (refuted)](bugs/slow-follower-without-spare-cpu.md)
- [A test's slow link was slower under load](bugs/slow-link-proxy-accumulates-latency.md)
- [A restarted store never caught up while all log reads were slow](bugs/slow-log-reads-stopped-recovery.md)
- [A watch never advanced while all log reads were slow](bugs/slow-log-reads-stopped-watches.md)
- [Slow retries, and retries against range deletes, starved](bugs/slow-retries-starve.md)
- [An open watch interrupts slow uploads in C++ and C#](bugs/slow-upload-beside-watch.md)
- [A commit that was slow to upload never committed](bugs/slow-upload.md)
- [Small range deletes exceeded the memory budget (outage-14)](bugs/small-range-deletes.md)
- [A spare log store ignored the zones (outage-21)](bugs/spare-log-store-ignored-zones.md)
- [A stale copy of an earlier release is imported (open)](bugs/stale-copy-is-imported.md)
- [A marker that a rollback left blocked a restart](bugs/stale-loss-marker.md)
- [One start in seven zeroed 4 GiB](bugs/start-zeroed-the-heap.md)
- [A stall of all disks marked the reading stores slow](bugs/stall-of-all-disks.md)
- [outage-2: a leader whose entries did not pass kept its role](bugs/stalled-leader.md)
- [The retention of an earlier release looked like a loss](bugs/start-under-earlier-retention.md)
- [A store that was always behind never became ready (suspect-26)](bugs/steady-lag-never-ready.md)
- [A stop just after another store's failure (suspect-21)](bugs/stop-just-after-a-failure.md)
- [Panics and exits of storage on a faulty disk (suspect-23)](bugs/storage-exits-on-disk-faults.md)
- [outage-7: nodes, watches and the archiver stayed on a store that could not read](bugs/store-that-cannot-read.md)
- [A leaving leader hands over to a voter that cannot win](bugs/successor-without-quorum.md)
- [Suspected gaps in the limits of the API (suspect-18, suspect-19)](bugs/suspected-api-limits.md)
- [Suspected bugs without a test](bugs/suspected-bugs.md)
- [An import into tables takes at least 10 s per shard (test-4)](bugs/ten-seconds-per-shard.md)
- [A revoked token on a quiet node](bugs/token-reload.md)
- [The trade recipe made an expiring item permanent](bugs/trade-recipe-deadline.md)
- [data-11: an unreachable replica made a truncation final](bugs/truncation-needs-every-holder.md)
- [Work for clients without a token](bugs/unauthenticated-work.md)
- [Memory that the budget did not count](bugs/uncounted-request-memory.md)
- [An undone trade could run again](bugs/undo-deleted-idempotency-keys.md)
- [The rollback recipe undid too much and too little](bugs/undo-recipe.md)
- [A misspelled subcommand exited with 0](bugs/unknown-subcommand.md)
- [One bad sector or bit ended a store at every start (outage-13)](bugs/unreadable-files-at-start.md)
- [One unreadable outcome blocked a node's other lookups](bugs/unreadable-outcome-blocks-lookups.md)
- [An unserved shard with only recent rows (outage-23, partly fixed)](bugs/unserved-shard-with-recent-rows.md)
- [Unusable certificates and partial token lines](bugs/unusable-credentials.md)
- [Data that is a UUIDv7 counts as an idempotency key (no fix is possible)](bugs/uuid-data-as-idempotency-key.md)
- [One large event stopped a watch on a slow link](bugs/watch-large-event-on-slow-link.md)
- [A watch missed commits made after the call had returned](bugs/watch-start-in-libraries.md)
- [A forced recovery preferred uncommitted batches to acknowledged ones](bugs/forced-recovery-deposed-leader.md)
- [A large scan allocated seven times its result](bugs/large-scan-allocations.md)
- [A pool that had shrunk was not dumped](bugs/no-dump-after-pool-shrank.md)
- [An overdue entry was skipped instead of aborted](bugs/overdue-entry-was-skipped.md)
- [A promotion without a fallback served an empty shard](bugs/promotion-without-fallback.md)
- [A resent entry for a hot key was aborted](bugs/resent-entry-for-hot-key-was-aborted.md)
- [The last attempt of a Go client hid the cause of a failure](bugs/short-last-attempt-hides-the-error.md)
- [A slow history lookup omitted keys that a range delete removed](bugs/slow-range-delete-lost-removed-keys.md)
- [Other content with an ID inherited its wait](bugs/other-content-inherited-a-wait.md)
- [An abandoned call of a consumer joined again after its member had left](bugs/abandoned-consume-call-rejoined.md)
- [A bulk import reported the success of an earlier run](bugs/bulk-import-reported-earlier-run.md)
- [A bulk load gave a restarting archiver a gap](bugs/bulk-load-during-archiver-restart.md)
- [A bulk load filled the disks, and storage never opened again](bugs/bulk-load-filled-disks.md)
- [A compaction copied the rows of an abandoned load until the disk was full](bugs/compaction-copied-deleted-rows.md)
- [An erasure waited for a snapshot of staged rows](bugs/erasure-waited-for-staged-rows.md)
- [`history` printed nothing for a period after the end of the archive](bugs/history-silent-after-archive-end.md)
- [A job's pause outlasted the deadline of a network caller](bugs/job-pause-outlasted-deadline.md)
- [A large read started again at each late heartbeat](bugs/large-read-restarted-at-late-heartbeats.md)
- [A log leader that was cut off from storage kept its roles](bugs/log-leader-cut-off-from-storage.md)
- [The set-up of the repair tests timed out](bugs/marked-rows-set-up-timed-out.md)
- [New formats were gated on a version that a release already had](bugs/new-formats-had-no-gate.md)
- [A node kept searching among stores that could not serve it](bugs/node-search-forgot-failures.md)
- [Python's `run_script` retried without its keys](bugs/python-script-retry-lost-keys.md)
- [`cluster rebalance` reported completion without a store whose report was late](bugs/rebalance-omitted-late-store.md)
- [With every replica of the commit log empty, `cluster recover` did nothing](bugs/recovery-without-any-log.md)
- [A refused commit got a stored conflict](bugs/refused-commit-got-stored-conflict.md)
- [A relay kept its nodes while their commits did not advance](bugs/relay-kept-stalled-nodes.md)
- [A relay with the name of a log replica got no new topology](bugs/relay-with-store-name.md)
- [The parts of a restore never completed](bugs/restore-parts-never-completed.md)
- [The deadlines of a restore exceeded a store's memory](bugs/restored-deadlines-exceeded-memory.md)
- [A safe stop counted a copy whose store heard no replica of the commit log](bugs/safe-stop-counted-cut-off-copy.md)
- [A document with 33 ordinary floats exceeded the step limit](bugs/script-floats-exceeded-step-limit.md)
- [A generic `for` that started with a call committed a wrong value](bugs/script-iterator-miscompiled.md)
- [Cheap scripts on large values delay all clients](bugs/script-large-values-delay-others.md)
- [The library and the arithmetic of scripts differed from Lua 5.1](bugs/script-library-differed-from-lua.md)
- [A rolling restart refused cheap scripts, and so did a small burst](bugs/script-queue-refused-below-share.md)
- [Typed replies became empty arrays, and sparse tables became nulls](bugs/script-replies-and-sparse-arrays.md)
- [Failed scripts enlarged the Lua stack](bugs/script-stack-grew-between-calls.md)
- [Valid Lua 5.1 failed, and `redis.pcall` raised the errors of arguments](bugs/script-valid-lua-failed.md)
- [More than 1,024 shards before finalization blocked changes after a rollback](bugs/shard-limit-before-finalization.md)
- [A relay leaked closed shared-memory connections](bugs/shared-memory-close-missed.md)
- [A shared Redis connection was paused as a job](bugs/shared-redis-connection-was-paused.md)
- [One seed of the simulation had two traces](bugs/simulation-diverged-once.md)
- [The documented search for stale rows read from other stores](bugs/stale-row-search-read-other-stores.md)
- [A stalled base filled the stores' disks](bugs/stalled-base-filled-disks.md)
- [Stores reloaded a node certificate, and then failed every new connection](bugs/store-reloaded-node-certificate.md)
- [Connections without TLS ended all handshakes of a store](bugs/tls-slot-leak.md)
- [An upgrade test could fail on a correct system](bugs/upgrade-test-lost-resend-request.md)
- [`erase --endpoint STAGING` erased the cluster in `SEQKV_STORES`](bugs/variable-overrode-endpoint.md)
- [Clients left a healthy node, or stayed on a paused one, in calls of the archive](bugs/archive-call-timeouts.md)
- [`cluster can-stop` approves the only store that takes nodes](bugs/can-stop-approves-only-relay-store.md)
- [A restarted follower fills the link of the one that feeds storage](bugs/catch-up-fills-link-of-stream-source.md)
- [Responses of `Consume` and `History` exceeded their limits](bugs/consumer-and-history-response-sizes.md)
- [Go's `RunConsumer` ended at the answer of a standby](bugs/consumer-ended-at-standby.md)
- [A slow member got erased values](bugs/consumer-got-erased-values.md)
- [A delayed `DeleteConsumer` deleted the next consumer](bugs/delayed-consumer-delete.md)
- [An erased value remains in the result of a script](bugs/erased-value-in-script-result.md)
- [A standby with full disks applied no delete, and reported no failure](bugs/full-standby-ignored-deletes.md)
- [Newest-first pages of the history skipped commits](bugs/history-page-skipped-commits.md)
- [The lowest `since` selected no commit](bugs/history-since-overflow.md)
- [Storage that is behind stops forwarding, which keeps it behind](bugs/lagging-storage-stops-forwarding.md)
- [The loss of the leader stalls commits while a follower catches up](bugs/leader-loss-during-catch-up.md)
- [A consumer after an old version showed no lag](bugs/new-consumer-lag.md)
- [One client's new sources exhaust the share of scripts](bugs/new-sources-exhaust-script-share.md)
- [A node stayed on a store that was cut off from its peers](bugs/node-stayed-on-cut-off-store.md)
- [One follower sends all streams to storage](bugs/one-follower-sends-all-streams.md)
- [One token can take all long snapshots](bugs/one-token-takes-all-long-snapshots.md)
- [A pipeline of `INCR` and `GET` conflicts](bugs/pipeline-of-increment-and-get.md)
- [Two PostgreSQL primaries confirm commits while nothing connects them](bugs/postgres-disconnected-primaries.md)
- [Python's consumer passed modified events to a retry](bugs/python-consumer-reused-events.md)
- [Recording ended 30 s after the deletion of a consumer](bugs/recording-ended-after-delete.md)
- [A request beyond the limit of recorded ranges timed out](bugs/recording-limit-timed-out.md)
- [A forced recovery made a standby a second primary](bugs/recovered-standby-became-primary.md)
- [After a refused `cluster recover`, the replica with every commit cannot rejoin](bugs/refused-recovery-excludes-complete-replica.md)
- [A promoted standby stopped warning about a primary that it had not deposed](bugs/removed-standby-ended-warning.md)
- [A second restore can issue lower versions than the first](bugs/restore-under-slow-clock-lowers-versions.md)
- [The steps after a restore repeat changes of a consumer (open)](bugs/restored-consumer-repeats-changes.md)
- [`ScanAsOf` did not await the first commit of a new cluster](bugs/scan-of-new-archive-not-awaited.md)
- [A follower with a slow link stays the source of storage](bugs/slow-follower-stays-stream-source.md)
- [The remedy for a lost primary detached the live standby](bugs/standby-remove-detached-wrong-cluster.md)
- [`standby start` ignored new addresses and another outcome retention](bugs/standby-start-ignored-settings.md)
- [A standby that has just started refuses retries after a failover](bugs/young-standby-refuses-retries.md)
- [The archiver of a standby blocked every erasure after a new copy](bugs/archiver-of-standby-blocked-erasure.md)
- [A stack overflow in a tail call crashed every sequencer](bugs/script-tail-call-crashed-stores.md)
- [A node stayed on a log replica that reached no storage](bugs/node-stayed-on-cut-off-log-replica.md)
- [`lost-commits` ended at a forced recovery](bugs/lost-commits-ended-at-recovery.md)
- [Members that were behind waited for the archive's readers](bugs/members-waited-for-archive-readers.md)
- [A consumer's creation waited for a recording that nobody had requested](bugs/recording-wait-without-request.md)
- [Short sources with slow numerals were compiled in the serial stage](bugs/script-numerals-compiled-in-serial-stage.md)
- [The lease moves repeatedly after a reboot of all stores](bugs/lease-moved-repeatedly-after-reboot.md)
