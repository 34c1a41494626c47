package partition

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxBlockBytes is the size after which no further entry is added to a block.
	maxBlockBytes = 256 << 10
	// maxInFlightBytes bounds the bytes that precede a batch or a lease renewal in the log.
	maxInFlightBytes = 8 * maxBlockBytes
	// A block that is not full collects entries until a flow.Pacer allows it. That aims at pacedBlockCount blocks in
	// flight, within the two limits of the interval. maxPartialBlocks applies while the log does not answer.
	pacedBlockCount  = 16
	minBlockInterval = 500 * time.Microsecond
	maxBlockInterval = 8 * time.Millisecond
	maxPartialBlocks = 2 * pacedBlockCount
	// queryAllowanceBytes is the pending size that queries may use beyond the limit.
	queryAllowanceBytes = 1 << 20
)

var (
	emptyBlock   = newRecord(recordEntries, 0)
	blockBuffers = sync.Pool{New: func() any { return new(record) }}
)

// block is the entries of one record.
type block struct {
	data record
	// buffer, if not nil, gets the memory of data once that has been copied.
	buffer    *record
	callbacks []func(error)
	deadline  time.Time
	// fragments are the shares of bulkQueue.window that the entries hold.
	fragments []lane.Fragment
}

func (b *block) isFull() bool {
	return len(b.data) >= maxBlockBytes || len(b.callbacks) >= store.MaxChunkEntries
}

func (b *block) getAge(now time.Time) time.Duration {
	return timing.RequestTimeout - b.deadline.Sub(now)
}

// Enqueuer coalesces the entries of this process into records. It has no goroutine.
type Enqueuer struct {
	// Large entries have their own queue, because the others may pass them.
	queue, largeQueue recordQueue
	maxPendingBytes   int
	admission         atomic.Pointer[Admission]
	enqueuedBytes     atomic.Uint64

	mutex sync.Mutex
	// waiting are the blocks that are not sent yet. All but the last are full.
	waiting                      []*block
	inFlightCount, inFlightBytes int
	pacer                        flow.Pacer
	rounds                       roundSchedule
	// timer sends the blocks that are due. It fires, or has fired, at timerTime.
	timer     *time.Timer
	timerTime time.Time
	// maxPendingBytes applies to each of these.
	pendingBytes, largePendingBytes int
	// The entry count of the last block sent predicts that of the next.
	lastCount int
	bulk      bulkQueue
	// meter measures the wait of full blocks. A block that is not full waits only to collect entries.
	meter flow.QueueMeter
}

// NewEnqueuer returns an enqueuer that follows the queue leader in the result of GetView.
// maxPendingBytes limits the entries that are accepted but not yet durable.
func NewEnqueuer(
	endpoint *wire.Endpoint,
	getView func() *membership.View,
	replicas Source,
	maxPendingBytes int,
) *Enqueuer {
	selectLeader := func() membership.Leader { return getView().QueueLeader }
	e := &Enqueuer{
		queue: recordQueue{Route: &proposer{
			link: membership.LinkEnqueue, selectLeader: selectLeader, getReplica: replicas.GetReplica,
			multicaster: &multicaster{endpoint: endpoint, getView: getView, replicas: replicas},
		}},
		largeQueue: recordQueue{Route: &proposer{
			link: membership.LinkEnqueue, selectLeader: selectLeader, getReplica: replicas.GetReplica,
		}},
		maxPendingBytes: maxPendingBytes,
		pacer:           flow.Pacer{MinInterval: minBlockInterval, MaxInterval: maxBlockInterval, InFlightCount: pacedBlockCount},
	}
	e.admission.Store(&Admission{})
	e.timer = time.AfterFunc(maxBlockInterval, func() {
		e.mutex.Lock()
		e.sendAndUnlock()
	})
	e.timer.Stop()
	return e
}

// UpdateAdmission decides from view which further entries are refused.
func (e *Enqueuer) UpdateAdmission(view *membership.View) {
	decision := updateAdmission(e.GetAdmission(), view)
	e.admission.Store(decision)
	queueDepth.Set(float64(decision.QueueDepth))
}

// GetAdmission returns the current decision. It is never nil.
func (e *Enqueuer) GetAdmission() *Admission { return e.admission.Load() }

// GetEnqueuedBytes returns the field of this process's report.
func (e *Enqueuer) GetEnqueuedBytes() uint64 { return e.enqueuedBytes.Load() }

// GetQueueDelays returns the delays of the cluster's resources and of this store's wait for the log.
func (e *Enqueuer) GetQueueDelays() flow.Delays {
	delays := e.GetAdmission().delays
	delays[flow.Log], delays[flow.BulkLog] = e.meter.GetDelay(), e.bulk.meter.GetDelay()
	return delays
}

// Tick follows a change of the leader and fails the entries that have timed out. Call it after each view.
func (e *Enqueuer) Tick(now time.Time) {
	e.queue.Tick(now)
	e.largeQueue.Tick(now)
	e.refuseBulkEntries(now.Add(-timing.AttemptTimeout))
}

// Close fails all current and future entries.
func (e *Enqueuer) Close() {
	e.queue.Close(waitlist.ErrClosed)
	e.largeQueue.Close(waitlist.ErrClosed)
}

// Enqueue calls done once entry is durable, refused or in doubt. It does not block.
func (e *Enqueuer) Enqueue(entry txn.Entry, done func(error)) {
	decision := e.GetAdmission()
	limit, refusal, pendingBytes := e.maxPendingBytes, decision.TransactionRefusal, &e.pendingBytes
	isLarge, isBulk := len(entry) > lane.MaxSmallBytes, len(entry) > lane.MaxUnpacedBytes
	if refusal != nil && decision.deleteRefusal == nil && !addsRows(entry) {
		refusal = nil
	}
	if entry.IsQuery() {
		limit, refusal = limit+queryAllowanceBytes, decision.queryRefusal
	} else if isLarge {
		pendingBytes = &e.largePendingBytes
	} else if isBulk {
		pendingBytes = &e.bulk.waitingBytes
	}
	e.mutex.Lock()
	if refusal == nil && *pendingBytes >= limit {
		refusal = txn.ErrOverloaded.Withf(
			"store has reached its limit of %d bytes that wait for the log; the request was not enqueued", limit)
	}
	if refusal != nil {
		e.mutex.Unlock()
		refusedEnqueues.Inc()
		done(refusal)
		return
	}
	if isLarge {
		e.largePendingBytes += len(entry)
		e.mutex.Unlock()
		go e.sendLargeEntry(entry, done)
		return
	}
	if isBulk {
		e.bulk.add(entry, done)
	} else {
		e.appendEntry(entry, done)
	}
	e.sendAndUnlock()
}

// appendEntry adds entry to the last block, or to a new one, and returns that. It requires e.mutex.
func (e *Enqueuer) appendEntry(entry txn.Entry, done func(error)) *block {
	if len(e.waiting) == 0 || e.waiting[len(e.waiting)-1].isFull() {
		buffer := blockBuffers.Get().(*record)
		e.waiting = append(e.waiting, &block{
			data: append((*buffer)[:0], emptyBlock...), buffer: buffer,
			callbacks: make([]func(error), 0, e.lastCount+e.lastCount/4+1),
			deadline:  time.Now().Add(timing.RequestTimeout),
		})
		e.pendingBytes += recordHeaderBytes
	}
	open := e.waiting[len(e.waiting)-1]
	e.pendingBytes -= len(open.data)
	open.data, open.callbacks = open.data.appendElement(entry), append(open.callbacks, done)
	e.pendingBytes += len(open.data)
	return open
}

// isDue reports whether next may be sent. If only time is missing, it starts the timer. maxAdvance is zero unless a read
// round is being sent, with which next may leave that much earlier. It requires e.mutex.
func (e *Enqueuer) isDue(next *block, now time.Time, maxAdvance time.Duration) bool {
	roundInterval := e.rounds.getInterval(next, now)
	e.pacer.MinInterval = max(minBlockInterval, roundInterval)
	switch {
	case e.inFlightCount == 0 && roundInterval == 0:
		return true
	case e.inFlightBytes+len(next.data) > maxInFlightBytes:
		return false
	case next.isFull():
		return true
	case e.inFlightCount >= maxPartialBlocks:
		return false
	}
	delay := e.pacer.RequestSend(now)
	if maxAdvance > 0 && delay <= maxAdvance {
		return true
	} else if roundInterval > 0 {
		delay = max(delay, e.rounds.getDelay(next, now))
	}
	if dueTime := now.Add(delay); delay > 0 && (!e.timerTime.After(now) || dueTime.Before(e.timerTime)) {
		e.timerTime = dueTime
		e.timer.Reset(delay)
	}
	return delay == 0
}

// sendAndUnlock sends the blocks that are due and releases e.mutex.
func (e *Enqueuer) sendAndUnlock() { e.sendWithinAndUnlock(0) }

// sendWithinAndUnlock is sendAndUnlock with the maxAdvance of isDue.
func (e *Enqueuer) sendWithinAndUnlock(maxAdvance time.Duration) {
	e.releaseBulkEntries()
	var sendable []*block
	now := time.Now()
	for len(e.waiting) > 0 && e.isDue(e.waiting[0], now, maxAdvance) {
		next := e.waiting[0]
		e.waiting[0], e.waiting = nil, e.waiting[1:]
		e.inFlightCount, e.inFlightBytes = e.inFlightCount+1, e.inFlightBytes+len(next.data)
		e.pacer.ObserveSend(now)
		e.meter.ObserveDeparture(now, next.getAge(now), len(e.waiting) > 0)
		e.lastCount = len(next.callbacks)
		sendable = append(sendable, next)
	}
	e.mutex.Unlock()
	for _, next := range sendable {
		e.sendBlock(&e.queue, next, func() {
			e.mutex.Lock()
			e.inFlightCount, e.inFlightBytes = e.inFlightCount-1, e.inFlightBytes-len(next.data)
			e.pacer.ObserveRoundTrip(time.Since(now))
			for _, fragment := range next.fragments {
				e.bulk.window.Acknowledge(fragment)
			}
			e.pendingBytes -= len(next.data)
			e.sendAndUnlock()
		})
	}
}

// sendLargeEntry sends entry as a block of its own.
func (e *Enqueuer) sendLargeEntry(entry txn.Entry, done func(error)) {
	data := newRecord(recordEntries, len(entry)+binary.MaxVarintLen32).appendElement(entry)
	next := &block{data: data, callbacks: []func(error){done}, deadline: time.Now().Add(timing.RequestTimeout)}
	byteCount := len(entry)
	e.sendBlock(&e.largeQueue, next, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.largePendingBytes -= byteCount
	})
}

// sendBlock compresses and proposes next. When that has ended, it calls release and then the callbacks.
func (e *Enqueuer) sendBlock(queue *recordQueue, next *block, release func()) {
	data := next.data.compress()
	if next.buffer != nil {
		if data.getKind() == recordEntries {
			data = slices.Clone(data)
		}
		// Only the length of next.data is used from here on.
		*next.buffer = next.data
		blockBuffers.Put(next.buffer)
	}
	e.enqueuedBytes.Add(uint64(len(next.data)))
	entryBytes.Add(float64(len(next.data)))
	compressedEntryBytes.Add(float64(len(data)))
	queue.Submit(data, next.deadline, func(_ *pb.State, err error) {
		release()
		if err == nil {
			enqueuedEntries.Add(float64(len(next.callbacks)))
			enqueueDuration.Observe((timing.RequestTimeout - time.Until(next.deadline)).Seconds())
		}
		for _, done := range next.callbacks {
			done(err)
		}
	})
}
