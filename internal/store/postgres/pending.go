package postgres

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

type pendingEntry struct {
	entry txn.Entry
	done  func(error)
}

func (p pendingEntry) getSize() int     { return len(p.entry) }
func (p pendingEntry) finish(err error) { p.done(err) }

type pendingBatch struct {
	batch   *pb.Batch
	encoded []byte
	done    func(error)
}

func (p pendingBatch) getSize() int     { return len(p.encoded) }
func (p pendingBatch) finish(err error) { p.done(err) }

type pendingItem interface {
	getSize() int
	finish(error)
}

func finishAll[T pendingItem](items []T, err error) {
	for _, item := range items {
		item.finish(err)
	}
}

// waitQueue holds the entries or the batches that wait for their appender.
type waitQueue[T pendingItem] struct {
	wake chan struct{}

	mutex sync.Mutex
	items []T
	// arrivals has the time at which each of items was added.
	arrivals  []time.Time
	meter     flow.QueueMeter
	byteCount int64
	stopError error
}

// add queues item, or finishes it with the error that admit returns for the queued bytes.
func (q *waitQueue[T]) add(item T, admit func(byteCount int64) error) {
	q.mutex.Lock()
	err := q.stopError
	if err == nil {
		err = admit(q.byteCount)
	}
	if err == nil {
		q.items, q.byteCount = append(q.items, item), q.byteCount+int64(item.getSize())
		q.arrivals = append(q.arrivals, time.Now())
	}
	q.mutex.Unlock()
	if err != nil {
		item.finish(err)
		return
	}
	wakeup.Notify(q.wake)
}

// takeItems removes the leading items, until they have at least maxBytes.
func (q *waitQueue[T]) takeItems(maxBytes int) []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, byteCount := 0, 0
	for ; count < len(q.items) && byteCount < maxBytes; count++ {
		byteCount += q.items[count].getSize()
	}
	if now := time.Now(); count > 0 {
		q.meter.ObserveDeparture(now, now.Sub(q.arrivals[0]), count < len(q.items))
		q.arrivals = slices.Delete(q.arrivals, 0, count)
	}
	taken := slices.Clone(q.items[:count])
	q.items, q.byteCount = slices.Delete(q.items, 0, count), q.byteCount-int64(byteCount)
	return taken
}

// failAll finishes every queued item with err.
func (q *waitQueue[T]) failAll(err error) { finishAll(q.takeItems(math.MaxInt), err) }

// stop is failAll, also for later items.
func (q *waitQueue[T]) stop(err error) {
	q.mutex.Lock()
	q.stopError = err
	q.mutex.Unlock()
	q.failAll(err)
}

type unconfirmedAppend struct {
	token     int64
	startTime time.Time
	finish    func(error)
}

// unconfirmedAppends holds the appends that wait for a confirmed round to read their records.
type unconfirmedAppends struct {
	mutex   sync.Mutex
	appends []unconfirmedAppend
}

// add returns the token for a record. It must precede the append, which a round may read at once.
func (u *unconfirmedAppends) add(finish func(error)) int64 {
	token := 2 + rand.Int64N(math.MaxInt64-2)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.appends = append(u.appends, unconfirmedAppend{token, time.Now(), finish})
	return token
}

func (u *unconfirmedAppends) removeIf(matches func(unconfirmedAppend) bool) (removed []unconfirmedAppend) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.appends = slices.DeleteFunc(u.appends, func(current unconfirmedAppend) bool {
		isMatch := matches(current)
		if isMatch {
			removed = append(removed, current)
		}
		return isMatch
	})
	return removed
}

// remove reports whether the append with token was still unfinished.
func (u *unconfirmedAppends) remove(token int64) bool {
	return len(u.removeIf(func(current unconfirmedAppend) bool { return current.token == token })) > 0
}

func (u *unconfirmedAppends) finishIf(matches func(unconfirmedAppend) bool, err error) {
	for _, removed := range u.removeIf(matches) {
		removed.finish(err)
	}
}

func (u *unconfirmedAppends) failAll(err error) {
	u.finishIf(func(unconfirmedAppend) bool { return true }, err)
}

var errAppendLost = txn.ErrUnavailable.Withf("PostgreSQL did not confirm the append within %s", roundTimeout)

// confirm finishes the appends that are in records, which are confirmed, and those that are overdue.
func (u *unconfirmedAppends) confirm(records []*logRecord) {
	u.finishIf(func(current unconfirmedAppend) bool {
		return slices.ContainsFunc(records, func(record *logRecord) bool { return record.token == current.token })
	}, nil)
	u.finishIf(func(current unconfirmedAppend) bool {
		return time.Since(current.startTime) > roundTimeout
	}, errAppendLost)
}
