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
	// longLength is the number of waiters from which a queue is long. The races of many such queues would take the CPU
	// from other keys.
	longLength = 32
	// MaxQueuedWait replaces maxWait in a long queue. A waiter that reaches it races, and keeps its position if it loses.
	// Clients turn to another endpoint after 500 ms without an answer.
	MaxQueuedWait = 400 * time.Millisecond
	// A race saves the hops of a verdict, so it commits up to half as much again on a slow network. From a turn of
	// minRaceTurn, up to maxRacingWaiters in all long queues keep maxWait, and a queue is full with racingFullLength.
	minRaceTurn      = MaxQueuedWait / longLength
	maxRacingWaiters = 128
	racingFullLength = 48
	// From maxRaceAge on, the head of a long queue is not overtaken by a younger waiter.
	maxRaceAge = 2500 * time.Millisecond
	// maxTimeoutCount is the number of consecutive unused turns after which the first-time losers leave a long queue.
	maxTimeoutCount = 3

	// A key becomes overloaded when its queue has burstLength waiters that need burstDelay, or minOverloadLength behind a
	// transaction that has waited that long. So a burst, such as the backlog of a failover, is not refused.
	burstLength       = 256
	minOverloadLength = 64
	burstDelay        = txn.RefusalDelay
	// The queue of an overloaded key is full with longLength waiters that need fullDelay. That is below MaxQueuedWait,
	// so that a transaction commits on its second attempt.
	fullDelay = 300 * time.Millisecond
	// From maxLongWaiters in all long queues, each of them is overloaded, so that other keys still get reservations.
	maxLongWaiters = maxCount / 2
	// maxLongQueues limits Table.longQueues.
	maxLongQueues = 1024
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
	// isInLongQueue says that this loser counts in Table.longWaiterCount.
	isInLongQueue bool
	class         waiterClass
	// timeoutCount is the number of consecutive blockers whose retry did not arrive.
	timeoutCount uint8
	// isYielding says that this entry is deferred until its blocker ends, even if that is not exclusive.
	isYielding bool
}

// longQueue is the state of a key whose queue was recently long or full.
type longQueue struct {
	// expireTime is when the key is forgotten. It is closed until openTime, and overloaded until overloadEnd.
	expireTime, openTime, overloadEnd time.Duration
}

// joinQueue counts r as a waiter of r.blocker, which writes the read of r with readHash. It closes that key if the
// queue is full.
func (t *Table) joinQueue(r *Reservation, readHash uint64, now time.Duration) {
	lengths := &r.blocker.queueLengths
	writesKey := slices.ContainsFunc(r.writes, func(w write) bool { return w.hash == readHash })
	r.class = getWaiterClass(writesKey, len(r.readHashes)+len(r.readRanges))
	lengths[r.class]++
	key, length, totalLength := queueKey{readHash, r.class}, lengths[r.class], lengths[classWriter]+lengths[classOther]
	queue := t.longQueues[key]
	if queue == nil && totalLength >= longLength {
		queue = t.addLongQueue(key)
	}
	if queue == nil {
		return
	}
	if !r.isInLongQueue {
		r.isInLongQueue = true
		if t.longWaiterCount++; !t.allowsRaces() {
			r.deadline += MaxQueuedWait - maxWait
		}
	}
	if totalLength >= longLength {
		queue.expireTime = max(queue.expireTime, now+MaxQueuedWait)
	}
	turn := t.attemptDurations.mean
	delay := time.Duration(totalLength) * turn
	isOverloaded := now < queue.overloadEnd || t.longWaiterCount >= maxLongWaiters ||
		length >= burstLength && delay >= burstDelay ||
		length >= minOverloadLength && now-r.blocker.createTime >= burstDelay
	fullLength := int32(longLength)
	if t.allowsRaces() {
		fullLength = racingFullLength
	}
	if isOverloaded && length >= fullLength && delay >= fullDelay {
		// Half of a full queue remains when the key opens.
		queue.openTime = now + max(longLength*turn, fullDelay)/2
		queue.overloadEnd = queue.openTime + burstDelay
		queue.expireTime = queue.overloadEnd
	}
}

func (t *Table) allowsRaces() bool {
	return t.attemptDurations.mean >= minRaceTurn && t.longWaiterCount <= maxRacingWaiters
}

// addLongQueue returns nil at maxLongQueues.
func (t *Table) addLongQueue(key queueKey) *longQueue {
	if t.longQueues == nil {
		t.longQueues = map[queueKey]*longQueue{}
	}
	if len(t.longQueues) < maxLongQueues {
		t.longQueues[key] = &longQueue{}
	}
	return t.longQueues[key]
}

func (t *Table) removeExpiredQueues(now time.Duration) {
	if len(t.longQueues) > 0 && now >= t.nextQueueSweep {
		maps.DeleteFunc(t.longQueues, func(_ queueKey, queue *longQueue) bool { return now >= queue.expireTime })
		t.nextQueueSweep = now + maxWait
	}
}

// getClosure returns the time for which key stays closed, which is not positive if it is open.
func (t *Table) getClosure(key queueKey, now time.Duration) time.Duration {
	if queue := t.longQueues[key]; queue != nil {
		return queue.openTime - now
	}
	return 0
}

// FindRefusal reports whether attempt, which has conflicted with a write, is to be refused. r is the result of Find.
func (t *Table) FindRefusal(r *Reservation, attempt *Attempt, now time.Duration) (txn.Refusal, bool) {
	if len(t.longQueues) == 0 || r != nil && r.lossCount > 0 || t.hasLateRetry(attempt, now) {
		return txn.Refusal{}, false
	}
	refusal, isClosed := t.findClosedRead(attempt, now)
	return refusal, isClosed && !t.formerLosers.takeRetry(attempt, now)
}

func (t *Table) findClosedRead(attempt *Attempt, now time.Duration) (txn.Refusal, bool) {
	readCount := len(attempt.ReadHashes) + len(attempt.Transaction.ReadRanges)
	for index, hash := range truncate(attempt.ReadHashes) {
		writesKey := readCount < LargeReadCount && slices.Contains(truncate(attempt.MutationHashes), hash)
		if closure := t.getClosure(queueKey{hash, getWaiterClass(writesKey, readCount)}, now); closure > 0 {
			return txn.Refusal{Key: attempt.Transaction.ReadKeys[index], Duration: closure}, true
		}
	}
	for _, keyRange := range truncate(attempt.Transaction.ReadRanges) {
		if closure := t.getClosure(queueKey{hashRange(keyRange), classOther}, now); closure > 0 {
			return txn.Refusal{Key: keyRange.Start, IsRange: true, Duration: closure}, true
		}
	}
	return txn.Refusal{}, false
}

// findQueueHead returns the head of a long queue that attempt, which would commit, must not overtake, or nil. r is the
// result of Find. Frequent arrivals would otherwise win every race, and a waiter could lose races without end.
func (t *Table) findQueueHead(r *Reservation, attempt *Attempt, now time.Duration) *Reservation {
	if len(t.longQueues) == 0 || len(attempt.ReadHashes) >= LargeReadCount || r != nil && r.isDeferred {
		return nil
	}
	s := newSearch(r)
	head, hash := s.findHashes(&t.activeWrites.byHash, attempt.ReadHashes)
	if head == nil || !head.hasLostTurn || t.longQueues[queueKey{hash, classWriter}] == nil ||
		!slices.Contains(attempt.MutationHashes, hash) {
		return nil
	}
	if r == nil && t.hasLateRetry(attempt, now) || r != nil && now-head.createTime < maxRaceAge {
		return nil
	}
	return head
}
