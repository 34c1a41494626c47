package postgres

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxConcurrentPageReads limits the database connections of ReadPages in one process.
const maxConcurrentPageReads = 8

var pageReadCount atomic.Int32

// ManageSnapshot implements store.Backend. A database snapshot that lasts hours would block vacuum.
func (g *Gateway) ManageSnapshot(context.Context, *pb.SnapshotRequest) (*pb.SnapshotResult, error) {
	return nil, txn.ErrIncompatible.Withf("the PostgreSQL backend has no long snapshots")
}

// ReadPages implements store.Backend. All pages of one call are from one snapshot.
func (g *Gateway) ReadPages(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) error {
	defer pageReadCount.Add(-1)
	if pageReadCount.Add(1) > maxConcurrentPageReads {
		return txn.ErrOverloaded.Withf("gateway is already reading %d ranges", maxConcurrentPageReads)
	}
	b := &backup{session: g.database.newSession(), emit: emit}
	defer b.session.close()
	if err := b.begin(ctx, g); err != nil {
		return err
	}
	emitRange := b.emitRows
	if request.HasOutcomes {
		emitRange = b.emitOutcomes
	}
	if err := emitRange(ctx, txn.Range{Start: request.Start, End: request.End}); err != nil {
		return err
	}
	return b.emitChunk(&pb.Dump{Last: true})
}

// getBoundTime returns the timestamp of the IDs around bound.
func getBoundTime(bound []byte) int64 {
	var id txn.ID
	copy(id[:], bound)
	return id.Time()
}

// emitOutcomes merges the outcomes of the table, which end exactly at the checkpoint, with the later ones.
func (b *backup) emitOutcomes(ctx context.Context, ids txn.Range) error {
	firstTime, lastTime := max(getBoundTime(ids.Start), b.snapshot.state.Horizon), int64(math.MaxInt64)
	if len(ids.End) > 0 {
		lastTime = getBoundTime(ids.End)
	}
	if err := b.declareOutcomeCursor(ctx, firstTime, lastTime); err != nil {
		return wrapUnavailable(err)
	}
	recent := b.listRecentOutcomes()
	var pending [][]byte
	for {
		records, err := b.fetchOutcomes(ctx)
		if err != nil {
			return wrapUnavailable(err)
		}
		// The next fetch may have more IDs with the last timestamp.
		var complete txn.Range
		if len(records) > 0 {
			complete.End = bytes.Clone(records[len(records)-1][:idTimeBytes])
		}
		for ; len(recent) > 0 && complete.Contains(recent[0]); recent = recent[1:] {
			pending = append(pending, recent[0])
		}
		pending = append(pending, records...)
		pending = slices.DeleteFunc(pending, func(record []byte) bool { return !ids.Contains(record[:len(txn.ID{})]) })
		slices.SortFunc(pending, bytes.Compare)
		if pending, err = b.emitSortedOutcomes(pending, complete); err != nil || len(records) == 0 {
			return err
		}
	}
}

// idTimeBytes is the length of the timestamp with which an ID starts.
const idTimeBytes = 6

// emitSortedOutcomes emits the first of records, which lie in complete, and returns the others.
func (b *backup) emitSortedOutcomes(records [][]byte, complete txn.Range) ([][]byte, error) {
	for {
		count, byteCount := 0, 0
		for ; count < len(records) && complete.Contains(records[count]) && byteCount < maxOutcomeChunkBytes; count++ {
			byteCount += len(records[count])
		}
		if count == 0 {
			return records, nil
		}
		lastID := txn.Record(records[count-1]).ID()
		dump := &pb.Dump{Outcomes: slices.Clone(records[:count]), ResumeKey: append(lastID[:], 0)}
		if err := b.emitChunk(dump); err != nil {
			return nil, err
		}
		records = records[count:]
	}
}

func (b *backup) declareOutcomeCursor(ctx context.Context, firstTime, lastTime int64) error {
	ctx, cancel := context.WithTimeout(ctx, backupQueryTimeout)
	defer cancel()
	batch := &pgx.Batch{}
	batch.Queue(`DECLARE outcome_cursor NO SCROLL CURSOR FOR
		SELECT records FROM outcomes WHERE id_time BETWEEN $1 AND $2 ORDER BY id_time`, firstTime, lastTime)
	return b.session.send(ctx, batch)
}

// listRecentOutcomes returns the unexpired outcomes of the snapshot that the table lacks, in ID order.
func (b *backup) listRecentOutcomes() (records [][]byte) {
	state := b.snapshot.state
	for _, current := range b.snapshot.segments {
		b.snapshot.mutex.RLock()
		for id, outcome := range current.outcomes {
			if outcome.sequence > b.tables.flushed && outcome.sequence <= state.Sequence && id.Time() >= state.Horizon {
				records = append(records, outcome.record)
			}
		}
		b.snapshot.mutex.RUnlock()
	}
	slices.SortFunc(records, bytes.Compare)
	return records
}
