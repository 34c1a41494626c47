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
no longer has comes from its archive, given `seqkv store --primary-archive`.

**The copy** takes the rows in key order, in slices of about 30 s. Each slice is a bulk load from a snapshot of its own,
to which the standby first advances the rows that it has. The primary's log must thus cover one slice, and a failure
repeats one slice. Outcomes follow through the log, beside the feed.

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

## What failed

- The standby kept the snapshots of its copy for 5 s. They have the primary's versions and only a part of the rows. The
  history checker showed the harmless half, `SNAPSHOT_UNKNOWN` for an expired version; a read at such a version would
  have missed rows. Each batch of the copy now discards the earlier snapshots.

## Tests

```sh
go test ./test -run 'Standby|DevStartsAPair'                                       # processes, at a round trip of 80 ms
go test ./test -run StandbySwitches -switch-count 50 -switch-seed 2
go test ./internal/simulation -run TestSimulation -layout standby -seed-count 12   # and -layout standby-sharded
```

## What remains

- A new copy, for a standby that is behind both the log and the archive
- The measurements at 60,000 tx/s
- Public names, docs and a runbook
