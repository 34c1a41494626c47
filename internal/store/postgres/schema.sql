-- Schema version 1. Every statement runs with search_path set to the cluster's schema.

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
    -- Random. Distinguishes two records that got the same position on different servers.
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
CREATE TABLE log_1 (LIKE log_0 INCLUDING ALL);
CREATE TABLE log_2 (LIKE log_0 INCLUDING ALL);
CREATE TABLE log_3 (LIKE log_0 INCLUDING ALL);
ALTER TABLE log_0 SET (autovacuum_enabled = off, toast.autovacuum_enabled = off);
ALTER TABLE log_1 SET (autovacuum_enabled = off, toast.autovacuum_enabled = off);
ALTER TABLE log_2 SET (autovacuum_enabled = off, toast.autovacuum_enabled = off);
ALTER TABLE log_3 SET (autovacuum_enabled = off, toast.autovacuum_enabled = off);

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

-- The functions name one log table at a time, so that they hold no lock on one that is truncated.

CREATE FUNCTION get_head() RETURNS log_0 LANGUAGE plpgsql STABLE AS $$
DECLARE
    head log_0;
BEGIN
    EXECUTE format('SELECT log_position, token, cluster_time, entry_count, epoch, update_count, sequence, restoring,
                    lease, progress, NULL::bytea, NULL::bytea FROM log_%s ORDER BY log_position DESC LIMIT 1',
                   (SELECT table_index FROM log_tables WHERE last_position IS NULL)) INTO STRICT head;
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
        FOR item IN EXECUTE format('SELECT * FROM log_%s WHERE log_position > $1 ORDER BY log_position', current_index)
                    USING after_position LOOP
            RETURN NEXT item;
            max_bytes := max_bytes - 256 - coalesce(octet_length(item.entries), 0) - coalesce(octet_length(item.batches), 0);
            IF max_bytes < 0 THEN
                RETURN;
            END IF;
        END LOOP;
    END LOOP;
END $$;

-- lock_head serializes appends. Positions are assigned under the lock, so they become visible in
-- order, which values of a sequence do not. The transaction commits asynchronously, so that the
-- lock is not held while a standby is awaited; the caller's next commit waits for both.
CREATE FUNCTION lock_head() RETURNS log_0 LANGUAGE plpgsql AS $$
DECLARE
    head log_0;
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true), pg_advisory_xact_lock('log_tables'::regclass::oid::integer, 0);
    SELECT * INTO head FROM get_head();
    RETURN head;
END $$;

-- insert_record appends head, a modified result of lock_head.
CREATE FUNCTION insert_record(head log_0, new_time bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    head.log_position := head.log_position + 1;
    head.token := (random() * 2 ^ 52)::bigint;
    head.cluster_time := greatest(head.cluster_time, new_time);
    EXECUTE format('INSERT INTO log_%s SELECT ($1).*', (SELECT table_index FROM log_tables WHERE last_position IS NULL)) USING head;
    PERFORM pg_notify(current_schema(), head.log_position::text);
END $$;

-- append_data appends queue entries, and batches if they pass the fence. The procedures commit by
-- themselves, so that a paused client cannot hold the lock.
CREATE PROCEDURE append_data(
    new_time bigint, entries bytea, added_count bigint,
    batches bytea, expected_epoch bigint, expected_sequence bigint, new_sequence bigint, new_restoring boolean, new_progress bytea,
    OUT passed_fence boolean) LANGUAGE plpgsql AS $$
DECLARE
    head log_0 := lock_head();
BEGIN
    passed_fence := batches IS NOT NULL AND head.epoch = expected_epoch AND head.sequence = expected_sequence;
    IF passed_fence THEN
        head.batches := batches;
        head.sequence := new_sequence;
        head.restoring := new_restoring;
        head.progress := new_progress;
    END IF;
    head.entries := entries;
    head.entry_count := head.entry_count + added_count;
    IF passed_fence OR added_count > 0 THEN
        PERFORM insert_record(head, new_time);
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
        PERFORM insert_record(head, new_time);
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
    unused_index integer := (SELECT min(i) FROM generate_series(0, 3) AS i WHERE i NOT IN (SELECT table_index FROM log_tables));
BEGIN
    IF unused_index IS NOT NULL THEN
        UPDATE log_tables SET last_position = head.log_position, last_entry_count = head.entry_count, last_sequence = head.sequence
        WHERE last_position IS NULL;
        INSERT INTO log_tables VALUES (unused_index);
        PERFORM insert_record(head, 0);
    END IF;
    COMMIT;
END $$;

-- truncate_log empties the tables that the checkpoint has made obsolete. It skips one that is in
-- use, for example by pg_dump.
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
