package router

import (
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// localReadTimeout is the wait for local storage after which a read also tries other copies.
	localReadTimeout = 150 * time.Millisecond
)

// Read implements store.Log.
func (r *Router) Read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	defer r.latency.addSince(time.Now())
	results := make([]*pb.ReadResult, len(requests))
	r.readLongSnapshots(ctx, requests, results)
	known := r.getKnownHeadFor(requests)
	needsBarrier := func(request *pb.ReadRequest) bool {
		return store.IsFresh(request) || (request.Version != nil && *request.Version > known.Version)
	}
	snapshot, barrierErr := known, error(nil)
	if slices.ContainsFunc(requests, needsBarrier) {
		if snapshot, barrierErr = r.passBarrier(
			ctx,
			requests,
			results,
		); barrierErr != nil ||
			(snapshot.Sequence < known.Sequence && !snapshot.Excludes(known.Sequence, known.Version)) {
			snapshot = known
		}
	}
	table, data := r.table.Load(), r.config.Shards.GetStore()
	isComplete, isLocal := true, table.isLocal && data != nil
	for index, request := range requests {
		switch {
		case results[index] != nil:
		case barrierErr != nil && needsBarrier(request):
			results[index] = store.NewFailedResult(barrierErr)
		case request.Version != nil && *request.Version > snapshot.Version:
			results[index] = store.NewFailedResult(
				txn.ErrSnapshotUnknown.Withf(
					"version %d is in the future, the last version is %d",
					*request.Version,
					snapshot.Version,
				),
			)
		case isLocal:
			sequence := snapshot.Sequence
			if request.MinSequence != nil {
				sequence = *request.MinSequence
			}
			if result := data.Read(ctx, request, sequence, localReadTimeout); isDefinite(result) &&
				!snapshot.Excludes(result.Sequence, result.Version) {
				results[index] = result
			} else {
				isComplete, isLocal = false, false
			}
		default:
			isComplete = false
		}
	}
	if !isComplete {
		r.readShards(ctx, r.table.Load(), requests, results, snapshot)
	}
	return results
}

// passBarrier waits for a fresh head. It also sets those of results that it can read in the meantime.
func (r *Router) passBarrier(
	ctx context.Context,
	requests []*pb.ReadRequest,
	results []*pb.ReadResult,
) (partition.Head, error) {
	round, err := r.config.Barrier.Start()
	if err != nil {
		return partition.Head{}, err
	}
	speculation := r.ReadSpeculatively(ctx, requests)
	fresh, err := round.AwaitHead(ctx)
	if err == nil && speculation != nil {
		speculation.Confirm(ctx, fresh, results)
	}
	return fresh, err
}

// getKnownHeadFor is getKnownHead, but takes no lock if all requests are fresh.
func (r *Router) getKnownHeadFor(requests []*pb.ReadRequest) partition.Head {
	for _, request := range requests {
		if !store.IsFresh(request) {
			return r.getKnownHead()
		}
	}
	return partition.Head{}
}

// isDefinite reports whether every copy would give result. A copy that has restarted lacks
// snapshots that the others still have.
func isDefinite(result *pb.ReadResult) bool {
	return result.Error == nil || result.Error.Code == uint32(txn.CodeInvalidArgument) ||
		result.Error.Reason == txn.ErrSnapshotUnknown.Reason || store.IsCacheMiss(result) ||
		result.Error.Reason == store.ErrReadExpired.Reason
}
