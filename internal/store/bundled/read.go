package bundled

import (
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// readTimeout limits each wait of a read for a batch or for a peer.
	readTimeout = time.Second
	// localReadTimeout is the wait for local storage after which a read also tries other copies.
	localReadTimeout = 150 * time.Millisecond
	// maxPeerReads limits the frames of reads that this process serves for its peers at a time.
	maxPeerReads = 8192
	// maxResultBytes limits the results in one frame to a peer.
	maxResultBytes = wire.MaxFrameBytes - 1<<20
)

var (
	errNotHeld        = txn.ErrUnavailable.Withf("store has no complete copy of the shard at this snapshot")
	errRestoring      = txn.ErrUnavailable.Withf("the cluster is being restored from a backup")
	errTooManyResults = txn.ErrUnavailable.Withf("results exceed the limit of %d bytes per frame", maxResultBytes)
	errTooManyReads   = txn.ErrUnavailable.Withf("store is serving its limit of %d reads for peers", maxPeerReads)
)

// Read implements store.Log.
func (b *Backend) Read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	results := make([]*pb.ReadResult, len(requests))
	known := b.getKnownHeadFor(requests)
	needsBarrier := func(request *pb.ReadRequest) bool {
		return store.IsFresh(request) || (request.Version != nil && *request.Version > known.version)
	}
	snapshot, barrierErr := known, error(nil)
	if slices.ContainsFunc(requests, needsBarrier) {
		if snapshot, barrierErr = b.passBarrier(ctx, requests, results); barrierErr != nil || snapshot.sequence < known.sequence {
			snapshot = known
		}
	}
	routing, data := b.routing.Load(), b.data.Load()
	isComplete, isLocal := true, routing.isLocal && data != nil
	for index, request := range requests {
		switch {
		case results[index] != nil:
		case barrierErr != nil && needsBarrier(request):
			results[index] = store.NewFailedResult(barrierErr)
		case request.Version != nil && *request.Version > snapshot.version:
			results[index] = store.NewFailedResult(txn.ErrSnapshotUnknown.Withf("version %d is in the future, the last version is %d", *request.Version, snapshot.version))
		case isLocal:
			sequence := snapshot.sequence
			if request.MinSequence != nil {
				sequence = *request.MinSequence
			}
			if result := data.read(ctx, request, sequence, localReadTimeout); isDefinite(result) {
				results[index] = result
			} else {
				isComplete, isLocal = false, false
			}
		default:
			isComplete = false
		}
	}
	if !isComplete {
		b.readShards(ctx, requests, results, snapshot)
	}
	return results
}

// passBarrier is fetchHead. It also sets those of results that it can read in the meantime.
func (b *Backend) passBarrier(ctx context.Context, requests []*pb.ReadRequest, results []*pb.ReadResult) (head, error) {
	round, err := b.startBarrier()
	if err != nil {
		return head{}, err
	}
	speculation := b.readSpeculatively(ctx, requests)
	fresh, err := round.awaitHead(ctx)
	if err == nil && speculation != nil {
		speculation.confirm(ctx, fresh, results)
	}
	return fresh, err
}

// getKnownHeadFor is getKnownHead, but takes no lock if all requests are fresh.
func (b *Backend) getKnownHeadFor(requests []*pb.ReadRequest) head {
	for _, request := range requests {
		if !store.IsFresh(request) {
			return b.getKnownHead()
		}
	}
	return head{}
}

// isDefinite reports whether every copy would give result. A copy that has restarted lacks
// snapshots that the others still have.
func isDefinite(result *pb.ReadResult) bool {
	return result.Error == nil || result.Error.Code == uint32(txn.CodeInvalidArgument) || result.Error.Reason == txn.ErrSnapshotUnknown.Reason
}

// read serves request from the engine, once that has applied sequence.
func (d *dataStore) read(ctx context.Context, request *pb.ReadRequest, sequence uint64, timeout time.Duration) *pb.ReadResult {
	if d.applied.value.Load() < sequence && (request.Version == nil || !d.hasPassedVersion(*request.Version)) {
		start := time.Now()
		if err := d.applied.waitFor(ctx, sequence, timeout); err != nil {
			return store.NewFailedResult(err)
		}
		batchWaitDuration.Observe(time.Since(start).Seconds())
	}
	before, appliedSequence := d.holdings.Load(), d.applied.value.Load()
	if !before.canServe(request) {
		return store.NewFailedResult(errNotHeld)
	}
	result := d.engine.Read(request)
	// Rows are deleted only after their extent has left the holdings.
	if after := d.holdings.Load(); after != before && !after.canServe(request) {
		return store.NewFailedResult(errNotHeld)
	}
	if appliedSequence < d.completeSequence.Load() && (len(request.Keys) > 0 || len(request.OutcomeIds) > 0 || request.Scan != nil) {
		return store.NewFailedResult(errRestoring)
	}
	return result
}

// hasPassedVersion reports whether the engine has every batch of the snapshot at version. Only the
// batches of a restore write rows without raising the version.
func (d *dataStore) hasPassedVersion(version uint64) bool {
	position := d.engine.GetApplied()
	return position.Version > version || (position.Version == version && position.RestoreTime == 0)
}

// canServe reports whether h has all that request reads, at the snapshot that it names.
func (h *holdings) canServe(request *pb.ReadRequest) bool {
	if h.servesEverything {
		return request.Version == nil || *request.Version >= h.fromVersion
	}
	isReadable := func(extent *clusterpb.Extent) bool {
		return extent != nil && (request.Version == nil || *request.Version >= extent.FromVersion)
	}
	for _, key := range request.Keys {
		if !isReadable(h.served.findKey(key)) {
			return false
		}
	}
	for _, id := range request.OutcomeIds {
		if !h.served.containsID(id) {
			return false
		}
	}
	if scan := request.Scan; scan != nil {
		extent := h.served.findKey(scan.Start)
		return isReadable(extent) && containsRange(getRange(extent), txn.Range{Start: scan.Start, End: scan.End})
	}
	return true
}

// readParts serves requests that each lie within one shard and carry a MinSequence.
func (b *Backend) readParts(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	results := make([]*pb.ReadResult, len(requests))
	data, byteCount, timeout := b.data.Load(), 0, readTimeout
	for index, request := range requests {
		if data == nil {
			results[index] = store.NewFailedResult(errNotHeld)
			continue
		}
		results[index] = data.read(ctx, request, request.GetMinSequence(), timeout)
		if results[index].Error != nil {
			timeout = 0
		}
		if size := results[index].SizeVT(); byteCount+size > maxResultBytes {
			results[index] = store.NewFailedResult(errTooManyResults)
		} else {
			byteCount += size
		}
	}
	return results
}

func (b *Backend) serveReads(conn *wire.Conn, frame wire.Frame) error {
	var reads clusterpb.ShardReads
	if err := conn.Parse(frame, &reads); err != nil {
		return err
	}
	if b.peerReadCount.Add(1) > maxPeerReads {
		b.peerReadCount.Add(-1)
		return errTooManyReads
	}
	go func() {
		defer b.peerReadCount.Add(-1)
		conn.Reply(frame, &clusterpb.ShardResults{Results: b.readParts(conn.Context(), reads.Requests)}, nil)
	}()
	return nil
}
