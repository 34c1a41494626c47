package resolver

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Batches resolve in order, so one that waits for a read delays all later entries. Detach therefore moves its reads to
// a DetachedRead, and the batch skips the entries that wait for them. Their nodes are asked to resend once the reads
// have finished. A resend is an ordinary entry whose operands are loaded: every check runs for it, over all writes and
// outcomes up to then. See journal/detached-reads.md.

const (
	// At each of these limits, a batch waits for its reads.
	maxDetachedReads  = 1024
	maxDetachedBytes  = 32 << 20
	maxWaitingEntries = 4096
	// usualOutcomeBytes is what an outstanding read of outcomes counts for, unless a recent one has had more. After a
	// failover most batches have one, and their limit of store.MaxOutcomeBytes would allow only four.
	usualOutcomeBytes = 256 << 10
)

// DetachedRead is the reads of a batch that was resolved without them.
type DetachedRead struct {
	// batch has copies of the operands and of the unknown IDs, and no entry.
	batch   Batch
	entries []*waitingEntry
	// sequence is the last batch that has skipped one of entries. No verdict for them precedes its acknowledgement.
	sequence uint64
	// operandBytes is the memory of batch.operands, and size what the read counts for in maxDetachedBytes.
	operandBytes, size int
	// unattachedCount is the number of entries whose resend has not taken its operands.
	unattachedCount int
	// expireTime is the cluster time after which a finished read is dropped.
	expireTime int64
	isFinished bool
}

// waitingEntry is the entries with one ID that wait for a DetachedRead.
type waitingEntry struct {
	id      txn.ID
	origins []uint64
	read    *DetachedRead
	// The operands of the first entry are those of read.batch from firstOperand to endOperand.
	firstOperand, endOperand int
	firstEnqueueTime         int64
	// needsOutcome says that only the read can tell whether id has an outcome.
	needsOutcome bool
}

type detachedReads struct {
	byID map[txn.ID]*waitingEntry
	// unreleased has the reads whose entries have no verdict yet, and released, oldest first, those that await resends.
	unreleased, released []*DetachedRead
	size, entryCount     int
	// hasLargeOutcomes says that a read has exceeded usualOutcomeBytes since unreleased was last empty.
	hasLargeOutcomes bool
}

// isWaiting reports whether it, an entry of b, cannot be decided before the reads of b finish.
func (r *Resolver) isWaiting(b *Batch, it *item) bool {
	for index := it.firstOperand; index < it.endOperand; index++ {
		if r.needsRead(b, &b.operands[index]) {
			return true
		}
	}
	return b.awaitsOutcome(it)
}

func (b *Batch) awaitsOutcome(it *item) bool {
	return !it.isNew && b.needsOutcomeRead() && containsID(b.unknownIDs, it)
}

// CountWaiting returns the number of entries of b that wait for its requests, and that of the others. The resends
// after a DetachedRead count as one together, so that many deferrals do not cause further ones.
func (r *Resolver) CountWaiting(b *Batch) (waitingCount, readyCount int) {
	resendCount := 0
	for _, it := range b.items {
		switch {
		case b.requests != nil && r.isWaiting(b, it):
			waitingCount++
		case it.firstEnqueueTime != 0:
			resendCount++
		default:
			readyCount++
		}
	}
	return waitingCount, readyCount + min(resendCount, 1)
}

// Detach lets the oldest prepared batch, b, be resolved without its missing reads. Resolve must follow directly. The
// results of its outstanding requests, if it has any, must then be passed to SupplyDetached. Detach returns nil at a
// limit, and if the reads are for a large entry or for expiry checks, which have their own limits. It also does
// if an overdue entry lacks only its outcome: its node may be gone, so that no resend would get it aborted.
func (r *Resolver) Detach(b *Batch) *DetachedRead {
	q := &r.detached
	if b.HasExpiryChecks || r.needsExpiryChecks(b) || len(q.unreleased) >= maxDetachedReads ||
		q.size >= maxDetachedBytes || q.entryCount >= maxWaitingEntries ||
		slices.ContainsFunc(b.items, func(it *item) bool {
			return (it.size >= largeEntryBytes && r.isWaiting(b, it)) ||
				(it.entry != nil && isOverdue(it.enqueueTime, r.clusterTime) && b.awaitsOutcome(it))
		}) {
		return nil
	}
	read := newDetachedRead(b)
	for _, it := range b.items {
		if it.entry == nil || !r.isWaiting(b, it) {
			continue
		}
		if it.needsOutcome = b.awaitsOutcome(it); it.needsOutcome {
			read.batch.earlierOutcomes[it.transaction.ID] = nil
		}
		owner := &item{isAborted: it.isAborted}
		for index := it.firstOperand; index < it.endOperand; index++ {
			read.batch.operands[index].owner = owner
		}
		it.detachedRead, it.isAborted = read, true
	}
	// b.unknownIDs stays, so that none of those entries runs.
	b.requests, b.isOutcomeReadFinished = nil, true
	read.sequence, q.unreleased = r.sequence+1, append(q.unreleased, read)
	q.updateSize(read)
	return read
}

// newDetachedRead copies the state of the reads of b. No operand of the copy needs a read yet.
func newDetachedRead(b *Batch) *DetachedRead {
	read := &DetachedRead{batch: Batch{
		operands: slices.Clone(b.operands), fetchedOperands: slices.Clone(b.fetchedOperands), requests: b.requests,
		unknownIDs: b.unknownIDs, isOutcomeReadFinished: b.isOutcomeReadFinished, earlierOutcomes: map[txn.ID]txn.Record{},
		batchScripts: batchScripts{hasScripts: b.hasScripts, scriptValues: b.scriptValues.clone()},
	}}
	readyOwner := &item{isAborted: true}
	for index := range read.batch.operands {
		o := &read.batch.operands[index]
		o.owner, o.key = readyOwner, bytes.Clone(o.key)
		read.operandBytes += operandBytes + len(o.key)
	}
	return read
}

// updateSize charges read for its memory and for the results of its outstanding requests.
func (q *detachedReads) updateSize(read *DetachedRead) {
	size := 0
	for _, record := range read.batch.earlierOutcomes {
		size += len(record)
	}
	q.hasLargeOutcomes = q.hasLargeOutcomes || size > usualOutcomeBytes
	size += read.operandBytes + read.batch.scriptValues.readBytes
	for _, request := range read.batch.requests {
		if len(request.OutcomeIds) > 0 && !q.hasLargeOutcomes {
			size += usualOutcomeBytes
		} else {
			size += int(request.MaxBytes)
		}
	}
	q.size, read.size = q.size+size-read.size, size
}

// addWaitingEntry reports whether it, an entry of b, is skipped until a DetachedRead finishes. record is its result of
// findEarlierOutcome.
func (r *Resolver) addWaitingEntry(b *Batch, it *item, record txn.Record, clusterTime int64) bool {
	if it.detachedRead == nil && (it.isNew || len(r.detached.byID) == 0) {
		return false
	}
	if record != nil && (!it.needsOutcome || b.earlierOutcomes[it.transaction.ID] != nil) {
		return false
	}
	waiting := r.detached.byID[it.transaction.ID]
	// An outcome that this entry created would make the result of that read wrong. A query needs no operands.
	if waiting == nil || waiting.read.isFinished || (it.entry.IsQuery() && record == nil && !waiting.needsOutcome) {
		if waiting = r.newWaitingEntry(it, record != nil, clusterTime); waiting == nil {
			return false
		}
	}
	waiting.origins, waiting.read.sequence = append(waiting.origins, it.entry.Origin()), r.sequence
	r.detached.entryCount++
	if record == nil {
		r.rememberDeferral(waiting.id)
	}
	return true
}

// newWaitingEntry returns nil if it needs no DetachedRead, or if its ID has waited for operands for txn.MaxQueueWait.
func (r *Resolver) newWaitingEntry(it *item, needsOutcome bool, clusterTime int64) *waitingEntry {
	read := it.detachedRead
	if read == nil || (it.entry.IsQuery() && !needsOutcome) {
		return nil
	}
	firstEnqueueTime := it.enqueueTime
	if it.firstEnqueueTime != 0 {
		firstEnqueueTime = min(firstEnqueueTime, it.firstEnqueueTime)
	} else if !it.isNew {
		firstEnqueueTime = r.rememberFirstEnqueue(it)
	}
	if !needsOutcome && isOverdue(firstEnqueueTime, clusterTime) {
		return nil
	}
	waiting := &waitingEntry{
		id: it.transaction.ID, read: read, firstOperand: it.firstOperand, endOperand: it.endOperand,
		firstEnqueueTime: firstEnqueueTime, needsOutcome: needsOutcome,
	}
	r.detached.byID[waiting.id], read.entries = waiting, append(read.entries, waiting)
	read.unattachedCount++
	return waiting
}

// SupplyDetached is Supply for the outstanding requests of read.
func (r *Resolver) SupplyDetached(read *DetachedRead, results []*pb.ReadResult) error {
	err := r.Supply(&read.batch, results)
	r.detached.updateSize(read)
	return err
}

// PlanDetached returns the next requests of read, which has none outstanding. If there are none, it finishes read.
func (r *Resolver) PlanDetached(read *DetachedRead) []*pb.ReadRequest {
	requests := r.PlanPrefetch(&read.batch)
	// Beyond the limit of memory, the batch of each resend makes the remaining reads.
	if requests == nil || r.detached.size >= 2*maxDetachedBytes {
		r.FinishDetached(read)
		return nil
	}
	r.detached.updateSize(read)
	return requests
}

// FinishDetached ends read, whether or not it has all its results.
func (r *Resolver) FinishDetached(read *DetachedRead) {
	b := &read.batch
	read.isFinished, b.requests = true, nil
	r.detached.updateSize(read)
	for _, waiting := range read.entries {
		if waiting.needsOutcome && b.earlierOutcomes[waiting.id] == nil && !hasID(b.unknownIDs, waiting.id) &&
			!hasID(b.unreadableIDs, waiting.id) {
			r.rememberDeferral(waiting.id)
		}
	}
}

// TakeDetachedVerdicts returns the verdicts for the entries of the finished reads, which may be published at once: the
// outcome that a read has found, and otherwise a request to resend.
func (r *Resolver) TakeDetachedVerdicts() (verdicts []store.Verdict) {
	q := &r.detached
	q.unreleased = slices.DeleteFunc(q.unreleased, func(read *DetachedRead) bool {
		if !read.isFinished || read.sequence > r.sequence-uint64(len(r.unacknowledged)) {
			return false
		}
		verdicts = r.releaseEntries(verdicts, read)
		return true
	})
	q.hasLargeOutcomes = q.hasLargeOutcomes && len(q.unreleased) > 0
	for len(q.released) > 0 && (q.released[0].unattachedCount == 0 || r.clusterTime > q.released[0].expireTime) {
		q.dropOperands(q.released[0])
		q.released[0], q.released = nil, q.released[1:]
	}
	return verdicts
}

func (r *Resolver) releaseEntries(verdicts []store.Verdict, read *DetachedRead) []store.Verdict {
	q, b, repeatedBytes := &r.detached, &read.batch, 0
	for _, waiting := range read.entries {
		for _, origin := range waiting.origins {
			record := b.earlierOutcomes[waiting.id]
			if record == nil && hasID(b.unreadableIDs, waiting.id) && r.unreadable.add(waiting.id, origin) {
				continue
			}
			if record == nil || repeatedBytes >= store.MaxOutcomeBytes {
				record = txn.NewDeferredRecord(waiting.id)
			}
			verdicts, repeatedBytes = append(verdicts, store.Verdict{Origin: origin, Record: record}), repeatedBytes+len(record)
		}
		q.entryCount -= len(waiting.origins)
		if b.earlierOutcomes[waiting.id] != nil {
			q.removeEntry(waiting)
		}
	}
	b.earlierOutcomes = nil
	q.updateSize(read)
	if read.unattachedCount == 0 {
		q.dropOperands(read)
	} else {
		read.expireTime, q.released = r.clusterTime+txn.MaxQueueWait.Microseconds(), append(q.released, read)
	}
	return verdicts
}

func (q *detachedReads) removeEntry(waiting *waitingEntry) {
	if q.byID[waiting.id] == waiting {
		delete(q.byID, waiting.id)
		waiting.read.unattachedCount--
	}
}

// dropOperands frees the memory of read, whose entries have their verdicts.
func (q *detachedReads) dropOperands(read *DetachedRead) {
	for _, waiting := range read.entries {
		q.removeEntry(waiting)
	}
	q.size -= read.size
	*read = DetachedRead{isFinished: true}
}

// attachOperands gives it, an entry of b, the operands that a finished DetachedRead has for its ID.
func (r *Resolver) attachOperands(b *Batch, it *item) {
	waiting := r.detached.byID[it.transaction.ID]
	if waiting == nil || !waiting.read.isFinished {
		return
	}
	read := waiting.read
	it.firstEnqueueTime = waiting.firstEnqueueTime
	for offset := range min(it.endOperand-it.firstOperand, waiting.endOperand-waiting.firstOperand) {
		o := &b.operands[it.firstOperand+offset]
		earlier := &read.batch.operands[read.batch.operands[waiting.firstOperand+offset].source]
		if !r.hasValue(earlier) || !bytes.Equal(earlier.key, o.key) {
			continue
		}
		o.value, o.asOf, o.class, o.isLoaded = earlier.value, earlier.asOf, earlier.class, true
		o.isFetched = earlier.isFetched && earlier.isCacheable
		if data, isFound := read.batch.scriptValues.byDigest[o.value.bytes]; isFound && o.isScriptKey {
			b.scriptValues.add(o.value.bytes, data)
		}
	}
	if r.detached.removeEntry(waiting); read.unattachedCount == 0 && read.expireTime != 0 {
		r.detached.dropOperands(read)
	}
}

// releaseDetachedReads returns a verdict for each waiting entry. No batch may be unacknowledged.
func (r *Resolver) releaseDetachedReads() []store.Verdict {
	for _, read := range r.detached.unreleased {
		read.isFinished = true
	}
	return r.TakeDetachedVerdicts()
}
