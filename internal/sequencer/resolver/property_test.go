package resolver_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const propertyRetention = 30 * time.Second

// pipelinedBatch is a batch between Prepare and Acknowledge.
type pipelinedBatch struct {
	*resolver.Batch
	chunk    *pb.Chunk
	requests []*pb.ReadRequest
	// results is read from the store at some step, and supplied at a later one.
	results []*pb.ReadResult
	write   *pb.Batch
}

type waiterKey struct {
	origin uint64
	id     txn.ID
}

// propertyRun takes the steps of a pipeline in random order. The store compares each batch with
// one-at-a-time execution.
type propertyRun struct {
	random    *rand.Rand
	limits    resolver.Limits
	depth     int
	now       time.Duration
	store     *sequencertest.Store
	generator *sequencertest.Generator
	// resolveTimes[i] is when batch i+1 was resolved.
	resolveTimes []time.Duration

	holder, standby *resolver.Resolver
	standbyFloor    uint64
	cursor          uint64
	// A batch moves from prepared to resolved to committed.
	prepared, resolved, committed []*pipelinedBatch
	// addressees has every acknowledged entry, and unanswered the resolve time of those without a verdict.
	addressees map[waiterKey]txn.Entry
	unanswered map[waiterKey]time.Duration
	// mayHaveLongQueue says that this holder has had enough entries without a verdict for a long queue.
	mayHaveLongQueue bool
	// deadlineResults is read from the store at some step, and supplied at a later one.
	deadlineResults []*pb.ReadResult
	detachedReads   []*detachedRead
	// lastDetachedTime is the last time at which detachedReads was not empty, if hasDetached is set.
	lastDetachedTime time.Duration
	hasDetached      bool
}

type propertyOptions struct{ hasDeadlines, hasTimeouts, hasScripts, detachesReads bool }

func (r *propertyRun) getClusterTime() int64 { return sequencertest.StartTime + r.now.Microseconds() }

func (r *propertyRun) prepare() error {
	if len(r.prepared)+len(r.resolved)+len(r.committed) >= r.depth {
		return nil
	}
	for range r.random.IntN(r.limits.BatchEntries + 1) {
		r.store.Enqueue(0, r.generator.DrawEntry(r.getClusterTime()), r.getClusterTime())
	}
	b := &pipelinedBatch{Batch: r.holder.NewBatch(), chunk: r.store.GetChunk(0, r.cursor, r.limits.BatchEntries)}
	for index, entry := range b.chunk.GetEntries() {
		if !b.IsFull() {
			// The rules may change before the batch is resolved. The standby's entries have none.
			segment := resolver.DecodeSegment([][]byte{entry}, b.chunk.Times[index:])
			segment.HashPrefixes(r.holder.GetPrefixRules())
			b.Add(segment)
		}
	}
	r.cursor += uint64(b.Len())
	r.holder.ObserveTime(resolver.Time{Cluster: r.getClusterTime()})
	b.requests = r.holder.Prepare(b.Batch)
	r.prepared = append(r.prepared, b)
	return nil
}

// read answers each request from any snapshot that it allows.
func (r *propertyRun) read(requests []*pb.ReadRequest) (results []*pb.ReadResult) {
	for _, request := range requests {
		sequence := *request.MinSequence + r.random.Uint64N(r.store.State.Sequence-*request.MinSequence+1)
		results = append(results, r.store.Read(request, sequence))
	}
	return results
}

// loadDeadlines reads deadlines, or supplies an earlier read.
func (r *propertyRun) loadDeadlines() error {
	if results := r.deadlineResults; results != nil {
		r.deadlineResults = nil
		return r.holder.SupplyDeadlines(results)
	}
	requests, _ := r.holder.PlanDeadlineRead(r.getClusterTime())
	r.deadlineResults = r.read(requests)
	return nil
}

// prefetch reads, or supplies an earlier read.
func (r *propertyRun) prefetch() error {
	if len(r.prepared) == 0 {
		return nil
	}
	b := r.prepared[r.random.IntN(len(r.prepared))]
	if b.results == nil {
		b.results = r.read(b.requests)
		return nil
	}
	requests, results := b.requests, b.results
	b.requests, b.results = nil, nil
	if r.random.IntN(20) > 0 {
		return r.holder.Supply(b.Batch, results)
	}
	results[len(results)-1] = r.store.FailRead(requests[len(results)-1], txn.ErrUnavailable)
	if r.holder.Supply(b.Batch, results) == nil {
		return fmt.Errorf("Supply accepted a failed read")
	}
	b.requests = r.holder.PlanPrefetch(b.Batch)
	return nil
}

// abandon ends a prefetch as its timeout does, after a part of its reads.
func (r *propertyRun) abandon() error {
	if len(r.prepared) == 0 {
		return nil
	}
	b := r.prepared[r.random.IntN(len(r.prepared))]
	if b.requests == nil || b.Len() == 0 ||
		r.getClusterTime()-b.chunk.Times[b.Len()-1] < r.store.PrefetchTimeout.Microseconds() {
		return nil
	}
	results := r.read(b.requests)
	for index := range results {
		if r.random.IntN(2) == 0 {
			results[index] = r.store.FailRead(b.requests[index], txn.ErrDeadlineExceeded)
		}
	}
	_ = r.holder.Supply(b.Batch, results)
	r.holder.AbandonPrefetch(b.Batch)
	b.requests, b.results = nil, nil
	if r.holder.IsStale(b.Batch) {
		return fmt.Errorf("batch needs reads after AbandonPrefetch")
	}
	return nil
}

func (r *propertyRun) resolve() error {
	if len(r.prepared) == 0 || r.prepared[0].requests != nil {
		return nil
	}
	b := r.prepared[0]
	r.holder.ObserveTime(resolver.Time{Cluster: r.getClusterTime()})
	if r.holder.IsStale(b.Batch) {
		b.requests = r.holder.PlanPrefetch(b.Batch)
		if len(b.requests) == 1 && len(b.requests[0].Keys) > 0 && !b.requests[0].Summarize {
			r.store.Coverage["full value prefetch"]++
		} else {
			r.store.Coverage["stale prefetch"]++
		}
		return nil
	}
	r.holder.SetClusterVersion(r.store.State.ClusterVersion)
	// Each probe succeeds, so the next batch has the requests to resend.
	for requests := r.holder.PlanOutcomeProbe(true); requests != nil; requests = r.holder.PlanOutcomeProbe(true) {
		r.store.Coverage["outcome probe"]++
		r.holder.SupplyOutcomeProbe(r.read(requests))
	}
	b.write = r.holder.Resolve(resolver.Time{Monotonic: r.now, Cluster: r.getClusterTime()},
		r.getClusterTime()-propertyRetention.Microseconds())
	if b.Len() > 0 {
		b.write.Spans = []*pb.Span{{Start: b.chunk.Start, Count: uint32(b.Len())}}
	}
	r.resolveTimes = append(r.resolveTimes[:b.write.Sequence-1], r.now)
	r.prepared, r.resolved = r.prepared[1:], append(r.resolved, b)
	return nil
}

func (r *propertyRun) commit() error {
	if len(r.resolved) == 0 {
		return nil
	}
	b := r.resolved[0]
	r.resolved, r.committed = r.resolved[1:], append(r.committed, b)
	for index, resolveTime := range r.resolveTimes[:b.write.Sequence-1] {
		if r.resolveTimes[b.write.Sequence-1]-resolveTime > txn.SnapshotAge {
			r.store.MaxFloor = max(r.store.MaxFloor, r.store.GetVersion(uint64(index+1)))
		}
	}
	if refusal, violation := r.store.Commit(b.write); refusal != nil || violation != nil {
		return fmt.Errorf("refusal: %w, violation: %w", refusal, violation)
	}
	replayed := r.standby.NewBatch()
	for index, entry := range b.chunk.GetEntries()[:b.Len()] {
		addEntry(replayed, entry, b.chunk.Times[index])
	}
	return r.standby.Replay(replayed, b.write, r.resolveTimes[b.write.Sequence-1])
}

func (r *propertyRun) acknowledge() error {
	if len(r.committed) == 0 {
		return nil
	}
	b := r.committed[0]
	r.committed = r.committed[1:]
	resolveTime := r.resolveTimes[b.write.Sequence-1]
	isInBatch := map[waiterKey]bool{}
	for _, encoded := range b.chunk.GetEntries()[:b.Len()] {
		entry := txn.Entry(encoded)
		isInBatch[waiterKey{entry.Origin(), entry.ID()}] = true
		if _, exists := r.unanswered[waiterKey{entry.Origin(), entry.ID()}]; !exists {
			r.unanswered[waiterKey{entry.Origin(), entry.ID()}] = resolveTime
		}
		r.addressees[waiterKey{entry.Origin(), entry.ID()}] = entry
	}
	for _, verdict := range b.Verdicts {
		key := waiterKey{verdict.Origin, verdict.Record.ID()}
		if r.addressees[key] == nil {
			return fmt.Errorf("origin %d got a verdict for transaction %s, which it did not send", key.origin, key.id)
		}
		status := verdict.Record.Status()
		if !isInBatch[key] && status != txn.StatusConflict && status != txn.StatusDeferred {
			return fmt.Errorf("verdict %s for transaction %s was withheld, which only a conflict may be",
				status, key.id)
		}
		if err := r.store.CheckVerdict(verdict.Record); err != nil {
			return err
		}
		delete(r.unanswered, key)
	}
	r.holder.Acknowledge()
	if err := r.takeDetachedVerdicts(); err != nil {
		return err
	}
	// A read may take any time, so the wait for a verdict counts from the end of the last one.
	for key := range r.unanswered {
		if r.hasDetached && resolveTime <= r.lastDetachedTime {
			r.unanswered[key] = r.now
		}
	}
	const longQueueLength = 32
	maxDelay := reservation.MaxDelay
	if r.mayHaveLongQueue = r.mayHaveLongQueue || len(r.unanswered) >= longQueueLength; r.mayHaveLongQueue {
		maxDelay = reservation.MaxQueuedWait
	}
	for key, since := range r.unanswered {
		r.store.Coverage["withheld"]++
		if resolveTime-since >= maxDelay {
			return fmt.Errorf("transaction %s of origin %d has no verdict after %s", key.id,
				key.origin, resolveTime-since)
		}
	}
	return nil
}

// failOver discards the batches that are not committed and promotes the standby.
func (r *propertyRun) failOver() {
	r.holder.Close()
	r.store.MaxFloor = max(r.store.MaxFloor, r.standbyFloor)
	r.holder, r.standby = r.standby, resolver.New(r.limits, r.store.State, r.random.Uint64())
	r.standbyFloor, r.cursor = r.store.State.Version, store.GetCursor(r.store.State, 0)
	r.prepared, r.resolved, r.committed, r.deadlineResults, r.detachedReads = nil, nil, nil, nil, nil
	clear(r.unanswered)
	r.mayHaveLongQueue = false
}

func runProperty(seed uint64, options propertyOptions) (map[string]int, error) {
	hasDeadlines, hasScripts := options.hasDeadlines, options.hasScripts
	random := sequencertest.NewRandom(seed)
	isWindowSmall := seed%3 == 0
	r := &propertyRun{
		random: random, limits: sequencertest.DrawLimits(random, isWindowSmall), depth: 1 + random.IntN(8),
		store: sequencertest.NewStore(1),
	}
	if isWindowSmall {
		r.store.MaxFloor = 1 << 62
	}
	if seed%4 == 0 {
		r.store.State.RestoreTime = sequencertest.StartTime - (10 * time.Second).Microseconds()
	}
	if seed%5 < 3 {
		r.store.State.ClusterVersion = wire.MaxVersion
	}
	r.addressees, r.unanswered = map[waiterKey]txn.Entry{}, map[waiterKey]time.Duration{}
	r.generator = sequencertest.NewGenerator(random, r.store)
	r.holder, r.standby = resolver.New(r.limits, r.store.State, seed), resolver.New(r.limits, r.store.State, seed+1)
	defer func() { r.holder.Close(); r.standby.Close() }()
	steps := []func() error{r.prepare, r.prefetch, r.prefetch, r.prefetch, r.resolve, r.commit, r.acknowledge}
	r.generator.HasDeadlines, r.generator.HasScripts, r.store.AllowsAbortAfterDeferral = hasDeadlines, hasScripts, hasScripts
	if hasDeadlines {
		steps = append(steps, slices.Repeat([]func() error{r.loadDeadlines}, random.IntN(8))...)
	}
	if options.detachesReads {
		steps = append(steps, r.detach, r.advanceDetachedRead, r.advanceDetachedRead, r.commit, r.acknowledge)
	}
	if options.hasTimeouts {
		r.store.PrefetchTimeout, r.store.State.ClusterVersion = time.Millisecond, wire.MaxVersion
		steps = append(steps, r.abandon)
	}
	for range 115 * len(steps) {
		switch draw := random.IntN(1000); {
		case draw < 4:
			r.failOver()
		case draw < 12:
			r.now += time.Duration(random.Int64N(int64(5 * time.Second)))
		default:
			r.now += time.Duration(random.Int64N(int64(time.Millisecond)))
		}
		if len(r.detachedReads) > 0 {
			r.lastDetachedTime, r.hasDetached = r.now, true
		}
		if err := steps[random.IntN(len(steps))](); err != nil {
			return nil, fmt.Errorf("limits %+v, depth %d: %w", r.limits, r.depth, err)
		}
	}
	return r.store.Coverage, nil
}

// For random transactions, limits, pipeline depths, prefetch snapshots and failovers, the verdicts
// and the state equal those of one-at-a-time execution.
func TestPipelineEqualsSerialExecution(t *testing.T) {
	expectedCases := []string{
		"stale prefetch", "full value prefetch", "skipped expired=true", "skipped expired=false",
		"withheld", "deferred", "outcome probe",
	}
	for status := txn.StatusCommitted; status <= txn.StatusAborted; status++ {
		expectedCases = append(expectedCases, status.String())
	}
	for reason := txn.ConflictKey; reason <= txn.ConflictFutureVersion; reason++ {
		expectedCases = append(expectedCases, fmt.Sprintf("conflict %d", reason))
	}
	for reason := txn.FailureVersionMismatch; reason <= txn.FailureIdempotencyKeyHasData; reason++ {
		expectedCases = append(expectedCases, fmt.Sprintf("failure %d", reason))
	}
	sequencertest.RunSeeds(t, 200, expectedCases, func(seed uint64) (map[string]int, error) {
		return runProperty(seed, propertyOptions{})
	})
}

// With deadlines, no key is deleted early or passed by expired_through, and no outcome depends on an
// expired key, however far the loading of deadlines is behind.
func TestPipelineEqualsSerialExecutionWithDeadlines(t *testing.T) {
	expectedCases := []string{
		"expired key", "add keeps deadline", "outcome during expiry backlog", "range checked for expired keys",
	}
	sequencertest.RunSeeds(t, 600, expectedCases, func(seed uint64) (map[string]int, error) {
		return runProperty(seed, propertyOptions{hasDeadlines: true})
	})
}

// An entry whose reads time out is aborted or deferred, and the others still equal one-at-a-time execution.
func TestPipelineEqualsSerialExecutionWithPrefetchTimeouts(t *testing.T) {
	expectedCases := []string{"aborted after prefetch timeout", "outcome during expiry backlog"}
	sequencertest.RunSeeds(t, 150, expectedCases, func(seed uint64) (map[string]int, error) {
		return runProperty(seed, propertyOptions{hasDeadlines: seed%2 == 0, hasTimeouts: true})
	})
}

// A script sees the values of one-at-a-time execution, whether they come from a prefetch, from earlier scripts or
// from the replay of a standby.
func TestPipelineEqualsSerialExecutionWithScripts(t *testing.T) {
	expectedCases := []string{
		fmt.Sprint("failure ", int(txn.FailureScriptRejected)), fmt.Sprint("failure ", int(txn.FailureScriptError)),
		"deferred", "expired key", "outcome during expiry backlog", "full value prefetch",
	}
	sequencertest.RunSeeds(t, 120, expectedCases, func(seed uint64) (map[string]int, error) {
		return runProperty(seed, propertyOptions{hasDeadlines: seed%2 == 0, hasTimeouts: seed%7 == 0, hasScripts: true})
	})
}
