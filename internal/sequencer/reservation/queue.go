package reservation

import (
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// The losers that wait for one active reservation are the queue of its keys. A queue that is too long closes those keys:
// a first attempt that conflicts and reads one of them is refused, and leaves no outcome. A retry is never refused.
// See journal/contention.md.

const (
	// racerCount is the number of waiters at the head of a queue that race after maxWait.
	racerCount = 64
	// MaxQueuedWait limits the time for which the verdict of any other waiter is withheld. Its attempt then loses, and
	// it keeps its position. Clients turn to another endpoint after 500 ms without an answer.
	MaxQueuedWait = 400 * time.Millisecond
	// maxTimeoutCount is the number of consecutive unused turns after which all first-time losers leave a queue.
	maxTimeoutCount = 3

	// A key becomes overloaded when its queue has burstLength waiters that need burstDelay, or when the transaction at
	// its head has waited that long. So a burst, such as the backlog of a failover, is not refused.
	burstLength = 256
	burstDelay  = txn.RefusalDelay
	// The queue of an overloaded key is full with minFullLength waiters that need fullDelay. That is below MaxQueuedWait,
	// so that a transaction commits on its second attempt.
	minFullLength = 64
	fullDelay     = 300 * time.Millisecond
	// maxClosure limits the time for which a key is closed after its queue was last full.
	maxClosure = time.Second
	// maxOverloadedKeys limits Table.closures.
	maxOverloadedKeys = 1024
)

// waiterClass selects one of the two limits of a queue, so that the writers of a key cannot keep out the transactions
// that only read it, or that need many keys to be open at once.
type waiterClass uint8

const (
	classWriter waiterClass = iota
	classOther
	classCount
)

func getWaiterClass(writesKey bool, readCount int) waiterClass {
	if writesKey && readCount < LargeReadCount {
		return classWriter
	}
	return classOther
}

// queueKey identifies the waiters of one class for a read key, or for a read range by the hash of its start.
type queueKey struct {
	hash  uint64
	class waiterClass
}

func hashRange(keyRange txn.Range) uint64 { return maphash.Bytes(rangeSeed, keyRange.Start) }

// queueState is the part of a Reservation that belongs to queues.
type queueState struct {
	// queueLengths counts the losers that wait for this reservation while it is active.
	queueLengths [classCount]int32
	// position is the number of losers ahead of this one when it began to wait for its blocker.
	position int32
	class    waiterClass
	// timeoutCount is the number of consecutive blockers whose retry did not arrive.
	timeoutCount uint8
	// isYielding says that this entry is deferred until its blocker ends, even if that is not exclusive.
	isYielding bool
}

// joinQueue counts r as a waiter of r.blocker, which writes the read of r with readHash. It closes that key if the
// queue is full.
func (t *Table) joinQueue(r *Reservation, readHash uint64, now time.Duration) {
	lengths := &r.blocker.queueLengths
	writesKey := slices.ContainsFunc(r.writes, func(w write) bool { return w.hash == readHash })
	r.class = getWaiterClass(writesKey, len(r.readHashes)+len(r.readRanges))
	r.position = lengths[classWriter] + lengths[classOther]
	lengths[r.class]++
	if r.position < racerCount {
		r.deadline = min(r.deadline, now+maxWait)
	} else {
		t.longQueueDeadline = now + MaxQueuedWait
	}
	length, turn := lengths[r.class], t.attemptDurations.mean
	delay := time.Duration(r.position) * turn
	if length < minFullLength || delay < fullDelay {
		return
	}
	key := queueKey{hash: readHash, class: r.class}
	openTime, isKnown := t.closures[key]
	isOverloaded := isKnown && now < openTime+burstDelay
	if isOverloaded || length >= burstLength && delay >= burstDelay || now-r.blocker.createTime >= burstDelay {
		// Half of a full queue remains when the key opens.
		t.closeKey(key, now, min(max(minFullLength*turn, fullDelay)/2, maxClosure))
	}
}

func (t *Table) closeKey(key queueKey, now, duration time.Duration) {
	if t.closures == nil {
		t.closures = map[queueKey]time.Duration{}
	}
	if _, isKnown := t.closures[key]; isKnown || len(t.closures) < maxOverloadedKeys {
		t.closures[key] = now + duration
	}
}

// forgetClosures drops the keys that are no longer overloaded.
func (t *Table) forgetClosures(now time.Duration) {
	if len(t.closures) > 0 && now >= t.nextClosureSweep {
		maps.DeleteFunc(t.closures, func(_ queueKey, openTime time.Duration) bool { return now >= openTime+burstDelay })
		t.nextClosureSweep = now + maxWait
	}
}

// findClosedKey returns the index of a read key of attempt that is closed to it, or -1.
func (t *Table) findClosedKey(attempt *Attempt, now time.Duration) (index int, openTime time.Duration) {
	readCount := len(attempt.ReadHashes) + len(attempt.Transaction.ReadRanges)
	for index, hash := range truncate(attempt.ReadHashes) {
		writesKey := readCount < LargeReadCount && slices.Contains(truncate(attempt.MutationHashes), hash)
		if openTime := t.closures[queueKey{hash, getWaiterClass(writesKey, readCount)}]; now < openTime {
			return index, openTime
		}
	}
	return -1, 0
}

// FindRefusal reports whether attempt, which has conflicted with a write, is to be refused. r is the result of Find.
func (t *Table) FindRefusal(r *Reservation, attempt *Attempt, now time.Duration) (txn.Refusal, bool) {
	if len(t.closures) == 0 || r != nil && r.lossCount > 0 || t.hasLateRetry(attempt, now) {
		return txn.Refusal{}, false
	}
	if index, openTime := t.findClosedKey(attempt, now); index >= 0 {
		return txn.Refusal{Key: attempt.Transaction.ReadKeys[index], Duration: openTime - now}, true
	}
	for _, keyRange := range truncate(attempt.Transaction.ReadRanges) {
		if openTime := t.closures[queueKey{hashRange(keyRange), classOther}]; now < openTime {
			return txn.Refusal{Key: keyRange.Start, IsRange: true, Duration: openTime - now}, true
		}
	}
	return txn.Refusal{}, false
}

// findQueueHead returns the active reservation that attempt, a first attempt that would commit, must not overtake, or
// nil. That one has a long queue, and has lost its previous turn. Otherwise frequent arrivals would win every race.
func (t *Table) findQueueHead(attempt *Attempt, now time.Duration) *Reservation {
	if now >= t.longQueueDeadline || len(attempt.ReadHashes) >= LargeReadCount {
		return nil
	}
	s := search{order: noOrder}
	head, hash := s.findHashes(&t.activeWrites.byHash, attempt.ReadHashes)
	if head == nil || head.lostTurnCount == 0 || head.queueLengths[classWriter] < racerCount ||
		!slices.Contains(attempt.MutationHashes, hash) {
		return nil
	}
	return head
}
