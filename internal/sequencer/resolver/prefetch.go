package resolver

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxRequestElements limits the keys or the IDs of one prefetch request.
const maxRequestElements = 4096

// operand is a key whose value a transaction needs.
type operand struct {
	key  []byte
	hash uint64
	// value is the state of key at the version asOf. Later writes are in the window.
	value value
	asOf  uint64
	// source is the index of the operand that holds the value. Operands of a batch that need the
	// same key from the store share one.
	source      int
	isCacheable bool
	// isIdempotencyKey is also set for the source of an idempotency key. class describes value.
	isIdempotencyKey bool
	class            valueClass
}

// Prepare ends the addition of entries to b and queues it for Resolve. It returns the reads whose
// results must be passed to Supply first, or nil.
func (r *Resolver) Prepare(b *Batch) []*pb.ReadRequest {
	r.loadIDBuckets(b)
	for _, it := range b.items {
		if it.entry == nil {
			continue
		}
		if it.isNew = r.ids.insert(it.transaction.ID, it.idHash); !it.isNew {
			b.earlierOutcomes[it.transaction.ID] = nil
		}
	}
	r.prepared = append(r.prepared, b)
	return r.PlanPrefetch(b)
}

// PlanPrefetch returns the reads that the prepared batch b needs, or nil. It is called again after
// a failed read and when IsStale reports true.
//
// The reads include every acknowledged batch. The writes of later batches are in the window, and
// their outcomes are copied to b here or when they are resolved.
func (r *Resolver) PlanPrefetch(b *Batch) []*pb.ReadRequest {
	minSequence := r.sequence - uint64(len(r.unacknowledged))
	if r.needsExpiryChecks(b) {
		b.addExpiryChecks()
	}
	if b.isSupplied && !r.hasExpiredOperand(b) {
		b.requests = []*pb.ReadRequest{b.planFullValueRead(minSequence)}
		return b.requests
	}
	b.requests = b.planRangeChecks(minSequence)
	for keys := range slices.Chunk(r.listMissingKeys(b), maxRequestElements) {
		b.requests = append(b.requests, &pb.ReadRequest{Keys: keys, MinSequence: new(minSequence), Summarize: true})
	}
	for ids := range slices.Chunk(r.listMissingIDs(b), maxRequestElements) {
		b.requests = append(b.requests, &pb.ReadRequest{OutcomeIds: ids, MinSequence: new(minSequence)})
	}
	b.isSupplied = b.requests == nil
	return b.requests
}

func (r *Resolver) listMissingKeys(b *Batch) [][]byte {
	b.fetchedOperands = b.fetchedOperands[:0]
	clear(r.operandByHash)
	size := 0
	for index := range b.operands {
		o := &b.operands[index]
		o.source, o.class = index, classUnknown
		if r.loadFromMemory(o) {
			continue
		}
		if source, ok := r.operandByHash[o.hash]; ok && bytes.Equal(b.operands[source].key, o.key) {
			o.source = source
			b.operands[source].isIdempotencyKey = b.operands[source].isIdempotencyKey || o.isIdempotencyKey
			continue
		}
		r.operandByHash[o.hash] = index
		b.fetchedOperands = append(b.fetchedOperands, index)
		size += len(o.key)
	}
	// The store may retain a request, so it cannot refer to the memory of b.
	keys, buffer := make([][]byte, len(b.fetchedOperands)), make([]byte, 0, size)
	for index, operandIndex := range b.fetchedOperands {
		start := len(buffer)
		buffer = append(buffer, b.operands[operandIndex].key...)
		keys[index] = buffer[start:len(buffer):len(buffer)]
	}
	return keys
}

// loadFromMemory sets the value of o if the window or the cache determines it.
func (r *Resolver) loadFromMemory(o *operand) bool {
	w := &r.window
	o.asOf = w.version
	if position := w.find(o.hash, o.key, w.start); position != 0 {
		o.value = w.overlay(o.hash, o.key, position, value{})
		if o.isIdempotencyKey && w.isWinnerID(&o.value) {
			o.class = classID
		}
		return true
	}
	if !o.isCacheable {
		return false
	}
	position := r.cache.find(o.hash, o.key, r.cache.start)
	if position == 0 {
		return false
	}
	cached := r.cache.getRecord(position)
	asOf, summary := binary.LittleEndian.Uint64(cached.getValue()), cached.getValue()[8:]
	if asOf < w.floor {
		return false
	}
	o.value = w.overlay(o.hash, o.key, w.getPositionAfter(asOf), newValue(cached.getPackedVersion(), summary))
	return true
}

// addToCache remembers a fetched value. It stays usable while the window covers o.asOf.
func (r *Resolver) addToCache(o *operand) {
	var buffer [8 + store.ExpireTimeBytes + maxSummaryBytes]byte
	version, summary := store.PackValue(&r.cache.packed, o.value.version, o.value.getSummary(), o.value.expireTime)
	content := append(binary.LittleEndian.AppendUint64(buffer[:0], o.asOf), summary...)
	r.cache.append(o.hash, o.key, content, version, false)
	if limit := uint64(r.limits.CacheBytes); r.cache.end > limit {
		r.cache.truncate(r.cache.end - limit)
	}
}

func (r *Resolver) listMissingIDs(b *Batch) [][]byte {
	if len(b.earlierOutcomes) == 0 {
		return nil
	}
	for _, earlier := range r.unacknowledged {
		b.copyOutcomes(earlier)
	}
	var ids [][]byte
	for _, it := range b.items {
		id := it.transaction.ID
		if it.entry == nil || it.isNew || b.earlierOutcomes[id] != nil || id.Time() < r.horizon {
			continue
		}
		if _, isDeferred := r.deferredIDs[id]; !isDeferred {
			ids = append(ids, bytes.Clone(id[:]))
		}
	}
	// An ID that was resent needs its outcome, which may be large, only once.
	slices.SortFunc(ids, bytes.Compare)
	return slices.CompactFunc(ids, bytes.Equal)
}

// copyOutcomes copies the outcomes that b needs from the resolved batch earlier.
func (b *Batch) copyOutcomes(earlier *Batch) {
	if len(b.earlierOutcomes) == 0 {
		return
	}
	for _, record := range earlier.outcomes {
		b.rememberOutcome(record)
	}
}

func (b *Batch) rememberOutcome(record txn.Record) {
	if existing, isNeeded := b.earlierOutcomes[record.ID()]; isNeeded && existing == nil {
		b.earlierOutcomes[record.ID()] = bytes.Clone(record)
	}
}

// Supply passes the results of the reads that Prepare or PlanPrefetch returned for b. After an
// error the caller calls PlanPrefetch again.
func (r *Resolver) Supply(b *Batch, results []*pb.ReadResult) error {
	if err := checkResults(b.requests, results); err != nil {
		return err
	}
	fetched := b.fetchedOperands
	for index, request := range b.requests {
		result := results[index]
		if request.Scan != nil {
			b.rangeChecks[index].supply(result)
		}
		if err := r.supplyValues(b, fetched[:len(request.Keys)], result, request.Summarize); err != nil {
			return err
		}
		if err := b.supplyOutcomes(request.OutcomeIds, result.Outcomes); err != nil {
			return err
		}
		fetched = fetched[len(request.Keys):]
	}
	b.requests, b.isSupplied = nil, true
	return nil
}

func (r *Resolver) supplyValues(b *Batch, operandIndexes []int, result *pb.ReadResult, isSummarized bool) error {
	reader := txn.NewReader(result.Values)
	for _, operandIndex := range operandIndexes {
		version, summary, expireTime := store.UnpackValue(store.ReadValue(&reader))
		class := classUnknown
		if !isSummarized {
			class, summary = classifyValue(summary), txn.AppendValueSummary(nil, summary)
		}
		if reader.Failed() || len(summary) > maxSummaryBytes {
			return txn.ErrMalformed.Withf("prefetch result does not have %d value summaries", len(operandIndexes))
		}
		o := &b.operands[operandIndex]
		o.value, o.asOf, o.class = newValue(version, summary), result.Version, class
		o.value.expireTime = expireTime
		if o.isCacheable {
			r.addToCache(o)
		}
	}
	return nil
}

func (b *Batch) supplyOutcomes(ids, outcomes [][]byte) error {
	if len(outcomes) != len(ids) {
		return txn.ErrMalformed.Withf("prefetch result has %d outcomes, expected %d", len(outcomes), len(ids))
	}
	for index, outcome := range outcomes {
		if len(outcome) == 0 {
			continue
		}
		if len(outcome) < txn.RecordHeaderBytes || txn.Record(outcome).ID() != txn.ID(ids[index]) {
			return txn.ErrMalformed.Withf("prefetched outcome %d is not a record of transaction %s", index,
				txn.ID(ids[index]))
		}
		b.rememberOutcome(outcome)
	}
	return nil
}

// IsStale reports whether the supplied batch b must be prefetched again: the window has dropped
// writes that follow one of its values, an idempotency key must be read in full, or expiry has fallen behind.
func (r *Resolver) IsStale(b *Batch) bool {
	for index := range b.operands {
		if o := &b.operands[index]; o.source == index && o.needsFullValue() {
			return true
		}
	}
	return r.hasExpiredOperand(b) || r.needsExpiryChecks(b)
}

func (r *Resolver) hasExpiredOperand(b *Batch) bool {
	for index := range b.operands {
		if o := &b.operands[index]; o.source == index && o.asOf < r.window.floor {
			return true
		}
	}
	return false
}

// getCurrentValue returns the state of the key of b.operands[index] at the last version.
func (r *Resolver) getCurrentValue(b *Batch, index int) value {
	o := &b.operands[b.operands[index].source]
	return r.window.overlay(o.hash, o.key, r.window.getPositionAfter(o.asOf), o.value)
}
