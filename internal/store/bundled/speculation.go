package bundled

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// A fresh read of remote shards needs two round trips: the barrier names the snapshot, and the
// copies are then read at it. A speculative read overlaps them. It reads the copies at a recent
// batch while the barrier runs. If the write filters of the batches from there through the
// barrier's contain none of its keys, the values are also those of the barrier's snapshot.
// Otherwise the read is repeated at that snapshot. See journal/sharded-reads.md.

const (
	// filterHistoryLength is the number of batches whose filters are kept.
	filterHistoryLength = 128
	// maxFilterLag is the number of committed batches without a filter here at which speculation stops.
	maxFilterLag = 16
	// filterTimeout is the wait for the filters after which a read is repeated instead.
	filterTimeout = 10 * time.Millisecond
)

// batchFilter describes the writes of one batch.
type batchFilter struct {
	head
	hasWrites bool
	keys      store.WriteFilter
}

// filterHistory has the filters of the latest committed batches. One goroutine adds to it. The
// zero value is ready to use.
type filterHistory struct {
	filters [filterHistoryLength]atomic.Pointer[batchFilter]
	// published follows the sequence of the last batch added.
	published waitList
	// isUnfiltered says that the last batch with writes had no filter, so the next may have none.
	isUnfiltered atomic.Bool
}

func (h *filterHistory) add(batch *pb.Batch) {
	filter := &batchFilter{
		head:      head{sequence: batch.Sequence, version: batch.LastVersion},
		hasWrites: batch.LastVersion >= batch.FirstVersion || batch.Restore != nil, keys: bytes.Clone(batch.WriteFilter),
	}
	if filter.hasWrites {
		h.isUnfiltered.Store(len(filter.keys) == 0)
	}
	h.filters[batch.Sequence%filterHistoryLength].Store(filter)
	h.published.advance(batch.Sequence)
}

// find returns nil if h does not have the batch with sequence.
func (h *filterHistory) find(sequence uint64) *batchFilter {
	if filter := h.filters[sequence%filterHistoryLength].Load(); filter != nil && filter.sequence == sequence {
		return filter
	}
	return nil
}

// isUnwritten reports whether it is certain that no batch in (after, through] writes any of keys.
func (h *filterHistory) isUnwritten(keys [][]byte, after, through uint64) bool {
	hashes := make([]uint64, 0, 32)
	for _, key := range keys {
		hashes = append(hashes, store.HashFilterKey(key))
	}
	for sequence := after + 1; sequence <= through; sequence++ {
		if filter := h.find(sequence); filter == nil || (filter.hasWrites && slices.ContainsFunc(hashes, filter.keys.MayContain)) {
			return false
		}
	}
	return true
}

// speculation is the results of some fresh requests at a snapshot that may not be fresh.
type speculation struct {
	history  *filterHistory
	snapshot head
	// indexes has the position of each of requests in the call of Read.
	indexes  []int
	requests []*pb.ReadRequest
	results  []*pb.ReadResult
}

// readSpeculatively reads those of requests that are fresh and have only keys. It returns nil if
// there are none, or if the results are unlikely to be confirmed.
func (b *Backend) readSpeculatively(ctx context.Context, requests []*pb.ReadRequest) *speculation {
	routing, data := b.routing.Load(), b.data.Load()
	if routing.isLocal || data == nil || data.filters.isUnfiltered.Load() {
		return nil
	}
	sequence := data.filters.published.value.Load()
	latest := data.filters.find(sequence)
	if latest == nil || sequence+maxFilterLag <= b.views.getState().GetSequence() {
		return nil
	}
	s := &speculation{history: &data.filters, snapshot: latest.head}
	for index, request := range requests {
		if store.IsFresh(request) && len(request.Keys) > 0 && request.Scan == nil && len(request.OutcomeIds) == 0 {
			s.indexes, s.requests = append(s.indexes, index), append(s.requests, request)
		}
	}
	if len(s.requests) == 0 {
		return nil
	}
	s.results = make([]*pb.ReadResult, len(s.requests))
	b.readShards(ctx, s.requests, s.results, s.snapshot)
	return s
}

// confirm sets the elements of results whose speculative values are those of fresh, which is the
// result of the barrier.
func (s *speculation) confirm(ctx context.Context, fresh head, results []*pb.ReadResult) {
	if fresh.sequence < s.snapshot.sequence {
		fresh = s.snapshot
	}
	// After a timeout, isUnwritten finds a filter missing.
	_ = s.history.published.waitFor(ctx, fresh.sequence, filterTimeout)
	for offset, result := range s.results {
		if result.Error == nil && s.history.isUnwritten(s.requests[offset].Keys, s.snapshot.sequence, fresh.sequence) {
			result.Version, result.Sequence = fresh.version, fresh.sequence
			results[s.indexes[offset]] = result
		} else {
			repeatedReads.Inc()
		}
	}
	speculativeReads.Add(float64(len(s.results)))
}
