package feed

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// splitRetention limits the age of the shared rounds. A stream that is further behind makes its own.
	splitRetention = 500 * time.Millisecond
	// More than maxSkippedBatches are a backlog. The shared rounds start again at a stream that is so far ahead of them.
	maxSkippedBatches = 256
	// rateWindow is the time over which the rate of changes is compared with the forward rate.
	rateWindow = time.Second
)

var allExtents = topology.ExtentSet{{SlotEnd: math.MaxUint64}}

// historyLog is the part of a partition.Replica that a splitter reads.
type historyLog interface {
	batchLog
	GetHistory() (uint64, error)
}

// splitter splits the batches of the local replica by shard once for all streams to storage. The first stream that
// needs the next round makes it. See journal/streams-by-shard.md.
type splitter struct {
	feed *Feed

	mutex sync.Mutex
	// rounds are of local in history, and end at position end.
	rounds  chunkWindow
	local   historyLog
	history uint64
	end     uint64
	// pending is not nil while a stream makes the round at end. That stream owns pacer and meter.
	pending *pendingRound
	pacer   *pacer
	meter   rateMeter
	// streamCount is the number of calls of addStream that have not been undone.
	streamCount int
}

// pendingRound has its other fields once done is closed.
type pendingRound struct {
	done   chan struct{}
	isIdle bool
}

// addStream returns a function that must be called when the stream ends. The last one frees the rounds.
func (s *splitter) addStream() (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streamCount++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.streamCount--; s.streamCount == 0 {
			s.rounds.clear()
		}
	}
}

// awaitChunk is local.AwaitChunk for the batches of a stream to the holder of extents, split by shard.
func (s *splitter) awaitChunk(
	ctx context.Context, local historyLog, position uint64, extents topology.ExtentSet,
) (*pb.Chunk, error) {
	for {
		history, err := local.GetHistory()
		if err != nil {
			return nil, err
		}
		s.mutex.Lock()
		s.rounds.trim(splitRetention, s.feed.limits.RoundBytes)
		isSameLog := local == s.local && history == s.history
		if shared := s.rounds.find(position); shared != nil && isSameLog {
			s.mutex.Unlock()
			chunk := shared.selectChunk(position, extents)
			splitBytes.Add(float64(chunk.SizeVT()))
			return chunk, nil
		}
		if isSameLog && position < s.end {
			s.mutex.Unlock()
			return s.splitBacklog(ctx, local, position, extents)
		}
		pending := s.pending
		if pending == nil {
			if !isSameLog || min(position, local.GetEnd(clusterpb.StreamRequest_KIND_BATCHES)) > s.end+maxSkippedBatches {
				s.restart(local, history, position)
			}
			if pending, err = s.makeRound(position); err != nil {
				return nil, err
			}
		} else {
			s.mutex.Unlock()
		}
		select {
		case <-pending.done:
		case <-ctx.Done():
			return nil, txn.AsError(ctx.Err())
		}
		if pending.isIdle {
			return nil, nil
		}
	}
}

// restart drops the rounds, and lets the next one start at position if local has reached that. It requires s.mutex.
func (s *splitter) restart(local historyLog, history, position uint64) {
	s.rounds.clear()
	s.local, s.history, s.end = local, history, min(position, local.GetEnd(clusterpb.StreamRequest_KIND_BATCHES))
}

// makeRound waits for the batches at s.end and adds their round. It requires s.mutex, and unlocks it. It returns an
// error only if that concerns the stream at position.
func (s *splitter) makeRound(position uint64) (*pendingRound, error) {
	pending, local, start := &pendingRound{done: make(chan struct{})}, s.local, s.end
	s.pending = pending
	s.mutex.Unlock()
	defer close(pending.done)

	layout := s.feed.cluster.GetTopology()
	s.pacer.interval = getRoundInterval(layout)
	chunk, err := s.pacer.awaitChunk(s.feed.ctx, local, start)
	if chunk != nil {
		byteCount, maxEntryBytes := 0, maxRoundEntryBytes
		if len(chunk.Entries) > maxSkippedBatches {
			maxEntryBytes = maxBacklogEntryBytes
		}
		byteCount, err = splitChunk(s.feed.ctx, local, chunk, layout, allExtents, maxEntryBytes)
		chunk.ShouldForward = s.meter.addBytes(byteCount, s.feed.limits.ForwardRate) &&
			s.feed.endpoint.GetClusterVersion() >= wire.ClusterVersion6
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending, pending.isIdle = nil, chunk == nil && err == nil
	switch {
	case err != nil && start < min(position, local.GetEnd(clusterpb.StreamRequest_KIND_BATCHES)):
		s.restart(local, s.history, position)
		return pending, nil
	case err == nil && chunk != nil:
		s.rounds.add(chunk, allExtents)
		s.end += uint64(len(chunk.Entries))
	}
	return pending, err
}

// splitBacklog returns a round for one stream, which is behind the shared ones.
func (s *splitter) splitBacklog(
	ctx context.Context, local historyLog, position uint64, extents topology.ExtentSet,
) (*pb.Chunk, error) {
	chunk, err := local.AwaitChunk(ctx, clusterpb.StreamRequest_KIND_BATCHES, position)
	if chunk != nil {
		backlogRounds.Inc()
		_, err = splitChunk(ctx, local, chunk, s.feed.cluster.GetTopology(), extents, maxBacklogEntryBytes)
	}
	return chunk, err
}

// rateMeter compares a rate of bytes with a threshold.
type rateMeter struct {
	windowStart time.Time
	byteCount   int64
	isHigh      bool
}

// addBytes reports whether the rate has reached threshold, in bytes per second, and has not been below half of it since.
func (m *rateMeter) addBytes(byteCount int, threshold int64) bool {
	if elapsed := time.Since(m.windowStart); elapsed >= rateWindow {
		m.isHigh = m.isHigh && float64(m.byteCount) >= elapsed.Seconds()*float64(threshold)/2
		m.windowStart, m.byteCount = time.Now(), 0
	}
	m.byteCount += int64(byteCount)
	m.isHigh = m.isHigh || float64(m.byteCount) >= rateWindow.Seconds()*float64(threshold)
	return m.isHigh
}
