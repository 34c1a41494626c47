package postgres

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxDeleteRecords limits one transaction that deletes log records.
	maxDeleteRecords = 256
	// maxLogTableBytes is the size above which a vacuum returns free pages to the file system. Only an
	// old snapshot lets a table grow that far, and its pages are not free before that snapshot ends.
	maxLogTableBytes = 2 * maxRetainedBytes
	// vacuumTimeout leaves time for a table that has grown during a long pg_dump.
	vacuumTimeout = time.Hour
	// upgradeLockTimeout limits how long reads queue behind a wait for an exclusive lock.
	upgradeLockTimeout   = 50 * time.Millisecond
	upgradeRetryInterval = 2 * time.Second
)

// useMaintenanceSession passes use the session that the log cleaner, the table upgrade and purges share.
func (g *Gateway) useMaintenanceSession(ctx context.Context, use func(*session) error) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case s := <-g.maintenanceSession:
		defer func() { g.maintenanceSession <- s }()
		if g.ctx.Err() != nil {
			return g.ctx.Err()
		}
		err := use(s)
		if err != nil || g.membership.Load().checkpoint.owner != g.config.Name {
			s.close()
		}
		return err
	}
}

// runLogCleaner reclaims the log while this gateway owns the checkpoint.
//
// It deletes and vacuums, because the replay of the exclusive lock of TRUNCATE cancels pg_dump on a
// standby. It needs no fence: positions only grow, so a late statement matches no new record.
func (g *Gateway) runLogCleaner() {
	hold := feedHold{startTime: time.Now()}
	for wakeup.Sleep(g.ctx, g.config.timing.rotationInterval) {
		flushed := g.membership.Load().checkpoint
		if flushed.owner != g.config.Name || g.checkActive() != nil {
			hold.updateCutoff(g)
			continue
		}
		err := g.useMaintenanceSession(g.ctx, func(s *session) error {
			if err := hold.syncMarker(g.ctx, s, g.config.FeedRetention); err != nil {
				return err
			}
			return s.cleanLog(g.ctx, flushed, hold.updateCutoff(g))
		})
		if err != nil {
			g.logFailure("log cleanup failed", err)
		}
	}
}

// logTable is a row of log_tables.
type logTable struct {
	Index        int
	LastPosition int64
}

// cleanLog empties the tables that flushed has made obsolete, up to cutoff. It rotates afterwards, so
// that a table is kept for at least rotationInterval after its last record.
func (s *session) cleanLog(ctx context.Context, flushed checkpoint, cutoff logCutoff) error {
	var obsolete []logTable
	if err := s.runConfirmed(ctx, roundTimeout, func(batch *pgx.Batch) {
		batch.Queue(`SELECT table_index, last_position FROM log_tables
			WHERE last_sequence <= $1 AND last_entry_count <= $2 ORDER BY last_position`,
			flushed.state.Sequence, store.GetCursor(flushed.state, 0)).Query(func(rows pgx.Rows) (err error) {
			obsolete, err = pgx.CollectRows(rows, pgx.RowToStructByPos[logTable])
			return err
		})
	}); err != nil {
		return err
	}
	for index, table := range obsolete {
		isReleased, err := s.deleteRecords(ctx, table, cutoff)
		if err != nil {
			return err
		}
		if !isReleased {
			obsolete = obsolete[:index]
			break
		}
	}
	if err := s.execute(ctx, roundTimeout, `CALL rotate_log()`); err != nil {
		return err
	}
	for _, table := range obsolete {
		if err := s.vacuumTable(ctx, table.Index); err != nil {
			return err
		}
	}
	return nil
}

// deleteRecords deletes the oldest records first, so that the log never has a gap. It releases table unless
// some are after cutoff. The abandoned rows of append_entries have negative positions.
func (s *session) deleteRecords(ctx context.Context, table logTable, cutoff logCutoff) (isReleased bool, err error) {
	query := fmt.Sprintf(`WITH oldest AS (SELECT log_position FROM log_%d
			WHERE log_position > $1 AND log_position <= $2 ORDER BY 1 LIMIT $3),
		deleted AS (DELETE FROM log_%[1]d WHERE log_position = ANY(ARRAY(TABLE oldest))
			AND (log_position <= $4 OR cluster_time < $5) RETURNING log_position)
		SELECT coalesce(max(log_position), $2), count(*) < (SELECT count(*) FROM oldest) FROM deleted`, table.Index)
	for position := int64(math.MinInt64); position < table.LastPosition; {
		var isHeld bool
		if err := s.runConfirmed(ctx, flushTimeout, func(batch *pgx.Batch) {
			batch.Queue(query, position, table.LastPosition, maxDeleteRecords, cutoff.position, cutoff.time).
				QueryRow(scanInto(&position, &isHeld))
		}); err != nil || isHeld {
			return false, err
		}
	}
	return true, s.runConfirmed(ctx, flushTimeout, func(batch *pgx.Batch) {
		batch.Queue(`DELETE FROM log_tables WHERE last_position = $1`, table.LastPosition)
	})
}

// vacuumTable frees the records that no snapshot sees. The next turn of the table frees the others.
func (s *session) vacuumTable(ctx context.Context, index int) error {
	name := fmt.Sprint("log_", index)
	var byteCount int64
	if err := s.execute(ctx, flushTimeout, `SELECT pg_table_size('`+name+`')`, &byteCount); err != nil {
		return err
	}
	return s.execute(ctx, vacuumTimeout,
		fmt.Sprintf(`VACUUM (SKIP_LOCKED, TRUNCATE %t) %s`, byteCount > maxLogTableBytes, name))
}

// execute runs statement by itself on the primary, and scans its row into destinations, if any.
func (s *session) execute(ctx context.Context, timeout time.Duration, statement string, destinations ...any) error {
	ctx, cancel := s.database.limitContext(ctx, timeout)
	defer cancel()
	if err := s.followPrimary(ctx); err != nil {
		return err
	}
	if len(destinations) > 0 {
		return s.connection.QueryRow(ctx, statement).Scan(destinations...)
	}
	_, err := s.connection.Exec(ctx, statement)
	return err
}

// runTableUpgrade applies tableOptionStatements to a schema that lacks them. They need locks that a
// backup can hold for hours, so the gateway serves meanwhile.
func (g *Gateway) runTableUpgrade() {
	for {
		err := g.useMaintenanceSession(g.ctx, func(s *session) error {
			var isUpgraded bool
			err := s.execute(g.ctx, roundTimeout,
				`SELECT relreplident = 'f' FROM pg_class WHERE oid = 'control'::regclass`, &isUpgraded)
			if err != nil || isUpgraded {
				return err
			}
			return s.execute(g.ctx, roundTimeout, fmt.Sprintf(
				"SET LOCAL lock_timeout = %d; SET LOCAL synchronous_commit = local;\n%s",
				upgradeLockTimeout.Milliseconds(), tableOptionStatements))
		})
		if err == nil {
			return
		}
		g.logFailure("table options are not set yet", err)
		if !wakeup.Sleep(g.ctx, upgradeRetryInterval) {
			return
		}
	}
}
