package feed

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxReceivedChunks limits the chunks of each source that are received but not delivered. The stream from the log
	// thus continues, and is forwarded, while this store waits for a peer.
	maxReceivedChunks = 12
	// forwardTimeout, plus two intervals of rounds, is how long a peer's changes may arrive after the log's.
	forwardTimeout = 80 * time.Millisecond
	// planInterval separates two reviews of the sources.
	planInterval = 250 * time.Millisecond
	// forwardHoldDuration bridges the time in which a new source measures the rate of changes, and the rounds of a backlog.
	forwardHoldDuration = 2 * rateWindow
)

var errForwardTimeout = errors.New("the forwarded changes are late")

// Delivery is consecutive committed batches.
type Delivery struct {
	Batches []pb.Batch
	// changes is nil, or has the changes within extents of each split batch at its index.
	changes []store.Changes
	extents topology.ExtentSet
}

// StorageReader reads the batches for paced storage. While the log is busy, it takes from that only the shards that
// this store forwards, and the others from their forwarders. It is not safe for concurrent use.
type StorageReader struct {
	feed *Feed
	// position is that of the next delivery.
	position uint64
	// forwardEnd is forwardHoldDuration after the delivery of the last chunk with ShouldForward.
	forwardEnd time.Time
	excluded   exclusions
	// source belongs to the goroutine of receiveFromLog while the streams are open.
	source storageSource

	// plan divides extents, and was last reviewed at planTime.
	extents  topology.ExtentSet
	plan     sourcePlan
	planTime time.Time

	// stop is nil unless the following streams of plan are open.
	stop      context.CancelFunc
	receivers sync.WaitGroup
	logChunks chan logChunk
	peers     []*peerStream
}

// logChunk is a result of the stream from the log.
type logChunk struct {
	chunk       *pb.Chunk
	batches     []pb.Batch
	arrivalTime time.Time
	err         error
}

// peerStream is the changes that one store forwards.
type peerStream struct {
	peerSource
	chunks chan chunkResult
	// marks has an element for each undelivered batch of the last chunk, which decoders read.
	marks    [][]byte
	decoders []shardDecoder
}

// NewStorageReader returns a reader of the batches after afterSequence. The caller closes it.
func (f *Feed) NewStorageReader(afterSequence uint64) *StorageReader {
	return &StorageReader{feed: f, position: afterSequence, excluded: exclusions{}}
}

// ReadDelivery is Reader.ReadBatches for the holder of extents. Each call must have the same ctx.
func (s *StorageReader) ReadDelivery(ctx context.Context, extents topology.ExtentSet) (Delivery, error) {
	for {
		s.updateStreams(ctx, extents)
		var received logChunk
		select {
		case received = <-s.logChunks:
		case <-ctx.Done():
			received.err = txn.AsError(ctx.Err())
		}
		delivery := Delivery{Batches: received.batches, extents: extents}
		err := received.err
		if err == nil {
			err = s.addLogChanges(&delivery, received.chunk)
		}
		if err != nil {
			s.Close()
			return Delivery{}, err
		}
		if s.addPeerChanges(ctx, &delivery, received.arrivalTime) {
			s.position += uint64(len(delivery.Batches))
			if received.chunk.ShouldForward {
				s.forwardEnd = time.Now().Add(forwardHoldDuration)
			}
			return delivery, nil
		}
		s.Close()
	}
}

// Close ends the streams. The reader stays usable.
func (s *StorageReader) Close() {
	if s.stop != nil {
		s.stop()
		s.receivers.Wait()
	}
	s.stop, s.logChunks, s.peers = nil, nil, nil
}

// updateStreams opens the streams for extents at s.position, unless they are open and their plan is still the best.
func (s *StorageReader) updateStreams(ctx context.Context, extents topology.ExtentSet) {
	isOpen := s.stop != nil && slices.Equal(extents, s.extents)
	if isOpen && time.Since(s.planTime) < planInterval {
		return
	}
	plan := sourcePlan{fromLog: extents}
	if time.Now().Before(s.forwardEnd) {
		plan = planSources(s.feed.cluster.GetView(), extents, s.excluded.isExcluded)
	}
	if s.planTime = time.Now(); isOpen && plan.equals(&s.plan) {
		return
	}
	s.Close()
	ctx, s.stop = context.WithCancel(ctx)
	s.extents, s.plan, s.logChunks = extents, plan, make(chan logChunk, maxReceivedChunks)
	position := s.position
	s.receivers.Go(func() { s.feed.receiveFromLog(ctx, &s.source, position, plan.fromLog, s.logChunks) })
	for _, source := range plan.fromPeers {
		peer := &peerStream{peerSource: source, chunks: make(chan chunkResult, maxReceivedChunks)}
		s.peers = append(s.peers, peer)
		s.receivers.Go(func() { peer.receiveChunks(ctx, s.feed.endpoint, position) })
	}
}

// receiveFromLog sends the chunks from position to results and to the forwarder, until an error or the end of ctx.
func (f *Feed) receiveFromLog(
	ctx context.Context, source *storageSource, position uint64, extents topology.ExtentSet, results chan<- logChunk,
) {
	reader := f.NewBatchReader(position)
	defer reader.Close()
	reader.request.AcceptsShards, reader.request.Extents = true, extents
	reader.pacer, reader.storageSource = f.newPacer(), source
	for received := (logChunk{}); received.err == nil; {
		if received.chunk, received.err = reader.readChunk(ctx); received.err == nil {
			received.batches, received.err = parseBatches(received.chunk)
		}
		if received.arrivalTime = time.Now(); received.err == nil && reader.stream != nil {
			f.forwarder.addChunk(received.chunk, received.batches, extents)
		}
		select {
		case results <- received:
		case <-ctx.Done():
			return
		}
	}
}

// addLogChanges adds the content of chunk to delivery, which has its batches.
func (s *StorageReader) addLogChanges(delivery *Delivery, chunk *pb.Chunk) error {
	decoders, err := newShardDecoders(chunk, s.plan.fromLog)
	for index := 0; index < len(delivery.Batches) && err == nil; index++ {
		if batch := &delivery.Batches[index]; isSplit(batch) {
			if delivery.changes == nil {
				delivery.changes = make([]store.Changes, len(delivery.Batches))
			}
			delivery.changes[index].Batch = batch
			err = appendChanges(decoders, &delivery.changes[index])
		}
	}
	return err
}

func newShardDecoders(chunk *pb.Chunk, extents topology.ExtentSet) (decoders []shardDecoder, err error) {
	decoders = make([]shardDecoder, len(chunk.Shards))
	for index := 0; index < len(decoders) && err == nil; index++ {
		decoders[index], err = newShardDecoder(chunk.Shards[index], extents)
	}
	return decoders, err
}

func appendChanges(decoders []shardDecoder, changes *store.Changes) (err error) {
	for index := 0; index < len(decoders) && err == nil; index++ {
		err = decoders[index].appendChanges(changes)
	}
	return err
}

// addPeerChanges completes delivery, whose batches arrived at arrivalTime. It excludes the peers that fail, and reports
// whether there was none.
func (s *StorageReader) addPeerChanges(ctx context.Context, delivery *Delivery, arrivalTime time.Time) (isComplete bool) {
	if len(s.peers) == 0 {
		return true
	}
	timeout := forwardTimeout + 2*topology.GetRoundInterval(s.feed.cluster.GetTopology()) - time.Since(arrivalTime)
	// After a pause of this process, the peers' chunks are still in the sockets.
	ctx, cancel := context.WithTimeoutCause(ctx, max(timeout, deliveryInterval/2), errForwardTimeout)
	defer cancel()
	isComplete = true
	for _, peer := range s.peers {
		if err := peer.addChanges(ctx, delivery); err != nil {
			slog.Debug("reading shards from the log instead of their forwarder", "forwarder", peer.name, "cause", err)
			isTimeout := errors.Is(err, errForwardTimeout)
			if isTimeout {
				forwardTimeouts.Inc()
			} else {
				forwardRefusals.Inc()
			}
			s.excluded.addFailure(peer.name, isTimeout)
			isComplete = false
		}
	}
	return isComplete
}

// receiveChunks sends the chunks from position to p.chunks, until an error or the end of ctx.
func (p *peerStream) receiveChunks(ctx context.Context, endpoint *wire.Endpoint, position uint64) {
	request := &clusterpb.StreamRequest{Kind: clusterpb.StreamRequest_KIND_FORWARDED, Start: position, Extents: p.extents}
	stream, err := transport.OpenStream(ctx, endpoint, p.address, timing.StallTimeout, transport.TypeStream, request)
	if err != nil {
		p.chunks <- chunkResult{err: err}
		return
	}
	defer stream.Close()
	for err == nil {
		chunk := &pb.Chunk{}
		if err = stream.Receive(chunk, timing.TransferTimeout); err == nil && chunk.Start != position {
			err = txn.ErrMalformed.Withf("store sent position %d, expected %d", chunk.Start, position)
		}
		position += uint64(len(chunk.Entries))
		select {
		case p.chunks <- chunkResult{chunk: chunk, err: err}:
		case <-ctx.Done():
			return
		}
	}
}

// addChanges adds the changes of the peer to the split batches of delivery.
func (p *peerStream) addChanges(ctx context.Context, delivery *Delivery) error {
	var expectedMark []byte
	for index := range delivery.Batches {
		for len(p.marks) == 0 {
			if err := p.takeChunk(ctx); err != nil {
				return err
			}
		}
		batch, mark := &delivery.Batches[index], p.marks[0]
		if p.marks = p.marks[1:]; !isSplit(batch) {
			continue
		}
		if expectedMark = appendBatchMark(expectedMark[:0], batch); !bytes.Equal(mark, expectedMark) {
			return txn.ErrUnavailable.Withf("store has no changes of batch %d with version %d", batch.Sequence, batch.LastVersion)
		}
		if err := appendChanges(p.decoders, &delivery.changes[index]); err != nil {
			return err
		}
	}
	return nil
}

// takeChunk makes the next chunk the last one. It takes one that has arrived even if ctx has ended.
func (p *peerStream) takeChunk(ctx context.Context) (err error) {
	var result chunkResult
	select {
	case result = <-p.chunks:
	default:
		select {
		case result = <-p.chunks:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if err = result.err; err == nil {
		p.marks = result.chunk.Entries
		p.decoders, err = newShardDecoders(result.chunk, p.extents)
	}
	return err
}
