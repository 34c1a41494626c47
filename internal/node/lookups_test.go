package node

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
)

func TestUnreadableOutcomeDoesNotBlockOtherLookups(t *testing.T) {
	for _, failureDelay := range []time.Duration{0, timing.CallTimeout} {
		synctest.Test(t, func(t *testing.T) {
			n := &Node{lookups: newLookupQueue()}
			n.ctx, n.cancel = context.WithCancel(t.Context())
			defer n.tasks.Wait()
			defer n.cancel()
			unreadable, readable := n.waiters.add(txn.ID{1}, txn.Hash{}), n.waiters.add(txn.ID{2}, txn.Hash{})
			var isShardAvailable atomic.Bool
			lookUp := func(ctx context.Context, ids []txn.ID) (results []verdict.Result, _ error) {
				if slices.Contains(ids, unreadable.id) && !isShardAvailable.Load() {
					select {
					case <-ctx.Done():
					case <-time.After(failureDelay):
					}
					return nil, txn.ErrUnavailable
				}
				for _, id := range ids {
					results = append(results, verdict.Result{Outcome: &txn.Outcome{ID: id}})
				}
				return results, nil
			}
			n.lookups.add(n.waiters.listIDs())
			n.tasks.Go(func() { n.serveLookups(lookUp) })
			time.Sleep(timing.AttemptTimeout)
			require.Len(t, readable.events, 1, "failure delay %s", failureDelay)
			require.Empty(t, unreadable.events)

			isShardAvailable.Store(true)
			time.Sleep(timing.CallTimeout)
			require.Len(t, unreadable.events, 1, "failure delay %s", failureDelay)
		})
	}
}
