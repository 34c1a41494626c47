# PostgreSQL: reclaim the log without exclusive locks, and bound every wait

## Problem

A standby replays the exclusive lock of each `TRUNCATE`, and cancels a `pg_dump` that holds the table. With 6c00ec4 at 500 tx/s
and `hot_standby_feedback = on`, a dump that was slowed to 45 s failed. It now finishes.

| Option | Result |
|---|---|
| Skip `TRUNCATE` while a standby reports an old `xmin` | Feedback comes every 10 s by default and the log rotates every 4 s, so the first truncation wins. Not built. |
| Exclude the log from the dump | `rows` trails by 7 s and is not consistent without it. |
| `DELETE` and autovacuum | Nothing forces it to run, and its default rate limit is near the rate of the log. Not built. |
| `DELETE` and the gateway's own `VACUUM (TRUNCATE false)` | Chosen. It has its own connection, so a long vacuum delays no flush. |

The tables still take turns, because 6c00ec4 must be able to take over. `TRUNCATE` was not the only lock: a vacuum that
shortens a file takes the same one, so every table has `vacuum_truncate = off`. The price is that files keep their size after a
long dump, so a log table above 4 GiB is shrunk after all. The cost in latency is part of the figures in
[postgres-flush-positions.md](postgres-flush-positions.md), and was not measured by itself.

`FOR ALL TABLES` failed on `control`, `checkpoint` and `outcomes`, which have no primary key. Adding one would rewrite `outcomes`.
`REPLICA IDENTITY FULL` changes no row, and costs WAL only with `wal_level = logical`. It needs an exclusive lock once, which a backup
can block for hours, so a gateway tries for 50 ms every 2 s and serves meanwhile.

## Every wait of the gateway

| Wait | Depends on | Result |
|---|---|---|
| Admission, and a restore, for unflushed bytes | The flush, which a timer forces, and the heartbeat that trims | A failing heartbeat or a stalled flush was invisible. Both now fail `/readyz`. |
| The same | Memory per range delete | Fault: each delete was linked into every interval that it covered. 4,000 trims of a queue counted 1,024 MB. Now a delete replaces the intervals, each batch has a copy-on-write version, and they count under 4 MB. |
| `claim_checkpoint` for the old owner's transactions | `idle_in_transaction_session_timeout` | Fault: it does not run while a paused client is in the middle of a statement. The claim now terminates those sessions. The test holds the lock in an idle transaction. |
| Expiry of outcomes | 10,000 rows per flush | Fault: IDs that are spread over time add more rows than that. The limit now includes the number added. |
| Reads for a fetch connection | A queue of 8,192 | Fault: jobs whose callers had timed out still ran, ahead of the retries. They are dropped. |
| Log space | Autovacuum no more | The gateway vacuums. `pg_dump` on the primary no longer blocks the rotation. |
| Space of `rows` and `outcomes` | Autovacuum | No wait depends on it. Status warns if it is off. |
| Appends, rounds, lease updates, heartbeats | The server | 2.5 s each, then the next host. |
| Admission for queue depth | The sequencer | Its reads and batches pass no admission, so it can always drain. |
| Replay at the start, or after falling behind | Rounds, which request the next one | At most 2 GiB of log. |
