package node

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// A fresh read that finds expired keys is repeated at most maxExpiryRounds times, within expiryTimeout.
const (
	maxExpiryRounds = 3
	expiryTimeout   = time.Second
)

// checkExpirySupport refuses a deadline while a process may be unable to decode it.
func (n *Node) checkExpirySupport(transaction *txn.Transaction) error {
	if !transaction.HasExpiry() {
		return nil
	}
	if version := n.store.GetView().GetState().GetClusterVersion(); version < wire.ClusterVersion4 {
		return txn.ErrInvalidArgument.Withf("a TTL requires cluster version %d, but the cluster has version %d; "+
			"run 'seqkv upgrade finalize'", wire.ClusterVersion4, version)
	}
	return nil
}

func hasDeadline(response *txn.ReadResponse) bool {
	return slices.ContainsFunc(response.Entries, func(item txn.Item) bool { return item.ExpireTime != 0 })
}

// repeatWithoutExpiredKeys returns result, or, if that has expired keys, the result of read after their
// deletion. Each result is a fresh snapshot, so after any failure it returns the last one. It keeps the
// call, which began at start, within client.CallTimeout.
func repeatWithoutExpiredKeys[Result any](
	ctx context.Context, n *Node, start time.Time, result Result,
	read func(context.Context) (Result, error), getResponse func(Result) *txn.ReadResponse,
) Result {
	now := n.store.GetExpiryClock()
	request := newExpiryRequest(getResponse(result), now)
	if request == nil {
		return result
	}
	timeout := min(expiryTimeout, client.CallTimeout-time.Since(start))
	ctx, cancel := context.WithTimeout(MarkContinuation(ctx), timeout)
	defer cancel()
	for round := 0; round < maxExpiryRounds && request != nil; round++ {
		request.ID = n.NewID()
		if _, err := n.Commit(ctx, request); err != nil {
			break
		}
		next, err := read(ctx)
		if err != nil {
			break
		}
		result, request = next, newExpiryRequest(getResponse(next), now)
	}
	return result
}

// newExpiryRequest returns a transaction that cannot commit and refers to the keys of response that are
// expired at now, or nil if there are none. The sequencer deletes such keys before it decides it.
func newExpiryRequest(response *txn.ReadResponse, now int64) *txn.Transaction {
	var keys [][]byte
	keyBytes := 0
	for _, item := range response.Entries {
		isFull := keyBytes+len(item.Key) > txn.MaxTransactionBytes
		if item.ExpireTime != 0 && item.ExpireTime <= now && !isFull {
			keys, keyBytes = append(keys, item.Key), keyBytes+len(item.Key)
		}
	}
	if keys == nil {
		return nil
	}
	// A read version in the future conflicts, and unlike a conflict with a write reserves no key.
	return &txn.Transaction{ReadKeys: keys, HasReadVersion: true, ReadVersion: math.MaxUint64}
}
