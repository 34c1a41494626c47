package router

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/shard"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// A long snapshot is pinned in the memory of every process that has a copy of a shard. No process
// coordinates it, so it lasts while each shard has one pin left. See journal/long-snapshots.md.

const (
	// minPinnedCopies of each shard must pin a new snapshot, unless fewer are live.
	minPinnedCopies = 2
	// maxTriedCopies is the capacity of readPart.triedCopies.
	maxTriedCopies = 64
)

// renewalTimes has the time at which this process last renewed each snapshot that it has read recently.
type renewalTimes struct {
	mutex sync.Mutex
	byID  map[uint64]time.Time
}

// claimRenewal reports whether the snapshot with id is due for a renewal, and records that renewal.
func (t *renewalTimes) claimRenewal(id uint64, interval time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byID, func(_ uint64, renewal time.Time) bool { return time.Since(renewal) >= interval })
	if _, isRecent := t.byID[id]; isRecent {
		return false
	}
	if t.byID == nil {
		t.byID = map[uint64]time.Time{}
	}
	t.byID[id] = time.Now()
	return true
}

// ManageSnapshot implements store.Backend.
func (r *Router) ManageSnapshot(ctx context.Context, request *pb.SnapshotRequest) (*pb.SnapshotResult, error) {
	switch request.Kind {
	case pb.SnapshotRequest_KIND_CREATE:
		return r.createSnapshot(ctx)
	case pb.SnapshotRequest_KIND_RELEASE:
		// A process that misses the release drops its pin after the idle timeout.
		_, _ = r.broadcastSnapshotRequest(ctx, request)
		return &pb.SnapshotResult{}, nil
	default:
		return nil, txn.ErrInvalidArgument.Withf("snapshot request has kind %d", request.Kind)
	}
}

func (r *Router) createSnapshot(ctx context.Context) (*pb.SnapshotResult, error) {
	head, err := barrier.FetchHead(ctx, r.config.Barrier)
	table := r.table.Load()
	if err != nil {
		return nil, err
	} else if table.Topology == nil {
		return nil, membership.ErrNotInitialized
	}
	id := 1 + rand.Uint64N(math.MaxUint64)
	pins, err := r.broadcastSnapshotRequest(ctx,
		&pb.SnapshotRequest{Kind: pb.SnapshotRequest_KIND_CREATE, Id: id, Sequence: head.Sequence})
	for _, assignment := range table.Topology.Shards {
		pinCount := 0
		for _, extents := range pins {
			if topology.FindExtent(extents, assignment.Extent) != nil {
				pinCount++
			}
		}
		liveCount := len(table.FindCopies(assignment.Placement.Members, assignment.Extent))
		if pinCount >= max(1, min(minPinnedCopies, liveCount)) {
			continue
		}
		_, _ = r.broadcastSnapshotRequest(context.WithoutCancel(ctx),
			&pb.SnapshotRequest{Kind: pb.SnapshotRequest_KIND_RELEASE, Id: id})
		if isBudgetError(err) {
			return nil, err
		}
		return nil, txn.ErrUnavailable.Withf("%d of %d live copies of a shard pinned batch %d: %v",
			pinCount, liveCount, head.Sequence, err)
	}
	return &pb.SnapshotResult{Id: id, Version: head.Version}, nil
}

func isBudgetError(err error) bool {
	return errors.Is(err, txn.ErrOverloaded) || errors.Is(err, txn.ErrDiskFull)
}

// broadcastSnapshotRequest sends request to each live process. It returns the pinned extents of those
// that succeeded, and the most definite error of the others.
func (r *Router) broadcastSnapshotRequest(
	ctx context.Context, request *pb.SnapshotRequest,
) (pins [][]*clusterpb.Extent, failure error) {
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	for _, report := range r.table.Load().Reports {
		tasks.Go(func() {
			extents, err := r.config.Exports.SendSnapshotRequest(ctx, report.Address, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				pins = append(pins, extents)
			} else if !isBudgetError(failure) {
				failure = err
			}
		})
	}
	tasks.Wait()
	return pins, failure
}

// readLongSnapshots sets the elements of results whose requests name a long snapshot.
func (r *Router) readLongSnapshots(ctx context.Context, requests []*pb.ReadRequest, results []*pb.ReadResult) {
	for index, request := range requests {
		if request.SnapshotId == 0 || results[index] != nil {
			continue
		}
		table := r.table.Load().includeFormerCopies()
		renewal := &pb.SnapshotRequest{Kind: pb.SnapshotRequest_KIND_RENEW, Id: request.SnapshotId}
		r.readShards(ctx, table, requests[index:index+1], results[index:index+1], partition.Head{})
		if isExpired(results[index]) || results[index].Error.GetReason() == txn.ErrUnavailable.Reason {
			// After a merge, no pin may have all of a shard.
			pins, _ := r.broadcastSnapshotRequest(ctx, renewal)
			if divided := table.divideShards(slices.Concat(pins...)); len(divided.shards) > len(table.shards) {
				results[index] = nil
				r.readShards(ctx, divided, requests[index:index+1], results[index:index+1], partition.Head{})
			}
		}
		if results[index].Error == nil && r.renewals.claimRenewal(request.SnapshotId, shard.SnapshotRenewalInterval) {
			go func() { _, _ = r.broadcastSnapshotRequest(context.WithoutCancel(ctx), renewal) }()
		}
	}
}

// includeFormerCopies returns a table that tries the other live processes after the copies of a
// shard, because a pin stays where it is when its shard moves.
func (r *routingTable) includeFormerCopies() *routingTable {
	extended := *r
	extended.copies = make([][]*membership.Peer, len(r.copies))
	names := slices.Sorted(maps.Keys(r.Reports))
	for index, copies := range r.copies {
		copies = slices.Clone(copies)
		for _, name := range names {
			if len(copies) < maxTriedCopies && !slices.Contains(copies, r.Peers[name]) {
				copies = append(copies, r.Peers[name])
			}
		}
		extended.copies[index] = copies
	}
	return &extended
}

// divideShards returns a table whose shards also end at the bounds of pinned. The last part of a shard has its slots.
func (r *routingTable) divideShards(pinned []*clusterpb.Extent) *routingTable {
	if r.Topology == nil {
		return r
	}
	var bounds [][]byte
	for _, extent := range pinned {
		bounds = append(bounds, extent.Start, extent.End)
	}
	slices.SortFunc(bounds, bytes.Compare)
	divided, view := *r, *r.View
	view.Topology = r.Topology.CloneVT()
	divided.View, view.Topology.Shards, divided.shards, divided.copies, divided.isBehind = &view, nil, nil, nil, nil
	for index, assignment := range r.Topology.Shards {
		addPart := func(part *clusterpb.Extent) {
			view.Topology.Shards = append(view.Topology.Shards, &clusterpb.Shard{Extent: part, Placement: assignment.Placement})
			divided.shards, divided.copies = append(divided.shards, part), append(divided.copies, r.copies[index])
		}
		rest := assignment.Extent.CloneVT()
		for _, bound := range bounds {
			if !bytes.Equal(bound, rest.Start) && topology.GetRange(rest).Contains(bound) {
				addPart(&clusterpb.Extent{Start: rest.Start, End: bound, SlotStart: rest.SlotStart, SlotEnd: rest.SlotStart})
				rest.Start = bound
			}
		}
		addPart(rest)
	}
	divided.shardIndex = topology.NewShardIndex(divided.shards)
	return &divided
}
