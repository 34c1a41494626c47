package archive

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// The rows of a backup or a base go straight to the copies of shards, as a bulk load whose steps are batches of the
// restore. Outcomes and the changes after a base go through the log.

// BulkTarget is a cluster that takes bulk loads.
type BulkTarget struct {
	Endpoint       *wire.Endpoint
	StoreAddresses []string
	// MinBytes is the size below which rows go through the log.
	MinBytes int64
}

// section is a frame of a backup or a part of a base, which has been checked and can be read again by itself.
type section struct {
	firstKey, lastKey []byte
	rowBytes          int64
	isUnsorted        bool
	hasOutcomes       bool
	maxExpireTime     int64
	load              func(context.Context) ([]*pb.Dump, error)
}

// newSection describes pages, and does not retain them.
func newSection(pages []*pb.Dump, load func(context.Context) ([]*pb.Dump, error)) *section {
	s := &section{load: load}
	for _, page := range pages {
		s.hasOutcomes = s.hasOutcomes || len(page.Outcomes) > 0
		for _, row := range page.Rows {
			if s.firstKey == nil {
				s.firstKey = bytes.Clone(row.Key)
			}
			s.isUnsorted = s.isUnsorted || bytes.Compare(row.Key, s.lastKey) <= 0
			s.lastKey, s.rowBytes = row.Key, s.rowBytes+int64(len(row.Key)+len(row.Value))
			s.maxExpireTime = max(s.maxExpireTime, row.ExpireTime)
		}
	}
	s.lastKey = bytes.Clone(s.lastKey)
	return s
}

// newBulkSource returns the rows of sections, or nil if those overlap, or if target is nil or does not want so few.
func newBulkSource(sections []*section, target *BulkTarget) *bulkload.Source {
	sections = slices.DeleteFunc(slices.Clone(sections), func(s *section) bool { return s.rowBytes == 0 })
	slices.SortFunc(sections, func(a, b *section) int { return bytes.Compare(a.firstKey, b.firstKey) })
	source := &bulkload.Source{}
	var lastKey []byte
	var byteCount int64
	for _, s := range sections {
		if s.isUnsorted || bytes.Compare(s.firstKey, lastKey) <= 0 {
			return nil
		}
		lastKey, byteCount = s.lastKey, byteCount+s.rowBytes
		source.Cells = append(source.Cells, bulkload.Cell{Start: s.firstKey, ByteCount: s.rowBytes})
	}
	if target == nil || byteCount < max(target.MinBytes, 1) {
		return nil
	}
	source.End = slices.Concat(lastKey, []byte{0})
	source.ReadCells = func(ctx context.Context, first, end int, emit func(*pb.Row) error) error {
		for _, s := range sections[first:end] {
			pages, err := s.load(ctx)
			if err != nil {
				return err
			}
			for _, page := range pages {
				for _, row := range page.Rows {
					if err := emit(row); err != nil {
						return err
					}
				}
			}
		}
		return nil
	}
	return source
}

// addInBulk adds the rows of sections, which source has, and then their outcomes. It must be the first addition.
func (r *restorer) addInBulk(
	sections []*section, source *bulkload.Source, target *BulkTarget, progressOutput io.Writer,
) error {
	stager := bulkload.NewStager(target.Endpoint, target.StoreAddresses, source,
		bulkload.Options{Progress: progressOutput, Description: "restore"})
	for _, s := range sections {
		r.maxExpireTime = max(r.maxExpireTime, s.maxExpireTime)
	}
	if err := r.enterBulkPhase(source.GetRange(), pb.BulkLoad_PHASE_RESERVED); err != nil {
		return err
	} else if err := stager.SpreadRange(r.ctx); err != nil {
		return err
	} else if err := r.enterBulkPhase(source.GetRange(), pb.BulkLoad_PHASE_STAGING); err != nil {
		return err
	} else if err := stager.StageRows(r.ctx, r.state.BulkLoad, func() error { return nil }); err != nil {
		return err
	} else if err := r.enterBulkPhase(source.GetRange(), pb.BulkLoad_PHASE_ACTIVE); err != nil {
		return err
	}
	sections = slices.DeleteFunc(slices.Clone(sections), func(s *section) bool { return !s.hasOutcomes })
	advance, finish := progress.Start(progressOutput, "restore outcomes", int64(len(sections)), "chunks")
	defer finish()
	load := func(ctx context.Context, s *section) ([]*pb.Dump, error) { return s.load(ctx) }
	return visitInOrder(r.ctx, sections, load, func(_ *section, pages []*pb.Dump) error {
		advance(1)
		for _, page := range pages {
			if err := r.addChunk(&pb.Dump{Outcomes: page.Outcomes}); err != nil {
				return err
			}
		}
		return nil
	})
}

// enterBulkPhase commits the step of the restore's load of keyRange.
func (r *restorer) enterBulkPhase(keyRange txn.Range, phase pb.BulkLoad_Phase) error {
	requested := &pb.BulkLoad{Number: 1, Start: keyRange.Start, End: keyRange.End, RequestedPhase: phase}
	r.step = store.PlanBulkStep(r.state.BulkLoad, requested, r.state.Sequence+1, r.baseVersion)
	defer func() { r.step = nil }()
	if err := r.sendBatch(); err != nil {
		return err
	}
	return r.waitForBatches(0)
}
