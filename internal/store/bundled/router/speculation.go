package router

import (
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/shard"
	"github.com/seqkv/seqkv/internal/txn"
)

// A fresh read of remote shards needs two round trips: the barrier names the snapshot, and the
// copies are then read at it, once they have applied it. A speculative read avoids the second trip and
// that wait. While the barrier runs, each copy reads the last batch that it has applied, and waits only
// for the last known batch whose write filter has one of its keys. If the filters of the further batches
// through the barrier's have none of the keys, the values are those of the barrier's snapshot.
// Otherwise the read is repeated at that snapshot. See journal/sharded-reads.md.

const (
	// maxFilterLag is the number of committed batches without a filter here at which speculation stops.
	maxFilterLag = 16
	// maxCopyLag is the number of batches by which a copy may be behind. Each costs a probe per key.
	maxCopyLag = 32
	// filterTimeout is the wait for the filters after which a read is repeated instead.
	filterTimeout = 10 * time.Millisecond
)

// Speculation is the results of some fresh requests, whose parts are of different snapshots.
type Speculation struct {
	data    *shard.Store
	history *partition.FilterHistory
	// snapshot is the batch at which the values of all parts are current.
	snapshot partition.Head
	// indexes has the position of each of reads in the call of Read.
	indexes []int
	reads   []*shardedRead
}

// ReadSpeculatively reads those of requests that are fresh and have only keys. It returns nil if
// there are none, or if the results are unlikely to be confirmed.
func (r *Router) ReadSpeculatively(ctx context.Context, requests []*pb.ReadRequest) *Speculation {
	table, data := r.table.Load(), r.config.Shards.GetStore()
	if table.isLocal || table.Topology == nil || data == nil {
		return nil
	}
	latest, isUsable := data.GetFilters().GetLatest()
	if !isUsable || latest.Sequence+maxFilterLag <= r.config.Cluster.GetState().GetSequence() {
		return nil
	}
	s := &Speculation{data: data, history: data.GetFilters(), snapshot: latest}
	var parts []*readPart
	for index, request := range requests {
		if store.IsFresh(request) && len(request.Keys) > 0 && request.Scan == nil && len(request.OutcomeIds) == 0 {
			read := newShardedRead(table, request, latest)
			s.indexes, s.reads, parts = append(s.indexes, index), append(s.reads, read), append(parts, read.parts...)
		}
	}
	if len(s.reads) == 0 {
		return nil
	}
	oldest := max(latest.Sequence, maxCopyLag) - maxCopyLag
	for _, part := range parts {
		lastWrite := s.history.FindLastWrite(part.request.Keys, oldest, latest.Sequence)
		part.request.Version, part.request.MinSequence, part.isSpeculative = nil, &lastWrite, true
	}
	r.executeParts(ctx, table, parts)
	return s
}

// predates reports whether each key of part has a value that was written at or before head. A result of a later batch
// then has the values of head too.
func (part *readPart) predates(head partition.Head) bool {
	values := txn.NewReader(part.result.Values)
	for range part.request.Keys {
		if version, _ := store.ReadValue(&values); version == 0 || version > head.Version {
			return false
		}
	}
	return true
}

// Confirm sets the elements of results whose speculative values are those of fresh, which is the
// result of the barrier, or of a later batch that a copy has applied.
func (s *Speculation) Confirm(ctx context.Context, fresh partition.Head, results []*pb.ReadResult) {
	if fresh.Excludes(s.snapshot.Sequence, s.snapshot.Version) {
		return
	}
	if fresh.Sequence < s.snapshot.Sequence {
		fresh = s.snapshot
	}
	for _, read := range s.reads {
		for _, part := range read.parts {
			if fresh.Excludes(part.result.Sequence, part.result.Version) {
				return
			}
			if part.result.Error == nil && part.result.Sequence > fresh.Sequence && !part.predates(fresh) {
				fresh = partition.Head{Sequence: part.result.Sequence, Version: part.result.Version}
			}
		}
	}
	// After a timeout, FindLastWrite finds a filter missing.
	_ = s.data.AwaitFilters(ctx, fresh.Sequence, filterTimeout)
	isStale := func(part *readPart) bool {
		current := max(part.result.Sequence, s.snapshot.Sequence)
		return s.history.FindLastWrite(part.request.Keys, current, fresh.Sequence) != current
	}
	for offset, read := range s.reads {
		read.mergeParts()
		if store.IsCacheMiss(read.result) {
			results[s.indexes[offset]] = read.result
		} else if read.result.Error == nil && !slices.ContainsFunc(read.parts, isStale) {
			read.result.Version, read.result.Sequence = fresh.Version, fresh.Sequence
			results[s.indexes[offset]] = read.result
		} else {
			repeatedReads.Inc()
		}
	}
	speculativeReads.Add(float64(len(s.reads)))
}
