package partition

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// After a forced recovery a log is unverified: it takes no record and passes no barrier until its leader has compared
// it with what the running stores have. If records can be missing, partition 0 starts a new history (newhistory.go),
// and any other partition is abandoned and replaced. So no position is taken for one of the lost records.

var errUnverified = txn.ErrUnavailable.Withf("the log is being compared with the stores after a forced recovery")

// recoveryState is the part of a Replica that completes a forced recovery.
type recoveryState struct {
	// verifiedTerm is the term of the last applied record, or a later one in which this replica verified its log.
	verifiedTerm atomic.Uint64
	// observedTerm is that of the last ObserveLeader, which precedes the application of the entries that it commits.
	observedTerm atomic.Uint64
	// obstacle is ReplicaReport.RecoveryObstacle, or nil.
	obstacle atomic.Pointer[string]
	// abandonTime is when the replica last asked for the replacement of its partition, or nil. The request expires, so
	// that it ends if the missing replicas return first.
	abandonTime atomic.Pointer[time.Time]
	// decidedSpans and observedRecord are the fields of ReplicaReport with these names, or nil.
	decidedSpans   atomic.Pointer[[]*pb.Span]
	observedRecord atomic.Pointer[pb.Guard]
}

func (s *recoveryState) addRecoveryToReport(report *clusterpb.ReplicaReport, now time.Time) {
	if obstacle := s.obstacle.Load(); obstacle != nil {
		report.RecoveryObstacle = *obstacle
		if spans := s.decidedSpans.Load(); spans != nil {
			report.DecidedSpans = *spans
		}
	}
	report.ObservedRecord = s.observedRecord.Load()
	abandonTime := s.abandonTime.Load()
	report.IsAbandoned = abandonTime != nil && now.Sub(*abandonTime) < timing.AttemptTimeout
}

// checkVerified returns errUnverified if no record has followed a forced recovery that precedes term.
func (s *recoveryState) checkVerified(term uint64) error {
	if consensus.IsForcedBetween(s.verifiedTerm.Load(), term) {
		return errUnverified
	}
	return nil
}

// checkBatchesVerified returns errUnverified while the last batches can still be discarded. A forced recovery commits
// the whole log, whose end may be that of a deposed leader, before it compares that with the stores.
func (s *recoveryState) checkBatchesVerified() error { return s.checkVerified(s.observedTerm.Load()) }

// checkHistory refuses to read a replica of the commit log that has not applied the last recovery, because its records
// may be of the discarded history. It requires r.mutex.
func (r *Replica) checkHistory() error {
	if recovery := r.config.Cluster.GetState().GetRecovery(); r.partition == 0 &&
		r.state.GetRecovery().GetBaseVersion() < recovery.GetBaseVersion() {
		return txn.ErrUnavailable.Withf("replica has not applied the forced recovery after batch %d", recovery.Sequence)
	}
	return nil
}

// runVerification verifies the log whenever this replica leads it after a forced recovery, until ctx ends.
func (r *Replica) runVerification(ctx context.Context) {
	for startTime := time.Now(); wakeup.SleepUntilTick(ctx, membership.TickInterval); {
		leader, view := r.Log.GetLeader(), r.config.Cluster.GetView()
		switch {
		case !leader.IsLocal || r.appliedTerm.Load() != leader.Term || r.checkVerified(leader.Term) == nil:
			startTime = time.Now()
			r.obstacle.Store(nil)
		case r.partition != 0:
			r.verifyQueue(leader.Term)
		// A store that runs has reported within timing.LinkTimeout.
		case view.Topology != nil && r.config.Clock.IsRunning() &&
			(view.AreAllLive() || time.Since(startTime) > timing.LinkTimeout):
			if err := r.verifyCommitLog(ctx, view, leader.Term); err != nil && ctx.Err() == nil {
				slog.Warn("cannot complete the forced recovery yet", "error", err)
				wakeup.Sleep(ctx, timing.MaxRetryDelay)
			}
		}
	}
}

// verifyQueue abandons the partition unless it has every entry that a batch has consumed.
func (r *Replica) verifyQueue(term uint64) {
	state := r.config.Cluster.GetState()
	if state == nil {
		return
	}
	var consumed *pb.Guard
	if int(r.partition) < len(state.CommittedRecords) {
		consumed = state.CommittedRecords[r.partition]
	}
	r.mutex.Lock()
	entryCount := r.entries.end
	r.mutex.Unlock()
	if entryCount < store.GetCursor(state, r.partition) ||
		(consumed.GetIndex() != 0 && !r.Log.HasEntry(consumed.Index, consumed.Term)) {
		r.abandonTime.Store(new(time.Now()))
	} else {
		r.verifiedTerm.Store(term)
	}
}

// forceRecovery returns nil once the partition takes records again, or has been replaced.
func (r *Replica) forceRecovery(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go r.recoverWithAbandonedPeer(ctx)
	err := r.Log.ForceRecovery(ctx)
	for {
		// The refusal no longer holds if the replica has recovered from a peer that has returned.
		if errors.Is(err, consensus.ErrLossRefused) && r.Log.GetStatus().Role != consensus.RoleRecovering {
			err = r.Log.ForceRecovery(ctx)
		}
		cluster := r.config.Cluster
		if topology.IsRemoved(topology.FindPartition(cluster.GetView().Topology, r.partition)) {
			return nil
		}
		// An abandoned replica gets no entries from its peers.
		if status := r.Log.GetStatus(); errors.Is(err, consensus.ErrLossRefused) &&
			r.applied.GetValue() >= status.CommitIndex {
			r.abandonTime.Store(new(time.Now()))
			r.observeDecidedSpans()
		}
		reason := err
		if reason == nil {
			// Only the leader of a queue partition knows the result before the next entry.
			if leader := r.Log.GetLeader(); r.partition == 0 || leader.IsLocal {
				reason = r.checkVerified(leader.Term)
			}
		}
		if reason == nil {
			return nil
		} else if !wakeup.Sleep(ctx, membership.TickInterval) {
			return r.describeFailedRecovery(reason)
		}
	}
}

// recoverWithAbandonedPeer starts the recovery of this replica once the forced recovery of a peer has found a loss,
// until ctx ends. That peer does not vote, and only a recovering replica can find the loss and be abandoned too.
func (r *Replica) recoverWithAbandonedPeer(ctx context.Context) {
	for wakeup.Sleep(ctx, membership.TickInterval) {
		for _, report := range r.config.Cluster.GetView().Reports {
			if peer := topology.FindReplicaReport(report, r.partition); peer.GetIsAbandoned() &&
				consensus.Role(peer.Role) == consensus.RoleRecovering {
				r.Log.RecoverIfLeaderless()
			}
		}
	}
}

// observeDecidedSpans applies the local entries that the leader of the commit log proves to be committed. A replica
// learns of a commit only after it has synced the entry, so it restarts without that knowledge of its last ones.
func (r *Replica) observeDecidedSpans() {
	view := r.config.Cluster.GetView()
	var last *pb.Guard
	var committedIndex uint64
	for _, span := range topology.FindReplicaReport(view.Reports[view.GetLeader(0).Name], 0).GetDecidedSpans() {
		if span.Partition == r.partition {
			last = span.Committed
			committedIndex = max(committedIndex, r.Log.ObserveCommitted(last.GetIndex(), last.GetTerm()))
		}
	}
	if last != nil && r.applied.GetValue() >= committedIndex {
		r.observedRecord.Store(last)
	}
}

// describeFailedRecovery returns what the recovery waits for, or else reason.
func (r *Replica) describeFailedRecovery(reason error) error {
	view := r.config.Cluster.GetView()
	obstacle := topology.FindReplicaReport(view.Reports[view.GetLeader(0).Name], 0).GetRecoveryObstacle()
	switch {
	case obstacle != "":
		return errors.New(obstacle)
	case !topology.FindReplicaReport(view.Local, r.partition).GetIsAbandoned():
		return reason
	default:
		return errors.New("it may have lost entries, and is replaced once the commit log works and a running copy of " +
			"every shard has stored them; if no copy has them, start a store that has, or restore a backup")
	}
}
