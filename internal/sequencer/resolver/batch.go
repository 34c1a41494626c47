package resolver

import (
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Batch is consecutive queue entries on their way through a Resolver.
type Batch struct {
	// Verdicts is set by Resolve and valid until Acknowledge. It must not be published before the
	// batch is durable. It lacks the verdicts that reservations withhold, and has those of earlier
	// batches that they release.
	Verdicts          []store.Verdict
	ReservationCounts reservation.Counts
	// Counts is set by Resolve. It has the number of entries per status, including StatusSkipped.
	Counts [txn.StatusExpired]int
	// MalformedCount is the number of entries that could not be decoded. They have no effect.
	MalformedCount int
	// ExpiredKeys is set by Resolve.
	ExpiredKeys [][]byte
	// HasExpiryChecks says that all keys and ranges of the entries are prefetched.
	HasExpiryChecks bool

	maxEntries, maxBytes int
	items                []*item
	size                 int
	// finishedSegments has the segments whose last entry is in this batch. Earlier batches are
	// released first, so this one releases them.
	finishedSegments []*Segment
	// operands has, per item, the idempotency key, the conditions and then the adds. With
	// HasExpiryChecks, the other keys of all items follow.
	operands    []operand
	rangeChecks []rangeCheck
	// earlierOutcomes has an element for each ID that is not known to be new: its outcome, or nil.
	earlierOutcomes map[txn.ID]txn.Record
	// requests is the outstanding prefetch.
	requests []*pb.ReadRequest
	// isSupplied is set while every operand has a value.
	isSupplied bool
	// fetchedOperands has the index in operands of each key of requests.
	fetchedOperands []int
	records         []byte
	// outcomes has the records that this batch creates. Like winners, it is set by Resolve.
	outcomes []txn.Record
	winners  []*txn.Transaction
}

func (b *Batch) reset() {
	for _, segment := range b.finishedSegments {
		segment.release()
	}
	clear(b.finishedSegments)
	clear(b.items)
	clear(b.winners)
	clear(b.earlierOutcomes)
	b.items, b.finishedSegments, b.operands = b.items[:0], b.finishedSegments[:0], b.operands[:0]
	b.records, b.Verdicts, b.winners = b.records[:0], b.Verdicts[:0], b.winners[:0]
	b.size, b.MalformedCount, b.Counts, b.requests = 0, 0, [txn.StatusExpired]int{}, nil
	b.outcomes, b.isSupplied = b.outcomes[:0], false
	b.ExpiredKeys, b.HasExpiryChecks, b.rangeChecks = nil, false, nil
}

// Len returns the number of entries.
func (b *Batch) Len() int { return len(b.items) }

// IsFull reports whether b has reached its limit of entries or bytes.
func (b *Batch) IsFull() bool { return len(b.items) >= b.maxEntries || b.size >= b.maxBytes }

// Add moves the next entry of segment to b and returns its enqueue time. If that was the last one,
// segment is valid only until b is replayed or acknowledged.
func (b *Batch) Add(segment *Segment) (enqueueTime int64) {
	it := &segment.items[segment.takenCount]
	segment.takenCount++
	if segment.Len() == 0 {
		b.finishedSegments = append(b.finishedSegments, segment)
	}
	b.items, b.size = append(b.items, it), b.size+it.size
	if it.isMalformed {
		b.MalformedCount++
	}
	if it.hasOperands {
		b.addOperands(it)
	}
	return it.enqueueTime
}

func (b *Batch) addOperands(it *item) {
	t := &it.transaction
	it.firstOperand = len(b.operands)
	if key := t.IdempotencyKey; len(key) > 0 {
		b.operands = append(b.operands, operand{key: key, hash: hashKey(key), isIdempotencyKey: true})
	}
	for index := range t.Conditions {
		key := t.Conditions[index].Key
		b.operands = append(b.operands, operand{key: key, hash: hashKey(key), isCacheable: true})
	}
	_, hashes := it.getHashes()
	for index := range t.Mutations {
		if mutation := &t.Mutations[index]; mutation.Kind == txn.MutationAdd {
			b.operands = append(b.operands, operand{key: mutation.Key, hash: hashes[index], isCacheable: true})
		}
	}
}
