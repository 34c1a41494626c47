# A standby cluster

[Clients and the cancellation of a switch](standby-clients.md) and [the copy](standby-copy.md) have their own entries.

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

| Step of a switch | On | Condition | If the command dies before it |
|---|---|---|---|
| Fence | Primary | The standby has applied a batch within 1 s, and the clocks agree within 30 s | Nothing has happened |
| Release | Primary | The standby has its last batch | The follower does it at its next report |
| Take over | Standby | The primary is released at that batch | The same |
| Yield | Former primary | It is fenced at that version | The log replicas of the new primary do it |

**A promotion** is one batch: the empty restore of a forced recovery, which also sets the role. The new primary then
dials its predecessor until that has yielded. A predecessor that was not fenced at the common version is deposed, and keeps
its log from there for `lost-commits`. A fenced primary whose standby is lost can be promoted too, two terms up. The
promotions that no predecessor has confirmed pass to the next standby with each renewal and at a takeover, so a third
cluster fences the first. The batch advances the expiry clock as a failover does, by the time that the standby's stores have
measured on a monotonic clock.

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
| How does the feed use several connections? | One stream, divided into bytes | One goroutine of one store would still join and compress everything: about 160,000 tx/s |
| | One stream per store, each divided into bytes | It needs sessions across connections. Stripes need none, and each resumes by itself. |
| | Stripes of hundreds of batches | One connection would carry the whole rate for a round trip, and then idle |
| | `SO_SNDBUF` and `SO_RCVBUF` | They end the kernel's tuning, and the default cap is lower than what that reaches |
| An ID that is dated after a promotion | Expiring IDs up to 5 minutes ahead | Every new ID would be expired for as long |
| | A primary with a standby refuses leads above 3 s | Attaching a standby would stop a client with a wrong clock, and a primary that is cut off decides such IDs anyway. Instead, `lost-commits` omits what the successor has run again. |
| What stops stale reads? | The relay's view | It can be stale while the barrier works |
| | A flag in storage | Reads without keys reach no copy |
| | Waiting out a lease | Safety would depend on clocks, and the switch would take longer |
| One cluster ID for both? | Yes, so that a node needs one client | Handshakes would no longer keep the stores of the two apart |
| Bulk loads on a primary | Sending the runs to both | They are refused while a standby is attached. The loader would have to reach both regions, and the activation would wait for the standby. |

## Results

One 32-core VM: the nodes on 10 cores, three stores of the primary on 13, three of the standby on 8 with its files in memory,
and the delay of the network on one. Each store has its own network namespace, and packets between the clusters take 40 ms each
way. TCP has its default settings.

```sh
go run ./test/cmd/standbybench -binary bin/seqkv -duration 5s -store-memory 4294967296 -standby-dir /dev/shm \
    -cases absent,copy,following,outage,remove,absent -cpus 0-9/10-22/23-30/31 \
    -bench-flags '--rate 60000 --nodes 20 --players 300000'
```

Each case ran once per run, in this order, for only 5 s. The first column is the best of three runs of 76608a72, with one
connection, 12 cores for the primary and 500,000 players; the two commits were not alternated. The others are a0903d37.

| Case | Goal | Before | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|
| Primary's p99 without a standby, first and last, ms | | 11.1 | 41.6, 9.0 | 9.8, 8.4 | 9.1, 9.1 |
| p99 while it follows, ms | 1.1 times | 70.3 | 17.9 | 10.6 | 11.9 |
| p99 while it is cut off, ms | 1.1 times | 25.6 | 22.4 | 9.4 | 9.8 |
| p99 while it catches up, ms | 1.1 times | 28.8 | 69.8 | 20.7 | 25.3 |
| Lag at p99, upper bound of its bucket, ms | 500 | | 905 | 80 | 113 |
| The same in the 3 s after a step from no load, ms | | 905, with the row above | 1,280 | 640 | 905 |
| Catch-up of 960,000 versions, per second | 180,000 | 92,000 | 123,000 | 173,000 | 158,000 |
| The same without its first 1.5 s | 180,000 | | 150,000 | 218,000 | 201,000 |

No transaction failed. Run 1 was the first on a new VM, and its standby used twice the CPU of the later ones; first accesses to the
VM's memory are the guess. The load ends during the last second or two of a catch-up. One run of `-cases copy,switch` had a stall
of 0.16 s in the switch and 3.8 s in the promotion, of which 3.7 are the check that the primary does not answer. The command has
since gained a wait of 0.26 s.

### Where the time goes

| CPU per transaction | µs | In cores |
|---|---|---|
| The stripes on the primary's followers, in a profile of 13365307: S2 1.5, the join 0.8, the socket 0.6, and 1.0 for events, frames and the log | 3.9 | 0.24 cores at 60,000 tx/s, of the 9.5 that the primary uses |
| The standby's leader, and each other store, in all | 21 and 15 | 3.1 of 8 cores |

- **One connection** carried 73,000 to 92,000 tx/s, and 152,000 with buffers of 32 MiB, where one goroutine was the limit. Eight
  stripes remove both limits, and the leader's share of the work. Those gains were not timed separately, nor was the shorter log.
- **A new connection** needs about 1.5 s to open its window: the catch-up begins at 12,000 tx/s, and so does the first load. With
  an MTU of 1,500 bytes it was no slower. A second load on the same connections had a lag of at most 226 ms.
- **The p99 while it follows** is 1.1 to 1.3 times, and the leader is as busy as without a standby. The clusters share one VM's
  memory and kernel, so separate machines must show how much of that is the feed.
- **The p99 during a catch-up** is missed. The followers of the log also serve nodes, and the feed takes them from 9.5 to 10.4
  of 13 cores. Not tried: yielding to `cluster_cpu`, which would lower the rate instead.
- **From the archive,** in a directory, one store on four shared cores caught up with 150,000 tx/s on average and 289,000 at best.
- **A watch of all keys** replays 540,000 transactions per second on that VM (`go test -bench WatchReplay -benchtime 500000x .`,
  one run). Watches and the archiver now avoid the leader too; that was not timed.

### A control for the shared machine

With no standby at all, an unrelated cluster at 15,000 tx/s on the standby's cores raised the p99 from 8.5, 9.2 and 8.7 ms to 11.3 and 10.6, or
1.2 to 1.3 times. That is as much as a following standby. [Separate machines](standby-on-separate-machines.md) showed no cost of a catch-up.

### Bytes in the standby's log

The standby's log had the events uncompressed, so its leader sent and wrote more than twice the bytes of the link. They are now one S2 block per batch,
which a goroutine per batch compresses, so the follower's serial work does not grow. A stripe also read 2,048 batches and 1 MiB of entries at a time,
most of them for other stripes, and now reads only its own. Both changes are timed together. With both clusters on three cores they gained nothing:
44,000 versions per second against 49,000, one run each. Compression saves network and disk, and costs CPU.

The command is that of [the results](#results). The commits were not alternated, and the later runs have `-duration 8s -outage 14s`, so the opening of
the connections weighs less in their mean.

| | `2f9823d2` | The same, with the primary in memory on 15 cores | `89e1ab62`, host busy | `89e1ab62` |
|---|---|---|---|---|
| Primary's p99 without a standby, ms | 10.0, 8.5 | 8.1, 6.4 | 11.8 | 8.8 |
| While it follows | 10.2 | 7.9 | 15.9 | 9.3 |
| While it is cut off | 8.8 | 7.4 | 12.6 | 8.1 |
| While it catches up | 19.2 | 15.3 | 19.1 | 10.5 |
| Lag at p99, ms | 80 | 80 | 113 | 80 |
| The same in the 3 s after a step from no load | 1,280 | 1,280 | 905 | 905 |
| Catch-up, versions per second | 146,000 | 119,000 | 195,000 | 208,000 |
| The same after its first 2.5 s | 226,000 | 179,000 | 256,000 | 269,000 |

In the run with a busy host, the VM's cores waited 21 s for the host's, against about 1 s in the others. The first 2 s of a catch-up still carry almost nothing.

### Ten minutes without a link

`standbybench -outage 600s -cases players,copy,outage,compare`, on one to three shared cores of a busy machine, with 50,000 players. The load continued
during the catch-up, and both clusters then exported the same rows in every run. The cores were saturated, so the latencies and rates say little.

| Source | Stores per cluster | Committed per second | Result |
|---|---|---|---|
| The log | 1 | 3,200 | 1,979,000 versions in 51 s |
| The archive, with `--log-retention 128MiB` | 1 | 1,700 | 1,070,000 versions in 37 s |
| The same, on one core | 1 | 1,500 | 998,000 versions in 109 s |
| A new copy, with `--log-retention 64MiB` | 3 | 500 | Following 12 s after the link had returned |
| A new copy, unplanned | 1 | 5,000 | Following after 25 s |

The last run was meant to use the log, which had less than 2 GB. It probably reached the limit of one record per 2 KiB of `--memory`: with one node and
a low rate, a record has few transactions.

## What failed

- The standby kept the snapshots of its copy for 5 s. They have the primary's versions and only a part of the rows. The
  history checker showed the harmless half, `SNAPSHOT_UNKNOWN` for an expired version; a read at such a version would
  have missed rows. Each batch of the copy now discards the earlier snapshots.
- The lag was the standby's time minus that of the primary's batch, so a clock that was 25 s ahead made a current standby
  "behind". The position now has the difference of the clocks. A promotion uses it too, to expire IDs of a faster clock.
- The first histogram of the delay had a median of 10 ms at 40 ms each way. A client's estimate of cluster time is a lower
  bound, and lacks the way back of its heartbeat.

- With the lost primary's clock ahead, a promotion set its restore time in the future, and the nodes got `ID_EXPIRED` for
  new transactions until then. The first simulated promotions found it in 3 of 12 seeds. Waiting before the batch left 2
  of 30: a restart of all stores had set cluster time back during the wait, or a node's estimate was 8 ms behind. The restore
  time is now that of the loss, and the batch follows a record that is dated 250 ms later.
- `seqkv cluster recover` ended with an error on a standby that it had recovered, because it tried to commit there.
- The standby's feed counted as a consumer, so the primary kept 10 minutes of log that nobody needed and did not recycle
  its files. The standby, where the consumers arrive after a switch, kept 64 MiB. It is now the other way round.

## Tests

```sh
go test ./test -run 'Standby|DevStartsAPair'                                       # processes, at a round trip of 80 ms
go test ./test -run StandbySwitches -switch-count 40 -switch-seed 2
go test ./internal/simulation -run TestSimulation -layout standby -seed-count 12   # standby-sharded, standby-promotion
```

## What remains

1. **An outage of 10 minutes at 60,000 tx/s,** which exceeds the log and needs an archive of 15 GB. The link of
   the benchmark has no loss, an MTU of 64 KiB and BBR.
2. **A node that restarts and reaches only a former primary uses it,** until that is fenced. Nodes have no disk, and the former
   primary cannot tell a promoted standby from a lost one. Only a witness in a third region could.
3. **A transaction can have an outcome in both histories** if its ID is dated after the promotion.
4. With several queue partitions on other stores, each stripe receives all of their entries.
5. A deposed cluster cannot follow, and must be emptied. So must a standby after a new history on either side.
6. Two releases have not run in a pair, because only this one has a standby. `test/standbyupgrade_test.go` covers the refusal of an earlier or
   unfinalized cluster, and a rolling restart of each side.
7. [The limits of the copy](standby-copy.md#what-remains).
