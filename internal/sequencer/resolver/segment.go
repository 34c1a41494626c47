package resolver

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// operationBytes is the size that an operation counts for in addition to its keys. It exceeds
	// the encoding of a failure, so Limits.BatchBytes also bounds the results of a batch.
	operationBytes = 32
	// maxComparedMutations keeps the search for a dependent add from being quadratic.
	maxComparedMutations = 64
	segmentBits          = 18
	// SegmentBytes is the size after which no further entry is added to a Segment.
	SegmentBytes = 1 << segmentBits
)

// item is one decoded queue entry.
type item struct {
	// hashes has the hashKey of each read key and then of each mutation.
	hashes []uint64
	// conditionHashes has the hashKey of each condition.
	conditionHashes []uint64
	// prefixHashes has, for each mutation and then each read range, the hashPrefix of each of prefixRules.
	prefixHashes []uint32
	prefixRules  *PrefixRules
	attempt      reservation.Attempt
	// entry is nil if its header is malformed.
	entry       txn.Entry
	enqueueTime int64
	size        int
	// idHash, the bounds of the operands and isNew are set by the Batch and its Resolver.
	idHash                   uint64
	firstOperand, endOperand int
	// detachedRead is set if the entry waits for that read. needsOutcome says that it has the outcome of the ID.
	detachedRead *DetachedRead
	needsOutcome bool
	// firstEnqueueTime is that of the ID if the entry is the resend after a DetachedRead, and otherwise zero.
	firstEnqueueTime int64
	// firstScriptOperand is the operand of the first key of the script.
	firstScriptOperand int
	// missingReadCount is the number of keys and ranges that were not read when the prefetch timed out.
	missingReadCount int32
	// isReadInBackground says that the entry is deferred until a backgroundRead has its keys.
	isReadInBackground bool
	// earlierRead has the keys that were read for an earlier entry with the same ID, or is nil.
	earlierRead *backgroundRead
	// isNew says that the ID has no outcome from any earlier entry.
	isNew bool
	// isAborted is set for an outcome query, for a malformed body, and if the prefetch omits the entry.
	isAborted   bool
	isMalformed bool
	// hasOperands says that the transaction has an idempotency key, a condition, an add or a script.
	hasOperands bool
	// hasDependentAdd says that an add may see an earlier mutation of its transaction.
	hasDependentAdd bool
	hasExpiry       bool
	isCommitted     bool
	// hasUncheckedRange says that a read range may have an expired key if expiry is behind.
	hasUncheckedRange bool
	transaction       txn.Transaction
}

// getHashes returns the hashes of the read keys and of the mutations.
func (it *item) getHashes() (readHashes, mutationHashes []uint64) {
	readCount := len(it.transaction.ReadKeys)
	return it.hashes[:readCount], it.hashes[readCount:]
}

func isOverdue(enqueueTime, clusterTime int64) bool {
	return clusterTime-enqueueTime > txn.MaxQueueWait.Microseconds()
}

// Segment is consecutive queue entries in decoded form. Decoding needs no Resolver, so it runs
// outside the serial stage.
type Segment struct {
	decoder      txn.Decoder
	items        []item
	hashes       []uint64
	prefixHashes []uint32
	size         int
	// takenCount is the number of items that batches have taken.
	takenCount int
	pool       *sync.Pool
}

// segmentPools is indexed by the bit length of the encoded size, so that a segment of one short
// entry does not hold the memory of a large one.
var segmentPools [segmentBits + 2]sync.Pool

// DecodeSegment decodes a non-empty prefix of entries, which are in summary form. enqueueTimes has
// the cluster time of each entry. It is safe for concurrent use.
func DecodeSegment(entries [][]byte, enqueueTimes []int64) *Segment {
	encodedSize := 0
	for index := 0; index < len(entries) && encodedSize < SegmentBytes; index++ {
		encodedSize += len(entries[index])
	}
	pool := &segmentPools[bits.Len(uint(min(encodedSize, SegmentBytes)))]
	s, isReused := pool.Get().(*Segment)
	if !isReused {
		s = &Segment{pool: pool}
	}
	for index := 0; index < len(entries) && s.size < SegmentBytes; index++ {
		s.items = append(s.items, item{enqueueTime: enqueueTimes[index], size: len(entries[index])})
		s.decodeItem(&s.items[index], entries[index])
		s.size += s.items[index].size
	}
	// The items no longer move.
	for index := range s.items {
		s.items[index].attempt.Transaction = &s.items[index].transaction
	}
	return s
}

// HashPrefixes saves the serial stage that work, unless rules, a result of GetPrefixRules, is outdated by then.
func (s *Segment) HashPrefixes(rules *PrefixRules) {
	for index := range s.items {
		s.prefixHashes = rules.hashPrefixes(&s.items[index], s.prefixHashes)
	}
}

// Len returns the number of entries that no batch has taken.
func (s *Segment) Len() int { return len(s.items) - s.takenCount }

// GetSize returns the bytes that all entries of s count for in Limits.BatchBytes.
func (s *Segment) GetSize() int { return s.size }

func (s *Segment) release() {
	if s.size > 2*SegmentBytes {
		return
	}
	// Clearing drops the references to the entries, which share the memory of whole frames.
	clear(s.items)
	s.decoder.Reset()
	s.items, s.hashes, s.prefixHashes, s.size, s.takenCount = s.items[:0], s.hashes[:0], s.prefixHashes[:0], 0, 0
	s.pool.Put(s)
}

func (s *Segment) decodeItem(it *item, entry txn.Entry) {
	if entry.CheckHeader() != nil {
		it.isMalformed = true
		return
	}
	it.entry, it.isAborted = entry, entry.IsQuery()
	if s.decoder.Decode(entry, &it.transaction) != nil || !s.hashKeys(it) {
		it.transaction, it.isAborted, it.isMalformed = txn.Transaction{ID: entry.ID()}, true, true
	}
	it.attempt = reservation.Attempt{Origin: entry.Origin(), Transaction: &it.transaction}
	it.attempt.ReadHashes, it.attempt.MutationHashes = it.getHashes()
	it.attempt.ComputeSignatures()
}

// hashKeys sets the hashes and the size of it. It returns false if it is not in summary form.
func (s *Segment) hashKeys(it *item) bool {
	t, firstHash := &it.transaction, len(s.hashes)
	size := len(t.IdempotencyKey) +
		operationBytes*(len(t.ReadKeys)+len(t.ReadRanges)+len(t.Conditions)+len(t.Mutations))
	hasOperands, hasRangeDelete := len(t.IdempotencyKey)+len(t.Conditions) > 0 || t.Script != nil, false
	for _, key := range t.Script.GetKeys() {
		size += operationBytes + len(key)
	}
	for _, key := range t.ReadKeys {
		s.hashes = append(s.hashes, hashKey(key))
		size += len(key)
	}
	for _, keyRange := range t.ReadRanges {
		size += len(keyRange.Start) + len(keyRange.End)
	}
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		if len(mutation.Value) > maxSummaryBytes {
			return false
		}
		hash := hashKey(mutation.Key)
		if mutation.Kind == txn.MutationAdd {
			hasOperands = true
			it.hasDependentAdd = it.hasDependentAdd || hasRangeDelete || index > maxComparedMutations ||
				slices.Contains(s.hashes[len(s.hashes)-index:], hash)
		}
		s.hashes, hasRangeDelete = append(s.hashes, hash), hasRangeDelete || mutation.Kind == txn.MutationDeleteRange
		size += len(mutation.Key) + len(mutation.End)
	}
	it.hashes, it.size, it.hasOperands = s.hashes[firstHash:], it.size+size, hasOperands
	for index := range t.Conditions {
		key := t.Conditions[index].Key
		s.hashes, it.size = append(s.hashes, hashKey(key)), it.size+len(key)
	}
	it.conditionHashes, it.hasExpiry = s.hashes[len(s.hashes)-len(t.Conditions):], t.HasExpiry()
	return true
}
