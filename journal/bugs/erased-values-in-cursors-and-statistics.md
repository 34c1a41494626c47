# Erased values stayed in feed cursors and in pg_stats (security-11)

Found by an independent model-run test of the PostgreSQL backend.

**Symptom.** After `seqkv erase` had returned, a new watch got an erased value if another watch was behind. After a
database-wide `ANALYZE`, `pg_stats` of the log tables had it too.

**Cause.** A cursor of the change feed buffers log records, and new watches join it. The purge checked only the tables and the
main replica. It also analyzed only `rows`.

**Fix.** Each time that a store's purge reports completion, the server restarts the cursors that are before the erasure, on
both backends. Their watches read the log anew and end with `HISTORY_TRUNCATED`. On PostgreSQL the purge turns off the
statistics of the log's two data columns, and deletes the existing ones by changing each column's type to itself. Another
`ANALYZE` would not do, because it keeps the samples of a table that is empty.

**Tests.** `TestWatchAfterPurgeJoinsNoOldCursor`, `TestPurgeRemovesSamplesOfTheLog`.

**Cost.** If samples exist, which can happen only before a schema's first erasure, the purge needs an exclusive lock on their
tables. It waits up to 50 ms for each lock and then tries again, so a `pg_dump` on the primary delays the erasure, and one on a
standby can be canceled. Speed not measured.
