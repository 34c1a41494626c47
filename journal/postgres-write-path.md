# PostgreSQL: the write path, and the missed target

The target was 30,000 tx/s of `trade` with 100 nodes, a synchronous standby and p99 under 50 ms for 60 s.
**It was missed.** The backend commits 30,000 tx/s, but at a p99 of 282 ms at best. p99 was under 50 ms in
short runs at 10,000, 15,000 and 20,000 tx/s, and was 65 ms in the only complete 60 s run, at 13,000 tx/s.

All figures: one 32-core VM with nodes, three gateways and three PostgreSQL 15.18 servers on one disk. Each is
a single run. The VM was shared, and the same binary gave a p99 of 40 ms and of 193 ms.

## Per-row writes against the merged write

`go test ./internal/store/postgres -run '^$' -bench Write -benchtime 1500ms`: transactions of 1,000 updates in a
table of 2,000,000 rows, each confirmed by a standby. `trade` writes 6.5 rows per transaction.

| Write | Rows/s | As `trade` tx/s | Gain over the line above |
|---|---|---|---|
| One round trip per row | 5,764 | 890 | |
| One statement per row, pipelined | 41,083 | 6,300 | 7.1x |
| One `MERGE` from arrays | 64,082 | 9,900 | 1.6x |
| `MERGE` on six connections | 228,280 | 35,000 | 3.6x |

A merged write inside the batch's own transaction runs on one server process, which caps it near 10,000 tx/s.
Several connections cannot commit atomically. So the batch's transaction writes only the fenced log record,
which with the queue entries determines the writes and outcomes, and the tables follow in parallel.

Delaying that flush by 5 s gives snapshots for free: the tables are older than any readable snapshot, so a read
needs only the newer changes and no undo records, and a new gateway rebuilds them from the log. The costs are
that every gateway applies every batch (about 2 cores each under load) and that SQL sees old rows.

A row cache was not built. Fetches cost the primary 1.5 to 2 cores and a read about 1 ms, and a cache that
does not hold all 10,000,000 keys would hit rarely at Zipf exponent 0.5 (estimated: a third, in a 60 s run).
Outcomes are deleted instead of dropped by partition, because packing leaves 1,000 rows a second. 99.4% of the
updates of `rows` were heap-only.

## Latency

A transaction needs three confirmations: for the read, the enqueue and the batch. Each first waits for the
round in progress, so it takes about 4.5 round times plus the apply and the fetch.

| Step, at 20,000 tx/s | Round | p50 | p99 |
|---|---|---|---|
| One round trip appends, reads and confirms (f639f41) | 6.5 ms | 65 ms | 3% refused |
| Appends on their own connections, entries written outside the lock, static SQL, two rounds in flight, a bit filter per segment, keys ordered after the reads | 3.3 ms | 29 ms | 164 ms |
| One round in flight, and GOGC 100 instead of 300 | 3.0 ms | 25 ms | 90 ms |
| The next segment allocated ahead | 2.1 ms | 16 ms | 40 ms |
| The same binary while the standbys create WAL files | 4.7 ms | 60 ms | 193 ms |
| Final code, the same conditions | 5.4 ms | 75 ms | 202 ms |
| Final code, `wal_init_zero = off` | 4.4 ms | 37 ms | 174 ms |

The second and third steps each combine changes, so their own gains are unknown, and the fourth also had recycled
WAL files throughout. The two-round design is in 72ba319. The final code adds a paced flush on six connections, a goroutine that
orders keys, batches applied in groups and 16 read workers per connection. They were aimed at 30,000 tx/s and
show no gain at 20,000.

At 30,000 tx/s, the fourth step with GOMAXPROCS 6 committed 30,077 tx/s with p50 48 ms, p99 282 ms and 23 failures.
Three later runs, beside up to 11 cores of other work, committed 24,100 to 28,600 tx/s.

## The bottleneck

It is the synchronous commit, not row writes or CPU (55 to 65% busy). Sampling `pg_stat_activity` put the sessions that
commit mostly in `SyncRep`, `WALWrite` and `WALSync`. One commit takes 1.4 ms on the idle servers. Under load it queues
behind the flush's WAL, 45 to 70 MB/s, written three times to one disk.

- **New WAL files.** A standby's restartpoint trails the primary's checkpoint, so it needed 12 GB of WAL with
  `max_wal_size = 8GB`, and each restartpoint removed 245 files and recycled 24. Both standbys then zero-fill a 16 MB
  file at the same position three times a second, and about as many rounds took 25 to 100 ms. Disk writes rose from 230
  to over 400 MB/s. This took five runs to find, because the swings looked like interference from other work.
- **Full-page writes.** After a checkpoint starts, WAL rises to 170 MB/s for several seconds, with LZ4.
- **Steal.** In the 60 s run the host took 0.4 to 2.9 cores from the VM.
- **The load before the run.** Runs of 60 s at 7,000 to 10,000 tx/s with 1,000,000 players had 3 to 11 slow seconds, with stalls
  of 0.7 to 1.2 s. In a run of 45 s at 8,000 tx/s on a busy machine, the flush wrote 6.7 million rows, where the run's
  transactions explain 2.3 million, and the disk took 73 kB per transaction. The rest was the backlog of the load, which
  the warm-up of 3 s does not outlast. Whether a longer warm-up removes the stalls was not measured.

## Not tried

- Standbys with `min_wal_size` at three times the checkpoint distance and pre-created WAL files. The one run with
  recycled files throughout was the best by far.
- A disk per server, PostgreSQL 18, and huge pages for `shared_buffers`.
- Draining entries before they are confirmed. The batch's confirmation covers them, so it would save one of the three
  confirmations, but the fence would have to name the entries' tokens, and `Drain` promises durable entries.

## Figures of the first release

One 32-core VM runs everything: 100 node processes, three gateways, and PostgreSQL 15.18 as a primary and two
standbys (`ANY 1`) on one disk, with 4 GiB of `shared_buffers` each. The servers were started once and passed as
`--postgres-url`, so their caches were warm. One run per row, otherwise like:

```sh
seqkv bench --backend postgres --workload trade --nodes 100 --rate 13000 --warmup 5s --duration 60s
```

| Offered tx/s | Duration | p50 | p99 | Failed | Note |
|---|---|---|---|---|---|
| 10,000 | 10 s | 17 ms | 33 ms | 0 | Just after the start of a checkpoint |
| 13,000 | 60 s | 26 ms | 65 ms | 0 | The host took 0.4 to 2.9 cores from the VM |
| 15,000 | 10 s | 23 ms | 49 ms | 0 | |
| 20,000 | 10 s | 37 ms | 174 ms | 0 | The standbys were creating WAL files |

No rate has been shown to hold p99 under 50 ms for 60 s. At 30,000 tx/s offered, it committed 24,000 to 30,000 tx/s
with a p99 of 282 ms or more. The limit is the time of a synchronous commit, 2 to 5 ms with three servers on one
disk. Separate machines have not been measured.
