package shard

import (
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxPeerReads limits the frames of reads that this process serves for its peers at a time.
	maxPeerReads = 8192
	// maxResultBytes limits the results in one frame to a peer.
	maxResultBytes = wire.MaxFrameBytes - 1<<20
)

var (
	errNotHeld = txn.ErrUnavailable.Withf("store has no complete copy of the shard at this snapshot")
	// ErrRestoring refuses a read of a snapshot that has only a part of a restore.
	ErrRestoring      = txn.ErrUnavailable.Withf("the cluster is being restored from a backup")
	errTooManyResults = txn.ErrUnavailable.Withf("results exceed the limit of %d bytes per frame", maxResultBytes)
	errTooManyReads   = txn.ErrUnavailable.Withf("store is serving its limit of %d reads for peers", maxPeerReads)
)

// Read serves request from the engine, once that has applied sequence.
func (d *Store) Read(
	ctx context.Context,
	request *pb.ReadRequest,
	sequence uint64,
	timeout time.Duration,
) *pb.ReadResult {
	if request.SnapshotId != 0 {
		return d.readPin(ctx, request)
	}
	if d.applied.GetValue() < sequence && (request.Version == nil || !d.hasPassedVersion(*request.Version)) {
		start := time.Now()
		if err := d.applied.WaitFor(ctx, sequence, timeout); err != nil {
			return store.NewFailedResult(err)
		}
		batchWaitDuration.Observe(time.Since(start).Seconds())
	}
	before, loss := d.loadCopies()
	appliedSequence := d.applied.GetValue()
	if !before.canServe(request) {
		return store.NewFailedResult(errNotHeld)
	}
	result := d.engine.Read(request)
	d.sampler.addReads(request, result)
	if isAffected(loss, request, result) {
		return store.NewFailedResult(errLost)
	}
	// Rows are deleted only after their extent has left the served ones.
	if after := d.copies.Load(); after != before && !after.canServe(request) {
		return store.NewFailedResult(errNotHeld)
	}
	if appliedSequence < d.completeSequence.Load() &&
		(len(request.Keys) > 0 || len(request.OutcomeIds) > 0 || request.Scan != nil) {
		return store.NewFailedResult(ErrRestoring)
	}
	return result
}

// hasPassedVersion reports whether the engine has every batch of the snapshot at version. Only the
// batches of a restore write rows without raising the version.
func (d *Store) hasPassedVersion(version uint64) bool {
	position := d.engine.GetApplied()
	return position.Version > version || (position.Version == version && position.RestoreTime == 0)
}

// ReadParts serves requests that each lie within one shard and carry a MinSequence.
func (m *Manager) ReadParts(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	results := make([]*pb.ReadResult, len(requests))
	data, byteCount, timeout := m.data.Load(), 0, transport.ReadTimeout
	for index, request := range requests {
		if data == nil {
			results[index] = store.NewFailedResult(errNotHeld)
			continue
		}
		results[index] = data.Read(ctx, request, request.GetMinSequence(), timeout)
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

func isLargeRead(request *pb.ReadRequest) bool { return request.MaxBytes > lane.MaxSmallBytes }

// ServeReads answers a peer's transport.TypeRead request on another goroutine.
func (m *Manager) ServeReads(conn *wire.Conn, frame wire.Frame) error {
	var reads clusterpb.ShardReads
	if err := conn.Parse(frame, &reads); err != nil {
		return err
	}
	if m.peerReadCount.Add(1) > maxPeerReads {
		m.peerReadCount.Add(-1)
		return errTooManyReads
	}
	go func() {
		defer m.peerReadCount.Add(-1)
		results := &clusterpb.ShardResults{Results: m.ReadParts(conn.Context(), reads.Requests)}
		send := conn.SendCompressed
		if slices.ContainsFunc(reads.Requests, isLargeRead) {
			send = conn.SendLarge
		}
		send(wire.Frame{Type: wire.TypeReply, RequestID: frame.RequestID}, results)
	}()
	return nil
}
