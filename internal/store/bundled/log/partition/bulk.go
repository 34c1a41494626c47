package partition

import (
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// Entries above lane.MaxUnpacedBytes share blocks with smaller ones, but a lane.Window limits their bytes in
// flight. The excess of a flood then waits here, where smaller entries pass it, and not on the links and in
// the log, where nothing does. See journal/lanes.md.

// Bulk entries may always be minBulkPercent of the bytes in blocks. An overload of mixed entries, which the
// nodes limit, would otherwise starve them.
const minBulkPercent = 60

var errBulkTimeout = txn.ErrOverloaded.Withf(
	"log had no capacity for an entry of more than %d bytes within %s; the request was not enqueued",
	lane.MaxUnpacedBytes, timing.AttemptTimeout)

type bulkEntry struct {
	entry   txn.Entry
	done    func(error)
	arrival time.Time
}

// bulkQueue is guarded by Enqueuer.mutex.
type bulkQueue struct {
	window lane.Window
	// waiting is in arrival order.
	waiting      []bulkEntry
	waitingBytes int
	meter        flow.QueueMeter
}

func (q *bulkQueue) add(entry txn.Entry, done func(error)) {
	q.waiting = append(q.waiting, bulkEntry{entry: entry, done: done, arrival: time.Now()})
	q.waitingBytes += len(entry)
}

func (q *bulkQueue) takeOldest() bulkEntry {
	oldest := q.waiting[0]
	q.waiting[0], q.waiting = bulkEntry{}, q.waiting[1:]
	q.waitingBytes -= len(oldest.entry)
	now := time.Now()
	q.meter.ObserveDeparture(now, now.Sub(oldest.arrival), len(q.waiting) > 0)
	return oldest
}

// releaseBulkEntries moves the entries for which the window has capacity into blocks. It requires e.mutex.
func (e *Enqueuer) releaseBulkEntries() {
	for q := &e.bulk; len(q.waiting) > 0; {
		byteCount := len(q.waiting[0].entry)
		minBytes := (e.pendingBytes + byteCount) * minBulkPercent / 100
		// The window does not shrink while a block commits as fast as on an idle log.
		fragment, isReserved := q.window.TryReserve(byteCount, minBytes, timing.MinResponseTimeout)
		if !isReserved {
			return
		}
		next := q.takeOldest()
		open := e.appendEntry(next.entry, next.done)
		open.fragments = append(open.fragments, fragment)
	}
}

// refuseBulkEntries refuses the waiting entries that arrived before minArrival.
func (e *Enqueuer) refuseBulkEntries(minArrival time.Time) {
	var refused []bulkEntry
	e.mutex.Lock()
	for len(e.bulk.waiting) > 0 && e.bulk.waiting[0].arrival.Before(minArrival) {
		refused = append(refused, e.bulk.takeOldest())
	}
	e.mutex.Unlock()
	refusedEnqueues.Add(float64(len(refused)))
	for _, item := range refused {
		item.done(errBulkTimeout)
	}
}
