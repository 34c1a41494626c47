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
	backupOutcomeRows  = 128
	backupQueryTimeout = time.Minute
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
	if err := b.emitRows(ctx); err != nil {
		return err
	}
	if err := b.emitOutcomes(ctx); err != nil {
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
	batch.Queue(`SELECT sequence, target_sequence, pg_table_size('rows') * 3 / 5 + pg_table_size('outcomes') FROM checkpoint`).
		QueryRow(scanInto(&b.tables.flushed, &b.tables.target, &b.estimatedBytes))
	batch.Queue(`DECLARE outcome_cursor NO SCROLL CURSOR FOR SELECT records FROM outcomes WHERE id_time >= $1`, b.snapshot.state.Horizon)
	if err := b.session.send(ctx, batch); err != nil {
		return wrapUnavailable(err)
	}
	return b.snapshot.checkTables(b.tables, false)
}

func (b *backup) emitChunk(dump *pb.Dump) error {
	state := b.snapshot.state
	dump.Version, dump.Sequence, dump.Horizon, dump.RestoreTime = state.Version, state.Sequence, state.Horizon, state.RestoreTime
	dump.EstimatedBytes = b.estimatedBytes
	return b.emit(dump)
}

func (b *backup) emitRows(ctx context.Context) error {
	for start := []byte(nil); ; {
		s := newScanner(b.snapshot, &pb.ScanRange{Start: start, Limit: backupChunkRows}, txn.MaxScanBytes)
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
		if err := b.emitChunk(&pb.Dump{Rows: s.rows}); err != nil || !s.hasMore {
			return err
		}
		start = []byte(string(s.rows[len(s.rows)-1].Key) + "\x00")
	}
}

// emitOutcomes emits those of the table, which end exactly at the checkpoint, and then the later ones.
func (b *backup) emitOutcomes(ctx context.Context) error {
	for {
		records, err := b.fetchOutcomes(ctx)
		if err != nil {
			return wrapUnavailable(err)
		}
		if len(records) == 0 {
			break
		}
		if err := b.emitChunk(&pb.Dump{Outcomes: records}); err != nil {
			return err
		}
	}
	for _, current := range b.snapshot.segments {
		var records [][]byte
		b.snapshot.mutex.RLock()
		for id, outcome := range current.outcomes {
			if outcome.sequence > b.tables.flushed && outcome.sequence <= b.snapshot.state.Sequence && id.Time() >= b.snapshot.state.Horizon {
				records = append(records, outcome.record)
			}
		}
		b.snapshot.mutex.RUnlock()
		for len(records) > 0 {
			count, byteCount := 0, 0
			for ; count < len(records) && byteCount < backupOutcomeRows*maxPackedOutcomeBytes; count++ {
				byteCount += len(records[count])
			}
			if err := b.emitChunk(&pb.Dump{Outcomes: records[:count]}); err != nil {
				return err
			}
			records = records[count:]
		}
	}
	return nil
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
