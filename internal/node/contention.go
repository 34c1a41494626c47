package node

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// contentionRefusalDelay is the duration of a commit that is refused for a contended key. So a caller that retries
	// at once makes no more attempts than one that waits in the queue of that key.
	contentionRefusalDelay = reservation.MaxQueuedWait
	// maxClosedKeys limits closedKeys.
	maxClosedKeys = 256
)

// closedKeys has the keys whose writers the sequencer currently refuses. Its zero value is empty.
type closedKeys struct {
	// count is the length of byKey, so that a node without contention takes no lock.
	count atomic.Int32
	mutex sync.Mutex
	byKey map[string]closedKey
}

type closedKey struct {
	openTime time.Time
	err      *txn.Error
}

// isQueuedAsWriter reports whether transaction, which reads key, counts among the writers in the queue of key.
func isQueuedAsWriter(transaction *txn.Transaction, key []byte) bool {
	return len(transaction.ReadKeys)+len(transaction.ReadRanges) < reservation.LargeReadCount &&
		slices.ContainsFunc(transaction.Mutations, func(m txn.Mutation) bool { return bytes.Equal(m.Key, key) })
}

func (c *closedKeys) add(refusal *txn.Refusal, err *txn.Error, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byKey == nil {
		c.byKey = map[string]closedKey{}
	}
	if len(c.byKey) < maxClosedKeys && !now.Before(c.byKey[string(refusal.Key)].openTime) {
		c.byKey[string(refusal.Key)] = closedKey{openTime: now.Add(refusal.Duration), err: err}
		c.count.Store(int32(len(c.byKey)))
		time.AfterFunc(refusal.Duration, c.removeOpenKeys)
	}
}

func (c *closedKeys) removeOpenKeys() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(c.byKey, func(_ string, closed closedKey) bool { return !now.Before(closed.openTime) })
	c.count.Store(int32(len(c.byKey)))
}

// findRefusal returns the error for a closed key that transaction reads and writes, or nil.
func (c *closedKeys) findRefusal(transaction *txn.Transaction) *txn.Error {
	if c.count.Load() == 0 || len(transaction.ReadKeys) >= reservation.LargeReadCount {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range transaction.ReadKeys {
		if closed, isClosed := c.byKey[string(key)]; isClosed && isQueuedAsWriter(transaction, key) {
			return closed.err
		}
	}
	return nil
}

// CheckContention returns txn.ErrOverloaded if the sequencer has recently refused a transaction for a key that
// transaction reads and writes. transaction must be a first attempt, because a retry has a position in that key's queue.
func (n *Node) CheckContention(ctx context.Context, transaction *txn.Transaction) error {
	if err := n.closedKeys.findRefusal(transaction); err != nil {
		return delayRefusal(ctx, err.WithID(transaction.ID), time.Now())
	}
	return nil
}

// reportRefusal returns the error for the sequencer's refusal of transaction, whose call began at start.
func (n *Node) reportRefusal(
	ctx context.Context, transaction *txn.Transaction, refusal *txn.Refusal, start time.Time,
) error {
	err := refusal.NewError()
	if !refusal.IsRange && isQueuedAsWriter(transaction, refusal.Key) {
		n.closedKeys.add(refusal, err, time.Now())
	}
	return delayRefusal(ctx, err.WithID(transaction.ID), start)
}

func delayRefusal(ctx context.Context, err *txn.Error, start time.Time) error {
	contentionRefusals.Inc()
	wakeup.Sleep(ctx, contentionRefusalDelay-time.Since(start))
	return err
}
