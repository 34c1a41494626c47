package archivefeed

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// chunkBytes and chunkInterval end a chunk. A replay buffers maxQueuedChunks.
	chunkBytes      = 128 << 10
	chunkInterval   = 250 * time.Millisecond
	maxQueuedChunks = 32
	// turnDuration is how long a replay keeps its reader while others wait for one, or while its watch is not read.
	turnDuration = 2 * time.Second
	// fullBufferTimeout is how long a replay whose buffer is full keeps its reader while others wait for one.
	fullBufferTimeout = 100 * time.Millisecond
	// archiverTimeout is how long the archive may lack a change that the log has dropped: an archiver may be writing it.
	archiverTimeout = 3 * time.Second
	// outageTimeout is how long reads of the archive may fail before the watch does.
	outageTimeout = time.Minute
	retryDelay    = 500 * time.Millisecond
)

var (
	// errReplayEnded follows the last event that the archive has.
	errReplayEnded = errors.New("replay has reached the end of the archive")
	errTurnEnded   = errors.New("turn of the replay has ended")
	errBufferFull  = fmt.Errorf("%w with a full buffer", errTurnEnded)

	replayCount = metrics.NewGauge("seqkv_archive_watches", "Watches and members of consumers that this node serves from the archive.")
)

// readerSlots admits readers in order of arrival.
type readerSlots struct {
	*semaphore.Weighted
	waiterCount atomic.Int32
}

func newReaderSlots(count int64) *readerSlots {
	return &readerSlots{Weighted: semaphore.NewWeighted(count)}
}

func (s *readerSlots) acquireSlot(ctx context.Context) error {
	s.waiterCount.Add(1)
	defer s.waiterCount.Add(-1)
	return s.Acquire(ctx, 1)
}

// chunk has consecutive events, copied so that they retain no segment, and the progress mark that follows them.
type chunk struct {
	encoded    []byte
	eventCount int
	mark       txn.Event
}

// replay implements txn.Watcher on the archive, through the end that it has. A goroutine reads ahead.
type replay struct {
	feed        *Feed
	reservation *budget.Reservation
	ctx         context.Context
	cancel      context.CancelFunc
	// chunks is closed after err is set.
	chunks chan chunk
	err    error
	// dequeues has an element after Next has taken a chunk.
	dequeues chan struct{}
	// bufferedCount is the number of transactions in chunks and in unread.
	bufferedCount atomic.Int64

	// Next owns these. mark follows unread if hasMark is set.
	unread  txn.Reader
	mark    txn.Event
	hasMark bool

	// The goroutine owns these. open is the next chunk, whose mark has the last version that was read.
	keyRange          txn.Range
	previousValues    bool
	skippedPartitions uint64
	open              chunk
	lastSendTime      time.Time
	event             txn.Event
}

// startReplay continues request, for which the log has returned truncation. That is nil if the log has not been tried.
// The first event is a progress mark.
func (f *Feed) startReplay(request txn.WatchRequest, reservation *budget.Reservation, truncation error) *replay {
	r := &replay{
		feed: f, reservation: reservation, chunks: make(chan chunk, maxQueuedChunks), mark: txn.Event{Version: request.AfterVersion},
		hasMark: true, dequeues: make(chan struct{}, 1),
		keyRange: txn.Range{Start: request.Start, End: request.End}, previousValues: request.PreviousValues,
		skippedPartitions: txn.GetSkippedPartitions(request), open: chunk{mark: txn.Event{Version: request.AfterVersion}},
	}
	r.ctx, r.cancel = context.WithCancel(f.ctx)
	replayCount.Inc()
	go func() {
		defer replayCount.Dec()
		defer close(r.chunks)
		r.err = r.readArchive(truncation)
	}()
	return r
}

// readArchive returns errReplayEnded once it has got as far as the archive allows, provided that it has made progress.
// The log may have the versions after a gap in the archive.
func (r *replay) readArchive(truncation error) error {
	startVersion, progressTime := r.open.mark.Version, time.Now()
	for {
		version := r.open.mark.Version
		err := r.takeTurn()
		if r.open.mark.Version > version {
			if err := r.sendChunk(nil); err != nil {
				return err
			}
			if errors.Is(err, errBufferFull) {
				r.waitForBufferSpace()
			}
			progressTime = time.Now()
		}
		isTruncated := errors.Is(err, txn.ErrHistoryTruncated)
		switch {
		case errors.Is(err, errTurnEnded):
			continue
		case r.ctx.Err() != nil || errors.Is(err, txn.ErrOverloaded):
			return err
		case truncation == nil, (err == nil || isTruncated) && r.open.mark.Version > startVersion:
			return errReplayEnded
		case isTruncated:
			return txn.ErrHistoryTruncated.Withf("%v, and %v", truncation, err)
		case err == nil && time.Since(progressTime) > archiverTimeout:
			return txn.ErrHistoryTruncated.Withf("%v, and the archive ends before version %d", truncation, version+1)
		case err != nil && time.Since(progressTime) > outageTimeout:
			return txn.ErrUnavailable.Withf("cannot read the archive after version %d: %v", r.open.mark.Version, err)
		case err != nil:
			slog.Warn("watch cannot read the archive", "after_version", r.open.mark.Version, "error", err)
		}
		wakeup.Sleep(r.ctx, retryDelay)
	}
}

// takeTurn reads the archive with one of the node's readers.
func (r *replay) takeTurn() error {
	readers := r.feed.readers
	if err := readers.acquireSlot(r.ctx); err != nil {
		return err
	}
	defer readers.Release(1)
	startTime := time.Now()
	r.lastSendTime = startTime
	return r.feed.readHistory(r.ctx, r.open.mark.Version, func(batch *pb.ChangeBatch) error {
		if batch.FirstVersion > r.open.mark.Version+1 {
			return txn.ErrHistoryTruncated.Withf("the archive lacks version %d", r.open.mark.Version+1)
		} else if err := r.addBatch(batch); err != nil {
			return err
		} else if len(r.open.encoded) < chunkBytes && time.Since(r.lastSendTime) < chunkInterval {
			return nil
		} else if time.Since(startTime) > turnDuration && readers.waiterCount.Load() > 0 {
			return errTurnEnded
		}
		for waitTime := fullBufferTimeout; ; waitTime += fullBufferTimeout {
			if err := r.sendChunk(time.After(fullBufferTimeout)); !errors.Is(err, errTurnEnded) || waitTime >= turnDuration {
				return err
			} else if readers.waiterCount.Load() > 0 {
				return errBufferFull
			}
		}
	})
}

// waitForBufferSpace waits until r.chunks is half empty or r is closed, because each turn fetches its segments again.
func (r *replay) waitForBufferSpace() {
	for len(r.chunks) > maxQueuedChunks/2 {
		select {
		case <-r.dequeues:
		case <-r.ctx.Done():
			return
		}
	}
}

// readHistory is store.Archive.ReadLog, but stops before the commits that a forced recovery has discarded. After a switch, the
// archive may be that of the former primary, which has the same versions.
func (f *Feed) readHistory(ctx context.Context, afterVersion uint64, emit func(*pb.ChangeBatch) error) error {
	state, hasEmitted := f.config.GetState(), false
	readLog := func(clusterID string, isDiscarded func(*pb.ChangeBatch) bool) error {
		return f.config.Archive.ReadLog(ctx, clusterID, afterVersion, func(batch *pb.ChangeBatch) error {
			if hasEmitted = true; isDiscarded(batch) {
				return txn.ErrHistoryTruncated.Withf("version %d in the archive belongs to an earlier history", batch.LastVersion)
			}
			return emit(batch)
		})
	}
	err := readLog(f.config.GetClusterID(), func(batch *pb.ChangeBatch) bool {
		return store.IsDiscarded(state.GetRecovery(), batch.Sequence, batch.LastVersion)
	})
	peer := state.GetReplication().GetPeer()
	if hasEmitted || peer == nil || !store.IsPrimary(state) || !errors.Is(err, txn.ErrHistoryTruncated) {
		return err
	}
	// This cluster does not know the recoveries of its peer, but it knows when their common history began.
	peerErr := readLog(peer.ClusterId, func(batch *pb.ChangeBatch) bool { return batch.Time < state.RestoreTime })
	if !hasEmitted && errors.Is(peerErr, txn.ErrHistoryTruncated) {
		return err
	}
	return peerErr
}

// addBatch adds the changes of batch that the watch selects to r.open.
func (r *replay) addBatch(batch *pb.ChangeBatch) error {
	event, next := &r.event, r.open
	for _, encoded := range batch.Events {
		if err := event.Decode(encoded); err != nil {
			return err
		}
		event.ClipChanges(r.keyRange, r.previousValues)
		if event.Changes = txn.DeletePartitions(event.Changes, r.skippedPartitions); len(event.Changes) > 0 && event.Version > next.mark.Version {
			next.encoded = appendRecord(next.encoded, event)
			next.eventCount++
		}
	}
	next.mark = txn.Event{Version: max(next.mark.Version, batch.LastVersion), CommitTime: batch.Time}
	r.open = next
	return nil
}

// appendRecord appends event after its length in lengthBytes.
func appendRecord(buffer []byte, event *txn.Event) []byte {
	start := len(buffer)
	buffer = txn.AppendEvent(append(buffer, make([]byte, lengthBytes)...), event)
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-lengthBytes))
	return buffer
}

const lengthBytes = 4

// sendChunk queues r.open. It returns errTurnEnded if timeout comes first.
func (r *replay) sendChunk(timeout <-chan time.Time) error {
	if err := r.chargeBytes(len(r.open.encoded)); err != nil {
		return err
	}
	select {
	case r.chunks <- r.open:
		r.bufferedCount.Add(int64(r.open.eventCount))
		r.open = chunk{encoded: make([]byte, 0, min(len(r.open.encoded), chunkBytes)*5/4), mark: r.open.mark}
		r.lastSendTime = time.Now()
		return nil
	case <-timeout:
		return errors.Join(errTurnEnded, r.chargeBytes(-len(r.open.encoded)))
	case <-r.ctx.Done():
		return txn.ErrWatchClosed
	}
}

// chargeBytes returns txn.ErrOverloaded if the reservation refuses a positive byteCount.
func (r *replay) chargeBytes(byteCount int) error {
	if r.reservation != nil && byteCount > 0 {
		return r.reservation.Add(int64(byteCount), budget.PriorityFirstCall)
	} else if r.reservation != nil {
		r.reservation.Force(int64(byteCount))
	}
	return nil
}

// Next implements txn.Watcher.
func (r *replay) Next(ctx context.Context) (*txn.Event, error) {
	for ctx.Err() == nil && r.ctx.Err() == nil {
		if r.unread.Len() > 0 {
			length := binary.LittleEndian.Uint32(r.unread.ReadFixed(lengthBytes))
			event, err := txn.DecodeEvent(r.unread.ReadFixed(uint64(length)))
			r.bufferedCount.Add(-1)
			r.hasMark = event.Version < r.mark.Version
			return event, err
		} else if r.hasMark {
			r.hasMark = false
			return new(r.mark), nil
		}
		select {
		case next, isOpen := <-r.chunks:
			if !isOpen && r.ctx.Err() == nil {
				return nil, r.err
			}
			r.unread, r.mark, r.hasMark = txn.NewReader(next.encoded), next.mark, true
			_ = r.chargeBytes(-len(next.encoded))
			select {
			case r.dequeues <- struct{}{}:
			default:
			}
		case <-ctx.Done():
		case <-r.ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return nil, txn.AsError(ctx.Err())
	}
	return nil, txn.ErrWatchClosed
}

// Buffered implements txn.Watcher.
func (r *replay) Buffered() int { return int(max(r.bufferedCount.Load(), 0)) }

// Close implements txn.Watcher.
func (r *replay) Close() { r.cancel() }
