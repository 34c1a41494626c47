package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/bulkload"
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

// Restore writes the state of p into the new cluster behind log, like the function Restore. It folds the log in two
// buffers of about foldBytes, so that it writes a key once for many changes. For a part other than the first, it returns
// zero once that is stored.
func (p *Plan) Restore(ctx context.Context, log store.Log, foldBytes int, progressOutput io.Writer) (uint64, error) {
	version, err := p.restoreShare(ctx, log, foldBytes, progressOutput)
	if mismatch, isMismatch := errors.AsType[*bulkload.FingerprintError](err); isMismatch {
		next, planErr := p.planShare(ctx, mismatch.Actual, progressOutput)
		if next == nil {
			return 0, cmp.Or(planErr, err)
		}
		next.Bulk = p.Bulk
		return next.restoreShare(ctx, log, foldBytes, progressOutput)
	}
	return version, err
}

func (p *Plan) restoreShare(ctx context.Context, log store.Log, foldBytes int, progressOutput io.Writer) (uint64, error) {
	head := p.catalog.head
	summary := Summary{Version: head.Version, Time: head.Time, Horizon: p.horizon, ExpiryClockLag: p.expiryClockLag}
	bulk, err := newBulkRestore(p.sections, p.logBytes, p.Bulk, progressOutput)
	if err != nil {
		return 0, err
	} else if bulk == nil {
		return runRestore(ctx, log, summary, func(r *restorer) error {
			return p.replay(ctx, foldBytes, progressOutput, r.addChunk)
		})
	}
	changes := &overlay{fileSystem: p.Bulk.TemporaryFiles}
	defer changes.close()
	prepareRows := func(ctx context.Context) error {
		if err := p.foldIntoOverlay(ctx, changes, bulk.keys, foldBytes, progressOutput); err != nil {
			return err
		}
		return bulk.addOverlay(changes)
	}
	if bulk.source.Fingerprint = p.getFingerprint(p.base); p.share != nil {
		bulk.source.Fingerprint, bulk.keys = p.share.fingerprint, p.share.keys
	}
	return bulk.run(ctx, log, summary, prepareRows, func(ctx context.Context, emit func(*pb.Dump) error) error {
		if err := bulk.emitOutcomes(ctx, func(dump *pb.Dump) error {
			return emit(&pb.Dump{Outcomes: p.selectOutcomes(dump.Outcomes, false)})
		}); err != nil {
			return err
		}
		return p.visitLog(ctx, "restore outcomes of log", progressOutput, func(_, outcomes [][]byte) error {
			return emit(&pb.Dump{Outcomes: outcomes})
		})
	})
}

// foldIntoOverlay adds the changes of keys, which is at most one range, to changes. Each fold is sorted and added while
// the next one fills.
func (p *Plan) foldIntoOverlay(
	ctx context.Context, changes *overlay, keys txn.RangeSet, foldBytes int, progressOutput io.Writer,
) error {
	noKey := txn.Range{Start: []byte{0}, End: []byte{0}}
	group, ctx := errgroup.WithContext(ctx)
	folds := make(chan filledFold)
	group.Go(func() error {
		return p.foldLog(ctx, append(keys, noKey)[0], foldBytes, progressOutput, func(*pb.Dump) error { return nil }, folds)
	})
	group.Go(func() error {
		for next := range folds {
			if err := changes.addFold(ctx, next.writes, next.isLast); err != nil {
				return fmt.Errorf("sort the changes of the log in the directory for temporary files: %w", err)
			}
		}
		return nil
	})
	return group.Wait()
}

// replay emits chunks whose application in order gives the state at p.Target. The first fold is merged into
// the base, so a key is written once if the log fits. Each fold is flushed while the next one fills.
func (p *Plan) replay(ctx context.Context, foldBytes int, progressOutput io.Writer, emit func(*pb.Dump) error) error {
	var emitMutex sync.Mutex
	emitExclusively := func(dump *pb.Dump) error {
		emitMutex.Lock()
		defer emitMutex.Unlock()
		return emit(dump)
	}
	group, ctx := errgroup.WithContext(ctx)
	folds := make(chan filledFold)
	group.Go(func() error { return p.foldLog(ctx, txn.Range{}, foldBytes, progressOutput, emitExclusively, folds) })
	group.Go(func() error {
		hasBase := false
		for next := range folds {
			writes := next.writes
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

// filledFold is one of the consecutive folds of a log.
type filledFold struct {
	writes *fold
	isLast bool
}

// foldLog emits the outcomes of the log, and sends its changes of keyRange to folds. That gets at least one, and is then
// closed.
func (p *Plan) foldLog(
	ctx context.Context, keyRange txn.Range, foldBytes int, progressOutput io.Writer, emit func(*pb.Dump) error,
	folds chan<- filledFold,
) error {
	defer close(folds)
	writes := &fold{}
	sendFold := func(isLast bool) error {
		select {
		case folds <- filledFold{writes, isLast}:
			writes = &fold{}
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := p.visitLog(ctx, "replay log", progressOutput, func(events, outcomes [][]byte) error {
		var folding sync.WaitGroup
		folding.Go(func() { writes.addEvents(events, p.Target.Version, keyRange) })
		err := emit(&pb.Dump{Outcomes: outcomes})
		folding.Wait()
		if err != nil || writes.getByteCount() < foldBytes {
			return err
		}
		return sendFold(false)
	})
	if err != nil {
		return err
	}
	return sendFold(true)
}

// visitLog passes visit the events of each segment, which may go beyond p.Target in the last one, and those of its
// outcomes that hold at p.Target.
func (p *Plan) visitLog(
	ctx context.Context, description string, progressOutput io.Writer, visit func(events, outcomes [][]byte) error,
) error {
	advance, finish := progress.Start(progressOutput, description, int64(p.Target.Version-p.base.Start.Version), "versions")
	defer finish()
	load := func(ctx context.Context, s segment) ([]*pb.ChangeBatch, error) {
		batches, err := retryLoad(p.repository.loadSegment)(ctx, s)
		for _, batch := range batches {
			batch.Outcomes = p.selectOutcomes(batch.Outcomes, batch.LastVersion > p.Target.Version)
		}
		return batches, err
	}
	sequence := p.base.Start.Sequence
	return visitInOrder(ctx, p.segments, load, func(_ segment, batches []*pb.ChangeBatch) error {
		var events, outcomes [][]byte
		for _, batch := range batches {
			if batch.Sequence <= sequence || batch.Sequence > p.Target.Sequence {
				continue
			}
			sequence, events, outcomes = batch.Sequence, append(events, batch.Events...), append(outcomes, batch.Outcomes...)
			advance(int(min(batch.LastVersion, p.Target.Version) + 1 - batch.FirstVersion))
		}
		return visit(events, outcomes)
	})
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
