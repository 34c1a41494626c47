package relay

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// newEntryTimeout is how long a status waits for the first decision after an idle period. It is below
// timing.LinkTimeout, which limits the request.
const newEntryTimeout = 1500 * time.Millisecond

// progressTracker remembers when this process first saw the last batch, and the last batch that had entries.
type progressTracker struct {
	mutex                sync.Mutex
	sequence, entryCount uint64
	batchTime, entryTime time.Time
	// baseVersion identifies the history to which sequence and entryCount belong.
	baseVersion uint64
}

// observeState records state, which may be stale, and returns the ages of both batches.
func (p *progressTracker) observeState(state *pb.State) (batchAge, entryAge time.Duration) {
	var entryCount uint64
	for _, cursor := range state.GetCursors() {
		entryCount += cursor
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if baseVersion := state.GetRecovery().GetBaseVersion(); baseVersion > p.baseVersion {
		p.baseVersion, p.sequence, p.entryCount = baseVersion, 0, 0
	}
	if state.GetSequence() > p.sequence || p.batchTime.IsZero() {
		p.sequence, p.batchTime = state.GetSequence(), now
	}
	if entryCount > p.entryCount || p.entryTime.IsZero() {
		p.entryCount, p.entryTime = entryCount, now
	}
	return now.Sub(p.batchTime), now.Sub(p.entryTime)
}

// getStatus returns the status of the backend, with a warning if entries are queued and none is being decided.
func (s *Server) getStatus(ctx context.Context) *pb.StoreStatus {
	for start := time.Now(); ; {
		status := s.store.GetStatus(ctx)
		if status.State.GetReplication() != nil || status.State.GetArchive() != nil {
			status.Time = s.store.Now()
			status.Warnings = append(status.Warnings, store.ListReplicationWarnings(status.State, status.Time)...)
		}
		batchAge, entryAge := s.progress.observeState(status.State)
		if status.QueueDepth == 0 || entryAge < txn.MaxQueueWait {
			return status
		}
		// While empty batches commit, the entries may have just arrived.
		if batchAge >= txn.MaxQueueWait || time.Since(start) >= newEntryTimeout ||
			!wakeup.Sleep(ctx, timing.SlowPollInterval) {
			status.Warnings = append(status.Warnings, fmt.Sprintf(
				"commits make no progress: the queue has %d entries, and none was decided in the last %s",
				status.QueueDepth, entryAge.Round(time.Second)))
			return status
		}
	}
}
