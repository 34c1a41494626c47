package raftstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/raftstore/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	streamHeartbeatInterval = 75 * time.Millisecond
	// streamTimeout is the silence after which a reader moves to another replica.
	streamTimeout    = 400 * time.Millisecond
	streamRetryDelay = 10 * time.Millisecond
	// maxEntryInterval limits the time for which a source collects entries for storage. An entry is
	// not needed until its batch arrives, two round trips later, and fewer chunks save packets.
	maxEntryInterval = 4 * time.Millisecond
	// maxSourceStaleness is how long a replica that is not current keeps serving an idle stream.
	maxSourceStaleness = 3 * tickInterval
)

// transformFunc appends the form in which a stream carries entry.
type transformFunc func(buffer []byte, entry txn.Entry) ([]byte, error)

// newTransform returns nil if the stream carries elements as they are in the log.
func newTransform(request *clusterpb.StreamRequest) transformFunc {
	switch request.Kind {
	case clusterpb.StreamRequest_KIND_SUMMARIES:
		return new(txn.Summarizer).AppendSummary
	case clusterpb.StreamRequest_KIND_ENTRIES:
		return (&entryFilter{extents: request.Extents}).appendFiltered
	default:
		return nil
	}
}

// transformChunk replaces the entries of chunk, which may be nil, with slices of one new buffer.
func transformChunk(chunk *pb.Chunk, transform transformFunc) (err error) {
	if chunk == nil || transform == nil {
		return nil
	}
	byteCount := 0
	for _, entry := range chunk.Entries {
		byteCount += len(entry)
	}
	buffer := make([]byte, 0, min(byteCount, byteCount/2+512))
	for index, entry := range chunk.Entries {
		start := len(buffer)
		if buffer, err = transform(buffer, entry); err != nil {
			return err
		}
		chunk.Entries[index] = buffer[start:len(buffer):len(buffer)]
	}
	return nil
}

// awaitChunk is readChunk, but waits up to streamHeartbeatInterval for the element at position.
func (r *replica) awaitChunk(ctx context.Context, kind clusterpb.StreamRequest_Kind, position uint64) (*pb.Chunk, error) {
	index := r.getIndex(kind)
	if err := index.published.waitFor(ctx, position+1, streamHeartbeatInterval); err != nil {
		if isWaitTimeout(err) {
			return nil, nil
		}
		return nil, err
	}
	return r.readChunk(index, position)
}

// serveStream sends chunks of a local replica until that is no longer current or conn closes.
func (b *Backend) serveStream(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.StreamRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	local, err := b.requireReplica(request.Partition)
	if err != nil {
		return err
	}
	transform := newTransform(&request)
	for position := request.Start; ; {
		chunk, err := local.awaitChunk(conn.Context(), request.Kind, position)
		if err == nil {
			err = transformChunk(chunk, transform)
		}
		switch {
		case err != nil:
			return err
		case chunk != nil:
			position += uint64(len(chunk.Entries))
			if request.Kind != clusterpb.StreamRequest_KIND_SUMMARIES {
				chunk.Times = nil
			}
		case local.wasCurrentWithin(maxSourceStaleness):
			chunk = &pb.Chunk{Partition: request.Partition, Start: position}
		default:
			return errWaitTimeout
		}
		conn.Send(wire.Frame{Type: wire.TypeReply}, chunk)
		if err := conn.WaitWritable(b.ctx); err != nil {
			return err
		}
		if len(chunk.Entries) > 0 && local.getIndex(request.Kind).published.value.Load() <= position {
			time.Sleep(min(time.Duration(request.Interval)*time.Microsecond, maxEntryInterval))
		}
	}
}

// logReader reads the entries or the batches of one partition from the local replica if that is
// usable, and otherwise from a peer. It has no goroutine: the socket buffers what is not yet read.
type logReader struct {
	backend *Backend
	// request.Start is the next position.
	request   *clusterpb.StreamRequest
	transform transformFunc

	remote       *peerStream
	remoteName   string
	attemptCount int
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
		source, chunk, err := r.readFromAnyReplica(ctx)
		switch {
		case err == nil && len(chunk.GetEntries()) > 0:
			r.request.Start += uint64(len(chunk.Entries))
			r.truncatedAt = nil
			return chunk, nil
		case err == nil:
			continue
		case errors.Is(err, txn.ErrMalformed):
			return nil, err
		case errors.Is(err, txn.ErrTruncated):
			if source == "" {
				return nil, err
			}
			r.truncatedAt = append(r.truncatedAt, source)
		case r.remote == nil:
			sleep(ctx, streamRetryDelay)
		}
		r.close()
		r.attemptCount++
	}
	if ctx.Err() != nil {
		return nil, txn.AsError(ctx.Err())
	}
	return nil, errClosed
}

// readFromAnyReplica makes one attempt. source names the process that answered, if any.
func (r *logReader) readFromAnyReplica(ctx context.Context) (source string, chunk *pb.Chunk, err error) {
	b, request := r.backend, r.request
	local := b.getReplica(request.Partition)
	if slices.Contains(r.truncatedAt, b.name) {
		local = nil
	}
	isLocalPreferred := local != nil && r.remote == nil && local.getIndex(request.Kind).published.value.Load() > request.Start
	if local != nil && local.wasCurrentWithin(electionGrace) {
		// A stream is left only for a replica that has not truncated its position.
		isLocalPreferred = r.remote == nil || local.getStart(request.Kind) <= request.Start
	}
	if !isLocalPreferred && r.remote == nil {
		candidates := slices.DeleteFunc(b.routing.Load().findSources(request.Partition), func(candidate *peer) bool {
			return slices.Contains(r.truncatedAt, candidate.getName())
		})
		switch {
		case len(candidates) > 0:
			candidate := candidates[r.attemptCount%len(candidates)]
			r.remoteName = candidate.getName()
			if request.Kind == clusterpb.StreamRequest_KIND_ENTRIES {
				request.Interval = min(time.Duration(candidate.roundTrip.Load())*3/2, maxEntryInterval).Microseconds()
			}
			if r.remote, err = b.openStream(ctx, candidate.address, typeStream, request); err != nil {
				return "", nil, txn.ErrUnavailable.Withf("%v", err)
			}
		case local != nil:
			isLocalPreferred = true
		case len(r.truncatedAt) > 0:
			return "", nil, txn.ErrTruncated.Withf("position %d of partition %d was truncated by %q", request.Start, request.Partition, r.truncatedAt)
		default:
			return "", nil, errNoLeader
		}
	}
	if isLocalPreferred {
		r.close()
		if chunk, err = local.awaitChunk(ctx, request.Kind, request.Start); err == nil {
			err = transformChunk(chunk, r.transform)
		}
		return b.name, chunk, err
	}
	chunk = &pb.Chunk{}
	if err = r.remote.receive(chunk, streamTimeout); err == nil && chunk.Start != request.Start {
		err = txn.ErrMalformed.Withf("%q sent position %d of partition %d, expected %d", r.remoteName, chunk.Start, request.Partition, request.Start)
	}
	if err != nil && !errors.Is(err, txn.ErrTruncated) {
		r.close()
	}
	return r.remoteName, chunk, err
}

// close ends the stream from a peer. The reader stays usable.
func (r *logReader) close() {
	if r.remote != nil {
		r.remote.close()
		r.remote = nil
	}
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
