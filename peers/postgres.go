package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster"
)

// postgresSettings add to those of pgcluster, which waits for ANY 1 of two standbys.
var postgresSettings = []string{
	// Without these, a few reads of one page become a page lock, which causes false conflicts.
	"max_pred_locks_per_transaction=1024", "max_pred_locks_per_page=128",
	// Each statement is planned once, as index lookups.
	"plan_cache_mode=force_generic_plan", "enable_seqscan=off", "enable_bitmapscan=off", "enable_hashjoin=off",
	"enable_mergejoin=off", "jit=off",
	// Checkpoints, and the full-page writes after them, are rare.
	"max_wal_size=16GB", "checkpoint_timeout=1h",
	"maintenance_work_mem=1GB", "deadlock_timeout=50ms", "log_min_messages=log",
}

const (
	// sharedBuffersShareCount gives each server 10% of memory.
	sharedBuffersShareCount = 6
	spareConnectionCount    = 32

	// The free space lets updates stay on their page and leave the index alone.
	createTable              = `CREATE TABLE items (key bytea NOT NULL, value bytea NOT NULL) WITH (fillfactor = 70)`
	selectValues             = `SELECT key, value FROM items WHERE key = ANY ($1)`
	updateValues             = `UPDATE items SET value = new.value FROM unnest($1::bytea[], $2::bytea[]) AS new (key, value) WHERE items.key = new.key`
	codeSerializationFailure = "40001"
	codeDeadlock             = "40P01"
)

type postgresPeer struct{}

func (postgresPeer) findPrograms() error {
	_, err := pgcluster.FindPrograms()
	return err
}

func (postgresPeer) start(ctx context.Context, directory string, options *options) (*deployment, error) {
	cluster, err := pgcluster.Start(ctx, pgcluster.Options{
		Directory:          filepath.Join(directory, "postgres"),
		SharedBuffersBytes: devcluster.GetStoreMemoryShare(sharedBuffersShareCount),
		Settings: append(slices.Clone(postgresSettings),
			fmt.Sprint("max_connections=", options.postgresConnectionCount+spareConnectionCount)),
	})
	if err != nil {
		return nil, err
	}
	primary := cluster.GetPrimary()
	if err := primary.Query(ctx, createTable); err != nil {
		return nil, errors.Join(err, cluster.Remove())
	}
	finishLoad := func(ctx context.Context) error {
		for _, statement := range []string{
			`ALTER TABLE items ADD PRIMARY KEY (key)`, `VACUUM (FREEZE, ANALYZE) items`,
			`CREATE EXTENSION pg_prewarm`, `SELECT pg_prewarm('items'), pg_prewarm('items_pkey')`,
		} {
			if err := primary.Query(ctx, statement); err != nil {
				return fmt.Errorf("%s: %w", statement, err)
			}
		}
		return nil
	}
	return &deployment{
		address: primary.GetURL(), connectionCount: options.postgresConnectionCount,
		finishLoad: finishLoad, stop: func() { _ = cluster.Remove() },
	}, nil
}

// postgresConnection prepares each statement on first use.
type postgresConnection struct{ conn *pgx.Conn }

func (postgresPeer) connect(ctx context.Context, url string) (connection, error) {
	conn, err := pgx.Connect(ctx, url)
	return postgresConnection{conn}, err
}

func (c postgresConnection) close() { _ = c.conn.Close(context.Background()) }

func (c postgresConnection) insertRows(ctx context.Context, keys, values [][]byte) error {
	rows := pgx.CopyFromSlice(len(keys), func(index int) ([]any, error) {
		return []any{keys[index], values[index]}, nil
	})
	_, err := c.conn.CopyFrom(ctx, pgx.Identifier{"items"}, []string{"key", "value"}, rows)
	return err
}

func (c postgresConnection) readValues(ctx context.Context, keys [][]byte) ([][]byte, error) {
	return c.sendRead(ctx, &pgx.Batch{}, keys)
}

// sendRead sends batch and a read of keys in one round trip.
func (c postgresConnection) sendRead(ctx context.Context, batch *pgx.Batch, keys [][]byte) ([][]byte, error) {
	indexes := make(map[string]int, len(keys))
	for index, key := range keys {
		indexes[string(key)] = index
	}
	values := make([][]byte, len(keys))
	batch.Queue(selectValues, keys).Query(func(rows pgx.Rows) error {
		for rows.Next() {
			columns := rows.RawValues()
			values[indexes[string(columns[0])]] = slices.Clone(columns[1])
		}
		return rows.Err()
	})
	err := c.conn.SendBatch(ctx, batch).Close()
	return values, err
}

func (c postgresConnection) runAttempt(ctx context.Context, transaction *workload.Transaction) error {
	err := c.readAndCommit(ctx, transaction)
	if err != nil && c.conn.PgConn().TxStatus() != 'I' {
		if _, rollbackErr := c.conn.Exec(ctx, "ROLLBACK"); rollbackErr != nil {
			return rollbackErr
		}
	}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok &&
		(failure.Code == codeSerializationFailure || failure.Code == codeDeadlock) {
		return errConflict
	}
	return err
}

// readAndCommit takes two round trips.
func (c postgresConnection) readAndCommit(ctx context.Context, transaction *workload.Transaction) error {
	batch := &pgx.Batch{}
	batch.Queue("BEGIN ISOLATION LEVEL SERIALIZABLE")
	values, err := c.sendRead(ctx, batch, transaction.Keys)
	if err != nil {
		return err
	}
	writes, err := computeWrites(transaction, values)
	if err != nil {
		return err
	}
	// Locking rows in key order avoids deadlocks.
	slices.SortFunc(writes, func(a, b write) int { return bytes.Compare(a.key, b.key) })
	keys, values := make([][]byte, len(writes)), values[:len(writes)]
	for index, write := range writes {
		keys[index], values[index] = write.key, write.value
	}
	batch = &pgx.Batch{}
	batch.Queue(updateValues, keys, values).Exec(func(tag pgconn.CommandTag) error {
		if tag.RowsAffected() != int64(len(writes)) {
			return fmt.Errorf("%w: %d rows were updated, expected %d", workload.ErrWrongAnswer,
				tag.RowsAffected(), len(writes))
		}
		return nil
	})
	batch.Queue("COMMIT")
	return c.conn.SendBatch(ctx, batch).Close()
}
