package resolver

import (
	"bytes"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// An entry does not show the size of the values that it refers to, and batches resolve in order. So a large entry
// whose reads are slow is deferred, and its keys are read while no batch waits. Its resend uses those values like any
// prefetched ones, with the later writes of the window laid over them. See journal/bugs/conditions-on-large-values.md.

const (
	// maxBackgroundBytes is the size of the background reads from which an entry stays in its batch or is not read.
	maxBackgroundBytes = 32 << 20
	// maxBackgroundRounds is the same limit for a batch without large values, in rounds of maxRoundKeys. Background
	// reads are sequential and apply no backpressure, so a longer queue would end in aborts.
	maxBackgroundRounds = 10
	// minOverloadRounds is the length of the background reads, in the same unit, from which the newest is served next.
	minOverloadRounds = 4 * maxBackgroundRounds
	// minLargeValueBytes is the Batch.summarizedBytes from which the size of values makes its reads slow.
	minLargeValueBytes = 16 << 20
	// operandBytes is the memory of an operand of a backgroundRead, apart from its key.
	operandBytes = 160
)

// backgroundRead has the operands of one deferred entry.
type backgroundRead struct {
	id               txn.ID
	origin           uint64
	firstEnqueueTime int64
	// deadline is the monotonic time by which the entry is overdue. Each Resolve sets it.
	deadline time.Duration
	// batch has copies of the operands, and no entry.
	batch         Batch
	operandByHash map[uint64]int
	size          int
	// isFinished says that no further key is read, and isReleased that the request to resend has been issued.
	isFinished, isReleased bool
}

type backgroundReads struct {
	// all is in the order in which the reads are served.
	all []*backgroundRead
	// pending is the one whose requests are outstanding. It may have left all.
	pending *backgroundRead
	// largeValuesExpiry is the monotonic time until which batches expect large values, because a read has had some
	// or has timed out.
	largeValuesExpiry time.Duration
}

// attachRead moves the read of which it is the resend, if any, to it.earlierRead. It aborts it if that is overdue.
func (q *backgroundReads) attachRead(it *item, clusterTime int64) {
	for index, read := range q.all {
		if read.id == it.transaction.ID && read.origin == it.entry.Origin() {
			q.all = slices.Delete(q.all, index, index+1)
			it.earlierRead, it.isAborted = read, it.isAborted || isOverdue(read.firstEnqueueTime, clusterTime)
			return
		}
	}
}

// addRead queues read last, or in an overload directly after the read in progress. In order of arrival, each read
// would then start shortly before its entry is overdue, and none would finish.
func (q *backgroundReads) addRead(read *backgroundRead) {
	index := len(q.all)
	if q.countRounds() >= minOverloadRounds {
		index = 1 + slices.IndexFunc(q.all, (*backgroundRead).needsRounds)
	}
	q.all = slices.Insert(q.all, index, read)
}

func (q *backgroundReads) isFull() bool {
	size := 0
	for _, read := range q.all {
		size += read.size
	}
	return size >= maxBackgroundBytes
}

// countRounds returns an upper bound of the rounds that the unfinished reads need.
func (q *backgroundReads) countRounds() (roundCount int) {
	for _, read := range q.all {
		if !read.isFinished {
			roundCount += (len(read.batch.operands) + maxRoundKeys - 1) / maxRoundKeys
		}
	}
	return roundCount
}

// getDeadline returns the monotonic time at which a request to resend is due.
func (q *backgroundReads) getDeadline() time.Duration {
	deadline := reservation.NoDeadline
	for _, read := range q.all {
		if !read.isFinished {
			deadline = min(deadline, read.deadline)
		} else if !read.isReleased {
			return 0
		}
	}
	return deadline
}

func (read *backgroundRead) needsRounds() bool {
	return !read.isFinished && len(read.batch.operands) > 0
}

// appendResendRequest finishes read, and appends its request to resend unless that has been issued.
func (read *backgroundRead) appendResendRequest(verdicts []store.Verdict) []store.Verdict {
	if read.isReleased {
		return verdicts
	}
	read.isFinished, read.isReleased = true, true
	return append(verdicts, store.Verdict{Origin: read.origin, Record: txn.NewDeferredRecord(read.id)})
}

// loadWithoutRead sets the value of o if the window, the cache or a background read determines it.
func (r *Resolver) loadWithoutRead(o *operand) bool {
	if read := o.owner.earlierRead; read != nil && len(read.batch.operands) > 0 {
		earlier := &read.batch.operands[read.operandByHash[o.hash]]
		if r.hasValue(earlier) && bytes.Equal(earlier.key, o.key) {
			o.value, o.asOf = earlier.value, earlier.asOf
			return true
		}
	}
	return r.loadFromMemory(o)
}

// loadUnplannedOperands loads the operands that need no read and that maxRoundKeys kept PlanPrefetch from reaching.
func (r *Resolver) loadUnplannedOperands(b *Batch) {
	for index := range b.operands {
		if o := &b.operands[index]; !o.owner.isAborted && !r.hasValue(&b.operands[o.source]) {
			o.source, o.class = index, classUnknown
			o.isLoaded = r.loadWithoutRead(o)
		}
	}
}

// DeferLargeEntries moves the missing keys of the large entries of b, which has no outstanding read, to background
// reads. An entry that has waited for txn.MaxQueueWait since its first enqueue is aborted instead.
func (r *Resolver) DeferLargeEntries(b *Batch) {
	r.loadUnplannedOperands(b)
	for index := range b.operands {
		o := &b.operands[index]
		switch it := o.owner; {
		case it.isAborted || it.size < largeEntryBytes || r.hasValue(&b.operands[o.source]):
		case isOverdue(r.rememberFirstEnqueue(it), r.clusterTime):
			it.isAborted = true
		case b.hasLargeValues() && r.backgroundReads.isFull():
			// An entry that needs several rounds would delay its batch until the timeout aborts it. It waits until it is
			// overdue instead, because its client would repeat it immediately after an abort.
			if len(it.transaction.Conditions) > maxRoundKeys {
				r.backgroundReads.all = append(r.backgroundReads.all, r.newEmptyRead(it))
				it.isAborted, it.isReadInBackground = true, true
			}
		case r.backgroundReads.isFull(), !b.hasLargeValues() && r.isDeferralSlow(it):
			b.keepsLargeEntries = true
			return
		default:
			r.backgroundReads.addRead(r.newBackgroundRead(b, it))
			it.isAborted, it.isReadInBackground = true, true
		}
	}
}

// hasLargeValues reports whether the size of values makes the reads of b slow.
func (b *Batch) hasLargeValues() bool {
	if b.isSampleRound {
		return b.summarizedBytes >= minLargeValueBytes/maxRoundKeys*maxRequestKeys
	}
	return b.summarizedBytes >= minLargeValueBytes
}

// isDeferralSlow reports whether it would wait long for its background read, or its resend in the queue.
func (r *Resolver) isDeferralSlow(it *item) bool {
	return r.backgroundReads.countRounds() >= maxBackgroundRounds ||
		r.clusterTime-it.enqueueTime > timing.AttemptTimeout.Microseconds()
}

// newEmptyRead returns a read without operands, which finishes only when it is overdue.
func (r *Resolver) newEmptyRead(it *item) *backgroundRead {
	return &backgroundRead{
		id: it.transaction.ID, origin: it.entry.Origin(), firstEnqueueTime: r.rememberFirstEnqueue(it),
		size: largeEntryBytes,
	}
}

func (r *Resolver) newBackgroundRead(b *Batch, it *item) *backgroundRead {
	read := r.newEmptyRead(it)
	// No batch waits for the first round, so it needs no sample.
	read.operandByHash, read.batch.hasPlannedRound = map[uint64]int{}, true
	owner := &item{size: it.size}
	for index := range b.operands {
		if b.operands[index].owner != it {
			continue
		}
		o := &b.operands[b.operands[index].source]
		if _, isCopied := read.operandByHash[o.hash]; !isCopied {
			read.operandByHash[o.hash], read.size = len(read.batch.operands), read.size+operandBytes+len(o.key)
			read.batch.addOperand(owner,
				operand{key: bytes.Clone(o.key), hash: o.hash, isLoaded: o.isLoaded, value: o.value, asOf: o.asOf})
		}
	}
	return read
}

// PlanBackgroundRead returns the next reads for a deferred large entry, or nil. Their results must be passed to
// SupplyBackgroundRead before the next call.
func (r *Resolver) PlanBackgroundRead() []*pb.ReadRequest {
	for _, read := range r.backgroundReads.all {
		if !read.needsRounds() {
			continue
		}
		if requests := r.PlanPrefetch(&read.batch); requests != nil {
			r.backgroundReads.pending = read
			return requests
		}
		read.isFinished = true
	}
	return nil
}

// SupplyBackgroundRead passes the results of PlanBackgroundRead, as Supply does.
func (r *Resolver) SupplyBackgroundRead(results []*pb.ReadResult) error {
	q := &r.backgroundReads
	err := r.Supply(&q.pending.batch, results)
	// The keys of an unavailable shard must not keep the other entries waiting.
	if index := slices.Index(q.all, q.pending); err != nil && index >= 0 {
		q.all = append(slices.Delete(q.all, index, index+1), q.pending)
	}
	q.pending = nil
	return err
}

// finishBackgroundReads appends a request to resend for each read that is complete or overdue. It drops those whose
// call has timed out.
func (r *Resolver) finishBackgroundReads(verdicts []store.Verdict) []store.Verdict {
	r.backgroundReads.all = slices.DeleteFunc(r.backgroundReads.all, func(read *backgroundRead) bool {
		wait := time.Duration(r.clusterTime-read.firstEnqueueTime) * time.Microsecond
		read.deadline = r.now + txn.MaxQueueWait + timing.TickInterval - wait
		if read.isFinished || wait > txn.MaxQueueWait {
			verdicts = read.appendResendRequest(verdicts)
		}
		return wait > timing.CallTimeout
	})
	return verdicts
}
