package clustercopy

import (
	"context"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// Page is about 1 MiB of rows in key order, or of outcomes, in compressed form. It is not empty.
type Page = clusterpb.PinnedPage

// getDecompressor fails only for invalid options.
var getDecompressor = sync.OnceValue(func() *zstd.Decoder {
	decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(wire.MaxFrameBytes), zstd.WithDecoderConcurrency(0))
	return decompressor
})

// DecompressPage returns the encoded pb.Dump of page.
func DecompressPage(page *Page) ([]byte, error) {
	record, err := getDecompressor().DecodeAll(page.Frame, nil)
	reader := txn.NewReader(record)
	if encoded := reader.ReadBytes(); err == nil && !reader.Failed() && reader.Len() == 0 {
		return encoded, nil
	}
	return nil, txn.ErrMalformed.Withf("a page is not one compressed record: %v", err)
}

func decodePage(page *Page) (*pb.Dump, error) {
	encoded, err := DecompressPage(page)
	if err != nil {
		return nil, err
	}
	dump := &pb.Dump{}
	return dump, dump.UnmarshalVTUnsafe(encoded)
}

// ReadRowPages passes the pages of keyRange to emit, in key order.
func (s *Snapshot) ReadRowPages(ctx context.Context, keyRange txn.Range, emit func(*Page) error) error {
	cursor := &pageCursor{snapshot: s, unread: keyRange}
	for !cursor.unread.IsEmpty() {
		h, ranges := s.chooseHolder(func(h *holder) txn.RangeSet {
			if !h.rows.Contains(cursor.unread.Start) {
				return nil
			}
			return h.rows.Intersect(txn.RangeSet{cursor.unread})
		})
		if h == nil {
			return cursor.newExpiryError()
		}
		end := ranges[0].End
		if isComplete, err := cursor.readPages(ctx, h, end, nil, emit); err != nil || (isComplete && len(end) == 0) {
			return err
		} else if isComplete {
			cursor.unread.Start = end
		}
	}
	return nil
}

// VisitRanges divides ranges into parts of some tens of MB, and calls visit for Options.Concurrency of them at a time.
// Those are far apart, and so on different stores.
func (s *Snapshot) VisitRanges(ctx context.Context, ranges txn.RangeSet, visit func(context.Context, txn.Range) error) error {
	var parts []txn.Range
	for index := range s.cells {
		parts = append(parts, txn.RangeSet{s.getCellRange(index, index+1)}.Intersect(ranges)...)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(s.concurrency)
	// Each of these sections is read in key order, which keeps the unread ranges few.
	sectionLength := (len(parts) + s.concurrency - 1) / s.concurrency
	for offset := range sectionLength {
		for index := offset; index < len(parts) && groupContext.Err() == nil; index += sectionLength {
			group.Go(func() error { return visit(groupContext, parts[index]) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// getCellRange requires that first is below end.
func (s *Snapshot) getCellRange(first, end int) txn.Range {
	if end == len(s.cells) {
		return txn.Range{Start: s.cells[first].Start}
	}
	return txn.Range{Start: s.cells[first].Start, End: s.cells[end].Start}
}

// EstimateBytes returns the share of EstimatedBytes that the rows of ranges have.
func (s *Snapshot) EstimateBytes(ranges txn.RangeSet) (byteCount int64) {
	for index, cell := range s.cells {
		if ranges.Overlaps(s.getCellRange(index, index+1)) {
			byteCount += cell.ByteCount
		}
	}
	return byteCount
}

// ReadAllRowPages passes the pages of all rows to emit, concurrently and in any order.
func (s *Snapshot) ReadAllRowPages(ctx context.Context, emit func(*Page) error) error {
	return s.VisitRanges(ctx, allKeys, func(ctx context.Context, keyRange txn.Range) error {
		return s.ReadRowPages(ctx, keyRange, emit)
	})
}

// ReadOutcomePages passes the pages of all unexpired outcomes to emit, concurrently and in any order. A store scans all of
// its outcomes for any of its slots, so each provides as many slots as it can.
func (s *Snapshot) ReadOutcomePages(ctx context.Context, emit func(*Page) error) error {
	return s.readSlots(ctx, pageCursor{snapshot: s}, s.slots, emit)
}

// readSlots reads the outcomes of slots from the position of start on.
func (s *Snapshot) readSlots(ctx context.Context, start pageCursor, slots txn.RangeSet, emit func(*Page) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.concurrency)
	for len(slots) > 0 && ctx.Err() == nil {
		h, selected := s.chooseHolder(func(h *holder) txn.RangeSet { return h.slots.Intersect(slots) })
		if h == nil {
			group.Go(start.newExpiryError)
			break
		}
		slots = slots.Subtract(selected)
		group.Go(func() error {
			cursor := start
			if isComplete, err := cursor.readPages(ctx, h, nil, topology.EncodeRanges(selected), emit); isComplete || err != nil {
				return err
			}
			return s.readSlots(ctx, cursor, selected, emit)
		})
	}
	if err := group.Wait(); err != nil || len(slots) == 0 {
		return err
	}
	return ctx.Err()
}

// serializeDumps returns a function that decodes pages concurrently, and passes them to emit one at a time.
func serializeDumps(emit func(*pb.Dump) error) func(*Page) error {
	var mutex sync.Mutex
	return func(page *Page) error {
		dump, err := decodePage(page)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		return emit(dump)
	}
}

// ReadRows passes all rows to emit, one chunk at a time and in any order. emit may retain them.
func (s *Snapshot) ReadRows(ctx context.Context, emit func(*pb.Dump) error) error {
	return s.ReadAllRowPages(ctx, serializeDumps(emit))
}

// ReadOutcomes is ReadRows for the unexpired outcomes.
func (s *Snapshot) ReadOutcomes(ctx context.Context, emit func(*pb.Dump) error) error {
	return s.ReadOutcomePages(ctx, serializeDumps(emit))
}
