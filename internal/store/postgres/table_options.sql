-- A publication refuses UPDATE and DELETE on a table that has neither a primary key nor this.
ALTER TABLE control REPLICA IDENTITY FULL;
ALTER TABLE checkpoint REPLICA IDENTITY FULL;
ALTER TABLE outcomes REPLICA IDENTITY FULL;

-- A vacuum that shortens a file takes an exclusive lock, whose replay cancels pg_dump on a standby.
ALTER TABLE control SET (vacuum_truncate = off, toast.vacuum_truncate = off);
ALTER TABLE checkpoint SET (vacuum_truncate = off, toast.vacuum_truncate = off);
ALTER TABLE outcomes SET (vacuum_truncate = off, toast.vacuum_truncate = off);
ALTER TABLE rows SET (vacuum_truncate = off, toast.vacuum_truncate = off);
ALTER TABLE members SET (vacuum_truncate = off, toast.vacuum_truncate = off);
ALTER TABLE log_tables SET (vacuum_truncate = off);
