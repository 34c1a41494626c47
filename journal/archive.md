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

[archive-readiness.md](archive-readiness.md) covers faults of the destination.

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

Five times `trade` at 60,000 tx/s is 2,000,000 writes and 300,000 outcomes per second. Three stores on one machine took
about 1,200,000 rows per second, so the target needs fewer rows, cheaper rows, or both. These are single runs on a machine
with a load average of 50 to 150, of 3,181,600 versions (53 s of log) after a base of 10,000,000 rows:

| Step | Log | Base | What the profile showed |
|---|---|---|---|
| 8 goroutines without pointers, 1 GiB | 23.9 s | 7.7 s | Folding and flushing took turns, and three flushes wrote most keys again. |
| Merge the first fold into the base; up to 4 GiB; flush while the next fold fills | 7.7 s | 10.5 s | The leader decoded each batch three times on one goroutine, with an allocation per row. |
| Packed rows in a batch | 9.2 s | 8.0 s | Going to 16 goroutines had been a wrong guess: each decoded every event, which was 25 of the fold's 44 s of CPU. |
| Decode each event once, and route its changes | | | Timed only on the idle machine: 85 s of log in 4.5 and 5.2 s, and the base in 4.7 and 5.1 s. |

The gain depends on the fold. Where the log changes more distinct keys than fit, the limit is the stores' rate, about
2,000,000 rows per second on the idle machine, which is just the target. That case was not measured.

## Writing the log

One goroutine received, compressed and synced each segment in turn, with 256 batches of slack. On an overloaded machine a
segment of 0.3 s took up to 1.5 s, and the archive fell 43 s behind. The three are now stages of a pipeline, with several
segments being compressed. Writes stay in order: concurrent ones could leave a gap after a crash. On an idle machine the lag is
then at most 1.6 s, and it was 3.7 s in a run in which the host withheld 11% of the CPU. The stages were not timed one by one.

A segment is 8 MB, and in the benchmark it goes to the disk of the stores' logs. A probe synced 48 kB every millisecond while
it wrote such files, changing the method every 0.3 s for 30 s on a shared disk:

| Write of the file | p90 and p99 of the probe's sync, ms |
|---|---|
| None | 1.0, 5.1 |
| At once, and then a sync | 1.2, 11.0 |
| 512 KiB every 4 ms, each synced | 1.0, 16.7 |
| **512 KiB every 4 ms, each with `sync_file_range`** | 0.8, 2.7 |

That the last row beats the first shows the noise. The commit p99 in published-runs.md predates this change.
