package resolver_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// detachedRead is a read that is not finished. results is read from the store at some step, and supplied at a later one.
type detachedRead struct {
	*resolver.DetachedRead
	requests []*pb.ReadRequest
	results  []*pb.ReadResult
}

// detach resolves the oldest prepared batch without its outstanding reads.
func (r *propertyRun) detach() error {
	if len(r.prepared) == 0 || r.prepared[0].requests == nil {
		return nil
	}
	b := r.prepared[0]
	r.holder.ObserveTime(resolver.Time{Cluster: r.getClusterTime()})
	read := r.holder.Detach(b.Batch)
	if read == nil {
		return nil
	}
	r.store.ObserveOutcomeReads(b.requests)
	r.detachedReads = append(r.detachedReads, &detachedRead{read, b.requests, b.results})
	b.requests, b.results = nil, nil
	if r.holder.IsStale(b.Batch) {
		return fmt.Errorf("batch needs reads after Detach")
	}
	return r.resolve()
}

// advanceDetachedRead reads, or supplies an earlier read, of which one request may have failed.
func (r *propertyRun) advanceDetachedRead() error {
	if len(r.detachedReads) == 0 {
		return nil
	}
	index := r.random.IntN(len(r.detachedReads))
	read := r.detachedReads[index]
	if read.results == nil {
		read.results = r.read(read.requests)
		return nil
	}
	hasFailed := r.random.IntN(8) == 0
	if failedIndex := r.random.IntN(len(read.results)); hasFailed {
		read.results[failedIndex] = r.store.FailRead(read.requests[failedIndex], txn.ErrUnavailable)
	}
	if err := r.holder.SupplyDetached(read.DetachedRead, read.results); (err != nil) != hasFailed {
		return fmt.Errorf("SupplyDetached returned %w with hasFailed=%t", err, hasFailed)
	}
	read.requests, read.results = nil, nil
	if hasFailed && r.random.IntN(2) == 0 {
		r.holder.FinishDetached(read.DetachedRead)
	} else {
		read.requests = r.holder.PlanDetached(read.DetachedRead)
	}
	if read.requests == nil {
		r.detachedReads = slices.Delete(r.detachedReads, index, index+1)
	}
	return r.takeDetachedVerdicts()
}

// takeDetachedVerdicts checks that each verdict is durable, and resends as a node would.
func (r *propertyRun) takeDetachedVerdicts() error {
	for _, verdict := range r.holder.TakeDetachedVerdicts() {
		if err := r.checkDetachedVerdict(verdict); err != nil {
			return err
		}
	}
	return nil
}

func (r *propertyRun) checkDetachedVerdict(verdict store.Verdict) error {
	key := waiterKey{verdict.Origin, verdict.Record.ID()}
	entry := r.addressees[key]
	if entry == nil {
		return fmt.Errorf("origin %d got a verdict for transaction %s before its batch was acknowledged", key.origin, key.id)
	}
	delete(r.unanswered, key)
	if verdict.Record.Status() == txn.StatusDeferred {
		r.store.Coverage["resend after detached read"]++
		r.store.Enqueue(0, entry, r.getClusterTime())
	} else {
		r.store.Coverage["outcome from detached read"]++
	}
	return r.store.CheckVerdict(verdict.Record)
}

// With batches that leave their reads behind, each ID still has one outcome, and each resend sees all earlier writes.
func TestPipelineEqualsSerialExecutionWithDetachedReads(t *testing.T) {
	expectedCases := []string{
		"resend after detached read", "outcome from detached read", "outcome probe", "aborted after deferral",
		txn.StatusDuplicate.String(), fmt.Sprint("failure ", int(txn.FailureScriptRejected)),
	}
	sequencertest.RunSeeds(t, 200, expectedCases, func(seed uint64) (map[string]int, error) {
		return runProperty(seed, propertyOptions{hasDeadlines: seed%8 == 1, hasScripts: seed%4 == 2, detachesReads: true})
	})
}

// The node of an entry from before an outage may be gone, so only its own batch can abort it.
func TestOverdueEntryKeepsItsBatchUntilItsOutcomeIsRead(t *testing.T) {
	for queueWait, expectsDetach := range map[time.Duration]bool{time.Second: true, 2 * txn.MaxQueueWait: false} {
		now := resolver.Time{Cluster: sequencertest.StartTime + queueWait.Microseconds()}
		successor := resolver.New(resolver.DefaultLimits, &pb.State{Sequence: 1, Version: 1, MaxIdTime: now.Cluster}, 2)
		t.Cleanup(successor.Close)
		successor.ObserveTime(now)
		b := fillBatch(successor, encode(txn.Transaction{}))
		requests := successor.Prepare(b)
		require.Len(t, requests, 1)
		require.Len(t, requests[0].OutcomeIds, 1)
		require.Equal(t, expectsDetach, successor.Detach(b) != nil, "queue wait %s", queueWait)
	}
}

func TestOnlyAResendInheritsTheWaitOfAnEntryThatWasSkipped(t *testing.T) {
	skipped := txn.Transaction{
		ID: txn.NewID(sequencertest.StartTime), Mutations: []txn.Mutation{{Kind: txn.MutationAdd, Key: []byte("key"), Delta: 1}},
	}
	other := skipped
	other.Mutations = []txn.Mutation{{Kind: txn.MutationAdd, Key: []byte("key"), Delta: 2}}
	for resent, expectedAbortCount := range map[*txn.Transaction]int{&skipped: 1, &other: 0} {
		r, now := newResolver(t, resolver.DefaultLimits), startTime
		for index, transaction := range []*txn.Transaction{&skipped, resent} {
			r.ObserveTime(now)
			b := r.NewBatch()
			addEntry(b, encode(*transaction), now.Cluster)
			require.NotEmpty(t, r.Prepare(b))
			r.AbandonPrefetch(b)
			r.Resolve(now, 1)
			require.Equal(t, index*expectedAbortCount, b.Counts[txn.StatusAborted])
			r.Acknowledge()
			now.Cluster += 2 * txn.MaxQueueWait.Microseconds()
		}
	}
}
