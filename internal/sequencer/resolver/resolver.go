// Package resolver decides queue entries: it detects duplicates and conflicts, evaluates conditions,
// adds and scripts, and assigns versions. It does no I/O and reads no clock.
//
// DecodeSegment decodes entries. A batch of them passes through NewBatch, Add, Prepare, Supply and
// PlanPrefetch (while there are reads, or until Detach), Resolve and Acknowledge. Any number of
// batches may be between Prepare and Acknowledge, and Resolve and Acknowledge take them in that order. The
// verdicts equal those of running the entries one at a time. journal/bounded-work.md lists the limits of the work.
package resolver

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
)

// Limits bounds the batches and the memory of a Resolver. Fields in bits are base-2 logarithms.
type Limits struct {
	// BatchEntries and BatchBytes end a batch. The bytes are counted after decoding.
	BatchEntries, BatchBytes int
	// WindowBytes and half of 1<<VersionBits bound the conflict window. Beyond either, it covers
	// less than txn.SnapshotAge. The other half of the versions must exceed BatchEntries.
	WindowBytes, VersionBits int
	// BucketBits is the size of the hash index of the window.
	BucketBits int
	// PageBits is the unit of allocation. A page must hold the largest write.
	PageBits int
	// LeafRecords is the size of the smallest sorted run.
	LeafRecords int
	// IDBits is the number of transaction IDs that the duplicate filter holds. The minimum is 3.
	IDBits int
	// CacheBytes bounds the cache of prefetched values, and separately the outcomes that are kept after a takeover.
	CacheBytes int
	// ExpiryKeys is the number of deadlines that one batch handles and that one read loads.
	ExpiryKeys int
	// DeadlineBytes bounds the loaded deadlines.
	DeadlineBytes int
	// RangeDeletes bounds the range deletes in the window, among which each key of an entry is searched.
	RangeDeletes int
	// SearchSteps is the number of records that the range reads of one batch may visit or sort. Each entry
	// may also use SearchSteps/BatchEntries that no other can take.
	SearchSteps int
}

// DefaultLimits covers txn.SnapshotAge at 400,000 transactions or 1.8 million writes per second.
var DefaultLimits = Limits{
	BatchEntries: 2048, BatchBytes: 2 << 20,
	WindowBytes: 512 << 20, VersionBits: 22, BucketBits: 22, PageBits: 21, LeafRecords: 64,
	IDBits: 21, CacheBytes: 8 << 20, ExpiryKeys: 8192, DeadlineBytes: 32 << 20,
	RangeDeletes: 1 << 18, SearchSteps: 4 << 20,
}

const (
	// smallIndexShift is how many bits smaller than the window's the other hash indexes are.
	smallIndexShift = 6
	// loadGroupEntries is the number of entries whose hash buckets are loaded together.
	loadGroupEntries = 32
)

// Time is one reading of both clocks.
type Time struct {
	// Monotonic is local time since an arbitrary instant.
	Monotonic time.Duration
	// Cluster is store.Log.Now.
	Cluster int64
	// Steady is a duration up to now in which Cluster has not stepped forward.
	Steady time.Duration
	// Position is the last one that Steady accounts for.
	Position clustertime.Position
	// Lag is Cluster minus the expiry clock.
	Lag int64
}

// GetExpiryClock returns the time in which deadlines are dated.
func (t Time) GetExpiryClock() int64 { return t.Cluster - t.Lag }

// Resolver is the state of a sequencer after some batch. It is not safe for concurrent use.
type Resolver struct {
	limits      Limits
	sequence    uint64
	horizon     int64
	restoreTime int64
	// clusterVersion gates the formats of results.
	clusterVersion uint32
	// bulkLoad is that of pb.State after the last resolved batch, but for its RequestedPhase.
	bulkLoad *pb.BulkLoad

	window  window
	ids     idFilter
	cache   recordLog
	scratch writeLog

	deadlines deadlineQueue
	// clusterTime and isExpiryBehind are set by ObserveTime.
	clusterTime    int64
	isExpiryBehind bool
	// write is the batch that is being resolved, and addExpiries belongs to the entry that is being decided.
	write       *pb.Batch
	addExpiries store.AddExpiries
	// expiredBytes is the part of maxExpiredBytes that write has used or reserved.
	expiredBytes int

	// now is the monotonic time of the last batch.
	now           time.Duration
	reservations  reservation.Table
	replayedSkips replayedSkips
	// takeoverTime is the cluster time of the first Resolve.
	takeoverTime     int64
	takeoverOutcomes takeoverOutcomes
	// deferredIDs has IDs that were deferred and have no outcome in any batch up to sequence.
	deferredIDs map[txn.ID]struct{}
	// firstEnqueueTimes has entries that this or an earlier holder may have deferred after a prefetch timeout.
	firstEnqueueTimes map[requestKey]int64
	unreadable        unreadableIDs
	backgroundReads   backgroundReads
	detached          detachedReads
	// attempt and reservation belong to the entry that is being decided.
	attempt     *reservation.Attempt
	reservation *reservation.Reservation

	scriptState
	recording

	prepared, unacknowledged, spareBatches []*Batch

	outcome       txn.Outcome
	detail        []byte
	operandByHash map[uint64]int
	// loadSink keeps the compiler from removing loads that only warm the CPU cache.
	loadSink      uint64
	attempts      []*reservation.Attempt
	operandHashes []uint64
}

// New returns a Resolver that continues from state with an empty conflict window. seed keys the
// hash of transaction IDs. The caller must call Close.
func New(limits Limits, state *pb.State, seed uint64) *Resolver {
	smallBits := max(limits.BucketBits-smallIndexShift, 0)
	r := &Resolver{
		limits:      limits,
		sequence:    state.Sequence,
		horizon:     state.Horizon,
		restoreTime: state.RestoreTime,
		bulkLoad:    state.BulkLoad,
		window:      newWindow(limits, state.Version),
		ids: idFilter{
			tags: allocateTable(limits.IDBits), seed: seed, floor: max(state.MaxIdTime, state.RestoreTime),
		},
		cache:         newRecordLog(smallBits, min(limits.PageBits, 18)),
		scratch:       newWriteLog(min(smallBits, 13), min(limits.PageBits, 14), limits.LeafRecords),
		outcome:       txn.Outcome{Conflict: &txn.Conflict{}},
		operandByHash: map[uint64]int{},
		deferredIDs:   map[txn.ID]struct{}{},
		deadlines:     deadlineQueue{expiredThrough: state.ExpiredThrough, maxExpireTime: state.MaxExpireTime},
	}
	r.firstEnqueueTimes, r.unreadable.origins = map[requestKey]int64{}, map[txn.ID][]uint64{}
	r.detached.byID = map[txn.ID]*waitingEntry{}
	r.deadlines.restart(state.ExpiredThrough+1, state.Sequence)
	return r
}

// Close frees the memory of r.
func (r *Resolver) Close() {
	r.window.free()
	r.ids.tags.free()
	r.cache.free()
	r.scratch.free()
}

// SetClusterVersion lets later batches use the stored formats of version.
func (r *Resolver) SetClusterVersion(version uint32) { r.clusterVersion = version }

// GetSequence returns the sequence number of the last batch resolved or replayed.
func (r *Resolver) GetSequence() uint64 { return r.sequence }

// GetWindowBytes returns the size of the writes in the conflict window.
func (r *Resolver) GetWindowBytes() uint64 { return r.window.end - r.window.start }

// GetPrefixRules returns the argument for Segment.HashPrefixes.
func (r *Resolver) GetPrefixRules() *PrefixRules { return r.window.prefixes.rules }

// NewBatch returns an empty batch, which must be passed to Prepare.
func (r *Resolver) NewBatch() *Batch {
	if last := len(r.spareBatches) - 1; last >= 0 {
		b := r.spareBatches[last]
		r.spareBatches, b.recordedKeys = r.spareBatches[:last], r.recordedKeys
		return b
	}
	return &Batch{
		maxEntries: r.limits.BatchEntries, maxBytes: r.limits.BatchBytes, earlierOutcomes: map[txn.ID]txn.Record{},
		recordedKeys: r.recordedKeys,
	}
}

func (r *Resolver) releaseBatch(b *Batch) {
	b.reset()
	r.spareBatches = append(r.spareBatches, b)
}

// Resolve decides the oldest prepared batch, which must be supplied and not stale. It returns the
// write for the store, in which the caller sets Epoch and Spans. IDs dated before horizon expire.
func (r *Resolver) Resolve(now Time, horizon int64) *pb.Batch {
	b := r.prepared[0]
	if b.requests != nil {
		panic("resolver: Resolve was called before Supply")
	}
	r.prepared = slices.Delete(r.prepared, 0, 1)
	r.now = now.Monotonic
	if r.takeoverTime == 0 {
		r.takeoverTime = now.Cluster
		r.takeoverOutcomes = takeoverOutcomes{byID: map[txn.ID]txn.Record{}, endTime: r.now + takeoverOutcomeDuration}
		r.reservations.TakeOver(r.now)
	}
	r.sequence++
	r.horizon = max(r.horizon, horizon)
	write := &pb.Batch{
		Sequence: r.sequence, FirstVersion: r.window.version + 1, Time: r.getBatchTime(now.GetExpiryClock()),
		Horizon: r.horizon,
		Results: make([]byte, 0, len(b.items)*2),
	}
	if now.Lag != 0 {
		write.CommitTime = write.Time + now.Lag
	}
	r.write, r.resolving, b.firstVersion = write, b, write.FirstVersion
	if len(r.recordedKeys) > 0 {
		r.indexRecordedOperands(b)
	}
	r.window.searchSteps = r.limits.SearchSteps
	if !r.resolveBulkStep(b) {
		r.expireKeys(b)
	}
	for index, it := range b.items {
		if index%loadGroupEntries == 0 {
			r.loadKeyBuckets(b, index)
		}
		status := r.decide(b, it, write, write.Time+now.Lag)
		write.Results = store.AppendScriptResult(write.Results, status, r.detail, r.scriptWrites)
		b.Counts[status]++
		if status == txn.StatusCommitted {
			it.isCommitted, b.JobCost = true, b.JobCost+it.entry.GetJobCost()
		}
	}
	r.cacheOperands(b)
	write.LastVersion, write.MaxExpireTime = r.window.version, r.deadlines.maxExpireTime
	b.ExpiredKeys = write.ExpiredKeys
	b.Verdicts = append(b.Verdicts, r.unreadable.takeResendRequests()...)
	b.Verdicts = r.share.appendResendRequests(r.finishBackgroundReads(b.Verdicts), r.now)
	b.Verdicts = r.reservations.FinishBatch(b.Verdicts, r.window.version, r.now)
	b.ReservationCounts, r.reservations.Counts = r.reservations.Counts, reservation.Counts{}
	for _, later := range r.prepared {
		later.copyOutcomes(b)
	}
	r.unacknowledged = append(r.unacknowledged, b)
	r.window.expire(now.Monotonic)
	return write
}

// decide appends the verdict of it to b, unless that is withheld, and returns its result, whose
// detail is in r.detail.
func (r *Resolver) decide(b *Batch, it *item, write *pb.Batch, clusterTime int64) txn.Status {
	r.detail, r.scriptWrites, r.outcome.Script = r.detail[:0], r.scriptWrites[:0], nil
	if it.entry == nil {
		return store.StatusSkipped
	}
	id := it.transaction.ID
	record := r.findEarlierOutcome(b, it)
	if r.addWaitingEntry(b, it, record, clusterTime) {
		return store.StatusSkipped
	}
	if record == nil && it.isReadInBackground {
		r.rememberDeferral(id)
		return store.StatusSkipped
	}
	if record == nil && r.deferAfterTimeout(it, clusterTime) {
		record = txn.NewDeferredRecord(id)
	}
	if record != nil {
		if record.Status() != txn.StatusDeferred || !r.withholdResendRequest(b, it) {
			b.Verdicts = append(b.Verdicts, store.Verdict{Origin: it.entry.Origin(), Record: record})
		}
		return store.StatusSkipped
	}
	r.findReservation(it)
	r.execute(b, it, clusterTime)
	status := r.outcome.Status
	if status == txn.StatusDeferred {
		r.rememberDeferral(id)
		return store.StatusSkipped
	}
	if r.refuseAttempt(b, it) {
		return store.StatusSkipped
	}
	r.detail = txn.AppendDetail(r.detail, &r.outcome)
	start, commitTime := len(b.records), store.GetCommitTime(write)
	b.records = txn.AppendRecord(b.records, id, it.entry.Hash(), status, r.window.version, commitTime, r.detail)
	record = b.records[start:]
	b.outcomes = append(b.outcomes, record)
	write.MaxIdTime = max(write.MaxIdTime, id.Time())
	if len(b.earlierOutcomes) > 0 {
		b.rememberOutcome(record)
	}
	if verdict := (store.Verdict{Origin: it.entry.Origin(), Record: record}); !r.updateReservation(it, verdict) {
		b.Verdicts = append(b.Verdicts, verdict)
	}
	return status
}

// loadKeyBuckets loads the hash buckets of the loadGroupEntries entries from first. The loads are
// independent, so the CPU overlaps their cache misses.
func (r *Resolver) loadKeyBuckets(b *Batch, first int) {
	heads, sum := r.window.heads, uint64(0)
	items := b.items[first:min(first+loadGroupEntries, len(b.items))]
	for _, it := range items {
		for _, hash := range it.hashes {
			sum += *heads.getSlot(hash)
		}
		for _, hash := range it.conditionHashes {
			sum += *heads.getSlot(hash)
		}
	}
	r.attempts = r.attempts[:0]
	for _, it := range items {
		if it.prefixRules == r.window.prefixes.rules {
			sum += r.window.prefixes.loadHeads(it.prefixHashes)
		}
		r.attempts = append(r.attempts, &it.attempt)
	}
	r.loadSink += sum + r.reservations.LoadSignatures(r.attempts)
}

// loadIDBuckets hashes the IDs of b and loads their buckets, as loadKeyBuckets does.
func (r *Resolver) loadIDBuckets(b *Batch) {
	for _, it := range b.items {
		it.idHash = r.ids.hashID(it.transaction.ID)
	}
	var sum uint64
	for _, it := range b.items {
		sum += r.ids.getBucket(it.idHash)[0]
	}
	r.loadSink += sum
}

// Acknowledge records that the oldest resolved batch is durable, and reuses its memory.
func (r *Resolver) Acknowledge() {
	r.keepOutcomes(r.unacknowledged[0])
	r.releaseBatch(r.unacknowledged[0])
	r.unacknowledged = slices.Delete(r.unacknowledged, 0, 1)
}
