package engine

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/tableindex"
)

// A retained export outlives a planned restart. Its snapshot stays open until Pebble has closed, and exists again before
// the next Pebble compacts anything, so the tables never lose its rows. See journal/long-snapshots.md.

// retainedExport is an export in the restart state.
type retainedExport struct {
	position    Position
	sequence    pebble.SeqNum
	hasOutcomes bool
	metadata    []byte
}

// RestoredExport is an export of the previous engine, which the caller must close or retain.
type RestoredExport struct {
	*Export
	// Metadata is the argument of Retain.
	Metadata []byte
}

// Retain replaces Close after PrepareRestart, and directly precedes Engine.Close. The next engine has x among its
// TakeRestoredExports if the checkpoint of x is complete.
func (x *Export) Retain(metadata []byte) {
	e := x.engine
	if !x.isCheckpointed() {
		x.Close()
		return
	}
	defer e.users.Done()
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	_, hasOutcomes := e.history.exportHorizons[x]
	e.retainedExports = append(e.retainedExports, retainedExport{
		position: x.Position, sequence: x.request.data.GetSequence(), hasOutcomes: hasOutcomes, metadata: metadata,
	})
}

func (x *Export) isCheckpointed() bool {
	select {
	case <-x.request.done:
		return x.request.err == nil
	default:
		return false
	}
}

// TakeRestoredExports returns the exports that the previous engine has retained. Close releases them unless it was
// called.
func (e *Engine) TakeRestoredExports() []RestoredExport {
	restored := e.restoredExports
	e.restoredExports = nil
	return restored
}

// restoreExports requires a Pebble that was opened with DisableAutomaticCompactions, and has no snapshot yet.
func (e *Engine) restoreExports(exports []retainedExport) {
	slices.SortFunc(exports, func(a, b retainedExport) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, retained := range exports {
		request := &checkpointRequest{done: make(chan struct{}), data: e.tables.RestoreSnapshot(e.db, retained.sequence)}
		close(request.done)
		export := &Export{Position: retained.position, engine: e, request: request}
		if retained.hasOutcomes {
			e.history.retainOutcomes(export, export.Position.Horizon)
		}
		e.users.Add(1)
		e.restoredExports = append(e.restoredExports, RestoredExport{Export: export, Metadata: retained.metadata})
	}
	tableindex.EnableCompactions(e.db)
}
