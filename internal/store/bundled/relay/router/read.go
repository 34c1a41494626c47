package router

import (
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// localReadTimeout is the wait for local storage after which a read also tries other copies.
	localReadTimeout = 150 * time.Millisecond
)

// Read implements store.Log. It takes one round trip, because it asks the log and the copies at once:
//
//  1. planEarlyReads splits the requests by shard, and describes them to the log.
//  2. askLogAndCopies gets the snapshot and its recent writes, and the rows as far as each copy has applied them.
//  3. shardedRead.applyWrites lays the writes over the rows.
//  4. finishReads reads what remains at the snapshot, for which a copy may have to wait.
//
// A process with all shards and a replica of the log reads its own storage at the snapshot instead.
func (r *Router) Read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	defer r.latency.addSince(time.Now())
	results := make([]*pb.ReadResult, len(requests))
	r.readLongSnapshots(ctx, requests, results)
	known, table, data := r.getKnownHeadFor(requests), r.table.Load(), r.config.Shards.GetStore()
	isLocal := table.isLocal && !table.isPaced && data != nil
	needsBarrier := func(request *pb.ReadRequest) bool {
		return store.IsFresh(request) || request.GetVersion() > known.Version ||
			(!isLocal && request.GetMinSequence() > known.Sequence)
	}
	var early earlyReads
	if !isLocal && table.Topology != nil {
		early = r.planEarlyReads(table, requests, results, known, needsBarrier)
	}
	snapshot, barrierErr := r.askLogAndCopies(ctx, table, &early, known, slices.ContainsFunc(requests, needsBarrier))
	if barrierErr != nil || (snapshot.Sequence <= known.Sequence && !snapshot.Excludes(known.Sequence, known.Version)) {
		snapshot = known
	}
	var reads []*shardedRead
	var parts []*readPart
	for index, request := range requests {
		switch read := early.getRead(index); {
		case results[index] != nil:
		case barrierErr != nil && needsBarrier(request):
			results[index] = store.NewFailedResult(barrierErr)
		case request.GetVersion() > snapshot.Version:
			results[index] = store.NewFailedResult(txn.ErrSnapshotUnknown.Withf(
				"version %d is in the future, the last version is %d", request.GetVersion(), snapshot.Version))
		case read != nil && request.GetMinSequence() <= snapshot.Sequence:
			parts = append(parts, read.applyWrites(snapshot, early.log)...)
			results[index], reads = read.result, append(reads, read)
		case isLocal:
			sequence := snapshot.Sequence
			if request.MinSequence != nil {
				sequence = *request.MinSequence
			}
			result := data.Read(ctx, request, sequence, localReadTimeout)
			if isLocal = isDefinite(result) && !snapshot.Excludes(result.Sequence, result.Version); isLocal {
				results[index] = result
			}
		}
	}
	r.finishReads(ctx, table, reads, parts)
	if slices.Contains(results, nil) {
		r.readShards(ctx, r.table.Load(), requests, results, snapshot)
	}
	return results
}

// askLogAndCopies reads the parts of early, and sets early.log. With isFresh it returns a fresh head or an error.
func (r *Router) askLogAndCopies(
	ctx context.Context, table *routingTable, early *earlyReads, known partition.Head, isFresh bool,
) (partition.Head, error) {
	// Local copies answer at once, and often have a known snapshot already.
	readsCopiesFirst := !isFresh && (len(early.queries) == 0 || table.isLocal)
	if readsCopiesFirst {
		if r.executeParts(ctx, table, early.parts); !slices.ContainsFunc(early.parts, (*readPart).isBehind) {
			return partition.Head{}, nil
		}
	}
	round, answerIndex, err := r.config.Barrier.Start(barrier.Request{
		IsFresh: isFresh, MinSequence: known.Sequence, Queries: early.queries,
	})
	var roundDone <-chan struct{}
	if isFresh && err == nil {
		roundDone = round.Done()
	}
	// Even without a quorum, a copy can answer for a snapshot that it has applied.
	if !readsCopiesFirst {
		r.executePartsBeside(ctx, table, early.parts, roundDone)
	}
	if err != nil || (!isFresh && !slices.ContainsFunc(early.parts, (*readPart).isBehind)) {
		return partition.Head{}, err
	}
	if !isFresh {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, logGraceTimeout)
		defer cancel()
	}
	early.log.answerIndex = answerIndex
	if early.log.Result, err = round.Await(ctx); err == nil {
		r.observeHead(early.log.Head)
	}
	return early.log.Head, err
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
