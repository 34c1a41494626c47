package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// event is a result, or the failure of the waiter's latest enqueue.
type event struct {
	result verdict.Result
	err    error
	// receiveTime is set with result.
	receiveTime time.Time
	// isLookedUp says that result is from a store, and not the sequencer's verdict.
	isLookedUp bool
}

// waiter is one call that waits for the outcome of an ID.
type waiter struct {
	id   txn.ID
	hash txn.Hash
	// events has room for the one result and the one failure that can be outstanding.
	events         chan event
	deliverFailure func(wire.Frame, error)
	// deferred signals that the sequencer has asked for a resend.
	deferred chan struct{}
	timer    *time.Timer
	// next is another waiter for the same ID. Guarded by waiterTable.mutex.
	next *waiter
}

var idleWaiters = sync.Pool{New: func() any {
	w := &waiter{events: make(chan event, 2), deferred: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
	w.deliverFailure = func(_ wire.Frame, err error) {
		if err != nil {
			w.events <- event{err: err}
		}
	}
	return w
}}

// waiterTable has the waiters that have not been given a result.
type waiterTable struct {
	mutex sync.Mutex
	byID  map[txn.ID]*waiter
}

func (t *waiterTable) add(id txn.ID, hash txn.Hash) *waiter {
	w := idleWaiters.Get().(*waiter)
	w.id, w.hash = id, hash
	t.link(w)
	return w
}

// link makes w, which is not in t, wait for a result.
func (t *waiterTable) link(w *waiter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID == nil {
		t.byID = make(map[txn.ID]*waiter)
	}
	w.next, t.byID[w.id] = t.byID[w.id], w
}

// remove ends the wait of w. isReusable means that deliverFailure will not be called any more.
func (t *waiterTable) remove(w *waiter, isReusable bool) {
	w.timer.Stop()
	t.mutex.Lock()
	t.unlink(w)
	t.mutex.Unlock()
	if isReusable && len(w.events)+len(w.deferred) == 0 {
		idleWaiters.Put(w)
	}
}

// unlink requires t.mutex.
func (t *waiterTable) unlink(w *waiter) {
	head := t.byID[w.id]
	if head == nil {
		return
	}
	for pointer := &head; *pointer != nil; pointer = &(*pointer).next {
		if *pointer == w {
			*pointer = w.next
			break
		}
	}
	t.byID[w.id] = head
	if head == nil {
		delete(t.byID, w.id)
	}
}

// deliverRefusal gives result to the oldest waiter for its ID and content. A refusal speaks for one entry, and those
// of the other waiters get their own verdicts.
func (t *waiterTable) deliverRefusal(result verdict.Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var oldest *waiter
	for w := t.byID[result.Outcome.ID]; w != nil; w = w.next {
		if w.hash == result.Hash {
			oldest = w
		}
	}
	if oldest != nil {
		t.unlink(oldest)
		oldest.events <- event{result: result, receiveTime: time.Now()}
	}
}

// deliver gives result to every waiter for its ID, and reports whether there was one.
func (t *waiterTable) deliver(result verdict.Result, isLookedUp bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	head := t.byID[result.Outcome.ID]
	delete(t.byID, result.Outcome.ID)
	for w := head; w != nil; w = w.next {
		w.events <- event{result: result, receiveTime: time.Now(), isLookedUp: isLookedUp}
	}
	return head != nil
}

// requestResend signals every waiter for id.
func (t *waiterTable) requestResend(id txn.ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for w := t.byID[id]; w != nil; w = w.next {
		wakeup.Notify(w.deferred)
	}
}

func (t *waiterTable) hasID(id txn.ID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[id] != nil
}

func (t *waiterTable) getCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.byID)
}

func (t *waiterTable) listIDs() []txn.ID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.byID))
}
