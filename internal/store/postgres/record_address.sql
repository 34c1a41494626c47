-- Makes an address the last of the recorded ones, or removes it. The arguments are seqkv.* settings.
-- The list is a comment because a new table would stop the subscribers of a publication of all tables.
DO $$
DECLARE
    address text := current_setting('seqkv.address');
    addresses jsonb;
BEGIN
    PERFORM pg_advisory_xact_lock('advance_head'::regproc::oid::integer, 0);
    addresses := coalesce(obj_description('advance_head'::regproc, 'pg_proc'), '[]')::jsonb - address;
    IF current_setting('seqkv.is_recorded')::boolean THEN
        addresses := addresses || to_jsonb(address);
    END IF;
    IF jsonb_array_length(addresses) > current_setting('seqkv.max_count')::integer THEN
        addresses := addresses - 0;
    END IF;
    EXECUTE format('COMMENT ON FUNCTION advance_head IS %L', addresses);
END $$
