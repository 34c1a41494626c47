-- Marks a server that lacks confirmed commits. Every append and every round calls get_head, so the
-- mark stops the gateways of all releases, running or not. The arguments are seqkv.* settings.
DO $mark$
BEGIN
    IF (SELECT cluster_id FROM control) <> current_setting('seqkv.cluster_id') THEN
        RAISE 'the loss of commits has been accepted';
    END IF;
    IF NOT EXISTS (SELECT FROM pg_tables WHERE schemaname = current_schema() AND tablename = 'lost_commits') THEN
        -- The highest version and time that each gateway has seen.
        CREATE TABLE lost_commits (gateway text PRIMARY KEY, version bigint NOT NULL, cluster_time bigint NOT NULL);
        ALTER FUNCTION get_head() RENAME TO get_head_before_loss;
        CREATE FUNCTION get_head() RETURNS log_0 LANGUAGE plpgsql STABLE AS $$
        BEGIN
            RAISE 'PostgreSQL has lost confirmed commits' USING ERRCODE = 'SQ001';
        END $$;
        -- Gateways may log in as different members of this role.
        EXECUTE format('ALTER TABLE lost_commits OWNER TO %1$s; ALTER FUNCTION get_head() OWNER TO %1$s',
            (SELECT relowner::regrole FROM pg_class WHERE oid = 'control'::regclass));
    END IF;
    INSERT INTO lost_commits AS known VALUES (current_setting('seqkv.gateway'),
        current_setting('seqkv.version')::bigint, current_setting('seqkv.time')::bigint)
    ON CONFLICT (gateway) DO UPDATE SET version = greatest(known.version, excluded.version),
        cluster_time = greatest(known.cluster_time, excluded.cluster_time);
END $mark$
