# PostgreSQL: confirm by what the standbys have flushed

## Problem

The first release took a synchronous commit without a warning, followed by a non-empty
`synchronous_standby_names`, as proof that a standby had the commit
([postgres-confirmation.md](postgres-confirmation.md)). Each test below fails on 6c00ec4 with real servers.

| Case | Why the proof fails | Test |
|---|---|---|
| The setting was just made non-empty | Sessions see it at once, but commits wait only after the checkpointer has applied it. The test holds that state with SIGSTOP. | `TestCommitThatDidNotWaitIsNotConfirmed` |
| An asynchronous standby connects later | Standbys were counted only at the start. | `TestAsynchronousStandbyAttachedLaterIsRefused` |
| `ANY 1 (*)` and a logical subscriber | The subscriber releases commits, and cannot be promoted. | `TestLogicalSubscriberConfirmsNothing` |

b5e2587 still counted the flush position of `pg_receivewal` if the setting matched its name: it used the definition of a
standby below to require one, but not to count them. `TestWALArchiverConfirmsNothing` fails there.

## Options

| Option | Result |
|---|---|
| Wait some time after the setting changes | A checkpointer can be late by any time. Not built. |
| Observe the own session in the wait event `SyncRep` | Needs no privilege, but samples a wait of 1 ms, and says nothing about the next commit. Not built. |
| `restart_lsn` of physical slots | Visible to every role, but slots are optional. Not built. |
| Ask the standbys | The URL need not list them, and it is a second round trip. Not built. |
| Read the WAL senders after the commit, in the same round trip | Chosen. |

The earlier objections were polling, a privilege, a second quorum rule and the old positions of a deposed primary.
The synchronous commit still does the waiting, so the first read succeeds and nothing polls in steady state. The
position compared is that of the round's own logical message, which no standby of a deposed primary gets. The quorum
rule is 20 lines. The privilege remains: `pg_read_all_stats` is now required with standbys. Falling back to the old
proof without it would have kept the fault as the default of every unprivileged role.

The check for a warning is gone: a canceled wait now fails, or succeeds, by the positions alone.

A transaction's own commit record follows its logical message, and no function returns its position.
`pg_current_wal_insert_lsn()` includes later commits of others, for which nothing has waited. So a transaction that
writes commits asynchronously, and the message follows in a chained one. That also releases its locks before the wait.

A standby is a WAL sender without a database that reports a replay position. Counting every physical sender, as the
check at the start did, would have stopped a single server during each `pg_basebackup`.

## Cost

Round trips per batch are unchanged: one for the entries, one for the batch, and one per round. The statement after
the commit is slower, because `pg_stat_get_activity` copies the status of all sessions: 0.12 to 0.20 ms against
0.04 to 0.09 ms (`pgbench -M prepared`, three alternated runs of 5,000, PostgreSQL 18.6, a loaded machine).

6c00ec4 against this change together with the [log cleanup](postgres-log-cleanup.md), alternated on one 32-core AMD EPYC VM with
PostgreSQL from conda-forge:

```sh
seqkv bench --backend postgres --workload trade --nodes 100 --players 250000 --rate 13000 --warmup 5s --duration 60s
```

| Run | Commit | Committed/s | p50 ms | p99 ms | Failed | Machine µs per transaction | vCPU seconds lost to the host |
|---|---|---|---|---|---|---|---|
| 1 | 6c00ec4 | 13,037 | 29.6 | 337 | 54 | 988 | 246 |
| 2 | New | 13,000 | 21.5 | 49.7 | 0 | 996 | 39 |
| 3 | 6c00ec4 | 12,969 | 21.9 | 155 | 0 | 987 | 96 |
| 4 | New | 12,676 | 24.9 | failed | 10,193 | 942 | 338 |
| 5 | 6c00ec4 | 11,497 | 293 | failed | 85,680 | 735 | 1,099 |
| 6 | New | 12,550 | 174 | failed | 25,315 | 750 | 1,027 |

The p99 follows the last column and not the commit, so these runs show neither a gain nor a loss. The two quietest have the same p50, and CPU per
transaction within 1%. A comparison of p99 needs a quiet host.
