package resolver

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxRequestKeys limits the keys of one read, for whose summaries a store may hash 64 MiB.
	maxRequestKeys = 256
	// largeEntryBytes is the size from which the keys of an entry are read after those of the others.
	largeEntryBytes = 8 << 10
	// maxRoundKeys limits the keys of large entries that are planned together.
	maxRoundKeys = 4 * maxRequestKeys
	// maxDeferredReads is the number of missing keys and ranges up to which a timeout defers an entry. With more,
	// the entry itself may be the cause, and each resend would delay all others again.
	maxDeferredReads = 256
)

// operand is a key whose value a transaction needs.
type operand struct {
	key   []byte
	hash  uint64
	owner *item
	// source is the index of the operand that holds the value. Operands of a batch that need the
	// same key from the store share one.
	source int
	// If isLoaded is set, value is the state of key at the version asOf. Later writes are in the window.
	isLoaded                 bool
	value                    value
	asOf                     uint64
	class                    valueClass
	isFetched, isAdd         bool
	isCondition, isCacheable bool
	isIdempotencyKey         bool
	// isReadInFull says that value is the summary of a full value that the batch has read.
	isScriptKey, isReadInFull bool
}

// Prepare ends the addition of entries to b and queues it for Resolve. It returns the first PlanPrefetch.
func (r *Resolver) Prepare(b *Batch) []*pb.ReadRequest {
	r.loadIDBuckets(b)
	for _, it := range b.items {
		if it.entry == nil {
			continue
		}
		if it.isNew = r.ids.insert(it.transaction.ID, it.idHash); !it.isNew {
			b.earlierOutcomes[it.transaction.ID] = nil
			r.backgroundReads.attachRead(it, r.clusterTime)
			r.attachOperands(b, it)
		}
		// The entry may be the one that stopped the previous holder, so nothing is read for it.
		it.isAborted = it.isAborted || isOverdue(it.enqueueTime, r.clusterTime)
	}
	// Under load, a first round that only shows the size of the values would cost each batch a round trip.
	b.keepsLargeEntries = len(b.items) > 0 && r.now >= r.backgroundReads.largeValuesExpiry &&
		r.isDeferralSlow(b.items[0])
	r.prepared = append(r.prepared, b)
	r.listUnknownIDs(b)
	r.loadOperandChains(b, &r.window.recordLog)
	r.loadOperandChains(b, &r.cache)
	return r.PlanPrefetch(b)
}

func (r *Resolver) loadOperandChains(b *Batch, log *recordLog) {
	r.operandHashes = r.operandHashes[:0]
	for index := range b.operands {
		// Most further conditions of an entry are either not looked up, or hot enough to be in the CPU cache.
		o := &b.operands[index]
		if !o.isCondition || index == o.owner.firstOperand || !b.operands[index-1].isCondition {
			r.operandHashes = append(r.operandHashes, o.hash)
		}
	}
	log.loadChains(r.operandHashes)
}

// PlanPrefetch returns the next reads that the prepared batch b needs, most urgent first, or nil. Their results
// must be passed to Supply. It is called again after that, and when IsStale reports true.
//
// The reads include every acknowledged batch. The writes of later batches are in the window, and
// their outcomes are copied to b in Prepare or when they are resolved.
func (r *Resolver) PlanPrefetch(b *Batch) []*pb.ReadRequest {
	if r.needsExpiryChecks(b) {
		b.addExpiryChecks()
	}
	b.requests, b.fetchedOperands, b.isSampleRound = nil, b.fetchedOperands[:0], false
	clear(r.operandByHash)
	b.planOutcomeRead()
	r.planScriptReads(b)
	r.planValueReads(b, false)
	b.planFullValueRead()
	b.planRangeChecks()
	r.planValueReads(b, true)
	b.hasPlannedRound = true
	for _, request := range b.requests {
		// A value from before an activation would be stale on arrival.
		request.MinSequence = new(max(r.sequence-uint64(len(r.unacknowledged)), r.bulkLoad.GetActivationSequence()))
	}
	return b.requests
}

// AbandonPrefetch takes the place of PlanPrefetch when the reads of b have taken too long. The entries whose keys,
// read ranges or earlier outcomes are missing will be deferred, or aborted if deferAfterTimeout refuses.
func (r *Resolver) AbandonPrefetch(b *Batch) {
	r.PlanPrefetch(b)
	r.loadUnplannedOperands(b)
	for index := range b.operands {
		if o := &b.operands[index]; r.needsRead(b, o) {
			o.owner.missingReadCount++
		}
	}
	if b.needsRangeScans() {
		for _, check := range b.rangeChecks {
			if !check.isScanned && check.reader != nil {
				check.reader.missingReadCount++
			}
		}
	}
	hasFetchedLargeEntry := slices.ContainsFunc(b.operands, func(o operand) bool {
		return o.isFetched && o.owner.size >= largeEntryBytes
	})
	for _, it := range b.items {
		// Reads of large values can all time out, and then no result shows their size.
		if it.missingReadCount > maxDeferredReads && !hasFetchedLargeEntry {
			r.backgroundReads.largeValuesExpiry = r.now + timing.CallTimeout
		}
		it.isAborted = it.isAborted || it.missingReadCount > 0
	}
	r.abandonOutcomeRead(b)
	b.requests, b.isOutcomeReadFinished, b.rangeCheckBytes = nil, true, maxCheckedBytes
}

// deferAfterTimeout reports whether it, whose ID has no outcome, is deferred because its reads timed out. A resend
// does not restart txn.MaxQueueWait for this, which limits the attempts of an entry whose reads never finish.
func (r *Resolver) deferAfterTimeout(it *item, clusterTime int64) bool {
	if it.missingReadCount == 0 || it.missingReadCount > maxDeferredReads ||
		isOverdue(r.rememberFirstEnqueue(it), clusterTime) {
		return false
	}
	r.rememberDeferral(it.transaction.ID)
	return true
}

// requestKey identifies a transaction and its resends. Other content with its ID has not waited with it.
type requestKey struct {
	id   txn.ID
	hash txn.Hash
}

// rememberFirstEnqueue returns the earliest known enqueue time of the ID and content of it.
func (r *Resolver) rememberFirstEnqueue(it *item) int64 {
	key := requestKey{it.transaction.ID, it.entry.Hash()}
	if first, ok := r.firstEnqueueTimes[key]; ok && first <= it.enqueueTime {
		return first
	}
	if len(r.firstEnqueueTimes) == maxDeferredIDs {
		clear(r.firstEnqueueTimes)
	}
	r.firstEnqueueTimes[key] = it.enqueueTime
	return it.enqueueTime
}

// hasValue reports whether the window and o determine the current state of the key of o.
func (r *Resolver) hasValue(o *operand) bool { return o.isLoaded && o.asOf >= r.window.floor }

func (r *Resolver) needsRead(b *Batch, o *operand) bool {
	return !o.owner.isAborted && (!r.hasValue(&b.operands[o.source]) || b.needsFullValue(o) || b.needsScriptValue(o))
}

// planValueReads appends the reads of the missing operands of either the large entries or the others. A small entry
// that lacks the value of one condition needs a round trip anyway, so the store also looks up its further ones.
func (r *Resolver) planValueReads(b *Batch, isLarge bool) {
	first := len(b.fetchedOperands)
	var reader *item
	for index := range b.operands {
		o := &b.operands[index]
		if o.owner.isAborted || (o.owner.size >= largeEntryBytes) != isLarge || r.hasValue(&b.operands[o.source]) {
			continue
		}
		o.source, o.class = index, classUnknown
		if o.isCondition && o.owner == reader {
			o.isLoaded, o.isCacheable = false, false
		} else if o.isLoaded = r.loadWithoutRead(o); o.isLoaded {
			continue
		} else if o.isCondition && !isLarge {
			reader = o.owner
		}
		if source, ok := r.operandByHash[o.hash]; ok && bytes.Equal(b.operands[source].key, o.key) {
			o.source = source
			continue
		}
		if isLarge && !b.keepsLargeEntries && len(b.fetchedOperands)-first == maxRoundKeys {
			// Full first rounds of concurrent batches with large values would all time out.
			if b.isSampleRound = !b.hasPlannedRound && r.now < r.backgroundReads.largeValuesExpiry; b.isSampleRound {
				b.fetchedOperands = b.fetchedOperands[:first+maxRequestKeys]
			}
			break
		}
		r.operandByHash[o.hash] = index
		b.fetchedOperands = append(b.fetchedOperands, index)
	}
	for indexes := range slices.Chunk(b.fetchedOperands[first:], maxRequestKeys) {
		b.requests = append(b.requests, &pb.ReadRequest{Keys: b.cloneKeys(indexes), Summarize: true})
	}
}

// cloneKeys copies the keys of operands, because the store may retain a request.
func (b *Batch) cloneKeys(operandIndexes []int) [][]byte {
	size := 0
	for _, operandIndex := range operandIndexes {
		size += len(b.operands[operandIndex].key)
	}
	keys, buffer := make([][]byte, len(operandIndexes)), make([]byte, 0, size)
	for index, operandIndex := range operandIndexes {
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

// cacheOperands remembers the values that the resolved batch b has fetched, unless the window has a later one.
func (r *Resolver) cacheOperands(b *Batch) {
	for index := range b.operands {
		if o := &b.operands[index]; o.isFetched && o.isCacheable && o.isLoaded && (!o.isAdd || !o.owner.isCommitted) {
			r.addToCache(o)
		}
	}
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

// Supply passes the results of the reads that Prepare or PlanPrefetch returned for b. It keeps those that have
// succeeded, and returns the error of another one.
func (r *Resolver) Supply(b *Batch, results []*pb.ReadResult) (err error) {
	requests, fetched, checkIndex := b.requests, b.fetchedOperands, -1
	b.requests = nil
	if len(results) != len(requests) {
		return checkResults(requests, results)
	}
	for index, request := range requests {
		result, resultErr := results[index], checkResults(requests[index:index+1], results[index:index+1])
		if request.Scan != nil {
			checkIndex = b.findUnscannedRange(checkIndex + 1)
		}
		switch {
		case resultErr != nil && len(request.OutcomeIds) > 0:
			r.abandonOutcomeRead(b)
		case exceedsMaxBytes(request, result):
			b.scriptValues.exceedsRequests, resultErr = true, nil
		case resultErr != nil:
		case request.Scan != nil:
			b.supplyRangeCheck(&b.rangeChecks[checkIndex], result)
		case len(request.OutcomeIds) > 0:
			resultErr = b.supplyOutcomes(result.Outcomes)
		default:
			resultErr = r.supplyValues(b, fetched[:len(request.Keys)], result, request.Summarize)
		}
		fetched, err = fetched[len(request.Keys):], cmp.Or(err, resultErr)
	}
	return err
}

func (r *Resolver) supplyValues(b *Batch, operandIndexes []int, result *pb.ReadResult, isSummarized bool) error {
	if len(result.Outcomes) > 0 {
		return txn.ErrMalformed.Withf("prefetch result has %d outcomes, expected 0", len(result.Outcomes))
	}
	if b.summarizedBytes += result.SummarizedBytes; b.hasLargeValues() {
		r.backgroundReads.largeValuesExpiry = r.now + timing.CallTimeout
	}
	reader := txn.NewReader(result.Values)
	for _, operandIndex := range operandIndexes {
		version, summary, expireTime := store.UnpackValue(store.ReadValue(&reader))
		class, fullValue := classUnknown, summary
		if !isSummarized {
			class, summary = classifyValue(summary), txn.AppendValueSummary(nil, summary)
		}
		if reader.Failed() || len(summary) > maxSummaryBytes {
			return txn.ErrMalformed.Withf("prefetch result does not have %d value summaries", len(operandIndexes))
		}
		o := &b.operands[operandIndex]
		o.value, o.asOf, o.class = newValue(version, summary), result.Version, class
		o.value.expireTime, o.isLoaded = expireTime, true
		o.isFetched, o.isReadInFull = true, false
		if !isSummarized && o.isScriptKey {
			r.supplyScriptValue(b, o, fullValue)
		}
	}
	return nil
}

// IsStale reports whether b needs further reads. That can become true while b waits: the window has dropped
// writes that follow one of its values, or expiry has fallen behind.
func (r *Resolver) IsStale(b *Batch) bool {
	for index := range b.operands {
		if r.needsRead(b, &b.operands[index]) {
			return true
		}
	}
	return r.needsExpiryChecks(b) || b.needsOutcomeRead() || b.needsRangeScans()
}

// getCurrentValue returns the state of the key of b.operands[index] at the last version.
func (r *Resolver) getCurrentValue(b *Batch, index int) value {
	o := &b.operands[b.operands[index].source]
	return r.window.overlay(o.hash, o.key, r.window.getPositionAfter(o.asOf), o.value)
}
