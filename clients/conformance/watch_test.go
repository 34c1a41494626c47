//go:build unix

package conformance

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

// watchPlan makes a driver watch Prefix until it has Count transactions, which it returns as result.Events.
type watchPlan struct {
	Prefix       string
	AfterVersion *uint64
	Count        int
}

func runGoWatch(ctx context.Context, db *seqkv.DB, p *watchPlan) result {
	request := seqkv.WatchRequest{Prefix: []byte(p.Prefix), HasAfterVersion: p.AfterVersion != nil}
	if request.HasAfterVersion {
		request.AfterVersion = *p.AfterVersion
	}
	watcher, err := db.Watch(ctx, request)
	if err != nil {
		return newGoResult(nil, err)
	}
	defer watcher.Close()
	var finished result
	for len(finished.Events) < p.Count {
		event, err := watcher.Next(ctx)
		if err != nil {
			return newGoResult(nil, err)
		}
		if len(event.Changes) > 0 {
			finished.Events = append(finished.Events, workload.DecodeEvent(event))
		}
	}
	return finished
}

// failingFeed is a node whose watches fail with err after it has served eventCount transactions.
type failingFeed struct {
	*seqkv.DB
	eventCount atomic.Int64
	err        error
}

type failingWatcher struct {
	txn.Watcher
	feed *failingFeed
}

func (f *failingFeed) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	if f.eventCount.Load() <= 0 {
		return nil, f.err
	}
	watcher, err := f.DB.Watch(ctx, request)
	return &failingWatcher{watcher, f}, err
}

func (w *failingWatcher) Next(ctx context.Context) (*txn.Event, error) {
	event, err := w.Watcher.Next(ctx)
	if err == nil && len(event.Changes) > 0 && w.feed.eventCount.Add(-1) < 0 {
		return nil, w.feed.err
	}
	return event, err
}

func TestWatchDeliversEachTransactionOnceAcrossAFailover(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, tested library) {
		const commitCount = 30
		db := seqkvtest.StartCluster(t).DB
		failing := &failingFeed{DB: db, err: txn.ErrUnavailable}
		failing.eventCount.Store(commitCount / 3)
		run := tested.start(t, clientConfig{
			endpoints: []string{serve(t, tested, security.Policy{}, failing), serve(t, tested, security.Policy{}, db)},
		})
		watched := make(chan result)
		go func() {
			watched <- run(plan{Watch: &watchPlan{Prefix: "p/", AfterVersion: new(uint64), Count: commitCount}})
		}()
		var expected []history.Event
		for index := range commitCount {
			key := fmt.Sprint("p/", index)
			outcome := requireStatus(t, history.Committed, run(newPlan(
				step{Kind: string(history.DeleteRange), Key: "a", End: "p/1"},
				step{Kind: string(history.Put), Key: key, Value: "välue\r\n", TTL: new(int64(3_600_000))},
				step{Kind: string(history.Put), Key: "q"},
				step{Kind: string(history.Delete), Key: "p/x"},
				newAdd("p/count"),
			)))
			expected = append(expected, history.Event{
				Version: outcome.Version, ID: outcome.ID, CommitTime: outcome.CommitTime, Changes: []history.Change{
					{Kind: history.DeleteRange, Key: "p/", End: "p/1"},
					{Kind: history.Put, Key: key, Value: "välue\r\n", ExpireTime: outcome.CommitTime + 3_600_000_000},
					{Kind: history.Delete, Key: "p/x"},
					{Kind: history.Put, Key: "p/count", Value: fmt.Sprint(index + 1)},
				},
			})
			requireStatus(t, history.Committed, run(newPlan(newAdd("outside"))))
		}
		actual := <-watched
		require.Empty(t, actual.Reason, actual.Message)
		require.Equal(t, expected, actual.Events)
		require.Negative(t, failing.eventCount.Load())
	})
}

func TestWatchWithoutAVersionStartsNow(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, tested library) {
		run, _ := startScripted(t, tested)
		earlier := requireStatus(t, history.Committed, run(newPlan(newAdd("count"))))
		watched := make(chan result, 1)
		go func() { watched <- run(plan{Watch: &watchPlan{Count: 1}}) }()
		for len(watched) == 0 {
			requireStatus(t, history.Committed, run(newPlan(newAdd("count"))))
		}
		actual := <-watched
		require.Len(t, actual.Events, 1, actual.Message)
		require.Greater(t, actual.Events[0].Version, earlier.Version)
	})
}

func TestWatchReportsFinalErrors(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, tested library) {
		policy, _ := frontendtest.NewPolicy(t, "read-only "+testToken+" prefix=p/")
		database := &failingFeed{DB: seqkvtest.StartCluster(t).DB, err: txn.ErrHistoryTruncated}
		run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, policy, database)}, token: testToken})
		require.Equal(t, "PERMISSION_DENIED", run(plan{Watch: &watchPlan{Prefix: "q/", Count: 1}}).Reason)
		require.Equal(t, "HISTORY_TRUNCATED", run(plan{Watch: &watchPlan{Prefix: "p/", Count: 1}}).Reason)
	})
}
