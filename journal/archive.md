# The archive

## Problem

The only way back was the last backup: one stream from one pinned snapshot, 17 hours for 2 TB, which failed if any
source store did.

## The base needs no snapshot

| Option | Survives | Verdict |
|---|---|---|
| The backup stream, per shard | Nothing | Not resumable |
| Scans of a long snapshot | The loss of one copy | A rolling restart, twice a week, would restart the base. PostgreSQL has none, and outcomes cannot be scanned. |
| **Pages from whatever snapshot is current, plus the log from before the first page** | Any failure, and the archiver's restart | Chosen |

The log has the result of each add, so replaying it is idempotent. A key that changed after the start gets its last
value from the log; any other key had the same value in every page. The price is that no version before the last
page can be restored from that base. The pages are those that shard copies already use.

Split keys are not known in advance, and one shard may have everything. So a worker that finishes a part splits the
rest of its range at the midpoint to the range's last key, if another worker is idle.

## No lock between archivers

A lease would need conditional writes, which not every S3 server has, and a clock. Instead a segment's name says
which batches it has, the log determines its content, and readers skip overlaps. Parts have random names, and a
manifest lists only parts that exist. A second archiver is thereby a standby. Only two different clusters must be
kept apart, which a marker written before a listing does.

Without `head`, an archive that had lost its last segments looked like a complete, shorter one.

## Outcomes at the restore point

Commits after the point must not be reported as committed, and must not be reported as without effect, so they are
left out and answered "expired". If the point is inside a batch, its losers are left out too: a duplicate of a
later commit would say that an operation was applied which the restored state lacks.

## Replay

Running the transactions again would be no faster than the first time. The restore sends final rows and deletions in
restore batches instead, and first folds the log so that a key is written once per GiB of distinct data.

The first fold was one map of strings on one goroutine. On 600,000 synthetic transactions of 6 writes it took 5.1 s
of CPU, where five times 60,000 tx/s leaves 2 s for everything, and garbage collection was 30% of the process. That
run, with three stores of 256 MiB in the same process on a host at load 110, restored at 0.5 times the speed of the
log. The fold now has no pointers and runs on 8 goroutines; its gain alone was not measured.

The fold only helps once the log is long compared with the keys that it changes. Below that, the limit is the rate at
which stores take rows and outcomes. `scripts/bench-archive.sh` measures the whole restore.

With the second fold, `scripts/bench-archive.sh seqkv 30000 20 100000 1536` on 32 cores at load 110 checked 602,118
versions in 0.9 s and replayed them in 4.7 s. That is 1.8 times a log of 60,000 tx/s, against a target of 5. The
command used 10.3 s of CPU in all. It has not been run on an idle machine or with a longer log.
