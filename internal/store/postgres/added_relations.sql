-- Releases that lack one of these relations do not refer to it, so they are no part of the schema version.
--
--   expiries            The expiry index.
--   feed_marker         1 while the log is kept for change feeds.
--   outcome_floor       Passes flusher.outcomeFloor to the next owner.
--   changed_position    The position of Gateway.lastChange.
--   confirmed_position  The position of Gateway.lastDecision, or changed_position if a gateway has had a client.
--
-- The last four are sequences because a new table would stop the subscribers of a publication of all tables.
-- Gateways may log in as different members of the owner of control, so that role must be able to use them.
DO $$
DECLARE
    owner_role regrole := (SELECT relowner FROM pg_class WHERE oid = 'control'::regclass);
    relation text;
    reader text;
BEGIN
    FOREACH relation IN ARRAY ARRAY['expiries', 'feed_marker', 'outcome_floor', 'changed_position', 'confirmed_position'] LOOP
        IF to_regclass(relation) IS NULL THEN
            IF relation = 'expiries' THEN
                CREATE TABLE expiries (entry bytea PRIMARY KEY)
                WITH (vacuum_truncate = off, toast.vacuum_truncate = off, autovacuum_vacuum_scale_factor = 0.01);
            ELSE
                EXECUTE format('CREATE SEQUENCE %s MINVALUE 0', relation);
            END IF;
            EXECUTE format('ALTER TABLE %s OWNER TO %s', relation, owner_role);
            -- A role that could dump the schema must still be able to.
            FOR reader IN SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
                FROM pg_class, aclexplode(relacl) WHERE oid = 'rows'::regclass AND privilege_type = 'SELECT' LOOP
                EXECUTE format('GRANT SELECT ON %s TO %s', relation, reader);
            END LOOP;
        ELSIF NOT has_table_privilege(owner_role, relation, 'UPDATE')
            AND pg_has_role((SELECT relowner FROM pg_class WHERE oid = to_regclass(relation)), 'USAGE') THEN
            -- An earlier release has created it. A change of its owner would wait for every backup.
            EXECUTE format('GRANT ALL ON %s TO %s', relation, owner_role);
        END IF;
    END LOOP;
END $$
