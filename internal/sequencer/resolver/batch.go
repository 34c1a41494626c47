package resolver

import (
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// operationBytes is the size that an operation counts for in addition to its keys. It exceeds the
// encoding of a failure, so Limits.BatchBytes also bounds the results of a batch.
const operationBytes = 32

// item is one queue entry of a Batch.
type item struct {
	transaction txn.Transaction
	// entry is nil if its header is malformed.
	entry       txn.Entry
	enqueueTime int64
	idHash      uint64
	// firstHash and firstOperand are indexes in Batch.hashes and Batch.operands.
	firstHash, firstOperand int
	// isAborted is set for an outcome query and for a malformed body.
	isAborted bool
	// isNew says that the ID has no outcome from any earlier entry.
	isNew bool
}

// Batch is consecutive queue entries on their way through a Resolver.
type Batch struct {
	// Verdicts is set by Resolve and valid until Acknowledge. It must not be published before the
	// batch is durable.
	Verdicts []store.Verdict
	// Counts is set by Resolve. It has the number of entries per status, including StatusSkipped.
	Counts [txn.StatusExpired]int
	// MalformedCount is the number of entries that could not be decoded. They have no effect.
	MalformedCount int

	maxEntries, maxBytes int
	decoder              txn.Decoder
	items                []item
	size                 int
	// hashes has, per item, the hashKey of each read key and then of each mutation.
	hashes []uint64
	// operands has, per item, the idempotency key, the conditions and then the adds.
	operands []operand
	// earlierOutcomes has an element for each ID that is not known to be new: its outcome, or nil.
	earlierOutcomes map[txn.ID]txn.Record
	// requests is the outstanding prefetch.
	requests []*pb.ReadRequest
	// fetchedOperands has the index in operands of each key of requests.
	fetchedOperands []int
	records         []byte
}

func (b *Batch) reset() {
	// Clearing drops the references to the entries, which share the memory of whole frames.
	clear(b.items)
	clear(b.earlierOutcomes)
	b.decoder.Reset()
	b.items, b.hashes, b.operands, b.records, b.Verdicts = b.items[:0], b.hashes[:0], b.operands[:0], b.records[:0], b.Verdicts[:0]
	b.size, b.MalformedCount, b.Counts, b.requests = 0, 0, [txn.StatusExpired]int{}, nil
}

// Len returns the number of entries.
func (b *Batch) Len() int { return len(b.items) }

// IsFull reports whether b has reached its limit of entries or bytes.
func (b *Batch) IsFull() bool { return len(b.items) >= b.maxEntries || b.size >= b.maxBytes }

// Add decodes and appends entry, which is in summary form. enqueueTime is in cluster time.
func (b *Batch) Add(entry txn.Entry, enqueueTime int64) {
	b.items = append(b.items, item{enqueueTime: enqueueTime, firstHash: len(b.hashes), firstOperand: len(b.operands)})
	it := &b.items[len(b.items)-1]
	b.size += len(entry)
	if entry.CheckHeader() != nil {
		b.MalformedCount++
		return
	}
	it.entry, it.isAborted = entry, entry.IsQuery()
	t := &it.transaction
	if b.decoder.Decode(entry, t) != nil || !b.addKeys(t) {
		*t, it.isAborted = txn.Transaction{ID: entry.ID()}, true
		b.hashes, b.operands = b.hashes[:it.firstHash], b.operands[:it.firstOperand]
		b.MalformedCount++
	}
}

// addKeys appends the hashes and operands of t. It returns false if t is not in summary form.
func (b *Batch) addKeys(t *txn.Transaction) bool {
	size := operationBytes * (len(t.ReadKeys) + len(t.ReadRanges) + len(t.Conditions) + len(t.Mutations))
	for _, key := range t.ReadKeys {
		b.hashes = append(b.hashes, hashKey(key))
		size += len(key)
	}
	for _, keyRange := range t.ReadRanges {
		size += len(keyRange.Start) + len(keyRange.End)
	}
	if key := t.IdempotencyKey; len(key) > 0 {
		b.operands = append(b.operands, operand{key: key, hash: hashKey(key)})
		size += len(key)
	}
	for index := range t.Conditions {
		key := t.Conditions[index].Key
		b.operands = append(b.operands, operand{key: key, hash: hashKey(key), isCacheable: true})
		size += len(key)
	}
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		if len(mutation.Value) > maxSummaryBytes {
			return false
		}
		hash := hashKey(mutation.Key)
		b.hashes = append(b.hashes, hash)
		if mutation.Kind == txn.MutationAdd {
			b.operands = append(b.operands, operand{key: mutation.Key, hash: hash, isCacheable: true})
		}
		size += len(mutation.Key) + len(mutation.End)
	}
	b.size += size
	return true
}

// getHashes returns the hashes of the read keys and of the mutations of it.
func (b *Batch) getHashes(it *item) (readHashes, mutationHashes []uint64) {
	hashes := b.hashes[it.firstHash:]
	readCount := len(it.transaction.ReadKeys)
	return hashes[:readCount], hashes[readCount : readCount+len(it.transaction.Mutations)]
}
