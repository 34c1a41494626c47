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
	// JobCost is set by Resolve. It is the sum of txn.Entry.GetJobCost over the commits.
	JobCost int
	// MalformedCount is the number of entries that could not be decoded. They have no effect.
	MalformedCount int
	// ExpiredKeys is set by Resolve.
	ExpiredKeys [][]byte
	// HasExpiryChecks says that all keys and ranges of the entries are prefetched.
	HasExpiryChecks bool
	// BulkLoad makes a batch without entries the next step of that load.
	BulkLoad *pb.BulkLoad

	// Previous is set by Resolve if the batch writes a recorded key. The write is incomplete until it has no more reads.
	Previous *PreviousValues

	batchScripts

	recordedKeys txn.RangeSet
	// firstVersion is set by Resolve.
	firstVersion         uint64
	maxEntries, maxBytes int
	items                []*item
	size                 int
	// finishedSegments has the segments whose last entry is in this batch. Earlier batches are
	// released first, so this one releases them.
	finishedSegments []*Segment
	// operands has, per item, the idempotency key, the conditions, the adds, the keys of the script and then the other
	// recorded keys. With HasExpiryChecks, the other keys of all items follow.
	operands    []operand
	rangeChecks []rangeCheck
	// rangeCheckBytes is the size of the rows that the scans of rangeChecks have returned.
	rangeCheckBytes int
	// earlierOutcomes has an element for each ID that is not known to be new: its outcome, or nil.
	earlierOutcomes map[txn.ID]txn.Record
	// unknownIDs has, in order, the IDs whose outcome only the store can tell.
	unknownIDs            [][]byte
	isOutcomeReadFinished bool
	// unreadableIDs has, in order, those whose read has failed in this batch or an earlier one.
	unreadableIDs [][]byte
	// repeatedOutcomeBytes is the size of the earlier outcomes in Verdicts.
	repeatedOutcomeBytes int
	// requests is the outstanding prefetch.
	requests []*pb.ReadRequest
	// summarizedBytes is the sum of that field of the results so far.
	summarizedBytes uint64
	// keepsLargeEntries says that no further entry goes to a background read, so maxRoundKeys does not apply.
	keepsLargeEntries bool
	// isSampleRound says that the last round read maxRequestKeys instead of maxRoundKeys keys of large entries.
	isSampleRound bool
	// hasPlannedRound says that PlanPrefetch has been called.
	hasPlannedRound bool
	// fetchedOperands has the index in operands of each key of requests.
	fetchedOperands []int
	records         []byte
	// outcomes has the records that this batch creates. It is set by Resolve.
	outcomes []txn.Record
}

func (b *Batch) reset() {
	for _, segment := range b.finishedSegments {
		segment.release()
	}
	clear(b.finishedSegments)
	clear(b.items)
	clear(b.earlierOutcomes)
	*b = Batch{
		maxEntries: b.maxEntries, maxBytes: b.maxBytes, earlierOutcomes: b.earlierOutcomes,
		items: b.items[:0], finishedSegments: b.finishedSegments[:0], operands: b.operands[:0],
		fetchedOperands: b.fetchedOperands[:0], records: b.records[:0], Verdicts: b.Verdicts[:0],
		outcomes: b.outcomes[:0], batchScripts: b.batchScripts.reset(),
	}
}

// Len returns the number of entries.
func (b *Batch) Len() int { return len(b.items) }

// IsFull reports whether b has reached its limit of entries or bytes.
func (b *Batch) IsFull() bool { return len(b.items) >= b.maxEntries || b.size >= b.maxBytes }

// CanAdd reports whether the next entry of segment fits. All keys of a batch can expire in one version.
func (b *Batch) CanAdd(segment *Segment) bool {
	return !b.IsFull() && (len(b.items) == 0 || b.size+segment.items[segment.takenCount].size <= maxExpiredBytes)
}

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
	if it.hasOperands || (len(b.recordedKeys) > 0 && !it.isAborted) {
		b.addOperands(it)
	}
	return it.enqueueTime
}

func (b *Batch) addOperands(it *item) {
	t := &it.transaction
	it.firstOperand = len(b.operands)
	if key := t.IdempotencyKey; len(key) > 0 {
		b.addOperand(it, operand{key: key, hash: hashKey(key), isIdempotencyKey: true})
	}
	for index, hash := range it.conditionHashes {
		b.addOperand(it, operand{key: t.Conditions[index].Key, hash: hash, isCondition: true, isCacheable: true})
	}
	_, hashes := it.getHashes()
	for index := range t.Mutations {
		if mutation := &t.Mutations[index]; mutation.Kind == txn.MutationAdd {
			b.addOperand(it, operand{key: mutation.Key, hash: hashes[index], isAdd: true, isCacheable: true})
		}
	}
	if t.Script != nil {
		b.addScriptOperands(it)
	}
	if len(b.recordedKeys) > 0 {
		b.addRecordedOperands(it)
	}
	it.endOperand = len(b.operands)
}

func (b *Batch) addOperand(owner *item, o operand) {
	o.owner, o.source = owner, len(b.operands)
	b.operands = append(b.operands, o)
}
