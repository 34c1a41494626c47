# Journal

One file per design decision: the problem, the options with their numbers, the choice, and what
failed. Figures here describe the commit and machine that they were measured on; the current ones
are in [docs/performance.md](../docs/performance.md).

## Commit path

- [The baseline](baseline.md)
- [The commit path of protocol 4](commit-path.md)
- [Scaling figures of commit 6c00ec4](scaling-figures.md)
- [Soaks on separate machines](soak.md)
- [300 GB on 32 stores](large-cluster.md)
- [Draining entries before they are synced](early-drain.md)
- [A batch refers to the queue instead of repeating it](batch-refers-to-queue.md)
- [Protocol version 2](protocol-version-2.md)
- [Cluster version 3 without protocol version 3](cluster-version-3.md)
- [One home link per node, verified instead of hedged](home-link.md)
- [A paced poll loop for the connections of nodes](poll-loop.md)
- [Wake-ups and run queues with 400 node processes](wake-ups.md)
- [Congestion collapse, and admission control](congestion.md)
- [Flow control by queueing delays](flow-control.md)
- [Fewer controllers and time constants](fewer-controllers.md)
- [Lanes for large messages](lanes.md)
- [Compression of entries](compression.md)
- [Large outcomes in one read](large-outcomes.md)
- [Bounded work per batch](bounded-work.md)
- [The memory of a backlog](backlog-memory.md)

## Sequencer

- [When to cut a batch, and what stays in the serial stage](batch-pipeline.md)
- [Batches keep arrival order](batch-reordering.md)
- [The conflict window is a log of writes with hash chains](conflict-window.md)
- [Fair retries](fair-retries.md)
- [The serial stage](serial-stage.md)
- [The lease is two slots that any store process may time](lease-slots.md)
- [Idempotency keys that hold ordinary data](idempotency-keys.md)
- [Expiry](expiry.md)
- [Commit times after an outage](commit-times.md)
- [Cluster time in the bundled store](cluster-time.md)

## Replication and failures

- [The write and read path of the replicated log](log-write-path.md)
- [Bounds of the log, and the waits outside the engine](log-bounds.md)
- [Recovery of a replica that cannot trust its disk](replica-recovery.md)
- [Catch-up of a returning store](catch-up.md)
- [Restarts while a store is gone](demotion.md)
- [Restarts and failovers](restarts.md)
- [Replay after a kill](replay.md)
- [A full disk at the start, and mismatched add results](invalid-input-to-storage.md)
- [Failure detection with slack](failure-detection.md)
- [Moving work off slow stores](slow-machines.md)
- [One health signal, and one handover](health.md)
- [Stores on a machine that is shared with nodes](shared-machine.md)

## Shards

- [Partitions, barriers and the commit log on networked machines](scale-out.md)
- [Hops and packets of a sharded transaction](sharded-reads.md)
- [Copying a shard while the log runs](shard-copies.md)
- [The cost of a shard copy](copy-cost.md)
- [The number of queue partitions](partition-count.md)
- [Messages that follow the load](message-count.md)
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
- [One disk read per cold player and cluster](cold-reads.md)
- [Stores that start warm](warm-starts.md)
- [Repair of damaged storage](storage-repair.md)

## History and backup

- [The change feed](change-feed.md)
- [The archive](archive.md)
- [The archive under faults of its destination](archive-readiness.md)
- [Erasure](erasure.md)
- [Long snapshots](long-snapshots.md)
- [Backup and restore](backup.md)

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

- [The history checker and the fault tests](history-checker.md)
- [Simulation of the whole cluster](simulation.md)
- [Tests that failed now and then, and the order of CI](test-reliability.md)
- [The load generator](load-generator.md)
- [Runs behind the published figures](published-runs.md)
- [Published figures, and those of 6c00ec4](figures.md)
- [Comparison with PostgreSQL and Valkey](peers.md)
- [Splitting the bundled store into packages](layout.md)
