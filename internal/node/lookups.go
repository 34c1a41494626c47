package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxLookupIDs limits the IDs in one lookup request.
	maxLookupIDs = 256
	// storeWaitTimeout limits one wait for the next batch.
	storeWaitTimeout = 250 * time.Millisecond
	// storeWaitInterval is the least time between two rounds of waiting on the store.
	storeWaitInterval = 2 * time.Millisecond
)

// lookupQueue has the IDs whose verdicts may have been missed. Lookups never abort.
type lookupQueue struct {
	mutex sync.Mutex
	ids   map[txn.ID]struct{}
	// added wakes runLookups, and unlinked wakes waitOnStore.
	added, unlinked chan struct{}
}

func newLookupQueue() lookupQueue {
	return lookupQueue{ids: make(map[txn.ID]struct{}), added: make(chan struct{}, 1), unlinked: make(chan struct{}, 1)}
}

func (q *lookupQueue) add(ids []txn.ID) {
	if len(ids) == 0 {
		return
	}
	q.mutex.Lock()
	for _, id := range ids {
		q.ids[id] = struct{}{}
	}
	q.mutex.Unlock()
	wakeup.Notify(q.added)
}

func (q *lookupQueue) takeAll() []txn.ID {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ids := slices.Collect(maps.Keys(q.ids))
	clear(q.ids)
	return ids
}

func (n *Node) waitForSignal(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	case <-n.ctx.Done():
		return false
	}
}

func (n *Node) runLookups() {
	for n.waitForSignal(n.lookups.added) {
		for ids := range slices.Chunk(n.lookups.takeAll(), maxLookupIDs) {
			results, err := n.lookUpResults(n.ctx, ids)
			if err != nil {
				time.Sleep(client.CheckInterval)
				n.lookups.add(n.waiters.listIDs())
				break
			}
			for _, result := range results {
				if n.waiters.deliver(result) {
					lookupVerdicts.Inc()
				}
			}
		}
	}
}

// requestStoreWait starts waitOnStore if there is no link to the sequencer.
func (n *Node) requestStoreWait() {
	if !n.isLinked() {
		wakeup.Notify(n.lookups.unlinked)
	}
}

// waitOnStore looks up every waiting ID after each batch while there is no link to the sequencer.
// A waiter that is added after a round is decided by a later batch, which starts another round.
func (n *Node) waitOnStore() {
	var nextSequence uint64
	for n.waitForSignal(n.lookups.unlinked) {
		for !n.isLinked() && n.waiters.getCount() > 0 && n.ctx.Err() == nil {
			ctx, cancel := context.WithTimeout(n.ctx, storeWaitTimeout)
			sequence, err := n.store.WaitForBatch(ctx, nextSequence)
			cancel()
			if err != nil {
				time.Sleep(client.CheckInterval)
				continue
			}
			nextSequence = sequence + 1
			n.lookups.add(n.waiters.listIDs())
			time.Sleep(storeWaitInterval)
		}
	}
}

// verdictHandler adapts a Node to verdict.Handler.
type verdictHandler struct{ node *Node }

func (h verdictHandler) HandleResult(result verdict.Result) {
	if result.Outcome.Status == txn.StatusDeferred {
		h.node.waiters.requestResend(result.Outcome.ID)
	} else {
		h.node.waiters.deliver(result)
	}
}

func (h verdictHandler) HandleUnparseable(ids []txn.ID) {
	unparseableVerdicts.Add(float64(len(ids)))
	h.node.lookups.add(ids)
}

func (h verdictHandler) HandleGap() {
	h.node.lookups.add(h.node.waiters.listIDs())
	h.node.requestStoreWait()
}
