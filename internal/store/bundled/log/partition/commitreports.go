package partition

import (
	"context"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// commitReports combines the batches that partition 0 applies while the previous report is being sent.
type commitReports struct {
	isDue chan struct{}

	mutex sync.Mutex
	next  store.CommitReport
}

// addBatch takes a committed batch that has passed the fence, and the state after it.
func (c *commitReports) addBatch(state *pb.State, batch *pb.Batch) {
	if len(batch.RelayTags) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.next.Position = store.NewCommitPosition(state, batch)
	for _, tag := range batch.RelayTags {
		c.next.RelayTags = store.AddRelayTag(c.next.RelayTags, tag)
	}
	wakeup.Notify(c.isDue)
}

// ReportCommits implements store.CommitReporter.
func (s *Set) ReportCommits(ctx context.Context, emit func(store.CommitReport)) {
	for reports := &s.commitReports; ; {
		select {
		case <-reports.isDue:
		case <-ctx.Done():
			return
		}
		reports.mutex.Lock()
		report := reports.next
		reports.next.RelayTags = nil
		reports.mutex.Unlock()
		if len(report.RelayTags) > 0 {
			report.IsLeader = s.GetKnownLeader(0).IsLocal
			emit(report)
		}
	}
}
