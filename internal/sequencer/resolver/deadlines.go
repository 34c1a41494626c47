package resolver

import (
	"bytes"
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// The store has the index of all deadlines. The holder loads only those of the next expiryLookahead:
// first a page of the index, and then the keys that it names, because an entry may be obsolete.
// See journal/expiry.md.

const (
	expiryLookahead = time.Second
	// deadlineBytes is the size that a deadline counts for in addition to its key.
	deadlineBytes = 64
	// keyBytesPerWeight makes Limits.ExpiryKeys bound the bytes of the expired keys too.
	keyBytesPerWeight = 256
)

// deadline says that key had expireTime at the version asOf, or got it in the next version.
type deadline struct {
	key        []byte
	expireTime int64
	asOf       uint64
}

// getWeight returns the number of keys that d counts for in Limits.ExpiryKeys.
func (d *deadline) getWeight() int { return 1 + len(d.key)/keyBytesPerWeight }

// deadlineHeap implements heap.Interface.
type deadlineHeap []deadline

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(i, j int) bool { return h[i].expireTime < h[j].expireTime }
func (h deadlineHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *deadlineHeap) Push(element any)  { *h = append(*h, element.(deadline)) }

func (h *deadlineHeap) Pop() any {
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1], *h = deadline{}, (*h)[:len(*h)-1]
	return last
}

// deadlineQueue has the deadline of every key whose index entry is before the cursor.
type deadlineQueue struct {
	// expiredThrough and maxExpireTime are those of pb.State after the last resolved batch.
	expiredThrough, maxExpireTime int64

	heap      deadlineHeap
	byteCount int
	// cursorTime and cursorKey are the first index entry that is not loaded.
	cursorTime int64
	cursorKey  []byte
	// The batches after targetSequence add their deadlines up to targetTime to the heap themselves. The
	// cursor moves to targetTime by reads that include that batch.
	targetTime     int64
	targetSequence uint64

	// page is the part of the index whose keys are being read, or nil.
	page *pb.ReadResult
	// requests is the outstanding read. It is nil if there is none, or if its result is of no use.
	requests []*pb.ReadRequest
}

// restart forgets all loaded deadlines, and declares that no key has one before cursorTime. sequence is
// the last resolved batch.
func (q *deadlineQueue) restart(cursorTime int64, sequence uint64) {
	*q = deadlineQueue{
		expiredThrough: q.expiredThrough, maxExpireTime: q.maxExpireTime,
		cursorTime: cursorTime, targetTime: cursorTime - 1, targetSequence: sequence,
	}
}

// mayHaveDeadlines reports whether any key may have a deadline.
func (q *deadlineQueue) mayHaveDeadlines() bool { return q.maxExpireTime > q.expiredThrough }

// getFirstTime returns the earliest deadline in the heap.
func (q *deadlineQueue) getFirstTime() int64 {
	if len(q.heap) == 0 {
		return math.MaxInt64
	}
	return q.heap[0].expireTime
}

func (q *deadlineQueue) push(d deadline) {
	q.byteCount += deadlineBytes + len(d.key)
	heap.Push(&q.heap, d)
}

func (q *deadlineQueue) pop() deadline {
	d := heap.Pop(&q.heap).(deadline)
	q.byteCount -= deadlineBytes + len(d.key)
	return d
}

// subtractDue returns budget minus the weight of the deadlines up to now in the subtree of the heap at index.
// The result is negative if that exceeds budget, or if one was read before the version floor.
func (q *deadlineQueue) subtractDue(budget, index int, now int64, floor uint64) int {
	switch {
	case budget < 0 || index >= len(q.heap) || q.heap[index].expireTime > now:
		return budget
	case q.heap[index].asOf < floor:
		return -1
	}
	budget -= q.heap[index].getWeight()
	return q.subtractDue(q.subtractDue(budget, 2*index+1, now, floor), 2*index+2, now, floor)
}

// trackDeadlines records the deadlines that t, the last winner, has set.
func (r *Resolver) trackDeadlines(t *txn.Transaction) {
	q := &r.deadlines
	track := func(key []byte, expireTime int64) {
		q.maxExpireTime = max(q.maxExpireTime, expireTime)
		if expireTime != 0 && expireTime <= q.targetTime {
			q.push(deadline{key: bytes.Clone(key), expireTime: expireTime, asOf: r.window.version - 1})
		}
	}
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		track(mutation.Key, store.GetExpireTime(r.write, mutation.TTL, mutation.ExpireTime))
	}
	track(t.IdempotencyKey, store.GetExpireTime(r.write, t.IdempotencyTTL, 0))
	if q.byteCount > r.limits.DeadlineBytes {
		q.restart(q.expiredThrough+1, r.sequence)
	}
}

// PlanDeadlineRead returns the next read of deadlines, whose results must be passed to SupplyDeadlines
// before the next call. If there is none, it returns the expiry clock by which to call it again; it must
// also be called after each Resolve and Acknowledge.
func (r *Resolver) PlanDeadlineRead(now int64) (requests []*pb.ReadRequest, nextTime int64) {
	q, acknowledged := &r.deadlines, r.sequence-uint64(len(r.unacknowledged))
	if !q.mayHaveDeadlines() || (q.page == nil && q.byteCount > r.limits.DeadlineBytes/2) {
		return nil, math.MaxInt64
	}
	if q.cursorTime > q.targetTime {
		nextTime = q.targetTime - expiryLookahead.Microseconds()*3/4
		if now < nextTime {
			return nil, nextTime
		}
		q.targetTime, q.targetSequence = now+expiryLookahead.Microseconds(), r.sequence
	}
	if acknowledged < q.targetSequence {
		return nil, math.MaxInt64
	}
	if q.page == nil {
		q.requests = []*pb.ReadRequest{{MinSequence: &acknowledged, ExpiryScan: &pb.ExpiryScan{
			Start: store.AppendExpiryEntry(nil, q.cursorTime, q.cursorKey),
			End:   store.AppendExpiryEntry(nil, q.targetTime+1, nil), Limit: uint32(r.limits.ExpiryKeys),
		}}}
		return q.requests, 0
	}
	// A key can have any number of obsolete entries, and each read of it costs the store a digest of its value.
	pageKeys := make([][]byte, len(q.page.ExpiryEntries))
	for index, entry := range q.page.ExpiryEntries {
		_, pageKeys[index] = store.SplitExpiryEntry(entry)
	}
	slices.SortFunc(pageKeys, bytes.Compare)
	for keys := range slices.Chunk(slices.CompactFunc(pageKeys, bytes.Equal), maxRequestKeys) {
		q.requests = append(q.requests, &pb.ReadRequest{MinSequence: &acknowledged, Summarize: true, Keys: keys})
	}
	return q.requests, 0
}

// SupplyDeadlines passes the results of the reads that PlanDeadlineRead returned.
func (r *Resolver) SupplyDeadlines(results []*pb.ReadResult) error {
	q := &r.deadlines
	requests := q.requests
	q.requests = nil
	if requests == nil {
		return nil
	}
	if err := checkResults(requests, results); err != nil {
		return err
	}
	if q.page == nil {
		isTooShort := func(entry []byte) bool { return len(entry) < store.ExpireTimeBytes }
		if page := results[0]; isTooShort(page.ExpiryEnd) || slices.ContainsFunc(page.ExpiryEntries, isTooShort) {
			return txn.ErrMalformed.Withf("page of the expiry index has an entry or an end without a deadline")
		}
		q.page = results[0]
		if len(q.page.ExpiryEntries) > 0 {
			return nil
		}
	} else if err := q.pushVerified(requests, results); err != nil {
		return err
	}
	q.cursorTime, q.cursorKey = store.SplitExpiryEntry(q.page.ExpiryEnd)
	q.page = nil
	return nil
}

// pushVerified adds the entries of q.page whose keys still have that deadline.
func (q *deadlineQueue) pushVerified(requests []*pb.ReadRequest, results []*pb.ReadResult) error {
	currentByKey := make(map[string]deadline, len(q.page.ExpiryEntries))
	for index, request := range requests {
		values := txn.NewReader(results[index].Values)
		for _, key := range request.Keys {
			_, _, expireTime := store.UnpackValue(store.ReadValue(&values))
			if values.Failed() {
				return txn.ErrMalformed.Withf("result does not have %d value summaries", len(request.Keys))
			}
			currentByKey[string(key)] = deadline{expireTime: expireTime, asOf: results[index].Version}
		}
	}
	for _, entry := range q.page.ExpiryEntries {
		indexedTime, key := store.SplitExpiryEntry(entry)
		if current := currentByKey[string(key)]; current.expireTime == indexedTime {
			current.key = bytes.Clone(key)
			q.push(current)
		}
	}
	return nil
}

// checkResults returns an error unless each of requests has a result from a snapshot that it accepts.
func checkResults(requests []*pb.ReadRequest, results []*pb.ReadResult) error {
	if len(results) != len(requests) {
		return txn.ErrMalformed.Withf("read has %d results, expected %d", len(results), len(requests))
	}
	for index, result := range results {
		if result.Error != nil {
			return wire.DecodeError(result.Error)
		}
		if minSequence := *requests[index].MinSequence; result.Sequence < minSequence {
			return txn.ErrMalformed.Withf("read result has sequence %d, min_sequence is %d",
				result.Sequence, minSequence)
		}
	}
	return nil
}
