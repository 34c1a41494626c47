package partition

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
)

const (
	// filterHistoryLength is the number of batches whose filters are kept.
	filterHistoryLength = 128
	// maxListedFilterBytes limits the filters in the answer to a barrier, all of which the leader sends. Beyond it, the
	// stores get them from the other replicas too, with the batches.
	maxListedFilterBytes = 4 << 10
)

// batchFilter describes the writes of one batch.
type batchFilter struct {
	Head
	hasWrites bool
	keys      store.WriteFilter
}

// FilterHistory has the filters of the latest committed batches. The zero value is ready to use.
type FilterHistory struct {
	// mutex orders the writers.
	mutex   sync.Mutex
	filters [filterHistoryLength]atomic.Pointer[batchFilter]
	// Published follows the sequence of the last batch added.
	Published waitlist.List
	// isUnfiltered says that the last batch with writes had no filter, so the next may have none.
	isUnfiltered atomic.Bool
}

// Add records the filter of batch, unless h has reached it.
func (h *FilterHistory) Add(batch *pb.Batch) {
	if batch.Sequence <= h.Published.GetValue() {
		return
	}
	h.addFilter(&batchFilter{
		Head:      Head{Sequence: batch.Sequence, Version: batch.LastVersion},
		hasWrites: batch.LastVersion >= batch.FirstVersion || batch.Restore != nil,
		keys:      bytes.Clone(batch.WriteFilter),
	})
}

// AddListed is Add for a result of List.
func (h *FilterHistory) AddListed(filters []*clusterpb.BatchFilter) {
	for _, filter := range filters {
		h.addFilter(&batchFilter{
			Head: Head{Sequence: filter.Sequence, Version: filter.Version}, hasWrites: filter.HasWrites, keys: filter.Keys,
		})
	}
}

// List returns the filters of the batches in (after, through]. It returns nil if h lacks one or they are too large.
func (h *FilterHistory) List(after, through uint64) (filters []*clusterpb.BatchFilter) {
	for sequence, byteCount := after, 0; sequence < through; sequence++ {
		filter := h.find(sequence + 1)
		if filter == nil {
			return nil
		}
		if byteCount += len(filter.keys); byteCount > maxListedFilterBytes {
			return nil
		}
		filters = append(filters, &clusterpb.BatchFilter{
			Sequence: filter.Sequence, Version: filter.Version, HasWrites: filter.hasWrites, Keys: filter.keys,
		})
	}
	return filters
}

func (h *FilterHistory) addFilter(filter *batchFilter) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if filter.Sequence <= h.Published.GetValue() {
		return
	}
	if filter.hasWrites {
		h.isUnfiltered.Store(len(filter.keys) == 0)
	}
	h.filters[filter.Sequence%filterHistoryLength].Store(filter)
	h.Published.Advance(filter.Sequence)
}

// discardAfter forgets the batches after sequence, so that Add accepts those of a new history.
func (h *FilterHistory) discardAfter(sequence uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range h.filters {
		if filter := h.filters[index].Load(); filter != nil && filter.Sequence > sequence {
			h.filters[index].Store(nil)
		}
	}
	h.Published.Advance(min(h.Published.GetValue(), sequence))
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
func (h *FilterHistory) GetLatest() (latest Head, isUsable bool) {
	filter := h.find(h.Published.GetValue())
	if filter == nil || h.isUnfiltered.Load() {
		return Head{}, false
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
