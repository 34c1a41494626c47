package node

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxExpiryRounds limits the repetitions of a fresh read that finds expired keys.
const maxExpiryRounds = 8

func hasDeadline(response *txn.ReadResponse) bool {
	return slices.ContainsFunc(response.Entries, func(item txn.Item) bool { return item.ExpireTime != 0 })
}

// expirer is the part of a Node that a read uses to have expired keys deleted.
type expirer interface {
	getExpiryClock() int64
	// requestExpiry returns nil once the sequencer has deleted those of items that are expired by its clock.
	requestExpiry(ctx context.Context, items []txn.Item) error
}

func (n *Node) getExpiryClock() int64 {
	if n.acceptsLag && !store.IsPrimary(n.getState()) {
		// Only the primary deletes expired keys, and the standby shows them until it has applied that.
		return 0
	}
	return n.store.GetExpiryClock()
}

// requestExpiry sends a transaction that reads items, whose expired keys the sequencer deletes first. Its read
// version is in the future, so it conflicts, and unlike a conflict with a write reserves no key.
func (n *Node) requestExpiry(ctx context.Context, items []txn.Item) error {
	request := &txn.Transaction{ID: n.NewID(), HasReadVersion: true, ReadVersion: math.MaxUint64}
	for _, item := range items {
		request.ReadKeys = append(request.ReadKeys, item.Key)
	}
	outcome, err := n.Commit(ctx, request)
	if err == nil && outcome.Status != txn.StatusConflict {
		return txn.ErrOverloaded.Withf("expiry request has status %s", outcome.Status)
	}
	return err
}

// readUnexpired returns a result of read that has no key which was expired at the start of the call, or an error.
// It repeats read after the deletion of such keys: leaving them out would show a state that no version has.
// isFresh says that read requests no version, and snapshotID is its long snapshot, which is exempt.
func readUnexpired[Result any](
	ctx context.Context, node expirer, isFresh bool, snapshotID string,
	read func(context.Context) (Result, error), getResponse func(Result) *txn.ReadResponse,
) (none Result, _ error) {
	start := time.Now()
	result, err := read(ctx)
	if err != nil || snapshotID != "" || !hasDeadline(getResponse(result)) {
		return result, err
	}
	// In this order, a pause between the two readings makes cutoff later, and not earlier.
	elapsed := time.Since(start)
	cutoff := node.getExpiryClock() - elapsed.Microseconds()
	if !isFresh {
		// Without a backlog, the deletion of a key supersedes its snapshot, which lasts for txn.SnapshotAge.
		cutoff -= txn.SnapshotAge.Microseconds()
	}
	expired := listExpired(getResponse(result), cutoff)
	if expired == nil {
		return result, nil
	}
	ctx, cancel := context.WithDeadline(MarkContinuation(ctx), start.Add(timing.CallTimeout))
	defer cancel()
	for range maxExpiryRounds {
		// After an error, the sequencer may still have deleted the keys by itself.
		expiryErr := node.requestExpiry(ctx, expired)
		if !isFresh {
			return none, txn.ErrSnapshotExpired.Withf("snapshot has a key that expired more than %s ago",
				txn.SnapshotAge)
		} else if ctx.Err() != nil {
			return none, txn.AsError(fmt.Errorf("read waited for the deletion of expired keys: %w", ctx.Err()))
		}
		if result, err = read(ctx); err != nil {
			return none, err
		}
		if expiryErr == nil {
			// The clock of the sequencer decides, and it has not reached the deadline of a key that it kept.
			cutoff = min(cutoff, findEarliestKept(expired, getResponse(result))-1)
		}
		if expired = listExpired(getResponse(result), cutoff); expired == nil {
			return result, nil
		}
	}
	return none, txn.ErrOverloaded.Withf("read still has expired keys after %d rounds of deletions", maxExpiryRounds)
}

// listExpired returns the entries of response whose deadline is at or before cutoff, as far as their keys fit in
// one transaction.
func listExpired(response *txn.ReadResponse, cutoff int64) (expired []txn.Item) {
	keyBytes := 0
	for _, item := range response.Entries {
		isFull := keyBytes+len(item.Key) > txn.MaxTransactionBytes
		if item.ExpireTime != 0 && item.ExpireTime <= cutoff && !isFull {
			expired, keyBytes = append(expired, item), keyBytes+len(item.Key)
		}
	}
	return expired
}

// findEarliestKept returns the earliest deadline of those items that are unchanged in response, or math.MaxInt64.
func findEarliestKept(items []txn.Item, response *txn.ReadResponse) int64 {
	versions, earliest := make(map[string]uint64, len(items)), int64(math.MaxInt64)
	for _, item := range items {
		versions[string(item.Key)] = item.Version
	}
	for _, item := range response.Entries {
		if item.ExpireTime != 0 && versions[string(item.Key)] == item.Version {
			earliest = min(earliest, item.ExpireTime)
		}
	}
	return earliest
}
