package partition

import (
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// The sequencer and storage take entries in queue order, and fresh reads wait for both. So a large entry
// gets its position only while they keep up.

const (
	// maxLagForLargeRecords is the lag of a majority of a shard's copies above which large records wait.
	maxLagForLargeRecords = membership.TickInterval / 2
	// maxUnappliedCount limits the entries above lane.MaxMediumBytes that are in the queue but not in
	// storage. A few of them are a long delay, sooner than a report of the lag could tell.
	maxUnappliedCount = 2
)

// awaitStorage delays a large record while storage is behind.
func (r *Replica) awaitStorage() {
	// The timeout lets large entries make progress under any load.
	for start := time.Now(); time.Since(start) < timing.StallTimeout; {
		view := r.config.Cluster.GetView()
		isBehind := func(shard *clusterpb.Shard) bool {
			_, lag := getLags(view, shard)
			return lag > maxLagForLargeRecords
		}
		if !slices.ContainsFunc(view.Topology.GetShards(), isBehind) ||
			!wakeup.Sleep(r.Log.Context(), timing.MinRetryDelay) {
			return
		}
	}
}

// delayByBacklog returns a function that calls done once this leader's disk has no backlog. Enqueuers then wait, where
// the log would refuse their further entries. See journal/health.md.
func (r *Replica) delayByBacklog(done resultFunc) resultFunc {
	return func(state *pb.State, err error) {
		if err != nil {
			done(state, err)
			return
		}
		r.Log.RunAfterBacklog(func() { done(state, nil) })
	}
}

// limitUnapplied calls propose, which gives the one entry of expanded its position, within maxUnappliedCount.
func (r *Replica) limitUnapplied(expanded record, done resultFunc, propose func(resultFunc) error) error {
	if len(expanded) <= lane.MaxMediumBytes {
		return propose(done)
	}
	// Each slot is released after an error, or within timing.StallTimeout of the record's result.
	r.unappliedSlots <- struct{}{}
	elements := expanded.getElements()
	id := txn.Entry(elements.ReadBytes()).ID()
	err := propose(func(state *pb.State, err error) {
		go func() {
			if err == nil {
				r.awaitOutcome(id)
			}
			<-r.unappliedSlots
		}()
		done(state, err)
	})
	if err != nil {
		<-r.unappliedSlots
	}
	return err
}

// awaitOutcome returns once storage has the outcome of id, or after timing.StallTimeout.
func (r *Replica) awaitOutcome(id txn.ID) {
	ctx, cancel := context.WithTimeout(r.Log.Context(), timing.StallTimeout)
	defer cancel()
	for {
		outcomes := r.config.Read(ctx, []*pb.ReadRequest{{OutcomeIds: [][]byte{id[:]}}})[0].Outcomes
		if (len(outcomes) > 0 && len(outcomes[0]) > 0) || !wakeup.Sleep(ctx, timing.MinRetryDelay) {
			return
		}
	}
}
