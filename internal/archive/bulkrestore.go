package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
)

// The rows of a backup or an archive go straight to the copies of shards, as a bulk load of all keys whose steps are
// batches of the restore. Only the outcomes go through the log. The process of the first part writes all batches, and those
// of the other parts only send their rows.

// BulkTarget is a cluster that takes bulk loads.
type BulkTarget struct {
	Cluster        *client.Client
	StoreAddresses []string
	// MinBytes is the size below which rows go through the log, unless there are several parts.
	MinBytes int64
	Part     bulkload.Part
	// TemporaryFiles, if set, replaces the directory for temporary files.
	TemporaryFiles vfs.FS
}

// section is a frame of a backup or a part of a base, which can be read by itself.
type section struct {
	partSummary
	isUnsorted bool
	// loadChunks returns encoded pb.Dump messages.
	loadChunks func(context.Context) ([][]byte, error)
}

func (s *section) getRange() txn.Range {
	return txn.Range{Start: s.FirstKey, End: slices.Concat(s.LastKey, []byte{0})}
}

// sortSections returns those of sections that have rows, by their first keys.
func sortSections(sections []*section) []*section {
	sections = slices.DeleteFunc(slices.Clone(sections), func(s *section) bool { return s.RowBytes == 0 })
	slices.SortFunc(sections, func(a, b *section) int { return bytes.Compare(a.FirstKey, b.FirstKey) })
	return sections
}

// readSections passes the rows of keyRange in sorted, a result of sortSections, to emit.
func readSections(ctx context.Context, sorted []*section, keyRange txn.Range, emit func(*pb.Row) error) error {
	first := sort.Search(len(sorted), func(index int) bool { return bytes.Compare(sorted[index].LastKey, keyRange.Start) >= 0 })
	for _, s := range sorted[first:] {
		if !keyRange.Overlaps(s.getRange()) {
			break
		}
		visit := emit
		if !keyRange.Contains(s.FirstKey) || !keyRange.Contains(s.LastKey) {
			visit = func(row *pb.Row) error {
				if !keyRange.Contains(row.Key) {
					return nil
				}
				return emit(row)
			}
		}
		chunks, err := s.loadChunks(ctx)
		for index := 0; index < len(chunks) && err == nil; index++ {
			err = scanChunk(chunks[index], nil, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// newBaseSource returns a source of all keys with the rows of sorted, a result of sortSections.
func newBaseSource(sorted []*section) *bulkload.Source {
	source := &bulkload.Source{Cells: make([]bulkload.Cell, max(len(sorted), 1))}
	for index, s := range sorted {
		source.Cells[index] = bulkload.Cell{Start: s.FirstKey, ByteCount: s.RowBytes}
	}
	source.Cells[0].Start = nil
	source.ReadCells = func(ctx context.Context, first, end int, emit func(*pb.Row) error) error {
		return readSections(ctx, sorted, source.GetCellRange(first, end), emit)
	}
	return source
}

// bulkRestore is one part of a restore whose rows bypass the log.
type bulkRestore struct {
	target *BulkTarget
	// sorted has those of sections that have rows.
	sections, sorted []*section
	// source has the rows of at least keys.
	source *bulkload.Source
	// baseBytes is the size of the rows of sections.
	baseBytes      int64
	keys           txn.RangeSet
	maxExpireTime  int64
	progressOutput io.Writer
}

// newBulkRestore returns nil if the rows must go through the log: because target is nil or does not want so few, or
// because sections overlap. logBytes is the size of the changes after them.
func newBulkRestore(sections []*section, logBytes int64, target *BulkTarget, progressOutput io.Writer) (*bulkRestore, error) {
	if target == nil {
		return nil, nil
	}
	b := &bulkRestore{target: target, sections: sections, sorted: sortSections(sections), progressOutput: progressOutput}
	var lastKey []byte
	isSorted := true
	for _, s := range b.sorted {
		isSorted = isSorted && !s.isUnsorted && bytes.Compare(s.FirstKey, lastKey) > 0
		lastKey, b.baseBytes, b.maxExpireTime = s.LastKey, b.baseBytes+s.RowBytes, max(b.maxExpireTime, s.MaxExpireTime)
	}
	if !isSorted && target.Part.Count > 1 {
		return nil, errors.New("the rows are not in key order, so they cannot be restored in parts")
	} else if !isSorted || (b.baseBytes+logBytes < max(target.MinBytes, 1) && target.Part.Count <= 1) {
		return nil, nil
	}
	b.source = newBaseSource(b.sorted)
	b.keys = b.source.GetPartRanges(target.Part)
	return b, nil
}

// addOverlay applies changes, which has those of b.keys, to the rows.
func (b *bulkRestore) addOverlay(changes *overlay) error {
	cells, err := changes.divideCells(b.source.Cells)
	merged := &bulkload.Source{Fingerprint: b.source.Fingerprint, Cells: cells}
	merged.ReadCells = func(ctx context.Context, first, end int, emit func(*pb.Row) error) error {
		keyRange := merged.GetCellRange(first, end)
		return changes.mergeRows(keyRange, func(emit func(*pb.Row) error) error {
			return readSections(ctx, b.sorted, keyRange, emit)
		}, emit)
	}
	b.source, b.maxExpireTime = merged, max(b.maxExpireTime, changes.maxExpireTime)
	return err
}

// setFingerprint lets only the parts with the same identity join the restore.
func (b *bulkRestore) setFingerprint(identity ...any) {
	hash := xxh3.HashString128(fmt.Sprintln(identity...)).Bytes()
	b.source.Fingerprint = hash[:]
}

// emitFunc passes chunks to emit.
type emitFunc func(ctx context.Context, emit func(*pb.Dump) error) error

func (b *bulkRestore) newStager() *bulkload.Stager {
	return bulkload.NewStager(b.target.Cluster.GetEndpoint(), b.target.StoreAddresses, b.source,
		bulkload.Options{Progress: b.progressOutput, Description: "restore"})
}

// run is runRestore for the first part, and otherwise returns zero. prepareRows may call addOverlay. It runs beside
// emitOutcomes, unless the base is too small to show where the shards should begin.
func (b *bulkRestore) run(
	ctx context.Context, log store.Log, summary Summary, prepareRows func(context.Context) error, emitOutcomes emitFunc,
) (uint64, error) {
	if b.target.Part.Index > 0 || (b.target.Part.Count <= 1 && b.baseBytes < max(b.target.MinBytes, 1)) {
		if err := prepareRows(ctx); err != nil {
			return 0, err
		}
		prepareRows = prepareNothing
	}
	if b.target.Part.Index > 0 {
		return 0, b.newStager().JoinRestore(ctx, b.target.Cluster, b.keys)
	}
	return runRestore(ctx, log, summary, func(r *restorer) error {
		if err := r.enterBulkPhase(b.source, pb.BulkLoad_PHASE_RESERVED); err != nil {
			return err
		} else if err := b.newStager().SpreadRange(ctx); err != nil {
			return err
		} else if err := r.enterBulkPhase(b.source, pb.BulkLoad_PHASE_STAGING); err != nil {
			return err
		}
		load := r.state.BulkLoad.CloneVT()
		group, groupContext := errgroup.WithContext(ctx)
		group.Go(func() error { return emitOutcomes(groupContext, r.addChunk) })
		group.Go(func() error {
			if err := prepareRows(groupContext); err != nil {
				return err
			}
			return b.newStager().StageRanges(groupContext, load, b.keys, func() error { return nil })
		})
		if err := group.Wait(); err != nil {
			return err
		} else if err := b.newStager().WaitForAllParts(ctx, load, b.keys); err != nil {
			return err
		}
		r.maxExpireTime = b.maxExpireTime
		return r.enterBulkPhase(b.source, pb.BulkLoad_PHASE_ACTIVE)
	})
}

func prepareNothing(context.Context) error { return nil }

// emitOutcomes emits those of the sections.
func (b *bulkRestore) emitOutcomes(ctx context.Context, emit func(*pb.Dump) error) error {
	sections := slices.DeleteFunc(slices.Clone(b.sections), func(s *section) bool { return !s.HasOutcomes })
	advance, finish := progress.Start(b.progressOutput, "restore outcomes", int64(len(sections)), "chunks")
	defer finish()
	load := func(ctx context.Context, s *section) ([][]byte, error) { return s.loadChunks(ctx) }
	return visitInOrder(ctx, sections, load, func(_ *section, chunks [][]byte) error {
		advance(1)
		for _, chunk := range chunks {
			var rest pb.Dump
			if err := scanChunk(chunk, &rest, nil); err != nil {
				return err
			} else if err := emit(&pb.Dump{Outcomes: rest.Outcomes}); err != nil {
				return err
			}
		}
		return nil
	})
}

// enterBulkPhase commits the step of the restore's load of source.
func (r *restorer) enterBulkPhase(source *bulkload.Source, phase pb.BulkLoad_Phase) error {
	// A step is a batch without outcomes.
	if r.nextBytes > 0 {
		if err := r.sendBatch(); err != nil {
			return err
		}
	}
	requested := &pb.BulkLoad{Number: 1, Fingerprint: source.Fingerprint, RequestedPhase: phase}
	r.step = store.PlanBulkStep(r.state.BulkLoad, requested, r.state.Sequence+1, r.baseVersion)
	defer func() { r.step = nil }()
	if err := r.sendBatch(); err != nil {
		return err
	}
	return r.waitForBatches(0)
}
