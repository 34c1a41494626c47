package postgres

import (
	"context"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	maxConcurrentBackups = 2
	backupChunkRows      = 2048
	// backupOutcomeRows is the number of rows of the outcomes table per chunk.
	backupOutcomeRows    = 128
	maxOutcomeChunkBytes = backupOutcomeRows * maxPackedOutcomeBytes
	backupQueryTimeout   = time.Minute
)

// backup is one snapshot of the overlay over one database snapshot of the tables.
type backup struct {
	session        *session
	snapshot       *snapshot
	tables         tableRange
	estimatedBytes uint64
	emit           func(*pb.Dump) error
}

// Backup implements store.Backend.
func (g *Gateway) Backup(ctx context.Context, emit func(*pb.Dump) error) error {
	defer g.backupCount.Add(-1)
	if g.backupCount.Add(1) > maxConcurrentBackups {
		return txn.ErrOverloaded.Withf("gateway is already running %d backups", maxConcurrentBackups)
	}
	b := &backup{session: g.database.newSession(), emit: emit}
	defer b.session.close()
	if err := b.begin(ctx, g); err != nil {
		return err
	}
	if err := b.emitRows(ctx, txn.Range{}); err != nil {
		return err
	}
	if err := b.emitOutcomes(ctx, txn.Range{}); err != nil {
		return err
	}
	return b.emitChunk(&pb.Dump{Last: true})
}

func (b *backup) begin(ctx context.Context, g *Gateway) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, readTimeout, errReadTimeout)
	defer cancel()
	if err := b.session.followPrimary(ctx); err != nil {
		return wrapUnavailable(err)
	}
	if err := g.waitUntilFresh(ctx, []*pb.ReadRequest{{}}); err != nil {
		return err
	}
	if b.snapshot, err = g.getSnapshot(nil); err != nil {
		return err
	}
	batch := &pgx.Batch{}
	batch.Queue(`BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY`)
	// The client's rate limit can delay a chunk, but a stalled client must not block vacuum for ever.
	batch.Queue(`SET LOCAL idle_in_transaction_session_timeout = '5min'`)
	batch.Queue(
		`SELECT sequence, target_sequence, pg_table_size('rows') * 3 / 5 + pg_table_size('outcomes') FROM checkpoint`).
		QueryRow(scanInto(&b.tables.flushed, &b.tables.target, &b.estimatedBytes))
	if err := b.session.send(ctx, batch); err != nil {
		return wrapUnavailable(err)
	}
	return b.snapshot.checkTables(b.tables, false)
}

func (b *backup) emitChunk(dump *pb.Dump) error {
	state := b.snapshot.state
	dump.Version, dump.Sequence, dump.Horizon, dump.RestoreTime = state.Version, state.Sequence,
		state.Horizon, state.RestoreTime
	dump.EstimatedBytes = b.estimatedBytes
	return b.emit(dump)
}

func (b *backup) emitRows(ctx context.Context, keyRange txn.Range) error {
	for start := keyRange.Start; ; {
		s := newScanner(b.snapshot, &pb.ScanRange{Start: start, End: keyRange.End, Limit: backupChunkRows},
			txn.MaxScanBytes)
		for !s.isDone() {
			current := s.getNextPage()
			queryContext, cancel := context.WithTimeout(ctx, backupQueryTimeout)
			_, err := b.session.runLookups(queryContext, &lookup{page: current})
			cancel()
			if err != nil {
				return wrapUnavailable(err)
			}
			s.mergePage(current)
		}
		dump := &pb.Dump{Rows: s.rows}
		if s.hasMore {
			start = []byte(string(s.rows[len(s.rows)-1].Key) + "\x00")
			dump.ResumeKey = start
		}
		if err := b.emitChunk(dump); err != nil || !s.hasMore {
			return err
		}
	}
}

func (b *backup) fetchOutcomes(ctx context.Context) (records [][]byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, backupQueryTimeout)
	defer cancel()
	rows, _ := b.session.connection.Query(ctx, "FETCH "+strconv.Itoa(backupOutcomeRows)+" FROM outcome_cursor")
	var list []byte
	_, err = pgx.ForEachRow(rows, []any{&list}, func() error {
		elements, err := splitRecords(list)
		records = append(records, elements...)
		return err
	})
	return records, err
}
