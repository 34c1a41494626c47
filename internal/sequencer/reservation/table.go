// Package reservation orders the retries of transactions that conflict, oldest first. It does no I/O
// and reads no clock.
//
// A loser gets a reservation for the keys of its lost attempt. Its verdict is withheld while an older
// active reservation writes a key that it reads, so the retries of one key run one after another. A reservation is
// active from that verdict until the retry is decided or a timeout passes. If the retry loses as well,
// the reservation keeps its age and becomes exclusive: while it is active, a younger entry that would
// commit a write to a key that it reads is deferred. Such an entry gets no outcome, and its node is
// told to resend it.
//
// From maxExclusiveAge on, such an entry commits and counts as a bypass, until maxBypassCount bypasses make
// the reservation exclusive for one more attempt. Only the oldest reservation that reads a key decides
// between the two. Entries that were deferred earlier therefore commit before that attempt, and do not
// reach MaxDelay during it.
//
// A transaction whose attempts outlast MaxDelay gets a long reservation instead, which slowretry.go describes.
// queue.go bounds the number of losers that wait for one key.
//
// Nothing in the Table is needed for safety. See journal/fair-retries.md.
package reservation

import (
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// MaxDelay limits the time for which a reservation is active, and the time after its first deferral
	// in which an entry can be deferred again. A long reservation has other limits.
	MaxDelay = 250 * time.Millisecond
	// maxWait limits the time for which a conflict verdict is withheld in a short queue, and maxExclusiveAge the
	// age at which losses alone make a reservation exclusive. Longer times suggest that retries exceed the commit rate of
	// a key. They then race, which commits more of them, because a race waits for no verdict.
	maxWait         = 100 * time.Millisecond
	maxExclusiveAge = 2 * maxWait
	// minTimeout is the shortest time for which a reservation is active.
	minTimeout = 10 * time.Millisecond
	// maxBypassCount is the number of bypasses after which a reservation is exclusive at any age. A commit bypasses
	// only one reservation, so a key on which retries race has at most one exclusive attempt in that many commits.
	maxBypassCount = 32
	// LargeReadCount is the number of reads from which the first reservation is already exclusive.
	LargeReadCount = 64

	// Beyond maxCount or maxBytes a loser gets its verdict at once and no entry is deferred.
	maxCount = 4096
	maxBytes = 8 << 20
	// These bound the indexes. Beyond them a reservation does not become active, or not exclusive.
	maxActiveCount  = 256
	maxActiveWrites = 16 << 10
	maxReaderCount  = 64
	maxActiveRanges = 2 * maxOperations
	// slabReservations is the number of reservations that are allocated together.
	slabReservations = 64
)

// NoDeadline is the deadline of a Table that waits for nothing.
const NoDeadline = time.Duration(math.MaxInt64)

type state uint8

const (
	// stateWaiting withholds a verdict.
	stateWaiting state = iota
	stateActive
	// stateInactive only keeps the age for a retry that may still arrive.
	stateInactive
	stateEnded
)

// Reservation is the state of one transaction across its attempts.
type Reservation struct {
	// order is lower for an older reservation, and index is that in Table.all.
	order uint64
	index int
	state state
	// hasIndexedReads says that the reservation is in Table.activeReads, which isExclusive requires.
	hasIndexedReads, isExclusive bool
	// slot is that in Table.activeWrites.
	slot int32
	// isDeferred says that verdict is a request to resend, first issued at deferTime.
	isDeferred bool
	// releaseVersion and releaseTime describe the batch with which the verdict was published.
	releaseVersion uint64
	releaseTime    time.Duration
	// Only the first signatureCount of signatureNodes are in use.
	signatureNodes [maxSignatures]hashNode
	signatureCount int
	deadline       time.Duration
	// blocker is the active reservation for which a waiting one was last found to wait. It has that in waiters.
	blocker *Reservation
	waiters []*Reservation
	queueState
	footprint
	// readNodes has readHashes while hasIndexedReads is set.
	readNodes             []hashNode
	verdict               store.Verdict
	createTime, deferTime time.Duration
	// attemptDuration is the time that the last retry took from releaseTime to its decision.
	attemptDuration time.Duration
	// maxAttemptDuration is the longest of those.
	maxAttemptDuration time.Duration
	lossCount          int
	// hasLostTurn says that a retry has lost while the reservation was active.
	hasLostTurn bool
	// bypassCount counts the younger entries that committed a write of which this was the oldest reader. It restarts
	// at an older reservation, which may leave deferred entries that would defeat an exclusive attempt.
	bypassCount int
	slow        slowRetry
	memory      *footprintMemory
}

// timer says when FinishBatch must look at a reservation. Timers are adjacent in memory, and reservations are not.
type timer struct {
	time      time.Duration
	isWaiting bool
}

// Table has the reservations of one sequencer. For each batch the caller calls Find for each entry
// that it executes, then one of AddLoss, Defer and End, and at last FinishBatch. The zero Table is
// empty. It must not be copied, and is not safe for concurrent use.
type Table struct {
	// all is in order of creation, and has ended reservations until they are the majority. timers is parallel to it.
	all, spare         []*Reservation
	timers             []timer
	count, activeCount int
	// activeSignatures has the active reservations. inactiveSignatures has the inactive ones, and by its ID each
	// deferred entry.
	activeSignatures, inactiveSignatures hashIndex
	activeWrites                         writeIndex
	activeReads                          readIndex
	size                                 int
	lastOrder                            uint64
	deadline                             time.Duration
	attemptDurations                     durationEstimator
	long                                 longReservation
	// lateRetries is allocated at its first use.
	lateRetries *[lateRetrySlots]lateRetry
	// longQueues is allocated at its first use.
	longQueues      map[queueKey]*longQueue
	nextQueueSweep  time.Duration
	longWaiterCount int
	delayed         delayedVerdicts
	formerLosers    formerLosers
	// released has verdicts for the current batch.
	released    []store.Verdict
	loadedNodes []*hashNode
	// Counts accumulates until the caller resets it.
	Counts Counts
}

// Counts counts the events of a Table.
type Counts struct {
	// Withheld counts conflict verdicts that missed their own batch, and Deferred entries without a decision.
	Withheld, Deferred int
	// Used and Expired count active reservations whose retry did and did not arrive in time.
	Used, Expired int
	// Refused counts the entries that a full queue kept out.
	Refused int
}

// Find returns the reservation that attempt continues, or nil.
func (t *Table) Find(attempt *Attempt, now time.Duration) *Reservation {
	if t.count == 0 {
		return nil
	}
	if r := t.findDeferred(attempt); r != nil {
		return r
	}
	found := findRetried(&t.activeSignatures, attempt)
	if found == nil {
		found = findRetried(&t.inactiveSignatures, attempt)
	}
	if found != nil {
		found.attemptDuration = now - found.releaseTime
		found.maxAttemptDuration = max(found.maxAttemptDuration, found.attemptDuration)
		t.attemptDurations.observe(min(found.attemptDuration, MaxDelay))
		if found.state == stateActive {
			t.Counts.Used++
		}
	}
	return found
}

// LoadSignatures brings what Find needs for attempts into the CPU cache. The loads are independent, so their cache
// misses overlap. The result only keeps the compiler from removing them.
func (t *Table) LoadSignatures(attempts []*Attempt) (sum uint64) {
	if t.count == 0 {
		return 0
	}
	t.loadedNodes = t.loadedNodes[:0]
	for _, attempt := range attempts {
		for _, signature := range attempt.Signatures.getValues() {
			t.loadedNodes = append(t.loadedNodes, t.activeSignatures.getChain(signature),
				t.inactiveSignatures.getChain(signature))
		}
	}
	for _, node := range t.loadedNodes {
		if node != nil {
			sum += node.owner.order
		}
	}
	return sum
}

func (t *Table) findDeferred(attempt *Attempt) *Reservation {
	if attempt.IsNew {
		return nil
	}
	id := attempt.Transaction.ID
	signature, s := getIDSignature(id), search{}
	for node := t.inactiveSignatures.getChain(signature); node != nil && s.takeStep(); node = node.next {
		if r := node.owner; node.hash == signature && r.isDeferred && r.verdict.Record.ID() == id {
			if r.state == stateWaiting && r.verdict.Origin != attempt.Origin {
				// Another node has sent the ID, and the first one still needs a verdict.
				t.released = append(t.released, r.verdict)
			}
			return r
		}
	}
	return nil
}

// findRetried returns the oldest reservation in x of which attempt can be the retry, or nil.
func findRetried(x *hashIndex, attempt *Attempt) (found *Reservation) {
	for _, signature := range attempt.Signatures.getValues() {
		s := search{}
		for node := x.getChain(signature); node != nil; node = node.next {
			if node.hash != signature {
				continue
			}
			// A retry reads after its verdict has arrived.
			r := node.owner
			if !r.isDeferred && attempt.Transaction.ReadVersion >= r.releaseVersion &&
				(found == nil || r.order < found.order) {
				found = r
			}
			if !s.takeStep() {
				break
			}
		}
	}
	return found
}

// AddLoss records that attempt conflicted. r is the result of Find. If it returns true, t has copied
// verdict and returns it from FinishBatch, for this batch or a later one.
func (t *Table) AddLoss(r *Reservation, attempt *Attempt, verdict store.Verdict, now time.Duration) bool {
	slow, attemptDuration := t.countSlowLoss(r, attempt, now)
	if r != nil {
		r.hasLostTurn = r.hasLostTurn || r.state == stateActive
		// A transaction that outlasts every reservation, or loses its exclusive attempt as the oldest reader, may never
		// commit, and must not stay ahead of the others.
		if attemptDuration >= MaxDelay || r.order == longOrder || r.isExclusive && r.bypassCount >= maxBypassCount {
			t.End(r)
			r = nil
		}
	}
	r = t.withhold(r, attempt, verdict, now)
	if r == nil {
		return false
	}
	r.lossCount, r.attemptDuration, r.slow = r.lossCount+1, attemptDuration, slow
	if r.needsIndexedReads() || r.needsLongReservation() {
		t.size += r.copyReadKeys(attempt)
	}
	r.isDeferred, r.signatureCount = false, attempt.Signatures.count
	for index, signature := range attempt.Signatures.getValues() {
		r.signatureNodes[index] = hashNode{hash: signature, owner: r}
	}
	return true
}

// Defer reports whether attempt, which would commit, must be resent instead. r is the result of Find.
// If it returns true, FinishBatch later returns the verdict that asks for that.
func (t *Table) Defer(r *Reservation, attempt *Attempt, now time.Duration) bool {
	if t.deferForReader(r, attempt, now) {
		return true
	}
	head := t.findQueueHead(r, attempt, now)
	if head == nil {
		return false
	}
	if r = t.addDeferral(r, head, attempt, MaxDelay, now); r != nil {
		r.isYielding = true
	}
	return r != nil
}

// deferForReader is Defer for an exclusive reservation that reads a key that attempt writes.
func (t *Table) deferForReader(r *Reservation, attempt *Attempt, now time.Duration) bool {
	wasDeferred := r != nil && r.isDeferred
	if len(t.activeReads.owners) == 0 || wasDeferred && now-r.deferTime >= MaxDelay && t.long.owner == nil {
		return false
	}
	s := newSearch(r)
	blocker := s.findOldestReader(&t.activeReads, attempt)
	if blocker == nil {
		return false
	}
	maxDeferral, isLong := MaxDelay, blocker == t.long.owner
	if isLong {
		maxDeferral = txn.MaxQueueWait
	}
	if wasDeferred && now-r.deferTime >= maxDeferral {
		return false
	}
	if !blocker.isExclusive {
		blocker.bypassCount++
		return false
	}
	if isLong {
		if t.long.deferralCount >= MaxLongDeferrals || !t.canWithhold(r) {
			t.cancelLongReservation(now)
			return false
		}
		t.long.deferralCount++
	}
	return t.addDeferral(r, blocker, attempt, maxDeferral, now) != nil
}

// addDeferral is withhold for a request to resend attempt, which waits for blocker.
func (t *Table) addDeferral(r, blocker *Reservation, attempt *Attempt, maxDeferral, now time.Duration) *Reservation {
	id := attempt.Transaction.ID
	r = t.withhold(r, attempt, store.Verdict{Origin: attempt.Origin, Record: txn.NewDeferredRecord(id)}, now)
	if r == nil {
		return nil
	}
	if !r.isDeferred {
		r.isDeferred, r.deferTime = true, now
	}
	r.blocker, r.deadline = blocker, r.deferTime+maxDeferral
	r.signatureNodes[0] = hashNode{hash: getIDSignature(id), owner: r}
	t.inactiveSignatures.add(&r.signatureNodes[0])
	t.Counts.Deferred++
	return r
}

func (t *Table) canWithhold(r *Reservation) bool {
	return t.size < maxBytes && (r != nil || t.count < maxCount)
}

// withhold makes r, or a new reservation if r is nil, wait with verdict. At a limit it returns nil.
func (t *Table) withhold(r *Reservation, attempt *Attempt, verdict store.Verdict, now time.Duration) *Reservation {
	if !t.canWithhold(r) {
		t.End(r)
		return nil
	}
	if r == nil {
		r = t.addReservation(now)
	}
	r.unlinkSignatures()
	t.setState(r, stateWaiting, now+maxWait)
	r.queueState = queueState{}
	t.size -= r.size
	r.copyFootprint(attempt)
	t.size += r.size
	r.verdict, r.blocker = store.Verdict{Origin: verdict.Origin, Record: slices.Clone(verdict.Record)}, nil
	return r
}

func (t *Table) addReservation(now time.Duration) *Reservation {
	if len(t.spare) == 0 {
		slab := new([slabReservations]struct {
			Reservation
			footprintMemory
		})
		for index := range slab {
			slab[index].memory = &slab[index].footprintMemory
			t.spare = append(t.spare, &slab[index].Reservation)
		}
	}
	r := t.spare[len(t.spare)-1]
	t.spare, *r = t.spare[:len(t.spare)-1], Reservation{memory: r.memory}
	t.lastOrder++
	r.order, r.index, r.createTime = t.lastOrder, len(t.all), now
	t.all, t.timers, t.count = append(t.all, r), append(t.timers, timer{}), t.count+1
	return r
}

// End records that the transaction of r, which may be nil, needs no further attempt.
func (t *Table) End(r *Reservation) {
	if r == nil || r.state == stateEnded {
		return
	}
	r.unlinkSignatures()
	t.setState(r, stateEnded, NoDeadline)
	t.count, t.size = t.count-1, t.size-r.size
	r.blocker, r.verdict, r.footprint = nil, store.Verdict{}, footprint{}
}

func (r *Reservation) unlinkSignatures() {
	for index := range r.signatureNodes {
		r.signatureNodes[index].unlink()
	}
}

// setState also makes FinishBatch look at r at deadline, or in the current batch if r waits.
func (t *Table) setState(r *Reservation, next state, deadline time.Duration) {
	if r.state == stateActive {
		t.deactivate(r)
	}
	if r.isInLongQueue {
		r.isInLongQueue = false
		t.longWaiterCount--
	}
	r.state, r.deadline, t.timers[r.index] = next, deadline, timer{time: deadline}
	if next == stateWaiting {
		t.timers[r.index] = timer{isWaiting: true}
	}
}

func (t *Table) deactivate(r *Reservation) {
	if r == t.long.owner {
		t.long.owner, t.long.hasEnded = nil, true
	}
	t.activeCount--
	t.activeWrites.remove(r)
	if r.hasIndexedReads {
		r.hasIndexedReads, r.isExclusive = false, false
		t.activeReads.remove(r)
	}
	for _, waiter := range r.waiters {
		if waiter.blocker == r {
			t.timers[waiter.index].time = 0
		}
	}
	r.waiters = nil
}

// linkSignatures moves r, unless it is deferred, to x.
func (r *Reservation) linkSignatures(x *hashIndex) {
	if !r.isDeferred {
		r.unlinkSignatures()
		for index := range r.signatureCount {
			x.add(&r.signatureNodes[index])
		}
	}
}

// FinishBatch appends the verdicts to publish once the batch whose last version is version is durable.
// A retry's read then sees every write that was decided before its reservation became active.
func (t *Table) FinishBatch(verdicts []store.Verdict, version uint64, now time.Duration) []store.Verdict {
	verdicts, t.released, t.deadline = append(verdicts, t.released...), nil, NoDeadline
	t.advanceLongReservation(version, now)
	t.activeWrites.compact()
	t.removeExpiredQueues(now)
	verdicts = t.delayed.takeDue(verdicts, now)
	for index := range t.timers {
		if now >= t.timers[index].time {
			if r := t.all[index]; t.advance(r, version, now) {
				r.releaseTime, r.releaseVersion, r.blocker = now, version, nil
				verdicts = append(verdicts, r.verdict)
			}
		}
		if t.timers[index].isWaiting {
			t.deadline = min(t.deadline, t.timers[index].time)
		}
	}
	if len(t.all) > 2*t.count {
		t.removeEnded()
	}
	return verdicts
}

// advance handles the timer of r, and reports whether its verdict is released.
func (t *Table) advance(r *Reservation, version uint64, now time.Duration) bool {
	switch r.state {
	case stateWaiting:
		if t.advanceWaiting(r, now) {
			return true
		}
		r.blocker.waiters, t.timers[r.index].time = append(r.blocker.waiters, r), min(r.deadline, r.blocker.deadline)
	case stateActive:
		t.Counts.Expired++
		if r.isExclusive {
			r.bypassCount = 0
		}
		t.setState(r, stateInactive, now+MaxDelay)
		r.linkSignatures(&t.inactiveSignatures)
	default:
		t.rememberLateRetry(r, version, now)
		t.End(r)
	}
	return false
}

// removeEnded requires that no reservation waits for an ended one.
func (t *Table) removeEnded() {
	count := 0
	for index, r := range t.all {
		if t.timers[index].time != NoDeadline {
			r.index, t.all[count], t.timers[count] = count, r, t.timers[index]
			count++
		} else {
			t.spare = append(t.spare, r)
		}
	}
	clear(t.all[count:])
	t.all, t.timers = t.all[:count], t.timers[:count]
}

// advanceWaiting reports whether r has stopped waiting. Every older reservation is up to date.
func (t *Table) advanceWaiting(r *Reservation, now time.Duration) bool {
	previous := r.blocker
	isBlocked := previous != nil && previous.state == stateActive
	hasTimeout := previous != nil && previous.state == stateInactive
	if r.timeoutCount = min(r.timeoutCount+1, maxTimeoutCount); !hasTimeout {
		r.timeoutCount = 0
	}
	switch {
	case now >= r.deadline:
		if isBlocked && !r.isDeferred {
			previous.queueLengths[r.class]--
		}
	case r.needsLongReservation() && t.startLongReservation(r, now):
		return true
	case isBlocked && (previous.isExclusive || !r.isDeferred || r.isYielding):
		return false
	case r.isDeferred:
		// The resend probably conflicts now, and an active reservation for it would leave the keys idle.
	case hasTimeout && r.lossCount == 1 && (!r.isInLongQueue || r.timeoutCount == maxTimeoutCount):
		// The callers on these keys may not retry at all. Each would then add a timeout to the wait.
	default:
		var readHash uint64
		if r.blocker, readHash = t.findBlocker(r); r.blocker != nil {
			if previous == nil {
				t.Counts.Withheld++
			}
			r.bypassCount = 0
			t.joinQueue(r, readHash, now)
			return false
		}
		// A retry that is known to outlast the reservation would delay other entries for nothing.
		if r.attemptDuration < MaxDelay && t.canActivate(r) {
			t.activate(r, now)
			return true
		}
	}
	t.setState(r, stateInactive, now+2*MaxDelay)
	r.linkSignatures(&t.inactiveSignatures)
	return true
}

// findBlocker returns an older active reservation that writes a key that r reads, and the hash of that read, or nil.
// A younger one does not block, so the oldest transaction never waits.
func (t *Table) findBlocker(r *Reservation) (blocker *Reservation, readHash uint64) {
	s := search{order: r.order}
	if blocker, readHash = s.findHashes(&t.activeWrites.byHash, r.readHashes); blocker != nil {
		return blocker, readHash
	}
	for _, keyRange := range r.readRanges {
		if blocker = s.findWriteInRange(&t.activeWrites, keyRange); blocker != nil {
			return blocker, hashRange(keyRange)
		}
	}
	return nil, 0
}

func (t *Table) canActivate(r *Reservation) bool {
	return t.activeCount < maxActiveCount && t.activeWrites.count+len(r.writes) <= maxActiveWrites
}

func (r *Reservation) needsIndexedReads() bool {
	return r.lossCount > 1 || len(r.readHashes)+len(r.readRanges) >= LargeReadCount
}

func (t *Table) canIndexReads(r *Reservation) bool {
	return len(t.activeReads.owners) < maxReaderCount && len(t.activeReads.ranges)+len(r.readRanges) <= maxActiveRanges
}

func (t *Table) activate(r *Reservation, now time.Duration) {
	timeout := max(minTimeout, t.attemptDurations.getUpperBound())
	if r.needsIndexedReads() && t.canIndexReads(r) {
		timeout, r.hasIndexedReads = 2*max(timeout, r.maxAttemptDuration), true
		r.isExclusive = r.bypassCount >= maxBypassCount || now-r.createTime < maxExclusiveAge
		t.activeReads.add(r)
	}
	t.setActive(r, now+min(timeout, MaxDelay))
}

func (t *Table) setActive(r *Reservation, deadline time.Duration) {
	t.setState(r, stateActive, deadline)
	t.activeCount, r.waiters, r.queueState = t.activeCount+1, r.memory.waiters[:0], queueState{}
	t.activeWrites.add(r)
	r.linkSignatures(&t.activeSignatures)
}

// GetDeadline returns the time at which a batch is due, even an empty one, because a verdict may
// stop waiting.
func (t *Table) GetDeadline() time.Duration {
	if t.count == 0 {
		return t.delayed.getDeadline()
	}
	return min(t.deadline, t.delayed.getDeadline())
}

// TakeWithheld empties t and returns the verdicts that it withheld.
func (t *Table) TakeWithheld() (verdicts []store.Verdict) {
	for _, r := range t.all {
		if r.state == stateWaiting {
			verdicts = append(verdicts, r.verdict)
		}
	}
	verdicts = t.delayed.takeDue(verdicts, NoDeadline)
	*t = Table{}
	return verdicts
}

// durationEstimator tracks a mean and a mean deviation from its first sample on, as TCP does for its round trip.
type durationEstimator struct{ mean, deviation time.Duration }

func (e *durationEstimator) observe(sample time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = sample, sample/4
	}
	difference := sample - e.mean
	e.mean += difference / 16
	e.deviation += (difference.Abs() - e.deviation) / 16
}

func (e *durationEstimator) getUpperBound() time.Duration { return e.mean + 4*e.deviation }
