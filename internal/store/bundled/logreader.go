package bundled

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// streamTimeout is the silence after which a reader moves to another replica. It spans two heartbeats.
	streamTimeout = 250 * time.Millisecond
	// entryTimeout, plus entryTimeoutRoundTrips round trips, replaces streamTimeout for storage,
	// which asks only for entries that are known to exist.
	entryTimeout           = 30 * time.Millisecond
	entryTimeoutRoundTrips = 15
	// maxTimeoutDoublings limits the growth of either timeout while no replica meets it.
	maxTimeoutDoublings = 4
	streamRetryDelay    = 5 * time.Millisecond
)

// logReader reads the entries or the batches of one partition from the local replica if that is
// usable, and otherwise from a peer. It has no goroutine: the socket buffers what is not yet read.
type logReader struct {
	backend *Backend
	// request.Start is the next position.
	request   *clusterpb.StreamRequest
	transform transformFunc
	// early is nil unless the reader may return entries before they are durable.
	early *earlyDrain

	// stream is nil unless it is open to source.
	stream *peerStream
	source *peer
	// failureCount counts all failed attempts, and recentFailureCount those since the last chunk.
	failureCount, recentFailureCount int
	// truncatedAt names the replicas that no longer have the next position.
	truncatedAt []string
}

func (b *Backend) newLogReader(request *clusterpb.StreamRequest) *logReader {
	reader := &logReader{backend: b, request: request}
	// Filtering only saves network bytes, so local entries are passed whole.
	if request.Kind != clusterpb.StreamRequest_KIND_ENTRIES {
		reader.transform = newTransform(request)
	}
	return reader
}

// readChunk returns at least one element. It retries until ctx ends, and returns txn.ErrTruncated
// if no reachable replica has the next position.
func (r *logReader) readChunk(ctx context.Context) (*pb.Chunk, error) {
	for ctx.Err() == nil && r.backend.ctx.Err() == nil {
		var chunk *pb.Chunk
		var err error
		sourceName := r.backend.name
		switch local := r.selectSource(); {
		case local != nil:
			r.close()
			if r.early != nil {
				chunk, err = r.early.awaitChunk(ctx, local, r.request.Start)
			} else {
				chunk, err = local.awaitChunk(ctx, r.request.Kind, r.request.Start)
			}
			if err == nil {
				err = transformChunk(chunk, r.transform)
			}
		case r.source != nil:
			sourceName = r.source.getName()
			chunk, err = r.receiveChunk(ctx)
		case len(r.truncatedAt) > 0:
			return nil, txn.ErrTruncated.Withf("position %d of partition %d was truncated by %q", r.request.Start, r.request.Partition, r.truncatedAt)
		default:
			wakeup.Sleep(ctx, streamRetryDelay)
		}
		switch {
		case err == nil && len(chunk.GetEntries()) > 0:
			r.request.Start += uint64(len(chunk.Entries))
			r.truncatedAt, r.recentFailureCount = nil, 0
			return chunk, nil
		case errors.Is(err, txn.ErrMalformed):
			return nil, err
		case errors.Is(err, txn.ErrTruncated):
			r.truncatedAt = append(r.truncatedAt, sourceName)
			r.close()
		case err != nil:
			r.close()
			if r.failureCount, r.recentFailureCount = r.failureCount+1, r.recentFailureCount+1; r.recentFailureCount > 1 {
				wakeup.Sleep(ctx, streamRetryDelay)
			}
		}
	}
	if ctx.Err() != nil {
		return nil, txn.AsError(ctx.Err())
	}
	return nil, errClosed
}

// selectSource returns the local replica if it is the best source. Otherwise it sets r.source,
// unless there is none.
func (r *logReader) selectSource() *replica {
	b, request := r.backend, r.request
	local := b.getReplica(request.Partition)
	if slices.Contains(r.truncatedAt, b.name) {
		local = nil
	}
	isCurrent := local != nil && local.wasCurrentWithin(electionGrace)
	if r.stream != nil {
		if isCurrent && local.getStart(request.Kind) <= request.Start {
			return local
		}
		return nil
	}
	if isCurrent || (local != nil && local.getIndex(request.Kind).published.value.Load() > request.Start) {
		return local
	}
	candidates := slices.DeleteFunc(b.routing.Load().findSources(request.Partition), func(candidate *peer) bool {
		return slices.Contains(r.truncatedAt, candidate.getName())
	})
	if len(candidates) == 0 {
		return local
	}
	now := time.Now()
	if trusted := slices.DeleteFunc(slices.Clone(candidates), func(candidate *peer) bool { return candidate.isSuspect(now) }); len(trusted) > 0 {
		candidates = trusted
	}
	r.source = candidates[r.failureCount%len(candidates)]
	return nil
}

// receiveChunk returns the next frame from r.source, to which it connects if necessary.
func (r *logReader) receiveChunk(ctx context.Context) (chunk *pb.Chunk, err error) {
	request, timeout := r.request, streamTimeout
	if request.Kind == clusterpb.StreamRequest_KIND_ENTRIES {
		roundTrip := time.Duration(r.source.roundTrip.Load())
		timeout, request.Interval = min(entryTimeout+entryTimeoutRoundTrips*roundTrip, streamTimeout), min(roundTrip*3/2, maxEntryInterval).Microseconds()
	}
	timeout <<= min(r.recentFailureCount, maxTimeoutDoublings)
	start := time.Now()
	if r.stream == nil {
		r.stream, err = r.backend.openStream(ctx, r.source.address, 2*timeout, typeStream, request)
	}
	chunk = &pb.Chunk{}
	if err == nil {
		err = r.stream.receive(chunk, timeout)
	}
	if err == nil && chunk.Start != request.Start {
		return nil, txn.ErrMalformed.Withf("%q sent position %d of partition %d, expected %d", r.source.getName(), chunk.Start, request.Partition, request.Start)
	}
	if err != nil && time.Since(start) >= timeout {
		r.source.markSuspect()
	}
	return chunk, err
}

// close ends the stream from a peer. The reader stays usable.
func (r *logReader) close() {
	if r.stream != nil {
		r.stream.close()
	}
	r.stream, r.source = nil, nil
}

// readBatches is readChunk for a reader of batches.
func (r *logReader) readBatches(ctx context.Context) ([]pb.Batch, error) {
	chunk, err := r.readChunk(ctx)
	if err != nil {
		return nil, err
	}
	batches := make([]pb.Batch, len(chunk.Entries))
	for index, element := range chunk.Entries {
		if err := batches[index].UnmarshalVTUnsafe(element); err != nil {
			return nil, txn.ErrMalformed.Withf("batch %d is malformed: %w", chunk.Start+uint64(index)+1, err)
		}
	}
	return batches, nil
}

// Drain implements store.Log.
func (b *Backend) Drain(ctx context.Context, request *pb.DrainRequest, emit func(*pb.Chunk) error) error {
	if topology := b.topology.Load(); topology != nil && int(request.Partition) >= len(topology.Partitions) {
		return txn.ErrUnavailable.Withf("partition is %d, but this process knows %d partitions", request.Partition, len(topology.Partitions))
	}
	reader := b.newLogReader(&clusterpb.StreamRequest{Kind: clusterpb.StreamRequest_KIND_SUMMARIES, Partition: request.Partition, Start: request.Start})
	defer reader.close()
	if request.IsEarly && request.Partition == 0 {
		reader.early = &earlyDrain{guard: request.Guard}
	}
	for {
		chunk, err := reader.readChunk(ctx)
		if err == nil {
			err = emit(chunk)
		}
		if err != nil {
			return err
		}
	}
}

// Follow implements store.Log.
func (b *Backend) Follow(ctx context.Context, request *pb.FollowRequest, emit func(*pb.Batch) error) error {
	reader := b.newLogReader(&clusterpb.StreamRequest{Kind: clusterpb.StreamRequest_KIND_BATCHES, Start: request.AfterSequence})
	defer reader.close()
	for {
		batches, err := reader.readBatches(ctx)
		for index := 0; index < len(batches) && err == nil; index++ {
			err = emit(&batches[index])
		}
		if err != nil {
			return err
		}
	}
}
