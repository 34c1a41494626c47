package clustercopy

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// ReadRange passes the rows of keyRange to emit, in key order.
func (s *Snapshot) ReadRange(ctx context.Context, keyRange txn.Range, emit func(*pb.Row) error) error {
	return s.ReadRowPages(ctx, keyRange, func(page *Page) error {
		dump, err := decodePage(page)
		for index := 0; err == nil && index < len(dump.Rows); index++ {
			err = emit(dump.Rows[index])
		}
		return err
	})
}

// SelectSource returns the rows from start on, up to the cell with which they have maxBytes, for a bulk load into another
// cluster. maxBytes is positive. The sizes are estimates, and End is empty if no row follows.
func (s *Snapshot) SelectSource(start []byte, maxBytes int64) (source *bulkload.Source, byteCount int64) {
	first := sort.Search(len(s.cells), func(index int) bool { return bytes.Compare(s.cells[index].Start, start) > 0 }) - 1
	end := first
	for ; end < len(s.cells) && byteCount < maxBytes; end++ {
		byteCount += s.cells[end].ByteCount
	}
	cells := slices.Clone(s.cells[first:end])
	cells[0].Start = start
	return s.NewSource(cells, s.getCellRange(first, end).End), byteCount
}

// NewSource returns the rows of cells, the last of which ends at end.
func (s *Snapshot) NewSource(cells []bulkload.Cell, end []byte) *bulkload.Source {
	source := &bulkload.Source{Cells: cells, End: end}
	source.ReadCells = func(ctx context.Context, firstCell, endCell int, emit func(*pb.Row) error) error {
		return s.ReadRange(ctx, source.GetCellRange(firstCell, endCell), emit)
	}
	return source
}

// Share returns what another process needs to read the rows of keyRange while s is open.
func (s *Snapshot) Share(keyRange txn.Range) *clusterpb.SharedSnapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared := &clusterpb.SharedSnapshot{ClusterId: s.clusterID, Id: s.id, Version: s.Version}
	for _, h := range s.holders {
		if rows := h.rows.Intersect(txn.RangeSet{keyRange}); len(rows) > 0 {
			shared.Holders = append(shared.Holders,
				&clusterpb.SharedSnapshot_Holder{Name: h.name, Address: h.address, Rows: topology.EncodeRanges(rows)})
		}
	}
	return shared
}

// JoinSnapshot is the inverse of Share. endpoint must have the cluster ID of shared. The result serves only ReadRange and
// NewSource, until leave is called.
func JoinSnapshot(endpoint *wire.Endpoint, shared *clusterpb.SharedSnapshot) (s *Snapshot, leave func()) {
	s = &Snapshot{id: shared.GetId(), Version: shared.GetVersion()}
	// The order decides between equally busy stores.
	for _, index := range rand.Perm(len(shared.GetHolders())) {
		h := shared.Holders[index]
		s.holders = append(s.holders, &holder{endpoint: endpoint, name: h.Name, address: h.Address, rows: topology.DecodeRanges(h.Rows)})
	}
	return s, s.closeConnections
}

func (s *Snapshot) closeConnections() {
	for _, h := range s.holders {
		h.closeConnections()
	}
}
