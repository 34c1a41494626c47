//go:build unix

package test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

// A slow transaction gets a long reservation on its fifth attempt, and the puts of the key that it reads wait for it.
func TestKnownIssueDeferredWriteCountsAsLostVerdict(t *testing.T) {
	t.Parallel()
	const attemptDuration, maxAttemptCount = 1500 * time.Millisecond, 8
	cluster := startCluster(t, harness.Options{})
	writer, reader := cluster.Clients[0], cluster.Clients[1]
	ctx, stopWriter := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			id := writer.DB.NewID().String()
			writer.Commit(t.Context(), id, newPut("guild", id))
		}
	})
	for range maxAttemptCount {
		snapshot := reader.Read(t.Context(), []string{"guild"}, nil).Snapshot
		if time.Sleep(attemptDuration); snapshot == nil {
			continue
		}
		id := reader.DB.NewID().String()
		transaction := newPut("report", id)
		transaction.ReadVersion, transaction.ReadKeys = &snapshot.Version, []string{"guild"}
		if outcome := reader.Commit(t.Context(), id, transaction).Outcome; outcome != nil && outcome.Status == history.Committed {
			break
		}
	}
	stopWriter()
	tasks.Wait()
	var symptom error
	if count := getCounter(t, cluster.Nodes[0], "seqkv_fallback_lookups_total"); count > 0 {
		symptom = fmt.Errorf("the node made %v fallback lookups without a fault", count)
	}
	knownissue.ExpectFailure(t, "deferred-entry-counts-as-lost-verdict", symptom)
}
