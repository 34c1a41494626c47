package engine

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// minCellBytes of keys and values end a cell at the next table.
const minCellBytes = 16 << 20

var pageWindows = sync.Pool{New: func() any { return &rowcache.Window{} }}

// WaitForCheckpoint returns once the pages of x can be read.
func (x *Export) WaitForCheckpoint(ctx context.Context) error { return x.request.wait(ctx) }

// ReadRowPage returns the first rows of keyRange, which may be none. ResumeKey is set if more may follow. It requires
// WaitForCheckpoint.
func (x *Export) ReadRowPage(keyRange txn.Range) (*pb.Dump, error) {
	if err := x.Position.Bulk.checkRange(keyRange); err != nil {
		return nil, err
	}
	visible := x.Position.Bulk.listVisibleRanges(keyRange, false)
	if len(visible) == 0 {
		return x.Position.newDump(rowKeyspace, &rowcache.RowBuffer{}), nil
	}
	dump, err := x.readPage(rowKeyspace, visible[0])
	if err == nil && dump.ResumeKey == nil && len(visible) > 1 {
		dump.ResumeKey = visible[1].Start
	}
	return dump, err
}

// ReadOutcomePage is ReadRowPage for the unexpired outcomes in ids that include selects.
func (x *Export) ReadOutcomePage(ids txn.Range, include func(id []byte) bool) (*pb.Dump, error) {
	if horizon := encodeIDBound(x.Position.Horizon); bytes.Compare(ids.Start, horizon) < 0 {
		ids.Start = horizon
	}
	dump, err := x.readPage(outcomeKeyspace, ids)
	if err == nil {
		dump.Outcomes = slices.DeleteFunc(dump.Outcomes, func(record []byte) bool { return !include(record[:idBytes]) })
	}
	return dump, err
}

// readPage uses an iterator per page, which lets Pebble delete compacted files during a long export.
func (x *Export) readPage(space keyspace, keyRange txn.Range) (*pb.Dump, error) {
	if x.engine.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	window := pageWindows.Get().(*rowcache.Window)
	defer pageWindows.Put(window)
	end := rowcache.NormalizeEnd(keyRange.End)
	reader, err := newStoredReader(x.request.data, space)
	if err == nil {
		err = reader.readWindow(window, keyRange.Start, end, false, maxDumpRows, maxDumpBytes)
		reader.close()
	}
	if err != nil {
		return nil, x.engine.reportError(err)
	}
	dump := x.Position.newDump(space, &window.RowBuffer)
	if rowcache.IsBelow(window.End, end) {
		dump.ResumeKey = window.End
	}
	return dump, nil
}

// ListCells divides keyRange at the starts of tables. It requires WaitForCheckpoint.
func (x *Export) ListCells(keyRange txn.Range) ([]*clusterpb.PinnedCell, error) {
	tables, err := x.listTables(rowKeyspace, keyRange)
	cells := []*clusterpb.PinnedCell{{Start: keyRange.Start}}
	for _, table := range tables {
		last := cells[len(cells)-1]
		if last.ByteCount >= minCellBytes && bytes.Compare(table.Start, last.Start) > 0 && keyRange.Contains(table.Start) {
			cells = append(cells, table)
		} else {
			last.ByteCount += table.ByteCount
		}
	}
	return cells, err
}

// EstimateOutcomeBytes returns the uncompressed size of the stored outcomes. It requires WaitForCheckpoint.
func (x *Export) EstimateOutcomeBytes() (byteCount int64, err error) {
	tables, err := x.listTables(outcomeKeyspace, txn.Range{})
	for _, table := range tables {
		byteCount += table.ByteCount
	}
	return byteCount, err
}

// listTables returns the first key of each table that overlaps keyRange, in ascending order, and its uncompressed bytes
// within keyRange.
func (x *Export) listTables(space keyspace, keyRange txn.Range) (tables []*clusterpb.PinnedCell, err error) {
	start, end := space.appendKey(nil, keyRange.Start), space.appendEnd(nil, rowcache.NormalizeEnd(keyRange.End))
	levels, err := x.engine.db.SSTables(pebble.WithKeyRangeFilter(start, end), pebble.WithApproximateSpanBytes(),
		pebble.WithProperties())
	if err != nil {
		return nil, x.engine.reportError(err)
	}
	for _, table := range slices.Concat(levels...) {
		share := min(float64(table.ApproximateSpanBytes)/float64(max(table.Properties.DataSize, 1)), 1)
		cell := &clusterpb.PinnedCell{ByteCount: int64(share * float64(table.Properties.RawKeySize+table.Properties.RawValueSize))}
		if key := table.Smallest.UserKey; bytes.Compare(key, start) > 0 {
			cell.Start = bytes.Clone(key[1:min(len(key), 1+txn.MaxKeyBytes)])
		}
		tables = append(tables, cell)
	}
	slices.SortFunc(tables, func(a, b *clusterpb.PinnedCell) int { return bytes.Compare(a.Start, b.Start) })
	return tables, nil
}
