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
	load       func(context.Context) ([]*pb.Dump, error)
}

// newSection describes pages, and does not retain them.
func newSection(pages []*pb.Dump, load func(context.Context) ([]*pb.Dump, error)) *section {
	s := &section{load: load}
	for _, page := range pages {
		s.HasOutcomes = s.HasOutcomes || len(page.Outcomes) > 0
		for _, row := range page.Rows {
			if s.FirstKey == nil {
				s.FirstKey = bytes.Clone(row.Key)
			}
			s.isUnsorted = s.isUnsorted || bytes.Compare(row.Key, s.LastKey) <= 0
			s.LastKey, s.RowBytes = row.Key, s.RowBytes+int64(len(row.Key)+len(row.Value))
			s.MaxExpireTime = max(s.MaxExpireTime, row.ExpireTime)
		}
	}
	s.LastKey = bytes.Clone(s.LastKey)
	return s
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
		pages, err := s.load(ctx)
		if err != nil {
			return err
		}
		isContained := keyRange.Contains(s.FirstKey) && keyRange.Contains(s.LastKey)
		for _, page := range pages {
			for _, row := range page.Rows {
				if !isContained && !keyRange.Contains(row.Key) {
					continue
				} else if err := emit(row); err != nil {
					return err
				}
			}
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
	// source has the rows of at least keys. layout is the one by which the cluster is divided into shards.
	source, layout *bulkload.Source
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
	byteCount, isSorted := logBytes, true
	for _, s := range b.sorted {
		isSorted = isSorted && !s.isUnsorted && bytes.Compare(s.FirstKey, lastKey) > 0
		lastKey, byteCount, b.maxExpireTime = s.LastKey, byteCount+s.RowBytes, max(b.maxExpireTime, s.MaxExpireTime)
	}
	if !isSorted && target.Part.Count > 1 {
		return nil, errors.New("the rows are not in key order, so they cannot be restored in parts")
	} else if !isSorted || (byteCount < max(target.MinBytes, 1) && target.Part.Count <= 1) {
		return nil, nil
	}
	b.source = newBaseSource(b.sorted)
	b.layout, b.keys = b.source, b.source.GetPartRanges(target.Part)
	return b, nil
}

// addOverlay applies changes, which has those of b.keys, to the rows.
func (b *bulkRestore) addOverlay(changes *overlay) error {
	cells, err := changes.divideCells(b.source.Cells)
	merged := &bulkload.Source{Cells: cells}
	merged.ReadCells = func(ctx context.Context, first, end int, emit func(*pb.Row) error) error {
		keyRange := merged.GetCellRange(first, end)
		return changes.mergeRows(keyRange, func(emit func(*pb.Row) error) error {
			return readSections(ctx, b.sorted, keyRange, emit)
		}, emit)
	}
	if b.source, b.maxExpireTime = merged, max(b.maxExpireTime, changes.maxExpireTime); b.target.Part.Count <= 1 {
		b.layout = merged
	}
	return err
}

// setFingerprint lets only the parts with the same identity join the restore.
func (b *bulkRestore) setFingerprint(identity ...any) {
	hash := xxh3.HashString128(fmt.Sprintln(identity...)).Bytes()
	b.source.Fingerprint = hash[:]
}

// emitFunc passes chunks to emit.
type emitFunc func(ctx context.Context, emit func(*pb.Dump) error) error

// run is runRestore for the first part, and otherwise returns zero. emitLaterOutcomes has those after the sections.
func (b *bulkRestore) run(ctx context.Context, log store.Log, summary Summary, emitLaterOutcomes emitFunc) (uint64, error) {
	newStager := func(source *bulkload.Source) *bulkload.Stager {
		return bulkload.NewStager(b.target.Cluster.GetEndpoint(), b.target.StoreAddresses, source,
			bulkload.Options{Progress: b.progressOutput, Description: "restore"})
	}
	stager := newStager(b.source)
	if b.target.Part.Index > 0 {
		return 0, stager.JoinRestore(ctx, b.target.Cluster, b.keys)
	}
	return runRestore(ctx, log, summary, func(r *restorer) error {
		r.maxExpireTime = b.maxExpireTime
		if err := r.enterBulkPhase(b.source, pb.BulkLoad_PHASE_RESERVED); err != nil {
			return err
		} else if err := newStager(b.layout).SpreadRange(ctx); err != nil {
			return err
		} else if err := r.enterBulkPhase(b.source, pb.BulkLoad_PHASE_STAGING); err != nil {
			return err
		}
		load := r.state.BulkLoad.CloneVT()
		group, groupContext := errgroup.WithContext(ctx)
		group.Go(func() error { return stager.StageRanges(groupContext, load, b.keys, func() error { return nil }) })
		group.Go(func() error {
			if err := b.emitOutcomes(groupContext, r.addChunk); err != nil {
				return err
			}
			return emitLaterOutcomes(groupContext, r.addChunk)
		})
		if err := group.Wait(); err != nil {
			return err
		} else if err := stager.WaitForAllParts(ctx, load, b.keys); err != nil {
			return err
		}
		return r.enterBulkPhase(b.source, pb.BulkLoad_PHASE_ACTIVE)
	})
}

func (b *bulkRestore) emitOutcomes(ctx context.Context, emit func(*pb.Dump) error) error {
	sections := slices.DeleteFunc(slices.Clone(b.sections), func(s *section) bool { return !s.HasOutcomes })
	advance, finish := progress.Start(b.progressOutput, "restore outcomes", int64(len(sections)), "chunks")
	defer finish()
	load := func(ctx context.Context, s *section) ([]*pb.Dump, error) { return s.load(ctx) }
	return visitInOrder(ctx, sections, load, func(_ *section, pages []*pb.Dump) error {
		advance(1)
		for _, page := range pages {
			if err := emit(&pb.Dump{Outcomes: page.Outcomes}); err != nil {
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
