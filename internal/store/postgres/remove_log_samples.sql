-- Removes the samples of entries and batches that a database-wide ANALYZE has put into pg_stats, and prevents new ones.
-- ANALYZE would keep those of an empty table. A change of the type to itself rewrites no row, and is the only way for
-- a table's owner to delete statistics. It resets the storage mode.
DO $$
DECLARE
    item record;
BEGIN
    FOR item IN SELECT 'log_' || i AS table_name, column_name
                FROM generate_series(0, 3) AS i, unnest(ARRAY['entries', 'batches']) AS column_name LOOP
        EXECUTE format('ALTER TABLE %I ALTER %I SET STATISTICS 0', item.table_name, item.column_name);
        IF EXISTS (SELECT FROM pg_stats WHERE schemaname = current_schema() AND tablename = item.table_name::name
                   AND attname = item.column_name::name) THEN
            EXECUTE format('ALTER TABLE %I ALTER %I TYPE bytea, ALTER %2$I SET STORAGE EXTERNAL',
                item.table_name, item.column_name);
        END IF;
    END LOOP;
END $$
