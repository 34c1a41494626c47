// Package bulkload is the client of a bulk load: it sends sorted rows straight to the copies of shards, and moves the load
// through its phases. See docs/internals/bulk-loads.md.
package bulkload

import (
	"bytes"
	"context"
	"fmt"
	"sort"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// The sizes of the cells of a Source.
const (
	minCellBytes = 64 << 10
	maxCellBytes = 16 << 20
	// preferredCellCount makes shards and parts even to within a few percent.
	preferredCellCount = 32 << 10
)

// maxSplitKeys limits the keys from which a cluster chooses the bounds of its shards, and maxSplitKeyBytes their size.
const (
	maxSplitKeys     = 64 << 10
	maxSplitKeyBytes = 16 << 20
)

// GetCellBytes returns a good size for the cells of a Source with byteCount bytes.
func GetCellBytes(byteCount int64) int64 {
	return min(max(byteCount/preferredCellCount, minCellBytes), maxCellBytes)
}

// Cell is the rows of a Source from Start up to the next cell.
type Cell struct {
	Start     []byte
	ByteCount int64
}

// Source is sorted rows, in cells that can be read in any order and any number of times.
type Source struct {
	// Fingerprint differs between sources whose rows differ. Processes with the same one share a load.
	Fingerprint []byte
	// Cells ascend. There is at least one.
	Cells []Cell
	// End is the exclusive end of the last cell. In a restore it may be empty, which means unbounded.
	End []byte
	// ReadCells passes the rows of the cells from first up to end to emit, in key order, and always the same ones. It
	// may reuse a row after emit. A row without a version gets that of the load. It is safe for concurrent use.
	ReadCells func(ctx context.Context, first, end int, emit func(*pb.Row) error) error
}

// Part selects one of Count equal shares of the cells. Index starts at 0. The zero value selects all.
type Part struct{ Index, Count int }

// GetRange returns the keys of all cells.
func (s *Source) GetRange() txn.Range { return s.GetCellRange(0, len(s.Cells)) }

// GetCellRange returns the keys of the cells from first up to end, of which there is at least one.
func (s *Source) GetCellRange(first, end int) txn.Range {
	if end == len(s.Cells) {
		return txn.Range{Start: s.Cells[first].Start, End: s.End}
	}
	return txn.Range{Start: s.Cells[first].Start, End: s.Cells[end].Start}
}

// GetPartRanges returns the keys of part, of which there are none if it has no cell.
func (s *Source) GetPartRanges(part Part) txn.RangeSet {
	count := max(part.Count, 1)
	first, end := len(s.Cells)*part.Index/count, len(s.Cells)*(part.Index+1)/count
	if first == end {
		return nil
	}
	return txn.RangeSet{s.GetCellRange(first, end)}
}

// countBytes returns the size of the cells that begin in ranges.
func (s *Source) countBytes(ranges txn.RangeSet) (byteCount int64) {
	for _, cell := range s.Cells {
		if ranges.Contains(cell.Start) {
			byteCount += cell.ByteCount
		}
	}
	return byteCount
}

// findCell returns the index of the cell with key, which is in the range of s.
func (s *Source) findCell(key []byte) int {
	return sort.Search(len(s.Cells), func(index int) bool { return bytes.Compare(s.Cells[index].Start, key) > 0 }) - 1
}

// listSplitKeys returns keys that divide s about equally, and its size.
func (s *Source) listSplitKeys() (keys [][]byte, byteCount int64) {
	keyBytes := 0
	for _, cell := range s.Cells {
		byteCount, keyBytes = byteCount+cell.ByteCount, keyBytes+len(cell.Start)
	}
	shareCount := int64(len(s.Cells) / (max(len(s.Cells)/maxSplitKeys, keyBytes/maxSplitKeyBytes) + 1))
	var offset int64
	for index, cell := range s.Cells[:len(s.Cells)-1] {
		// A share ends at the nearest start of a cell, so a large cell repeats its key.
		offset += cell.ByteCount
		for count := int64(len(keys)) + 1; count < shareCount && count*byteCount/shareCount <= offset+s.Cells[index+1].ByteCount/2; count++ {
			keys = append(keys, s.Cells[index+1].Start)
		}
	}
	return keys, byteCount
}

// readRun passes the rows of r to emit.
func (s *Source) readRun(ctx context.Context, r *run, emit func(*pb.Row) error) error {
	cellRange := s.GetCellRange(r.firstCell, r.endCell)
	return s.ReadCells(ctx, r.firstCell, r.endCell, func(row *pb.Row) error {
		if r.keyRange.Contains(row.Key) {
			return emit(row)
		} else if !cellRange.Contains(row.Key) {
			return fmt.Errorf("key %.64q is out of order: expected a key from %.64q to %.64q", row.Key, cellRange.Start,
				cellRange.End)
		}
		return nil
	})
}
