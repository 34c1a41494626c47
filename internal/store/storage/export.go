package storage

import (
	"bytes"
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxDumpBytes is the size after which no further row or outcome is added to a chunk.
const maxDumpBytes = 1 << 20

// Export is a long-lived snapshot for a backup or a shard copy. It does not block Apply.
type Export struct {
	Position Position

	engine   *Engine
	snapshot *snapshot
}

// Selection is the part of an export to emit.
type Selection struct {
	// Ranges selects rows. One zero Range selects all.
	Ranges []txn.Range
	// IncludeOutcome selects outcomes. Nil selects none.
	IncludeOutcome func(txn.ID) bool
}

// OpenExport pins the snapshot after the batch with sequence, or the latest one if sequence is nil.
// It does not block. It returns txn.ErrSnapshotExpired if sequence is no longer available, which
// can happen to any superseded batch; retry with a later one. The caller must close the export.
func (e *Engine) OpenExport(sequence *uint64) (*Export, error) {
	s, err := e.acquire(sequence, func(s *snapshot) uint64 { return s.Sequence })
	if err != nil {
		return nil, err
	}
	return &Export{Position: s.Position, engine: e, snapshot: s}, nil
}

// Emit emits the selected rows in range and key order, and then the selected outcomes. The last
// chunk has Last set. emit may retain the chunks. Emit may be called more than once.
func (x *Export) Emit(ctx context.Context, selection Selection, emit func(*pb.Dump) error) error {
	estimatedBytes := uint64(x.engine.db.Metrics().Total().TablesSize)
	dump, dumpBytes := &pb.Dump{}, 0
	var emitErr error
	flush := func() {
		dump.Version, dump.Sequence, dump.EstimatedBytes = x.Position.Version, x.Position.Sequence, estimatedBytes
		dump.Horizon, dump.RestoreTime = x.Position.Horizon, x.Position.RestoreTime
		if emitErr = ctx.Err(); emitErr == nil {
			emitErr = emit(dump)
		}
		dump, dumpBytes = &pb.Dump{}, 0
	}
	account := func(byteCount int) bool {
		if dumpBytes += byteCount; dumpBytes >= maxDumpBytes {
			flush()
		}
		return emitErr == nil
	}
	for _, keyRange := range selection.Ranges {
		err := iterate(x.snapshot.data, rowKeyspace, keyRange, false, func(key, value []byte, version uint64) bool {
			dump.Rows = append(dump.Rows, &pb.Row{Key: bytes.Clone(key), Value: bytes.Clone(value), Version: version})
			return account(len(key) + len(value) + 16)
		})
		if err != nil {
			return classifyError(err)
		}
		if emitErr != nil {
			return emitErr
		}
	}
	if selection.IncludeOutcome != nil {
		err := iterate(x.snapshot.data, outcomeKeyspace, txn.Range{Start: encodeIDBound(x.Position.Horizon)}, false, func(id, value []byte, _ uint64) bool {
			if !selection.IncludeOutcome(txn.ID(id)) {
				return true
			}
			dump.Outcomes = append(dump.Outcomes, append(bytes.Clone(id), value...))
			return account(len(id) + len(value))
		})
		if err != nil {
			return classifyError(err)
		}
		if emitErr != nil {
			return emitErr
		}
	}
	dump.Last = true
	flush()
	return emitErr
}

// Close releases the snapshot. It must be called exactly once, after Emit has returned.
func (x *Export) Close() { x.engine.release(x.snapshot) }
