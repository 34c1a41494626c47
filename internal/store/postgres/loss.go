package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// lostCommitsCode is the SQLSTATE that get_head raises on a marked server.
const lostCommitsCode = "SQ001"

// errLostCommits is the result of a promotion of a standby that was behind, or of a recovery from
// a backup. It means that the server is the primary, and that it and its standbys are marked.
var errLostCommits = errors.New("PostgreSQL has lost confirmed commits")

//go:embed mark_loss.sql
var markLossStatement string

// unmarkLossStatements undo markLossStatement.
const unmarkLossStatements = `DROP TABLE lost_commits; DROP FUNCTION get_head();
	ALTER FUNCTION get_head_before_loss() RENAME TO get_head`

// isBehind reports whether r cannot be known or one of its successors. Token 0 of known matches any.
func (r *logRecord) isBehind(known *logRecord) bool {
	return r.position < known.position || (r.position == known.position && known.token != 0 && r.token != known.token) ||
		r.entryCount < known.entryCount || r.state.UpdateCount < known.state.UpdateCount ||
		r.state.Sequence < known.state.Sequence || r.state.Version < known.state.Version
}

// noteConfirmed makes checkLog require record, which s has confirmed, of every server.
func (g *Gateway) noteConfirmed(s *session, record *logRecord) {
	for known := g.newestConfirmed.Load(); known == nil || known.position < record.position; {
		if g.newestConfirmed.CompareAndSwap(known, &confirmedRecord{record, s.server.startTime}) {
			return
		}
		known = g.newestConfirmed.Load()
	}
}

// noteMarked sets markedStartTime if the server of s, which is marked, has confirmed newestConfirmed.
func (g *Gateway) noteMarked(s *session) {
	if known := g.newestConfirmed.Load(); known != nil && known.serverStartTime == s.server.startTime {
		g.markedStartTime.Store(s.server.startTime)
	}
}

// checkLog returns nil if the server of s, a new connection, has every record that this gateway has
// confirmed. Otherwise it marks the server.
func (g *Gateway) checkLog(ctx context.Context, s *session) error {
	known := g.newestConfirmed.Load()
	// The cluster can return from a marked server to one with all commits, unless it has decided something there.
	isFromMarkedServer := known.serverStartTime == g.markedStartTime.Load()
	if isFromMarkedServer {
		if _, err := g.checkRecord(ctx, s, convertRecord(g.lastDecision.Load()), true); err != nil {
			return err
		}
	}
	runs, err := g.checkRecord(ctx, s, known, !isFromMarkedServer)
	if err == nil {
		g.serverRuns.Store(&runs)
	}
	return err
}

// checkRecord returns the runs of the server of s if its log continues known. Otherwise it marks the server if
// canMark.
//
// It marks before any confirmation, because a promoted server may have no standby yet and a restart
// of the gateway would erase the evidence. That is right for a deposed primary too: it must not
// serve either, and it cannot confirm the mark.
func (g *Gateway) checkRecord(
	ctx context.Context, s *session, known *confirmedRecord, canMark bool,
) ([]serverRun, error) {
	var head, first *logRecord
	batch := &pgx.Batch{}
	queueHeadQuery(batch, &head)
	if known.position != 0 {
		batch.Queue(`SELECT * FROM read_log($1, 0)`, known.position-1).Query(func(rows pgx.Rows) (err error) {
			if rows.Next() {
				first, err = scanRecord(rows)
			}
			return err
		})
	}
	// The list is read after the records, so it has every run that wrote one of them.
	var runs []serverRun
	batch.Queue(registerRunStatement)
	batch.Queue(serverRunsQuery).QueryRow(scanInto(&runs))
	// Unlike send, this keeps the connection after an error.
	err := s.connection.SendBatch(ctx, batch).Close()
	hasPosition := known.position == 0 || (first != nil && !first.isBehind(known.logRecord) &&
		((first.position == known.position && first.token == known.token) || known.isContinuedBy(runs)))
	if err == nil && hasPosition && !head.isBehind(known.logRecord) {
		return runs, nil
	}
	if err != nil && !hasErrorClass(err, lostCommitsCode) {
		return nil, err
	}
	if !canMark {
		return nil, errors.New("server lacks the records of a server that has lost confirmed commits; " +
			"restart the gateway to use it")
	}
	g.noteMarked(s)
	return nil, g.describeLoss(s.commitConfirmed(ctx, func(batch *pgx.Batch) {
		batch.Queue(`SELECT pg_advisory_xact_lock(hashtext($1))`, s.database.getSchemaLockName())
		batch.Queue(`SELECT set_config('seqkv.cluster_id', $1, true), set_config('seqkv.gateway', $2, true),
			set_config('seqkv.version', $3, true), set_config('seqkv.time', $4, true)`,
			g.clusterID, g.config.Name, fmt.Sprint(known.state.Version),
			fmt.Sprint(max(g.Now(), known.state.MaxIdTime)))
		batch.Queue(markLossStatement)
	}))
}

// describeLoss returns the error for a server that lacks confirmed commits, given the result of the
// confirmation of its mark.
func (g *Gateway) describeLoss(confirmationError error) error {
	if confirmationError != nil {
		return fmt.Errorf("%s, unless this server is a deposed primary: %w", errLostCommits.Error(), confirmationError)
	}
	return fmt.Errorf("%w; return to a server that has them, or give them up: stop the nodes and start one gateway "+
		"with --postgres-accept-lost-commits %s", errLostCommits, g.clusterID)
}

// acceptLostCommits turns the schema into a restored cluster with the data that is left, and returns
// its cluster ID. It appends what a restore ends with: a batch that moves the version above every
// lost one, and makes every unknown ID of the time before it expired.
func (g *Gateway) acceptLostCommits(ctx context.Context, s *session) (clusterID string, err error) {
	// A deposed primary must not get a second cluster.
	confirmContext, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	if err := s.commitConfirmed(confirmContext, func(*pgx.Batch) {}); err != nil {
		return "", err
	}
	var state *pb.State
	err = s.changeSchema(ctx, func(transaction pgx.Tx) error {
		var isMarked bool
		err := transaction.QueryRow(ctx, `SELECT cluster_id, EXISTS (SELECT FROM pg_tables
			WHERE schemaname = current_schema() AND tablename = 'lost_commits') FROM control`).
			Scan(&clusterID, &isMarked)
		if err != nil || clusterID != g.config.AcceptLostCommits {
			return err
		}
		var lostVersion uint64
		var lostTime int64
		if isMarked {
			const query = `SELECT max(version), max(cluster_time) FROM lost_commits`
			if err := transaction.QueryRow(ctx, query).Scan(&lostVersion, &lostTime); err != nil {
				return err
			}
			if _, err := transaction.Exec(ctx, unmarkLossStatements); err != nil {
				return err
			}
		}
		head, err := scanRecord(transaction.QueryRow(ctx, `SELECT * FROM lock_head()`))
		if err != nil {
			return err
		}
		if head.state.Restoring {
			return fmt.Errorf("%w: schema %q has the partial data of a restore; restore into a new schema",
				errIncompatible, g.config.Schema)
		}
		clusterID, state = uuid.NewString(), head.state
		restart, err := applyRestart(state, max(lostVersion, state.Version), max(lostTime, head.time, state.MaxIdTime),
			g.config.WallClock().UnixMicro())
		if err != nil {
			return err
		}
		batch := &pgx.Batch{}
		batch.Queue(
			`SELECT insert_record(advance_head(ROW($1, 0, 0, $2, $3, $4, $5, false, $6, $7, NULL, $8), $9, NULL),
			get_active_index())`, head.position, head.entryCount, state.Epoch, state.UpdateCount, state.Sequence,
			encodeLease(state), encodeProgress(state), appendElement(nil, marshal(restart)), state.RestoreTime)
		batch.Queue(`UPDATE control SET cluster_id = $1`, clusterID)
		return transaction.SendBatch(ctx, batch).Close()
	})
	if err == nil && state != nil {
		slog.Warn("accepted the loss of commits", "old_cluster_id", g.config.AcceptLostCommits, "cluster_id", clusterID,
			"version", state.Version)
	}
	return clusterID, err
}

// applyRestart advances state by a new epoch and an empty restore, and returns the batch of that.
// lastVersion and lastTime are the highest that are known of the lost history.
func applyRestart(state *pb.State, lastVersion uint64, lastTime, now int64) (*pb.Batch, error) {
	state.Epoch, state.UpdateCount, state.Restoring = state.Epoch+1, state.UpdateCount+1, true
	state.Holder, state.Standby = nil, nil
	batch := store.NewRestartBatch(state, lastVersion, lastTime, now)
	_, err := store.ApplyBatch(state, batch)
	return batch, err
}
