package archive

import (
	"context"
	"io"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Restore writes the state of p into the new cluster behind log, like the function Restore. It folds
// the log in up to about foldBytes of memory, so that it writes a key once for many changes.
// The cluster must have version 4, below which stores ignore Dump.Deletions.
func (p *Plan) Restore(ctx context.Context, log store.Log, foldBytes int, progressOutput io.Writer) (uint64, error) {
	source := Summary{Version: p.head.Version, Time: p.head.Time, Horizon: p.horizon}
	return runRestore(ctx, log, source, func(r *restorer) error {
		return p.replay(ctx, foldBytes, progressOutput, r.addChunk)
	})
}

// replay emits chunks whose application in order gives the state at p.Target.
func (p *Plan) replay(ctx context.Context, foldBytes int, progressOutput io.Writer, emit func(*pb.Dump) error) error {
	advance, finish := progress.Start(progressOutput, "restore base", int64(len(p.base.Parts)), "objects")
	err := visitInOrder(ctx, p.base.Parts, p.repository.loadPart, func(_ string, pages []*pb.Dump) error {
		advance(1)
		for _, page := range pages {
			if err := emit(&pb.Dump{Rows: page.Rows, Outcomes: p.selectOutcomes(page.Outcomes, false)}); err != nil {
				return err
			}
		}
		return nil
	})
	if finish(); err != nil {
		return err
	}
	advance, finish = progress.Start(
		progressOutput,
		"replay log",
		int64(p.Target.Version-p.base.Start.Version),
		"versions",
	)
	defer finish()
	writes, sequence := &fold{}, p.base.Start.Sequence
	var events [][]byte
	err = visitInOrder(ctx, p.segments, p.repository.loadSegment, func(_ segment, batches []*pb.ChangeBatch) error {
		for _, batch := range batches {
			if batch.Sequence <= sequence || batch.Sequence > p.Target.Sequence {
				continue
			}
			sequence, events = batch.Sequence, append(events, batch.Events...)
			advance(int(min(batch.LastVersion, p.Target.Version) + 1 - batch.FirstVersion))
			isCut := batch.LastVersion > p.Target.Version
			if err := emit(&pb.Dump{Outcomes: p.selectOutcomes(batch.Outcomes, isCut)}); err != nil {
				return err
			}
		}
		writes.addEvents(events, p.Target.Version)
		if events = events[:0]; writes.getByteCount() < foldBytes {
			return nil
		}
		return writes.flush(emit)
	})
	if err != nil {
		return err
	}
	return writes.flush(emit)
}

// selectOutcomes returns those of records that hold at p.Target. If that is inside their batch, a loser
// may have lost to a later commit, and a duplicate would then report an operation that the restored state
// lacks. So these IDs are left to be answered "expired", like all that were decided later.
func (p *Plan) selectOutcomes(records [][]byte, isCut bool) (selected [][]byte) {
	for _, encoded := range records {
		record := txn.Record(encoded)
		version, _, _ := record.Split()
		if record.ID().Time() >= p.horizon && version <= p.Target.Version &&
			(!isCut || record.Status() == txn.StatusCommitted) {
			selected = append(selected, record)
		}
	}
	return selected
}
