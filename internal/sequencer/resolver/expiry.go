package resolver

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// A batch begins with one version that deletes expired keys. Normally these are all keys whose deadline
// has passed, so its transactions need no check. If the deadlines up to its time are not all loaded, or
// are too many for one batch, expiry is behind: the batch then prefetches the keys and ranges of its
// transactions, and also deletes the expired keys among those. See journal/expiry.md.

const (
	// maxCheckedRanges, maxCheckedRows and maxCheckedBytes limit the scans of one batch while expiry is behind.
	maxCheckedRanges = 1024
	maxCheckedRows   = 64 << 10
	maxCheckedBytes  = 16 << 20
	// maxRoundScans limits the scans that are planned together. Each may exceed its share of maxCheckedBytes by
	// one row.
	maxRoundScans = 64
	// rangeExpiryFactor times Limits.ExpiryKeys is the size after which a batch deletes no key for a range.
	rangeExpiryFactor = 4
	// maxExpiredBytes is the same limit in bytes. A watch receives the expired keys of a batch in one message, so they
	// must not exceed a transaction. Each key counts with operationBytes.
	maxExpiredBytes = txn.MaxTransactionBytes
)

// rangeCheck is a range whose expired keys are deleted before the transactions of its batch.
type rangeCheck struct {
	keyRange txn.Range
	// reader is the item that has read keyRange. It is nil for a range delete, which removes any expired
	// key that the check misses.
	reader *item
	// deadlines has those of the rows of keyRange at the version asOf, or a part if isCut is set.
	deadlines []deadline
	asOf      uint64
	isScanned bool
	isCut     bool
}

// ObserveTime sets the time for which Prepare, PlanPrefetch and IsStale plan. It must be called
// between any other change of r and the IsStale that precedes Resolve, with the time of that Resolve.
func (r *Resolver) ObserveTime(now Time) {
	r.clusterTime = now.Cluster
	r.observeBatchTime(r.getBatchTime(now.GetExpiryClock()))
}

func (r *Resolver) observeBatchTime(now int64) {
	q := &r.deadlines
	r.isExpiryBehind = q.mayHaveDeadlines() &&
		(q.cursorTime <= now || q.subtractDue(r.getExpiryKeys(), 0, now, r.window.floor) < 0)
}

// getBatchTime returns now, unless an earlier holder's clock was ahead. The store drops the index entries
// up to expiredThrough, so new deadlines must be later.
func (r *Resolver) getBatchTime(now int64) int64 { return max(now, r.deadlines.expiredThrough) }

// MayHaveDeadlines reports whether any key may have a deadline after the last resolved batch.
func (r *Resolver) MayHaveDeadlines() bool { return r.deadlines.mayHaveDeadlines() }

// GetExpiryTime returns the expiry clock at which a batch is due, even an empty one, to delete a key.
func (r *Resolver) GetExpiryTime() int64 { return r.deadlines.getFirstTime() }

// GetExpiryLag returns the time in microseconds for which an expired key may have existed at now.
func (r *Resolver) GetExpiryLag(now int64) int64 {
	if q := &r.deadlines; q.mayHaveDeadlines() {
		return max(now-min(q.cursorTime, q.getFirstTime()), 0)
	}
	return 0
}

// needsExpiryChecks reports whether b must be prefetched again with addExpiryChecks.
func (r *Resolver) needsExpiryChecks(b *Batch) bool {
	return r.isExpiryBehind && !b.HasExpiryChecks && len(b.items) > 0
}

// addExpiryChecks makes every key of b an operand, and lists its ranges: first the reads of the entries that have
// the fewest, so that one entry cannot use up the limits of the others, and last the range deletes.
func (b *Batch) addExpiryChecks() {
	b.HasExpiryChecks = true
	var readers, deleters []*item
	for _, it := range b.items {
		if it.entry == nil || it.isAborted {
			continue
		}
		t, hasRangeDelete := &it.transaction, false
		readHashes, mutationHashes := it.getHashes()
		for index, key := range t.ReadKeys {
			b.addOperand(it, operand{key: key, hash: readHashes[index]})
		}
		for index := range t.Mutations {
			if mutation := &t.Mutations[index]; mutation.Kind == txn.MutationDeleteRange {
				hasRangeDelete = true
			} else if mutation.Kind != txn.MutationAdd {
				b.addOperand(it, operand{key: mutation.Key, hash: mutationHashes[index]})
			}
		}
		if len(t.ReadRanges) > 0 {
			readers = append(readers, it)
		}
		if hasRangeDelete {
			deleters = append(deleters, it)
		}
	}
	slices.SortStableFunc(readers, func(a, b *item) int {
		return cmp.Compare(len(a.transaction.ReadRanges), len(b.transaction.ReadRanges))
	})
	for _, it := range readers {
		for _, keyRange := range it.transaction.ReadRanges {
			b.addRangeCheck(keyRange, it)
		}
	}
	for _, it := range deleters {
		for index := range it.transaction.Mutations {
			if mutation := &it.transaction.Mutations[index]; mutation.Kind == txn.MutationDeleteRange {
				b.addRangeCheck(txn.Range{Start: mutation.Key, End: mutation.End}, nil)
			}
		}
	}
}

func (b *Batch) addRangeCheck(keyRange txn.Range, reader *item) {
	switch {
	case !keyRange.Contains(keyRange.Start):
	case len(b.rangeChecks) < maxCheckedRanges:
		b.rangeChecks = append(b.rangeChecks, rangeCheck{keyRange: keyRange, reader: reader})
	case reader != nil:
		reader.hasUncheckedRange = true
	}
}

// findUnscannedRange returns the first index in b.rangeChecks from start whose range has no result, or their count.
func (b *Batch) findUnscannedRange(start int) int {
	for start < len(b.rangeChecks) && b.rangeChecks[start].isScanned {
		start++
	}
	return start
}

func (b *Batch) needsRangeScans() bool {
	return b.rangeCheckBytes < maxCheckedBytes && b.findUnscannedRange(0) < len(b.rangeChecks)
}

// planRangeChecks appends the next round of scans, which share the rest of maxCheckedBytes.
func (b *Batch) planRangeChecks() {
	if !b.needsRangeScans() {
		return
	}
	first := len(b.requests)
	for index := range b.rangeChecks {
		if check := &b.rangeChecks[index]; !check.isScanned && len(b.requests)-first < maxRoundScans {
			b.requests = append(b.requests, &pb.ReadRequest{Scan: &pb.ScanRange{
				Start: bytes.Clone(check.keyRange.Start), End: bytes.Clone(check.keyRange.End),
				Limit: uint32(min(maxCheckedRows/len(b.rangeChecks), txn.MaxScanRows)),
			}})
		}
	}
	for _, request := range b.requests[first:] {
		request.MaxBytes = uint32(max((maxCheckedBytes-b.rangeCheckBytes)/(len(b.requests)-first), 1))
	}
}

func (b *Batch) supplyRangeCheck(check *rangeCheck, result *pb.ReadResult) {
	check.asOf, check.isScanned, check.isCut = result.Version, true, result.More
	for _, row := range result.Rows {
		b.rangeCheckBytes += len(row.Key) + len(row.Value)
		if row.ExpireTime != 0 {
			d := deadline{key: bytes.Clone(row.Key), expireTime: row.ExpireTime, asOf: check.asOf}
			check.deadlines = append(check.deadlines, d)
		}
	}
}

// expireKeys deletes the expired keys of r.write, which is the write of b.
func (r *Resolver) expireKeys(b *Batch) {
	q, write := &r.deadlines, r.write
	if !q.mayHaveDeadlines() {
		q.restart(write.Time+expiryLookahead.Microseconds(), r.sequence-1)
		write.ExpiredThrough = q.expiredThrough
		return
	}
	r.observeBatchTime(write.Time)
	if r.needsExpiryChecks(b) {
		panic("resolver: Resolve was called for a stale batch")
	}
	r.expiredBytes = 0
	if r.isExpiryBehind {
		// The expired operands must be deleted, so the other keys get only the remaining bytes.
		for index := range b.operands {
			r.expiredBytes += operationBytes + len(b.operands[index].key)
		}
	}
	for weight := 0; weight < r.getExpiryKeys() && r.canExpireMore() && q.getFirstTime() <= write.Time; {
		weight += q.heap[0].getWeight()
		if d := q.pop(); d.asOf >= r.window.floor {
			r.expireIfUnchanged(d)
		} else {
			q.restart(q.expiredThrough+1, r.sequence-1)
		}
	}
	q.expiredThrough = max(q.expiredThrough, min(write.Time, q.cursorTime-1, q.getFirstTime()-1))
	write.ExpiredThrough = q.expiredThrough
	if r.isExpiryBehind {
		r.expireCheckedKeys(b)
	}
	if len(write.ExpiredKeys) > 0 {
		r.window.finishVersion(txn.ID{})
	}
}

func (r *Resolver) canExpireMore() bool {
	return len(r.write.ExpiredKeys) < rangeExpiryFactor*r.limits.ExpiryKeys && r.expiredBytes < maxExpiredBytes
}

// expireCheckedKeys deletes the expired keys that the transactions of b refer to.
func (r *Resolver) expireCheckedKeys(b *Batch) {
	w := &r.window
	for index := range b.rangeChecks {
		check := &b.rangeChecks[index]
		// A later write may have a deadline that has passed too.
		isComplete := check.isScanned && !check.isCut && check.asOf >= w.floor &&
			w.findWriteInRange(check.keyRange, w.getPositionAfter(check.asOf)) == 0
		for _, d := range check.deadlines {
			if d.asOf >= w.floor && r.canExpireMore() {
				r.expireIfUnchanged(d)
			} else if d.expireTime <= r.write.Time {
				isComplete = false
			}
		}
		if !isComplete && check.reader != nil {
			check.reader.hasUncheckedRange = true
		}
	}
	for index := range b.operands {
		if o := &b.operands[index]; o.source == index && r.hasValue(o) {
			r.expireIfDue(o.hash, o.key, r.getCurrentValue(b, index).expireTime)
		}
	}
}

// expireIfUnchanged deletes the key of d if its current deadline has passed.
func (r *Resolver) expireIfUnchanged(d deadline) {
	hash := hashKey(d.key)
	current := r.window.overlay(hash, d.key, r.window.getPositionAfter(d.asOf), value{expireTime: d.expireTime})
	r.expireIfDue(hash, d.key, current.expireTime)
}

func (r *Resolver) expireIfDue(hash uint64, key []byte, expireTime int64) {
	if expireTime != 0 && expireTime <= r.write.Time {
		r.write.ExpiredKeys = append(r.write.ExpiredKeys, bytes.Clone(key))
		r.expiredBytes += operationBytes + len(key)
		r.recordKey(hash, key)
		r.window.appendExpiry(hash, key)
	}
}
