package postgres

import (
	"context"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Limits of admission. Outcome queries may exceed each of the first two by 1/queryAllowanceDivisor.
const (
	maxPendingBytes       = 64 << 20
	maxQueueDepth         = 200_000
	queryAllowanceDivisor = 8
	// maxRetainedBytes bounds the log that a new gateway replays, however much memory there is.
	maxRetainedBytes  = 2 << 30
	maxPendingBatches = 1024
	// maxAppendBytes is the size after which a round takes no further entries, and no further batches.
	maxAppendBytes = 2 << 20
)

type pendingEntry struct {
	entry txn.Entry
	done  func(error)
}

type pendingBatch struct {
	batch *pb.Batch
	done  func(error)
}

// barrier is the result of one round for the fresh reads that began before it.
type barrier struct {
	done chan struct{}
	// sequence and err are valid once done is closed.
	sequence uint64
	err      error
}

func newBarrier() *barrier { return &barrier{done: make(chan struct{})} }

// pendingWork is what waits for the next round.
type pendingWork struct {
	wake chan struct{}

	mutex      sync.Mutex
	entries    []pendingEntry
	entryBytes int64
	batches    []pendingBatch
	barrier    *barrier
	// isRequested is set if a round is needed although there is nothing to append.
	isRequested bool
	// announcedPosition is the highest log position in a notification.
	announcedPosition int64
	stopError         error
}

// Enqueue implements store.Backend.
func (g *Gateway) Enqueue(entry txn.Entry, done func(error)) {
	p := &g.pending
	p.mutex.Lock()
	err := g.admitEntry(entry)
	if err == nil {
		p.entries, p.entryBytes = append(p.entries, pendingEntry{entry, done}), p.entryBytes+int64(len(entry))
	}
	p.mutex.Unlock()
	if err != nil {
		done(err)
		return
	}
	notify(p.wake)
}

// admitEntry requires g.pending.mutex.
func (g *Gateway) admitEntry(entry txn.Entry) error {
	exceeds := func(value, limit int64) bool {
		return value > limit && (!entry.IsQuery() || value > limit+limit/queryAllowanceDivisor)
	}
	switch depth, retained := int64(g.getQueueDepth()), g.replica.Load().getRetainedBytes(); {
	case g.pending.stopError != nil:
		return g.pending.stopError
	case exceeds(g.pending.entryBytes, maxPendingBytes):
		return txn.ErrOverloaded.Withf("%d bytes are waiting for PostgreSQL, limit is %d", g.pending.entryBytes, maxPendingBytes)
	case exceeds(depth, maxQueueDepth):
		return txn.ErrOverloaded.Withf("queue has %d entries, limit is %d", depth, maxQueueDepth)
	case exceeds(retained, g.getRetentionLimit()):
		return txn.ErrOverloaded.Withf("%d bytes are not yet flushed to PostgreSQL's tables, limit is %d", retained, g.getRetentionLimit())
	}
	return nil
}

// getRetentionLimit leaves half of the memory budget to the garbage collector.
func (g *Gateway) getRetentionLimit() int64 { return min(g.config.MemoryBytes/2, maxRetainedBytes) }

func (g *Gateway) getQueueDepth() uint64 {
	head := g.head.Load()
	return head.entryCount - store.GetCursor(head.state, 0)
}

// Commit implements store.Log.
func (g *Gateway) Commit(batch *pb.Batch, done func(error)) {
	p := &g.pending
	p.mutex.Lock()
	err := p.stopError
	if err == nil && len(p.batches) >= maxPendingBatches {
		err = txn.ErrUnavailable.Withf("%d batches are waiting for PostgreSQL, limit is %d", len(p.batches), maxPendingBatches)
	}
	if err == nil {
		p.batches = append(p.batches, pendingBatch{batch, done})
	}
	p.mutex.Unlock()
	if err != nil {
		done(err)
		return
	}
	notify(p.wake)
}

// requestRound returns the barrier of a round that has not started yet.
func (p *pendingWork) requestRound() *barrier {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRequested = true
	notify(p.wake)
	return p.barrier
}

// waitForBarrier returns a sequence number that covers every batch acknowledged before the call.
func (g *Gateway) waitForBarrier(ctx context.Context) (uint64, error) {
	barrier := g.pending.requestRound()
	if err := g.waitFor(ctx, barrier.done); err != nil {
		return 0, err
	}
	return barrier.sequence, barrier.err
}

func (p *pendingWork) announce(position int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.announcedPosition = max(p.announcedPosition, position)
	notify(p.wake)
}

// takeRound returns the work of the next round, or nil if a gateway at position needs none.
func (p *pendingWork) takeRound(position int64) *round {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isRequested && len(p.entries) == 0 && len(p.batches) == 0 && p.announcedPosition <= position {
		return nil
	}
	r := &round{batches: p.batches, barrier: p.barrier}
	count := 0
	for ; count < len(p.entries) && r.entryBytes < maxAppendBytes; count++ {
		r.entryBytes += len(p.entries[count].entry)
	}
	r.entries, p.entries = p.entries[:count], append(make([]pendingEntry, 0, len(p.entries)), p.entries[count:]...)
	p.entryBytes -= int64(r.entryBytes)
	// A notification of a record that a failover discarded must not cause rounds for ever.
	p.batches, p.barrier, p.isRequested, p.announcedPosition = nil, newBarrier(), false, 0
	return r
}

// returnBatches puts batches back in front of those that arrived later.
func (p *pendingWork) returnBatches(batches []pendingBatch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.batches = append(batches, p.batches...)
}

// failAll answers every waiting entry and batch with err. If isFinal, it answers later ones too.
func (p *pendingWork) failAll(err error, isFinal bool) {
	p.mutex.Lock()
	waiting := &round{entries: p.entries, batches: p.batches, barrier: p.barrier}
	p.entries, p.entryBytes, p.batches, p.barrier = nil, 0, nil, newBarrier()
	if isFinal {
		p.stopError = err
	}
	p.mutex.Unlock()
	waiting.fail(err, err)
}
