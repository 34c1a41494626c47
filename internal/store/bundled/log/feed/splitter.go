package feed

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// splitRetention limits the age of the shared rounds. A stream that is further behind makes its own, which costs
	// as much as the shared ones.
	splitRetention = 5 * time.Second
	// A round waits up to prefetchTimeout for the entries of other partitions. The batches of the following
	// prefetchSuspension are then sent whole, because the stores may have better links to those partitions. Each
	// store then opens a stream to each partition, which puts 200 stores 2 s behind. So a large cluster first tries again
	// for prefetchAllowanceCount times its topology.GetStreamAllowance, with a heartbeat after each timeout.
	prefetchTimeout        = streamTimeout / 2
	prefetchSuspension     = timing.StallTimeout
	prefetchAllowanceCount = 4
	// More than maxSkippedBatches are a backlog. The shared rounds start again at a stream that is so far ahead of them,
	// unless most streams take them.
	maxSkippedBatches = 256
	// maxEntryRate, in bytes per second, raises maxRoundEntryBytes for long rounds, so that one suffices per interval.
	maxEntryRate = 240 << 20
	// rateWindow is the time over which the rate of changes is compared with the forward rate.
	rateWindow = time.Second
)

var errLateEntries = errors.New("the entries of another partition have not arrived yet")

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
	// startTime is that of the last restart.
	startTime time.Time
	// pendingBacklog is nil, or is closed when the call of shareBacklog in progress returns.
	pendingBacklog chan struct{}
	// pending is not nil while a stream makes the round at end. That stream owns the fields through resumeTime.
	pending *pendingRound
	pacer   *pacer
	meter   rateMeter
	// firstTimeout is the first prefetchTimeout since a round had its entries, or zero.
	firstTimeout time.Time
	// resumeTime is the end of the last prefetchSuspension.
	resumeTime time.Time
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
			s.local = nil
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
			// A burst to all stores would queue the replica's votes and acknowledgements behind it.
			spread := (s.feed.GetRoundInterval() - deliveryInterval) * 3 / 4
			delay := spread*time.Duration(min(shared.readCount, s.streamCount))/time.Duration(s.streamCount+1) -
				time.Since(shared.time)
			shared.readCount++
			if s.mutex.Unlock(); delay > 0 {
				wakeup.Sleep(ctx, delay)
			}
			chunk := shared.selectChunk(position, extents)
			splitBytes.Add(float64(chunk.SizeVT()))
			return chunk, nil
		}
		isFarAhead := min(position, local.GetEnd(clusterpb.StreamRequest_KIND_BATCHES)) > s.end+maxSkippedBatches
		if isSameLog && s.canShareBacklog(position) {
			done := s.pendingBacklog
			if done == nil {
				return s.shareBacklog(position, extents)
			}
			s.mutex.Unlock()
			select {
			case <-done:
				continue
			case <-ctx.Done():
				return nil, txn.AsError(ctx.Err())
			}
		}
		if isSameLog && (position < s.end || (isFarAhead && s.hasMostStreams())) {
			s.mutex.Unlock()
			return s.splitBacklog(ctx, local, position, math.MaxUint64, extents)
		}
		pending := s.pending
		if pending == nil {
			if !isSameLog || isFarAhead {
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

// hasMostStreams reports whether most streams take the shared rounds. A restart would give each of those its own. It
// requires s.mutex.
func (s *splitter) hasMostStreams() bool {
	readerCount := s.rounds.countReaders(timing.StallTimeout)
	return readerCount > 1 && 2*readerCount > s.streamCount
}

// restart drops the rounds, and lets the next one start at position if local has reached that. It requires s.mutex.
func (s *splitter) restart(local historyLog, history, position uint64) {
	s.rounds.clear()
	s.startTime = time.Now()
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
	s.pacer.interval = topology.GetRoundInterval(layout)
	chunk, err := s.pacer.awaitChunk(s.feed.ctx, local, start)
	if chunk != nil {
		var byteCount int
		byteCount, err = s.splitRound(local, chunk, layout)
		chunk.ShouldForward = s.meter.addBytes(byteCount, s.feed.limits.ForwardRate) &&
			s.feed.endpoint.GetClusterVersion() >= wire.ClusterVersion6
	}
	if errors.Is(err, errLateEntries) {
		chunk, err = nil, nil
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

// splitRound is splitChunk for a shared round. It returns errLateEntries if the round should be tried again.
func (s *splitter) splitRound(local batchLog, chunk *pb.Chunk, layout *clusterpb.Topology) (byteCount int, err error) {
	batches, err := parseBatches(chunk)
	if err != nil || (hasOtherPartitions(batches) && (time.Now().Before(s.resumeTime) || !s.feed.canPrefetch(1))) {
		return 0, err
	}
	maxEntryBytes := max(maxRoundEntryBytes, int(topology.GetRoundInterval(layout).Seconds()*maxEntryRate))
	if len(batches) > maxSkippedBatches {
		maxEntryBytes = maxBacklogEntryBytes
	}
	ctx, cancel := context.WithTimeout(s.feed.ctx, prefetchTimeout)
	defer cancel()
	localSource, hasFailed := newLocalSource(s.feed.ctx, local), false
	byteCount = splitChunk(chunk, batches, func(partition uint32, position uint64) *pb.Chunk {
		if partition == 0 {
			return localSource(partition, position)
		}
		entries, err := s.feed.prefetcher.awaitChunk(ctx, partition, position)
		hasFailed = err != nil
		return entries
	}, layout, allExtents, maxEntryBytes)
	if !hasFailed || isSplit(&batches[0]) || len(chunk.Entries) > 1 {
		s.firstTimeout = time.Time{}
		return byteCount, nil
	}
	if s.firstTimeout.IsZero() {
		s.firstTimeout = time.Now()
	}
	if ctx.Err() != nil && time.Since(s.firstTimeout) < prefetchAllowanceCount*topology.GetStreamAllowance(layout) {
		return 0, errLateEntries
	}
	prefetchTimeouts.Inc()
	s.resumeTime = time.Now().Add(prefetchSuspension)
	return byteCount, nil
}

// newLocalSource returns the entrySource of partition 0, which local is a replica of.
func newLocalSource(ctx context.Context, local batchLog) entrySource {
	return func(_ uint32, position uint64) *pb.Chunk {
		chunk, _ := local.AwaitChunk(ctx, clusterpb.StreamRequest_KIND_ENTRIES, position)
		return chunk
	}
}

// hasOtherPartitions reports whether an element of batches has entries of a partition above 0.
func hasOtherPartitions(batches []pb.Batch) bool {
	for index := range batches {
		if slices.ContainsFunc(batches[index].Spans, func(span *pb.Span) bool { return span.Partition != 0 }) {
			return true
		}
	}
	return false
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
