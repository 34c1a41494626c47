-- Adds this run of the server to the last 1,000 runs of primaries, with the position at which it took over the log.
-- The list is a comment because a new table would stop the subscribers of a publication of all tables.
-- The commit is asynchronous, like an append: the next confirmed transaction covers it.
DO $$
DECLARE
    run jsonb := jsonb_build_object('start_time', (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint);
    runs jsonb;
    head log_0;
BEGIN
    IF obj_description('lock_head'::regproc, 'pg_proc')::jsonb -> -1 @> run THEN
        RETURN;
    END IF;
    head := lock_head();
    runs := coalesce(obj_description('lock_head'::regproc, 'pg_proc'), '[]');
    IF (runs -> -1 @> run) IS NOT TRUE THEN
        IF jsonb_array_length(runs) >= 1000 THEN
            runs := runs - 0;
        END IF;
        EXECUTE format('COMMENT ON FUNCTION lock_head() IS %L',
            runs || (run || jsonb_build_object('position', head.log_position)));
    END IF;
END $$
