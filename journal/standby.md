# A standby cluster

The commands and flags are hidden and have no docs, because of [what remains](#what-remains).

## Problem

A cluster that spans regions has a p50 of 100 ms or more at a round trip of 30 ms, and a restore of 2 TB is no way to be
back in ten seconds. A second cluster has to follow the first with the same versions, outcomes, deadlines and idempotency
keys, on any number of stores, without delaying it and without a process that an operator keeps alive.

## Design

**All state is in `State.Replication` of both clusters:** a role, a term, the peer and a position. Only a primary has
lease slots, so the fence that already stops a deposed sequencer also stops a deposed cluster. No step uses a clock.

**The follower** runs in a store of the standby that has a replica of the log, normally its leader. It raises the
standby's epoch, reads the primary's change feed, and commits each batch as one batch of its own, with the events and
outcomes unchanged. So both clusters have the same snapshots and the same feed, and a watch continues across a switch.
A batch above 4 MiB is divided between two transactions, so every state is one that the primary had. Four times a second
the follower reports to the primary, which keeps its log from that position within its size limit, and renews its tenure
if it advances. After 3 s without a renewal, any log replica that reaches the primary replaces it. What the primary's log
no longer has comes from its archive, given `seqkv store --primary-archive`. The follower waits while the standby would
refuse transactions, as on a full disk.

**The copy** takes the rows in key order, in slices of about 30 s. Each slice is a bulk load from a snapshot of its own,
to which the standby first advances the rows that it has. The primary's log must thus cover one slice, and a failure
repeats one slice. Outcomes follow through the log, beside the feed. If the changes to the copied rows are gone, the copy
starts again. A complete standby that is behind both the log and the archive stops and stays promotable, until an
operator runs `start --copy-again`.

| Step of a switch | On | Condition | If the command dies before it |
|---|---|---|---|
| Fence | Primary | The standby has applied a batch within 1 s, and the clocks agree within 30 s | Nothing has happened |
| Take over | Standby | It has the fenced primary's last batch and version | The follower does it at its next report |
| Yield | Former primary | It is fenced at that version | The log replicas of the new primary do it |

**A promotion** is one batch: the empty restore of a forced recovery, which also sets the role. The new primary then
dials its predecessor until that has yielded. A predecessor that was not fenced at the common version is deposed, and keeps
its log from there for `lost-commits`. A fenced primary whose standby is lost can be promoted too, two terms up.

**Fresh reads.** Each answer of the freshness barrier carries a number that grows with each change of role. A relay
confirms a read if that number means "primary" and is equal before and after the read.

**A node with both clusters** is two nodes. It uses the primary of the highest term that it has seen, and resends calls in
progress to the successor, which has their outcomes. It uses only clusters that descend from one primary, so an empty
cluster at the addresses of a lost one gets no commit.

**Erasure** waits for the standby before it releases the primary's log, and then purges the standby's stores too. **TLS**
uses the cluster certificate, so both clusters need one authority.

## Options

Only the chosen ones were built, so the others have no numbers.

| Question | Rejected | Why |
|---|---|---|
| How do changes cross? | Raft learners in the other region | The standby would need the primary's shards and queue partitions, and its outage would reach the primary's log |
| | Transactions through the standby's sequencer | It would have to reproduce versions, losers and expiries, and script results are only in the batch |
| | The batches of a restore | Their deletions precede their rows, so they need a fold. They also end every watch, and bypass the index of recent writes. |
| | Merging batches while catching up | The standby would lack snapshots that transactions in progress read after a switch |
| Who follows? | A process like the archiver | An operator would have to keep it alive |
| | The sequencer's lease, with a second mode | Nodes can hold it, and their certificates do not allow the feed |
| How is the first copy made? | One snapshot, and then the feed | The log holds minutes, and one process needs about half an hour for 2 TB at 10 Gbit/s |
| | Pages from any snapshot beside the feed, like a base | A page may be written only while the standby is behind it, so the feed must be held back for each reader. Rows could not bypass the log. |
| What stops stale reads? | The relay's view | It can be stale while the barrier works |
| | A flag in storage | Reads without keys reach no copy |
| | Waiting out a lease | Safety would depend on clocks, and the switch would take longer |
| One cluster ID for both? | Yes, so that a node needs one client | Handshakes would no longer keep the stores of the two apart |
| Bulk loads on a primary | Sending the runs to both | They are refused while a standby is attached. The loader would have to reach both regions, and the activation would wait for the standby. |

## Results

Commit 76608a72 on one 32-core VM: the nodes on 12 cores, three stores of the primary on 12, and three of the standby on 8,
with its files in memory. Each store has its own network namespace, and packets between the clusters take 40 ms each way.

```sh
go run ./test/cmd/standbybench -binary bin/seqkv -duration 5s -store-memory 4294967296 -standby-dir /dev/shm \
    -cpus 0-11/12-23/24-31 -bench-flags '--rate 60000 --nodes 24 --players 500000'
```

The VM's CPUs waited 268, 163 and 48 s for their host in the three runs, so the third says most. The first two reached a
limit of 125 s before their last cases. Each case ran once per run, in this order, for only 5 s.

| Case | Goal | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Primary's p99 without a standby, ms | | 43.8 | 26.6 | 11.1 |
| Copy of 600 MB of rows and the outcomes, s | | 52 | 57 | 48 |
| p99 while it follows, ms | 1.1 times | 443 | 222 | 70.3 |
| Lag at p99, upper bound of its bucket, ms | 500 | 1,280 | 905 | 905 |
| p99 while it is cut off, ms, both times | 1.1 times | 85.3, 19.4 | 76.3, 26.5 | 25.6, 30.0 |
| p99 while it catches up, ms | 1.1 times | 87.7 | 22.7 | 28.8 |
| Catch-up of 960,000 versions, per second | 180,000 | 73,000 | 73,000 | 92,000 |
| The same with TCP buffers of 32 MiB | 180,000 | | 120,000 | 152,000 |
| p99 during that, ms | 1.1 times | 362 | 157 | 75.6 |
| Stall of a switch under load, s | 2 | | | 0.05 |
| From the loss of the primary to a commit, s | 10 | | | 3.8 |

Up to 243 of 300,000 transactions failed in five cases of the first two runs, and none in the third. The node that timed
the switch had no delay to either cluster, and the promotion followed an idle primary. Of its 3.8 s, 3.7 are the check
that the primary does not answer.

The goals of latency, lag and catch-up are missed, and no profile was taken. Leads:

- With default buffers the feed carries little more than the commit rate, so the lag is mostly TCP's window and slow start.
  The lag was not measured with the larger buffers.
- One store of the primary joins, encodes and compresses the whole feed, and it may be the leader. The follower should prefer
  another. A feed alone [raised the p99 by 38%](change-feed.md#at-60000-txs) before.
- A standby that is cut off costs the primary nothing but its log, which then grows instead of recycling its files. That is
  the candidate for the p99 of those cases. The baseline was the first load on a new cluster, and was not repeated later.
- The case that follows came right after the copy, whose snapshot makes each store of the primary write a checkpoint.

## What failed

- The standby kept the snapshots of its copy for 5 s. They have the primary's versions and only a part of the rows. The
  history checker showed the harmless half, `SNAPSHOT_UNKNOWN` for an expired version; a read at such a version would
  have missed rows. Each batch of the copy now discards the earlier snapshots.
- The lag was the standby's time minus that of the primary's batch, so a clock that was 25 s ahead made a current standby
  "behind". The position now has the difference of the clocks. A promotion uses it too, to expire IDs of a faster clock.
- The first histogram of the delay had a median of 10 ms at 40 ms each way. A client's estimate of cluster time is a lower
  bound, and lacks the way back of its heartbeat.

## Tests

```sh
go test ./test -run 'Standby|DevStartsAPair'                                       # processes, at a round trip of 80 ms
go test ./test -run StandbySwitches -switch-count 40 -switch-seed 2
go test ./internal/simulation -run TestSimulation -layout standby -seed-count 12   # and -layout standby-sharded
```

## What remains

Behavior:

1. **A new copy that is automatic and leaves the old state promotable.** A bulk load needs an empty range, so
   `--copy-again` deletes first. The plan: storage keeps its last consistent checkpoint across restarts, a promotion during
   the copy is a batch that returns every copy to it, and moves of shards wait meanwhile. It needs twice the disk.
2. **The copy at 2 TB.** One process loads all slices, and outcomes take one stream and the log: 72 hours at 60,000 tx/s
   are about 700 GB. Share each slice among the stores with `bulkload.Part`, and stage outcomes as tables. The size of
   slices has run only on megabytes. Copied rows are not in the standby's caches, and it does not know what the primary reads.
3. **The goals of latency, lag and catch-up,** from the leads above. One connection carries the feed, so it needs larger TCP
   buffers than the default, or several connections. The copy ran at only 12 MB/s, which was not traced.
4. **Clients of the network API** follow only through nodes that have both clusters. `Dial` and the libraries do not leave an
   endpoint that answers `STANDBY`, and only Go knows that it had no effect. Long snapshots end at a switch.
5. **A switch cannot be cancelled.** If the standby is lost after the fence, the primary needs a promotion, which loses nothing
   but starts a new history. A deposed cluster cannot follow, and must be emptied.
6. **A former primary is fenced only by its direct successor.** A switch to a third cluster before it returns forgets it. A node
   that restarts and reaches only the former primary uses it.
7. A promotion leaves the expiry clock behind by the outage, until `seqkv clock advance`, and an ID that was dated ahead can
   get a second outcome, both as after a restore.
8. `seqkv load` and `import --bulk` first name the standby's feed as a watch, and give the real reason only with `--interrupt-feeds`.

Surface, once the commands are shown:

9. `node.StandbyOptions` become fields of `seqkv.Config`; `seqkv.ErrStandby`; the lag as a field of `seqkv status`, which now
   only warns from 5 s on; an alert on `seqkv_standby_lag_seconds`; the S3 flags for `--primary-archive`.
10. Show `standby`, `dev --standby`, `node --standby-stores`, `--standby-relay` and `--accept-lag`, `backup --accept-lag` and
    `store --primary-archive`. Write the docs, the changelog and the runbook. That must say that a primary which is only
    cut off keeps committing, that both clusters need the same `--outcome-retention`, and that both get new binaries
    before either is finalized.

Tests:

11. Promotions, steps of one cluster's clock, changes of topology and a second host relay in the simulation, and planted bugs.
    A forced recovery on either side, `--standby-relay`, an archive in a bucket and two releases have not run at all.
12. The goals on separate machines, and an outage of 10 minutes at 60,000 tx/s, which exceeds the log and needs the archive.
