package feed

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
)

// filterHistoryLength is the number of batches whose filters are kept.
const filterHistoryLength = 128

// batchFilter describes the writes of one batch.
type batchFilter struct {
	partition.Head
	hasWrites bool
	keys      store.WriteFilter
}

// FilterHistory has the filters of the latest committed batches. One goroutine adds to it. The
// zero value is ready to use.
type FilterHistory struct {
	filters [filterHistoryLength]atomic.Pointer[batchFilter]
	// Published follows the sequence of the last batch added.
	Published waitlist.List
	// isUnfiltered says that the last batch with writes had no filter, so the next may have none.
	isUnfiltered atomic.Bool
}

// Add records the filter of batch, which follows the last one added.
func (h *FilterHistory) Add(batch *pb.Batch) {
	filter := &batchFilter{
		Head:      partition.Head{Sequence: batch.Sequence, Version: batch.LastVersion},
		hasWrites: batch.LastVersion >= batch.FirstVersion || batch.Restore != nil,
		keys:      bytes.Clone(batch.WriteFilter),
	}
	if filter.hasWrites {
		h.isUnfiltered.Store(len(filter.keys) == 0)
	}
	h.filters[batch.Sequence%filterHistoryLength].Store(filter)
	h.Published.Advance(batch.Sequence)
}

// find returns nil if h does not have the batch with sequence.
func (h *FilterHistory) find(sequence uint64) *batchFilter {
	if filter := h.filters[sequence%filterHistoryLength].Load(); filter != nil && filter.Sequence == sequence {
		return filter
	}
	return nil
}

// GetLatest returns the last batch added. isUsable is false if there is none, or if the next batches
// are likely to have no filter.
func (h *FilterHistory) GetLatest() (latest partition.Head, isUsable bool) {
	filter := h.find(h.Published.GetValue())
	if filter == nil || h.isUnfiltered.Load() {
		return partition.Head{}, false
	}
	return filter.Head, true
}

// FindLastWrite returns the last batch in (after, through] that may write any of keys, or else after.
func (h *FilterHistory) FindLastWrite(keys [][]byte, after, through uint64) uint64 {
	hashes := make([]uint64, 0, 32)
	for _, key := range keys {
		hashes = append(hashes, store.HashFilterKey(key))
	}
	for sequence := through; sequence > after; sequence-- {
		filter := h.find(sequence)
		if filter == nil || (filter.hasWrites && slices.ContainsFunc(hashes, filter.keys.MayContain)) {
			return sequence
		}
	}
	return after
}
