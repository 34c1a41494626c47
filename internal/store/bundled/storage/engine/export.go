package engine

import (
	"context"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// Sizes after which no further row or outcome is added to a chunk of an export.
const (
	maxDumpBytes = 1 << 20
	maxDumpRows  = 16 << 10
)

// Export is a long-lived snapshot for a backup or a shard copy. It is a checkpoint in Pebble, so it
// holds no memory and does not block Apply.
type Export struct {
	Position Position

	engine  *Engine
	request *checkpointRequest
}

// Selection is the part of an export to emit.
type Selection struct {
	// Ranges selects rows. One zero Range selects all.
	Ranges []txn.Range
	// IncludeOutcome selects outcomes. Nil selects none.
	IncludeOutcome func(txn.ID) bool
	// AllowsMissingRows emits whatever the engine has of BulkState.Missing, instead of failing.
	AllowsMissingRows bool
}

// OpenExport pins the snapshot after the batch with sequence, or the latest one if sequence is nil.
// It does not block. It returns txn.ErrSnapshotExpired if sequence is no longer available, which
// can happen to any superseded batch; retry with a later one. The caller must close the export.
func (e *Engine) OpenExport(sequence *uint64) (*Export, error) {
	export := &Export{engine: e}
	// Nothing expires until the horizon of the snapshot is known.
	e.history.retainOutcomes(export, 0)
	request, err := e.requestCheckpoint(sequence, true)
	if err != nil {
		e.history.releaseOutcomes(export)
		return nil, err
	}
	e.history.mutex.Lock()
	export.Position, export.request = request.snapshot.Position, request
	e.history.mutex.Unlock()
	e.history.retainOutcomes(export, export.Position.Horizon)
	return export, nil
}

// Emit emits the selected rows in range and key order, and then the selected outcomes. The last
// chunk has Last set. emit may retain the chunks. Emit may be called more than once.
func (x *Export) Emit(ctx context.Context, selection Selection, emit func(*pb.Dump) error) error {
	if err := x.request.wait(ctx); err != nil {
		return err
	}
	estimatedBytes := uint64(x.engine.db.Metrics().Total().TablesSize)
	emitDump := func(dump *pb.Dump) error {
		if err := ctx.Err(); err != nil {
			return txn.AsError(err)
		}
		dump.EstimatedBytes = estimatedBytes
		return emit(dump)
	}
	for _, keyRange := range selection.Ranges {
		if err := x.Position.Bulk.checkRange(keyRange); err != nil && !selection.AllowsMissingRows {
			return err
		}
		for _, part := range x.Position.Bulk.listVisibleRanges(keyRange, false) {
			if err := x.emitRange(rowKeyspace, part, nil, emitDump); err != nil {
				return err
			}
		}
	}
	if selection.IncludeOutcome != nil {
		unexpired := txn.Range{Start: encodeIDBound(x.Position.Horizon)}
		if err := x.emitRange(outcomeKeyspace, unexpired, selection.IncludeOutcome, emitDump); err != nil {
			return err
		}
	}
	last := x.Position.newDump(rowKeyspace, &rowcache.RowBuffer{})
	last.Last = true
	return emitDump(last)
}

func (x *Export) emitRange(
	space keyspace,
	keyRange txn.Range,
	includeOutcome func(txn.ID) bool,
	emit func(*pb.Dump) error,
) error {
	var w rowcache.Window
	for start, end := keyRange.Start, rowcache.NormalizeEnd(keyRange.End); rowcache.IsBelow(start, end); start = w.End {
		if x.engine.lifetime.Err() != nil {
			return ErrClosed
		}
		// An iterator per chunk lets Pebble delete compacted files during a long export.
		reader, err := newStoredReader(x.request.data, space)
		if err == nil {
			err = reader.readWindow(&w, start, end, false, maxDumpRows, maxDumpBytes)
			reader.close()
		}
		if err != nil {
			return x.engine.reportError(err)
		}
		dump := x.Position.newDump(space, &w.RowBuffer)
		dump.Outcomes = slices.DeleteFunc(
			dump.Outcomes,
			func(record []byte) bool { return !includeOutcome(txn.ID(record)) },
		)
		if len(dump.Rows)+len(dump.Outcomes) > 0 {
			if err := emit(dump); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close releases the snapshot. It must be called exactly once, after Emit has returned.
func (x *Export) Close() {
	x.engine.history.releaseOutcomes(x)
	go func() {
		defer x.engine.users.Done()
		<-x.request.done
		if x.request.data != nil {
			_ = x.request.data.Close()
		}
	}()
}

// newDump returns a chunk of the snapshot at p with a copy of rows.
func (p Position) newDump(space keyspace, rows *rowcache.RowBuffer) *pb.Dump {
	dump := &pb.Dump{Version: p.Version, Sequence: p.Sequence, Horizon: p.Horizon, RestoreTime: p.RestoreTime}
	if space == rowKeyspace {
		dump.Rows = rows.CloneRows()
		return dump
	}
	dump.Outcomes = rows.CloneRecords()
	return dump
}
