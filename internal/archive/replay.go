package archive

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxRestoreOutage is how long a restore repeats the read of an object.
const maxRestoreOutage = 10 * time.Minute

// retryLoad returns a function that repeats load whatever its error. The plan has shown that its objects exist and are
// intact, and a restore that is interrupted must start again with a new cluster.
func retryLoad[Key, Value any](
	load func(context.Context, Key) (Value, error),
) func(context.Context, Key) (Value, error) {
	return func(ctx context.Context, key Key) (value Value, err error) {
		ctx, cancel := context.WithTimeout(ctx, maxRestoreOutage)
		defer cancel()
		_ = retry(ctx, "read the archive", func() error {
			value, err = load(ctx, key)
			return err
		})
		return value, err
	}
}

// Restore writes the state of p into the new cluster behind log, like the function Restore. It folds
// the log in two buffers of about foldBytes, so that it writes a key once for many changes.
func (p *Plan) Restore(ctx context.Context, log store.Log, foldBytes int, progressOutput io.Writer) (uint64, error) {
	head := p.catalog.head
	source := Summary{Version: head.Version, Time: head.Time, Horizon: p.horizon, ExpiryClockLag: p.expiryClockLag}
	return runRestore(ctx, log, source, func(r *restorer) error {
		rows := newBulkSource(p.sections, p.Bulk)
		if rows != nil {
			if err := r.addInBulk(p.sections, rows, p.Bulk, progressOutput); err != nil {
				return err
			}
		}
		return p.replay(ctx, foldBytes, rows != nil, progressOutput, r.addChunk)
	})
}

// replay emits chunks whose application in order gives the state at p.Target. The first fold is merged into
// the base, so a key is written once if the log fits. Each fold is flushed while the next one fills. With
// hasBase, the base has been written already.
func (p *Plan) replay(
	ctx context.Context, foldBytes int, hasBase bool, progressOutput io.Writer, emit func(*pb.Dump) error,
) error {
	var emitMutex sync.Mutex
	emitExclusively := func(dump *pb.Dump) error {
		emitMutex.Lock()
		defer emitMutex.Unlock()
		return emit(dump)
	}
	group, ctx := errgroup.WithContext(ctx)
	folds := make(chan *fold)
	group.Go(func() error {
		defer close(folds)
		return p.foldLog(ctx, foldBytes, progressOutput, emitExclusively, folds)
	})
	group.Go(func() error {
		for writes := range folds {
			if !hasBase {
				if err := p.emitBase(ctx, writes, progressOutput, emitExclusively); err != nil {
					return err
				}
				hasBase = true
			}
			if err := writes.flush(emitExclusively); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// loadPart returns the rows of a part of the base, and those of its outcomes that hold at p.Target.
func (p *Plan) loadPart(ctx context.Context, name string) ([]*pb.Dump, error) {
	pages, err := retryLoad(p.repository.loadPart)(ctx, name)
	for index, page := range pages {
		pages[index] = &pb.Dump{Rows: page.Rows, Outcomes: p.selectOutcomes(page.Outcomes, false)}
	}
	return pages, err
}

// emitBase emits the base, with the rows that writes changes replaced or left out.
func (p *Plan) emitBase(ctx context.Context, writes *fold, progressOutput io.Writer, emit func(*pb.Dump) error) error {
	advance, finish := progress.Start(progressOutput, "restore base", int64(len(p.base.Parts)), "objects")
	defer finish()
	load := func(ctx context.Context, name string) ([]*pb.Dump, error) {
		pages, err := p.loadPart(ctx, name)
		for _, page := range pages {
			page.Rows = writes.mergeRows(page.Rows)
		}
		return pages, err
	}
	return visitInOrder(ctx, p.base.Parts, load, func(_ string, pages []*pb.Dump) error {
		advance(1)
		for _, page := range pages {
			if err := emit(page); err != nil {
				return err
			}
		}
		return nil
	})
}

// foldLog emits the outcomes of the log, and sends its changes to folds, which gets at least one.
func (p *Plan) foldLog(
	ctx context.Context, foldBytes int, progressOutput io.Writer, emit func(*pb.Dump) error, folds chan<- *fold,
) error {
	versionCount := int64(p.Target.Version - p.base.Start.Version)
	advance, finish := progress.Start(progressOutput, "replay log", versionCount, "versions")
	defer finish()
	writes, sequence := &fold{}, p.base.Start.Sequence
	sendFold := func() error {
		select {
		case folds <- writes:
			writes = &fold{}
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	load := retryLoad(p.repository.loadSegment)
	err := visitInOrder(ctx, p.segments, load, func(_ segment, batches []*pb.ChangeBatch) error {
		var events, outcomes [][]byte
		for _, batch := range batches {
			if batch.Sequence <= sequence || batch.Sequence > p.Target.Sequence {
				continue
			}
			sequence, events = batch.Sequence, append(events, batch.Events...)
			outcomes = append(outcomes, p.selectOutcomes(batch.Outcomes, batch.LastVersion > p.Target.Version)...)
			advance(int(min(batch.LastVersion, p.Target.Version) + 1 - batch.FirstVersion))
		}
		var folding sync.WaitGroup
		folding.Go(func() { writes.addEvents(events, p.Target.Version) })
		err := emit(&pb.Dump{Outcomes: outcomes})
		folding.Wait()
		if err != nil || writes.getByteCount() < foldBytes {
			return err
		}
		return sendFold()
	})
	if err != nil {
		return err
	}
	return sendFold()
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
