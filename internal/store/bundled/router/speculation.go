package router

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/feed"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
)

// A fresh read of remote shards needs two round trips: the barrier names the snapshot, and the
// copies are then read at it. A speculative read overlaps them. It reads the copies at a recent
// batch while the barrier runs. If the write filters of the batches from there through the
// barrier's contain none of its keys, the values are also those of the barrier's snapshot.
// Otherwise the read is repeated at that snapshot. See journal/sharded-reads.md.

const (
	// maxFilterLag is the number of committed batches without a filter here at which speculation stops.
	maxFilterLag = 16
	// filterTimeout is the wait for the filters after which a read is repeated instead.
	filterTimeout = 10 * time.Millisecond
)

// Speculation is the results of some fresh requests at a snapshot that may not be fresh.
type Speculation struct {
	history  *feed.FilterHistory
	snapshot partition.Head
	// indexes has the position of each of requests in the call of Read.
	indexes  []int
	requests []*pb.ReadRequest
	results  []*pb.ReadResult
}

// ReadSpeculatively reads those of requests that are fresh and have only keys. It returns nil if
// there are none, or if the results are unlikely to be confirmed.
func (r *Router) ReadSpeculatively(ctx context.Context, requests []*pb.ReadRequest) *Speculation {
	table, data := r.table.Load(), r.config.Shards.GetStore()
	if table.isLocal || data == nil {
		return nil
	}
	latest, isUsable := data.GetFilters().GetLatest()
	if !isUsable || latest.Sequence+maxFilterLag <= r.config.Cluster.GetState().GetSequence() {
		return nil
	}
	s := &Speculation{history: data.GetFilters(), snapshot: latest}
	for index, request := range requests {
		if store.IsFresh(request) && len(request.Keys) > 0 && request.Scan == nil && len(request.OutcomeIds) == 0 {
			s.indexes, s.requests = append(s.indexes, index), append(s.requests, request)
		}
	}
	if len(s.requests) == 0 {
		return nil
	}
	s.results = make([]*pb.ReadResult, len(s.requests))
	r.readShards(ctx, table, s.requests, s.results, s.snapshot)
	return s
}

// Confirm sets the elements of results whose speculative values are those of fresh, which is the
// result of the barrier.
func (s *Speculation) Confirm(ctx context.Context, fresh partition.Head, results []*pb.ReadResult) {
	if fresh.Sequence < s.snapshot.Sequence {
		fresh = s.snapshot
	}
	// After a timeout, IsUnwritten finds a filter missing.
	_ = s.history.Published.WaitFor(ctx, fresh.Sequence, filterTimeout)
	for offset, result := range s.results {
		if result.Error == nil && s.history.IsUnwritten(s.requests[offset].Keys, s.snapshot.Sequence, fresh.Sequence) {
			result.Version, result.Sequence = fresh.Version, fresh.Sequence
			results[s.indexes[offset]] = result
		} else {
			repeatedReads.Inc()
		}
	}
	speculativeReads.Add(float64(len(s.results)))
}
