package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// maxLookupIDs limits the IDs in one lookup request, and the isolated IDs.
const maxLookupIDs = 256

// lookupQueue has the IDs whose verdicts may have been missed. Lookups never abort.
type lookupQueue struct {
	mutex sync.Mutex
	// ids is true for an ID whose verdict arrived but could not be parsed.
	ids map[txn.ID]bool
	// isolated has the IDs that are being looked up in requests of their own.
	isolated []txn.ID
	// added wakes runLookups, and unlinked wakes waitOnStore.
	added, unlinked chan struct{}
}

func newLookupQueue() lookupQueue {
	return lookupQueue{ids: make(map[txn.ID]bool), added: make(chan struct{}, 1), unlinked: make(chan struct{}, 1)}
}

func (q *lookupQueue) add(ids []txn.ID) { q.insert(ids, false) }

func (q *lookupQueue) insert(ids []txn.ID, wasPushed bool) {
	if len(ids) == 0 {
		return
	}
	q.mutex.Lock()
	for _, id := range ids {
		q.ids[id] = q.ids[id] || wasPushed
	}
	q.mutex.Unlock()
	wakeup.Notify(q.added)
}

// takeAll leaves the isolated IDs queued, because their requests may predate their outcomes.
func (q *lookupQueue) takeAll() map[txn.ID]bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ids := q.ids
	q.ids = make(map[txn.ID]bool)
	for _, id := range q.isolated {
		if wasPushed, isQueued := ids[id]; isQueued {
			q.ids[id] = wasPushed
			delete(ids, id)
		}
	}
	return ids
}

// isolateIDs returns those of ids that it has added to q.isolated.
func (q *lookupQueue) isolateIDs(ids []txn.ID) []txn.ID {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ids = ids[:min(len(ids), maxLookupIDs-len(q.isolated))]
	q.isolated = append(q.isolated, ids...)
	return ids
}

func (q *lookupQueue) endIsolation(id txn.ID) {
	q.mutex.Lock()
	q.isolated = slices.DeleteFunc(q.isolated, func(other txn.ID) bool { return other == id })
	q.mutex.Unlock()
	wakeup.Notify(q.added)
}

func (n *Node) waitForSignal(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	case <-n.ctx.Done():
		return false
	}
}

// lookupFunc returns the results of the decided and the expired IDs among ids.
type lookupFunc func(ctx context.Context, ids []txn.ID) ([]verdict.Result, error)

func (n *Node) runLookups() {
	n.serveLookups(func(ctx context.Context, ids []txn.ID) ([]verdict.Result, error) {
		return n.lookUpResults(ctx, ids, 0)
	})
}

// serveLookups looks up the queued IDs together. One ID of an unavailable shard fails its whole request, so once
// requests have failed for timing.StallTimeout, each ID of the last one gets its own.
func (n *Node) serveLookups(lookUp lookupFunc) {
	var failureDuration time.Duration
	for n.waitForSignal(n.lookups.added) {
		wasPushed, hasFailed := n.lookups.takeAll(), false
		maps.DeleteFunc(wasPushed, func(id txn.ID, _ bool) bool { return !n.waiters.hasID(id) })
		for ids := range slices.Chunk(slices.Collect(maps.Keys(wasPushed)), maxLookupIDs) {
			start := time.Now()
			ctx, cancel := context.WithTimeout(n.ctx, timing.StallTimeout)
			results, err := lookUp(ctx, ids)
			cancel()
			if hasFailed = err != nil; hasFailed {
				time.Sleep(timing.MinResponseTimeout)
				if failureDuration += time.Since(start); failureDuration >= timing.StallTimeout {
					for _, id := range n.lookups.isolateIDs(ids) {
						n.tasks.Go(func() { n.lookUpIsolatedID(lookUp, id, wasPushed) })
					}
				}
				n.lookups.add(n.waiters.listIDs())
				break
			}
			n.deliverLookup(ids, results, wasPushed)
		}
		if !hasFailed {
			failureDuration = 0
		}
	}
}

// lookUpIsolatedID repeats the lookup of id until it succeeds or id has no waiter.
func (n *Node) lookUpIsolatedID(lookUp lookupFunc, id txn.ID, wasPushed map[txn.ID]bool) {
	defer n.lookups.endIsolation(id)
	for delay := timing.MinResponseTimeout; n.ctx.Err() == nil && n.waiters.hasID(id); {
		if results, err := lookUp(n.ctx, []txn.ID{id}); err == nil {
			n.deliverLookup([]txn.ID{id}, results, wasPushed)
			return
		}
		time.Sleep(delay)
		delay = timing.DoubleRetryDelay(delay)
	}
}

func (n *Node) deliverLookup(ids []txn.ID, results []verdict.Result, wasPushed map[txn.ID]bool) {
	for _, result := range results {
		if n.waiters.deliver(result, true) {
			lookupVerdicts.Inc()
		}
	}
	// A verdict without an outcome was a request to resend.
	for _, id := range ids {
		if wasPushed[id] {
			n.waiters.requestResend(id)
		}
	}
}

// requestStoreWait starts waitOnStore if there is no link to the sequencer.
func (n *Node) requestStoreWait() {
	if !n.store.IsRelaying() {
		wakeup.Notify(n.lookups.unlinked)
	}
}

// waitOnStore looks up every waiting ID after each batch while there is no link to the sequencer.
// A waiter that is added after a round is decided by a later batch, which starts another round.
func (n *Node) waitOnStore() {
	var nextSequence, baseVersion uint64
	for n.waitForSignal(n.lookups.unlinked) {
		for !n.store.IsRelaying() && n.waiters.getCount() > 0 && n.ctx.Err() == nil {
			// A forced recovery uses the sequences of the discarded batches again.
			if recovery := n.store.GetView().GetState().GetRecovery(); recovery.GetBaseVersion() != baseVersion {
				nextSequence, baseVersion = 0, recovery.GetBaseVersion()
			}
			ctx, cancel := context.WithTimeout(n.ctx, timing.ResponseTimeout)
			sequence, err := n.store.WaitForBatch(ctx, nextSequence)
			cancel()
			if err != nil {
				time.Sleep(timing.MinResponseTimeout)
				continue
			}
			nextSequence = sequence + 1
			n.lookups.add(n.waiters.listIDs())
			time.Sleep(timing.PollInterval)
		}
	}
}

// verdictHandler adapts a Node to verdict.Handler.
type verdictHandler struct{ node *Node }

func (h verdictHandler) HandleResult(result verdict.Result) {
	switch result.Outcome.Status {
	case txn.StatusDeferred:
		h.node.waiters.requestResend(result.Outcome.ID)
	case txn.StatusRefused:
		h.node.waiters.deliverRefusal(result)
	default:
		h.node.waiters.deliver(result, false)
	}
}

func (h verdictHandler) HandleUnparseable(ids []txn.ID) {
	unparseableVerdicts.Add(float64(len(ids)))
	h.node.lookups.insert(ids, true)
}

func (h verdictHandler) HandleGap() {
	h.node.lastGapTime.Store(new(time.Now()))
	h.node.lookups.add(h.node.waiters.listIDs())
	h.node.requestStoreWait()
}
