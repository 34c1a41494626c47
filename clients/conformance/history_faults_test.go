//go:build unix

package conformance

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/harness"
)

// slowArchiveNode answers ScanAsOf with failure after delay.
type slowArchiveNode struct {
	*seqkv.DB
	delay   time.Duration
	failure error
}

func (n *slowArchiveNode) ScanAsOf(ctx context.Context, _ txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error) {
	wakeup.Sleep(ctx, n.delay)
	return nil, n.failure
}

// pausingArchiveNode answers one ScanAsOf. Then that and NewID wait until ctx ends.
type pausingArchiveNode struct {
	*seqkv.DB
	ctx      context.Context
	isPaused atomic.Bool
}

func (n *pausingArchiveNode) NewID() txn.ID {
	if n.isPaused.Load() {
		<-n.ctx.Done()
	}
	return n.DB.NewID()
}

func (n *pausingArchiveNode) ScanAsOf(context.Context, txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error) {
	if n.isPaused.Swap(true) {
		<-n.ctx.Done()
	}
	return &txn.ScanAsOfResponse{Version: 1}, nil
}

// waitForArchiveFailure runs the calls of the history with new clients until one ends with expected, because a busy machine
// can make any node seem silent. The second endpoint answers ScanAsOf with HISTORY_TRUNCATED.
func waitForArchiveFailure(t *testing.T, tested library, newFirstNode func(*seqkv.DB) frontend.Database, expected *txn.Error) {
	db := seqkvtest.StartCluster(t).DB
	second := serve(t, tested, security.Policy{}, &slowArchiveNode{DB: db, failure: txn.ErrHistoryTruncated})
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		first := serve(t, tested, security.Policy{}, newFirstNode(db))
		finished := tested.start(t, clientConfig{endpoints: []string{first, second}})(plan{ReadsHistory: true})
		if finished.Reason != expected.Reason {
			return fmt.Errorf("reason is %q, expected %q: %s", finished.Reason, expected.Reason, finished.Message)
		}
		return nil
	}))
}

func TestArchiveCallWaitsForASlowNode(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		waitForArchiveFailure(t, tested, func(db *seqkv.DB) frontend.Database {
			return &slowArchiveNode{DB: db, delay: 3500 * time.Millisecond, failure: txn.ErrSnapshotUnknown}
		}, txn.ErrSnapshotUnknown)
	})
}

func TestArchiveCallLeavesAPausedNode(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		waitForArchiveFailure(t, tested, func(db *seqkv.DB) frontend.Database {
			return &pausingArchiveNode{DB: db, ctx: t.Context()}
		}, txn.ErrHistoryTruncated)
	})
}
