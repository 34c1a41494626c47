# PostgreSQL: trust only what a later synchronous commit covers

## Problem

Nothing may be drained, followed, read or acknowledged unless a synchronous standby has it. PostgreSQL
promises that only to the session that commits, and only if its wait ends normally.

| Trap | What PostgreSQL does | Checked against |
|---|---|---|
| Restart during the wait | Waiting transactions count as committed after recovery, whether or not a standby has them. | The high-availability chapter, as quoted in [stolon #514](https://github.com/sorintlab/stolon/pull/514); `TestRestartAndPromotionExposeNothing` |
| Canceled wait | The commit succeeds with a warning and becomes visible. | `SyncRepWaitForLSN`, discussed on [pgsql-hackers](https://www.mail-archive.com/pgsql-hackers%40lists.postgresql.org/msg126464.html); `TestInterruptedWaitExposesNothing` |
| Terminated session | The commit becomes visible and the client gets no result. | The same function and test |
| Cleared `synchronous_standby_names` | Waiting commits are released without a warning. | Observed: `TestClearedStandbyNamesExposeNothing` fails without the check after the commit |
| Reads | A transaction waits only if it has a transaction ID and wrote WAL, so a deposed primary answers reads. | `RecordTransactionCommit`; `TestDeposedPrimaryServesNoFreshRead` |
| Sequences | `nextval` is not transactional and leaves gaps, so a cursor cannot tell a gap from a late commit. | [Sequence functions](https://www.postgresql.org/docs/15/functions-sequence.html) |
| `synchronous_commit` | `off`, `local` and `remote_write` acknowledge before a standby has synced. | The table of modes for that setting; `TestOpen/UnsafeSettings` |

## Options

1. **Trust synchronous commits, and run one barrier after each reconnect.** A cancel by an operator
   exposes a commit to every other session, none of which reconnects. Rejected.
2. **Compare with `pg_stat_replication.flush_lsn`.** It needs `pg_read_all_stats`, polling and a second
   implementation of the quorum rule, and a deposed primary shows old positions. Rejected at first, which was
   wrong: see [postgres-flush-positions.md](postgres-flush-positions.md).
3. **Read from the standby.** With `ANY 1` it is unknown which one is current. Rejected.
4. **End every observation with a synchronous commit on the same connection.** WAL is replicated in
   order, so that commit covers everything that was visible before it. Chosen.

`pg_logical_emit_message(true, ...)` is the write: `LogLogicalMessage` assigns a transaction ID for a
transactional message, it needs no privilege, and it leaves no row. An updated row would leave a dead
version per round, a thousand a second, which a long backup would keep from being pruned. For the same
reason there is no head row: each log record repeats the state.

Since every reader confirms by itself, appends can commit asynchronously. The lock that assigns log
positions is then held for a fraction of a millisecond, not for a standby's fsync.

A lost reply needs no special case. The client sends the batch again; the fence refuses it, and a
confirmed head then shows it as a repetition.

## Planted bugs

Each was removed from `session.sendConfirmed` in turn.

| Removed | Tests that failed |
|---|---|
| The check for a warning | Canceled wait; restart and promotion |
| The logical message | All six fault tests of the package that were run |
| The settings check after the commit | Cleared standby names |

## Wrong guesses

- `pg_postmaster_start_time()` looked like the identity of a WAL history. After a backend crash the
  postmaster keeps running while asynchronous commits are lost, so an append is acknowledged only when a
  confirmed round has read its random token.
- A multi-host URL with `target_session_attrs=read-write` looked sufficient for failover. A deposed
  primary still accepts writes, so the driver would return to it for ever. After a failed round the
  gateway starts with the next host, and its other sessions use only the server that confirmed last.

## Not covered

A failover manager that promotes a standby which is behind, or leaves the old primary a standby of its
own, breaks the premise. A running gateway detects the first (its last record is missing or has another
token) and [marks the server](postgres-lost-commits.md). The second needs [other evidence](bugs/postgres-loss-without-witness.md).
