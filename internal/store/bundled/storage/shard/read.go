package shard

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxPeerReads limits the frames of reads that this process serves for its peers at a time.
	maxPeerReads = 8192
	// maxConcurrentMisses limits the reads of one frame that wait for the disk at a time.
	maxConcurrentMisses = 16
	// maxImmediateKeys limits the reads that share a goroutine with other work.
	maxImmediateKeys = 256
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
		if err := d.awaitApplied(ctx, sequence, timeout); err != nil {
			return store.NewFailedResult(err)
		}
		batchWaitDuration.Observe(time.Since(start).Seconds())
	}
	before, loss := d.loadCopies()
	appliedSequence := d.applied.GetValue()
	if err := before.checkServes(request); err != nil {
		return store.NewFailedResult(err)
	}
	result := d.engine.Read(request)
	d.sampler.addReads(request, result)
	if isAffected(loss, request, result) {
		return store.NewFailedResult(errLost)
	}
	// Rows are deleted only after their extent has left the served ones.
	if after := d.copies.Load(); after != before && !after.canServe(request, request.Version) {
		return store.NewFailedResult(errNotHeld)
	}
	if appliedSequence < d.completeSequence.Load() &&
		(len(request.Keys) > 0 || len(request.OutcomeIds) > 0 || request.Scan != nil) {
		return store.NewFailedResult(ErrRestoring)
	}
	return result
}

// readPart is Read for a router. Without a MinSequence, request waits for no batch: if the engine has not passed its
// version, the result is of the last batch, and names that.
func (d *Store) readPart(ctx context.Context, request *pb.ReadRequest, timeout time.Duration) *pb.ReadResult {
	// The relay of a host has only the rights of a node.
	if err := store.ValidateRead(request); err != nil {
		return store.NewFailedResult(err)
	}
	if request.MinSequence == nil && request.Version != nil && request.SnapshotId == 0 &&
		!d.hasPassedVersion(*request.Version) {
		latest := &pb.ReadRequest{
			Keys: request.Keys, Scan: request.Scan, Summarize: request.Summarize, MaxBytes: request.MaxBytes,
			IsMemoryOnly: request.IsMemoryOnly, Timeout: request.Timeout, OmitsValues: request.OmitsValues,
		}
		if result := d.Read(ctx, latest, 0, 0); result.Version <= *request.Version {
			return result
		}
	}
	return d.Read(ctx, request, request.GetMinSequence(), timeout)
}

// hasPassedVersion reports whether the engine has every batch of the snapshot at version. Only the
// batches of a restore write rows without raising the version.
func (d *Store) hasPassedVersion(version uint64) bool {
	position := d.engine.GetApplied()
	return position.Version > version || (position.Version == version && position.RestoreTime == 0)
}

// ReadParts serves requests that each lie within one shard. Those that need the disk read it concurrently.
func (m *Manager) ReadParts(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	results, missIndexes := m.readMemory(ctx, requests)
	m.readMisses(ctx, requests, results, missIndexes)
	return results
}

// ReadImmediately is ReadParts on a goroutine that must not block. It returns nil unless requests are small reads of
// keys that need neither a further batch nor the disk.
func (m *Manager) ReadImmediately(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	data, keyCount := m.data.Load(), 0
	for _, request := range requests {
		keyCount += max(len(request.Keys), 1)
		if data == nil || keyCount > maxImmediateKeys || request.Scan != nil || !store.CanDeferMiss(request) ||
			request.GetMinSequence() > data.applied.GetValue() {
			return nil
		}
	}
	results := make([]*pb.ReadResult, len(requests))
	for index, request := range requests {
		results[index] = data.readPart(ctx, newMemoryRequest(request), 0)
		if store.IsCacheMiss(results[index]) && !request.IsMemoryOnly {
			return nil
		}
	}
	return results
}

// newMemoryRequest returns a copy of request, which a hedge may be sending at the same time, with IsMemoryOnly.
func newMemoryRequest(request *pb.ReadRequest) *pb.ReadRequest {
	return &pb.ReadRequest{
		Keys: request.Keys, Scan: request.Scan, Version: request.Version, MinSequence: request.MinSequence,
		MaxBytes: request.MaxBytes, IsMemoryOnly: true, OmitsValues: request.OmitsValues,
	}
}

// readMemory returns the results of requests, except for those at missIndexes, which have store.ErrCacheMiss.
func (m *Manager) readMemory(
	ctx context.Context, requests []*pb.ReadRequest,
) (results []*pb.ReadResult, missIndexes []int) {
	results = make([]*pb.ReadResult, len(requests))
	var limit resultLimit
	timeout := timing.AttemptTimeout
	for index, request := range requests {
		isDeferrable := len(requests) > 1 && !request.IsMemoryOnly && store.CanDeferMiss(request)
		if isDeferrable {
			request = newMemoryRequest(request)
		}
		results[index] = limit.checkResult(m.readPart(ctx, request, timeout))
		if store.IsCacheMiss(results[index]) {
			if isDeferrable {
				missIndexes = append(missIndexes, index)
			}
		} else if results[index].Error != nil {
			timeout = 0
		}
	}
	return results, missIndexes
}

// readMisses sets the results at missIndexes.
func (m *Manager) readMisses(ctx context.Context, requests []*pb.ReadRequest, results []*pb.ReadResult, indexes []int) {
	var limit resultLimit
	var group errgroup.Group
	group.SetLimit(maxConcurrentMisses)
	for _, index := range indexes {
		group.Go(func() error {
			results[index] = limit.checkResult(m.readPart(ctx, requests[index], 0))
			return nil
		})
	}
	_ = group.Wait()
}

func (m *Manager) readPart(ctx context.Context, request *pb.ReadRequest, timeout time.Duration) *pb.ReadResult {
	data := m.data.Load()
	if data == nil {
		return store.NewFailedResult(errNotHeld)
	}
	return data.readPart(ctx, request, timeout)
}

// resultLimit keeps the results of one frame within maxResultBytes.
type resultLimit struct{ byteCount atomic.Int64 }

func (l *resultLimit) checkResult(result *pb.ReadResult) *pb.ReadResult {
	if size := int64(result.SizeVT()); l.byteCount.Add(size) > maxResultBytes {
		l.byteCount.Add(-size)
		return store.NewFailedResult(errTooManyResults)
	}
	return result
}

func isLargeRead(request *pb.ReadRequest) bool { return request.MaxBytes > lane.MaxSmallBytes }

// ServeReads answers a peer's transport.TypeRead request, on another goroutine if that has to wait.
func (m *Manager) ServeReads(conn *wire.Conn, frame wire.Frame) error {
	var reads clusterpb.ShardReads
	if err := conn.Parse(frame, &reads); err != nil {
		return err
	}
	if results := m.ReadImmediately(conn.Context(), reads.Requests); results != nil {
		reply := wire.Frame{Type: wire.TypeReply, RequestID: frame.RequestID}
		conn.SendCompressed(reply, &clusterpb.ShardResults{Results: results})
		return nil
	}
	if m.peerReadCount.Add(1) > maxPeerReads {
		m.peerReadCount.Add(-1)
		return errTooManyReads
	}
	go func() {
		defer m.peerReadCount.Add(-1)
		send := conn.SendCompressed
		if slices.ContainsFunc(reads.Requests, isLargeRead) {
			send = conn.SendLarge
		}
		results, missIndexes := m.readMemory(conn.Context(), reads.Requests)
		replyID := frame.RequestID
		if len(missIndexes) > 0 && reads.MissReplyId != 0 {
			send(wire.Frame{Type: wire.TypeReply, RequestID: replyID}, &clusterpb.ShardResults{Results: results})
			m.readMisses(conn.Context(), reads.Requests, results, missIndexes)
			for position, index := range missIndexes {
				results[position] = results[index]
			}
			results, replyID = results[:len(missIndexes)], reads.MissReplyId
		} else {
			m.readMisses(conn.Context(), reads.Requests, results, missIndexes)
		}
		send(wire.Frame{Type: wire.TypeReply, RequestID: replyID}, &clusterpb.ShardResults{Results: results})
	}()
	return nil
}
