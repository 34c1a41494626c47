-- Schema version 1. Every statement runs with search_path set to the cluster's schema.
-- This is a text/template whose data is the indexes of the log tables.

CREATE TABLE control (
    schema_version integer NOT NULL,
    cluster_id text NOT NULL,
    -- Set once a gateway has seen synchronous_standby_names, which must then stay set.
    requires_standby boolean NOT NULL
);

-- The log has the queue, the batches and the lease. It is append-only: each record repeats the
-- state after it, so the last record is the head and no row is ever updated or deleted.
CREATE TABLE log_0 (
    log_position bigint PRIMARY KEY,
    -- Random. Identifies the record to its writer, and tells apart two that got the same position
    -- on different servers.
    token bigint NOT NULL,
    cluster_time bigint NOT NULL,
    -- Number of queue entries in this and all earlier records.
    entry_count bigint NOT NULL,
    epoch bigint NOT NULL,
    update_count bigint NOT NULL,
    sequence bigint NOT NULL,
    restoring boolean NOT NULL,
    -- The other fields of seqkv.wire.v1.State: those that updates change, and those that batches do.
    lease bytea NOT NULL,
    progress bytea NOT NULL,
    -- Packed lists of queue entries and of seqkv.wire.v1.Batch.
    entries bytea,
    batches bytea
);
ALTER TABLE log_0 ALTER entries SET STORAGE EXTERNAL, ALTER batches SET STORAGE EXTERNAL;
{{- range .}}
{{- if .}}
CREATE TABLE log_{{.}} (LIKE log_0 INCLUDING ALL);
{{- end}}
ALTER TABLE log_{{.}} SET (autovacuum_enabled = off, toast.autovacuum_enabled = off);
{{- end}}

-- The log tables in use. The last_ columns are null for the one that takes new records.
CREATE TABLE log_tables (
    table_index integer PRIMARY KEY,
    last_position bigint,
    last_entry_count bigint,
    last_sequence bigint
);

-- rows and outcomes have every batch up to sequence, and nothing after target_sequence.
CREATE TABLE checkpoint (
    sequence bigint NOT NULL,
    progress bytea NOT NULL,
    target_sequence bigint NOT NULL,
    -- The gateway that writes rows and outcomes, and its fencing token.
    owner text NOT NULL,
    generation bigint NOT NULL
);

-- The free space in each page keeps updates heap-only, so that they do not touch the index.
CREATE TABLE rows (
    key bytea PRIMARY KEY,
    value bytea NOT NULL,
    version bigint NOT NULL
) WITH (fillfactor = 80);

-- One row is a packed list of outcome records whose IDs have the same timestamp.
CREATE TABLE outcomes (
    id_time bigint NOT NULL,
    records bytea NOT NULL
) WITH (toast_tuple_target = 8160, autovacuum_vacuum_scale_factor = 0.01);
CREATE INDEX ON outcomes (id_time);

CREATE TABLE members (
    name text PRIMARY KEY,
    cluster_time bigint NOT NULL,
    -- seqkv.wire.v1.Member
    member bytea NOT NULL
);

-- Each statement names one log table, so that it holds no lock on one that is being truncated, and
-- is static, so that its plan is cached.

CREATE FUNCTION get_active_index() RETURNS integer LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT table_index FROM log_tables WHERE last_position IS NULL);
END $$;

CREATE FUNCTION get_head() RETURNS log_0 LANGUAGE plpgsql STABLE AS $$
DECLARE
    head log_0;
BEGIN
    CASE get_active_index()
    {{- range .}}
    WHEN {{.}} THEN
        SELECT log_position, token, cluster_time, entry_count, epoch, update_count, sequence, restoring, lease, progress
        INTO STRICT head FROM log_{{.}} ORDER BY log_position DESC LIMIT 1;
    {{- end}}
    END CASE;
    RETURN head;
END $$;

-- read_log returns the records after after_position, and stops once it has exceeded max_bytes.
CREATE FUNCTION read_log(after_position bigint, max_bytes bigint) RETURNS SETOF log_0 LANGUAGE plpgsql STABLE AS $$
DECLARE
    current_index integer;
    item log_0;
BEGIN
    FOR current_index IN SELECT table_index FROM log_tables
                         WHERE last_position IS NULL OR last_position > after_position ORDER BY last_position LOOP
        CASE current_index
        {{- range .}}
        WHEN {{.}} THEN
            FOR item IN SELECT * FROM log_{{.}} WHERE log_position > after_position ORDER BY log_position LOOP
                RETURN NEXT item;
                max_bytes := max_bytes - 256 - coalesce(octet_length(item.entries), 0) - coalesce(octet_length(item.batches), 0);
                EXIT WHEN max_bytes < 0;
            END LOOP;
        {{- end}}
        END CASE;
        EXIT WHEN max_bytes < 0;
    END LOOP;
END $$;

-- lock_head serializes appends. Positions are assigned under the lock, so they become visible in
-- order, which values of a sequence do not. The transaction commits asynchronously, so that the
-- lock is not held while a standby is awaited; a later commit waits for both.
CREATE FUNCTION lock_head() RETURNS log_0 LANGUAGE plpgsql AS $$
DECLARE
    head log_0;
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true), pg_advisory_xact_lock('log_tables'::regclass::oid::integer, 0);
    SELECT * INTO head FROM get_head();
    RETURN head;
END $$;

-- advance_head turns head, a modified result of lock_head, into the next record and announces it.
CREATE FUNCTION advance_head(INOUT head log_0, new_time bigint, new_token bigint) LANGUAGE plpgsql AS $$
BEGIN
    head.log_position := head.log_position + 1;
    head.token := coalesce(new_token, (random() * 2 ^ 52)::bigint);
    head.cluster_time := greatest(head.cluster_time, new_time);
    PERFORM pg_notify(current_schema(), head.log_position::text);
END $$;

CREATE FUNCTION insert_record(item log_0, target_index integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    CASE target_index
    {{- range .}}
    WHEN {{.}} THEN INSERT INTO log_{{.}} SELECT item.*;
    {{- end}}
    END CASE;
END $$;

-- The procedures commit by themselves, so that a paused client cannot hold the lock.

-- append_entries writes the entries before it takes the lock, in a row with a negative position. Under
-- the lock it only fills in the other columns, which does not rewrite an out-of-line value.
CREATE PROCEDURE append_entries(new_time bigint, new_token bigint, new_entries bytea, added_count bigint, OUT new_position bigint)
LANGUAGE plpgsql AS $$
DECLARE
    staged_index integer := get_active_index();
    head log_0;
BEGIN
    PERFORM insert_record(ROW(-new_token, 0, 0, 0, 0, 0, 0, false, '', '', new_entries, NULL), staged_index);
    head := lock_head();
    head.entry_count := head.entry_count + added_count;
    head := advance_head(head, new_time, new_token);
    IF staged_index <> get_active_index() THEN
        -- The log has rotated. No query selects the staged row.
        head.entries := new_entries;
        PERFORM insert_record(head, get_active_index());
    {{- range .}}
    ELSIF staged_index = {{.}} THEN
        UPDATE log_{{.}} SET log_position = head.log_position, token = head.token, cluster_time = head.cluster_time,
            entry_count = head.entry_count, epoch = head.epoch, update_count = head.update_count, sequence = head.sequence,
            restoring = head.restoring, lease = head.lease, progress = head.progress
        WHERE log_position = -new_token;
    {{- end}}
    END IF;
    new_position := head.log_position;
    COMMIT;
END $$;

-- append_batches is the fence. new_position is null if it refuses.
CREATE PROCEDURE append_batches(
    new_time bigint, new_token bigint, new_batches bytea, expected_epoch bigint, expected_sequence bigint,
    new_sequence bigint, new_restoring boolean, new_progress bytea, OUT new_position bigint) LANGUAGE plpgsql AS $$
DECLARE
    head log_0 := lock_head();
BEGIN
    IF head.epoch = expected_epoch AND head.sequence = expected_sequence THEN
        head.batches := new_batches;
        head.sequence := new_sequence;
        head.restoring := new_restoring;
        head.progress := new_progress;
        PERFORM insert_record(advance_head(head, new_time, new_token), get_active_index());
        new_position := head.log_position + 1;
    END IF;
    COMMIT;
END $$;

-- append_update replaces the lease if no other update came first. A restore_sequence begins a
-- restore, and also requires that no batch came first. The results are null on a mismatch.
CREATE PROCEDURE append_update(
    new_time bigint, expected_count bigint, new_epoch bigint, new_lease bytea, restore_sequence bigint,
    OUT sequence bigint, OUT restoring boolean, OUT progress bytea) LANGUAGE plpgsql AS $$
DECLARE
    head log_0 := lock_head();
BEGIN
    IF head.update_count = expected_count AND head.sequence = coalesce(restore_sequence, head.sequence) THEN
        head.update_count := expected_count + 1;
        head.epoch := new_epoch;
        head.lease := new_lease;
        head.restoring := head.restoring OR restore_sequence IS NOT NULL;
        PERFORM insert_record(advance_head(head, new_time, NULL), get_active_index());
        sequence := head.sequence;
        restoring := head.restoring;
        progress := head.progress;
    END IF;
    COMMIT;
END $$;

-- rotate_log moves the head to an unused table, if there is one.
CREATE PROCEDURE rotate_log() LANGUAGE plpgsql AS $$
DECLARE
    head log_0 := lock_head();
    unused_index integer := (SELECT min(i) FROM generate_series(0, {{len .}} - 1) AS i WHERE i NOT IN (SELECT table_index FROM log_tables));
BEGIN
    IF unused_index IS NOT NULL THEN
        UPDATE log_tables SET last_position = head.log_position, last_entry_count = head.entry_count, last_sequence = head.sequence
        WHERE last_position IS NULL;
        INSERT INTO log_tables VALUES (unused_index);
        PERFORM insert_record(advance_head(head, 0, NULL), unused_index);
    END IF;
    COMMIT;
END $$;

-- truncate_log empties the tables that the checkpoint has made obsolete. No gateway calls it, because
-- gateways delete the records. It is part of schema version 1.
CREATE FUNCTION truncate_log(checkpoint_sequence bigint, checkpoint_cursor bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    obsolete_index integer;
BEGIN
    FOR obsolete_index IN SELECT table_index FROM log_tables
                          WHERE last_sequence <= checkpoint_sequence AND last_entry_count <= checkpoint_cursor
                          ORDER BY last_position FOR UPDATE SKIP LOCKED LOOP
        BEGIN
            EXECUTE format('LOCK log_%1$s NOWAIT; TRUNCATE log_%1$s', obsolete_index);
        EXCEPTION WHEN lock_not_available THEN
            RETURN;
        END;
        DELETE FROM log_tables WHERE table_index = obsolete_index;
    END LOOP;
END $$;

-- claim_checkpoint returns a new generation, or null if another gateway claimed first. It waits for
-- the transactions of the old generation.
CREATE FUNCTION claim_checkpoint(new_owner text, expected_generation bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    claimed bigint;
BEGIN
    PERFORM pg_advisory_xact_lock('checkpoint'::regclass::oid::integer, 0);
    UPDATE checkpoint SET owner = new_owner, generation = generation + 1 WHERE generation = expected_generation
    RETURNING generation INTO claimed;
    RETURN claimed;
END $$;

-- check_generation fences the rest of the transaction against claim_checkpoint.
CREATE FUNCTION check_generation(expected_generation bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared('checkpoint'::regclass::oid::integer, 0);
    IF (SELECT generation FROM checkpoint) <> expected_generation THEN
        RAISE 'checkpoint generation % is not current', expected_generation;
    END IF;
END $$;

INSERT INTO log_tables VALUES (0);
INSERT INTO checkpoint VALUES (0, '', 0, '', 0);
