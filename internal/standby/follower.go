package standby

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// reportInterval is the period of the follower's reports to the primary, and of its renewals.
const reportInterval = timing.MaintenanceInterval

var (
	errLastBatch = errors.New("last batch is applied")
	errNoSegment = errors.New("no intact segment has that batch")
)

// follower applies the change feed of the primary to the standby, during one epoch of the standby.
type follower struct {
	config  Config
	local   Cluster
	primary *Connection
	// initial is the state that the acquisition returned.
	initial *pb.State
	writer  *writer
	// minRoundTrip is the shortest of the reports, in microseconds, or zero.
	minRoundTrip atomic.Int64
	// inherited is store.ListUnfenced of the primary at the last report.
	inherited     atomic.Pointer[[]*pb.Succession]
	archiveOutage *outage
}

func newFollower(a *Agent, primary *Connection, state *pb.State) *follower {
	f := &follower{
		config: a.config, local: a.local, primary: primary, initial: state, writer: newWriter(a.local.log, state),
		archiveOutage: &a.archiveOutage,
	}
	f.inherited.Store(&state.Replication.Inherited)
	return f
}

// run returns the reason why the follower has ended. It records one that needs an operator in both clusters.
func (f *follower) run(parent context.Context, partitionCount int) error {
	ctx, cancel := context.WithCancelCause(parent)
	f.writer.fail = cancel
	// The consumers of the primary continue here after a switch, however far behind they are.
	if backend, hasRetention := f.local.log.(interface{ BeginFeed() (end func()) }); hasRetention {
		defer backend.BeginFeed()()
	}
	// The first report verifies that the primary still has this standby.
	if _, err := f.sendReport(ctx, f.initial.Replication.Failure); err != nil {
		cancel(err)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { cancel(f.reportProgress(ctx)) })
	for partition := range uint32(partitionCount) {
		tasks.Go(func() { f.writer.skipEntries(ctx, partition, store.GetCursor(f.initial, partition)) })
	}
	cancel(f.applyHistory(ctx))
	tasks.Wait()
	<-f.writer.submitted
	err := context.Cause(ctx)
	if errors.Is(err, txn.ErrHistoryTruncated) || errors.Is(err, txn.ErrIncompatible) ||
		errors.Is(err, txn.ErrPermissionDenied) || errors.Is(err, txn.ErrInvalidArgument) || errors.Is(err, txn.ErrDiskFull) {
		failure := strings.ToValidUTF8(err.Error()[:min(len(err.Error()), store.MaxFailureBytes)], "")
		_ = f.renewTenure(parent, failure)
		_, _ = f.sendReport(parent, failure)
	}
	return err
}

func (f *follower) applyHistory(ctx context.Context) error {
	if state := f.writer.state; ctx.Err() != nil {
		return context.Cause(ctx)
	} else if state.Version != state.Replication.Position.GetVersion() {
		return txn.ErrHistoryTruncated.Withf("a forced recovery has moved the standby from version %d to %d",
			state.Replication.Position.GetVersion(), state.Version)
	}
	for {
		if f.writer.state.Replication.Copy != nil {
			if err := f.copyPrimary(ctx); err != nil {
				return err
			}
		}
		err := f.followChanges(ctx, f.getPosition(), func(changes *pb.ChangeBatch) error { return f.applyChanges(ctx, changes, false) })
		if err = f.beginNewCopy(ctx, err); err != nil {
			return err
		}
	}
}

// followChanges emits the batches of the primary after position until ctx ends or emit fails. It takes those that the
// primary no longer has from the archive.
func (f *follower) followChanges(ctx context.Context, position *pb.ReplicationPosition, emit func(*pb.ChangeBatch) error) error {
	last := archive.Position{Sequence: position.Sequence, Version: position.Version}
	var emitErr error
	advance := func(changes *pb.ChangeBatch) error {
		if emitErr = emit(changes); emitErr == nil {
			last = archive.Position{Sequence: changes.Sequence, Version: changes.LastVersion}
		}
		return emitErr
	}
	for {
		err := f.primary.Client.FollowStripes(ctx, last.Sequence, advance)
		if emitErr != nil || !errors.Is(err, txn.ErrHistoryTruncated) {
			return err
		} else if f.config.PrimaryArchive == nil {
			return err
		}
		before := last
		archiveErr := archive.ReadLog(ctx, f.config.PrimaryArchive, f.initial.Replication.Peer.ClusterId, last, advance)
		if emitErr != nil || ctx.Err() != nil {
			return archiveErr
		} else if last == before {
			return txn.ErrHistoryTruncated.Withf("%v; the archive does not continue it either: %v", err,
				cmp.Or(archiveErr, errNoSegment))
		}
	}
}

func (f *follower) getPosition() *pb.ReplicationPosition { return f.writer.state.Replication.Position }

// applyThrough applies the batches of the primary through sequence. With endsCopy, the last one completes the copy.
func (f *follower) applyThrough(ctx context.Context, sequence uint64, endsCopy bool) error {
	if f.getPosition().Sequence >= sequence {
		return nil
	}
	err := f.followChanges(ctx, f.getPosition(), func(changes *pb.ChangeBatch) error {
		isLast := changes.Sequence == sequence
		if err := f.applyChanges(ctx, changes, isLast && endsCopy); err != nil || !isLast {
			return err
		}
		return errLastBatch
	})
	if errors.Is(err, errLastBatch) {
		return nil
	}
	return err
}

// applyChanges sends the next batch of the primary. During the copy it leaves out the keys that are not copied yet.
func (f *follower) applyChanges(ctx context.Context, changes *pb.ChangeBatch, endsCopy bool) (err error) {
	if err := checkContinuity(f.getPosition(), changes); err != nil {
		return err
	}
	for _, part := range splitChanges(changes, f.getPosition(), maxPartBytes) {
		batch := f.writer.newBatch()
		replicated := batch.Replicated
		if replicated.Copy != nil && !replicated.Copy.HasAllRows {
			if part.events, err = clipEvents(part.events, replicated.Copy.RowEnd); err != nil {
				return err
			}
		}
		if endsCopy && part.position.Sequence == changes.Sequence {
			replicated.Copy, batch.Restore.Last = nil, true
		}
		replicated.Events, replicated.Outcomes = packRecords(part.events), packRecords(part.outcomes)
		replicated.Position, batch.LastVersion = part.position, part.position.Version
		batch.Horizon, batch.MaxIdTime = changes.Horizon, changes.MaxIdTime
		batch.ExpiredThrough, batch.MaxExpireTime = changes.ExpiredThrough, changes.MaxExpireTime
		part.position.ClockLead = f.local.log.Now() - f.getPrimaryTime()
		setBatchTimes(batch, changes, part.position.ClockLead)
		decisionTime := changes.Time
		observeDelay := func() { getDelayHistogram().Observe(float64(f.getPrimaryTime()-decisionTime) / 1e6) }
		if err := f.writer.sendBatch(ctx, batch, observeDelay); err != nil {
			return err
		}
	}
	return nil
}

// getPrimaryTime estimates the primary's cluster time. The clock of a client is behind by the delay of its heartbeats.
func (f *follower) getPrimaryTime() int64 { return f.primary.Client.Now() + f.minRoundTrip.Load()/2 }

// setBatchTimes gives batch the commit time and the expiry clock of changes. clockLead is the standby's cluster time
// minus the primary's. It counts as a lag of the expiry clock, so that no key expires early after a switch.
func setBatchTimes(batch *pb.Batch, changes *pb.ChangeBatch, clockLead int64) {
	lag := changes.GetExpiryClockLag()
	batch.Time = changes.Time - lag
	if clockLead > clustertime.MaxError.Microseconds() {
		lag += clockLead
	}
	if lag != 0 {
		batch.CommitTime, batch.CommitClock = changes.Time, &pb.CommitClock{Lag: lag}
	}
}

// reportProgress reports to the primary and renews the tenure, until that is lost. It also completes a switch whose
// command has died after the fence.
func (f *follower) reportProgress(ctx context.Context) error {
	previous, primarySequence := f.writer.getCommitted(), uint64(0)
	for wakeup.Sleep(ctx, reportInterval) {
		primary, err := f.sendReport(ctx, f.writer.getCommitted().replication.Failure)
		if errors.Is(err, txn.ErrIncompatible) || errors.Is(err, txn.ErrPermissionDenied) {
			return err
		} else if err != nil {
			continue
		}
		if err := copyRecordings(ctx, f.local, primary); err != nil && ctx.Err() == nil {
			slog.Warn("cannot copy the ranges whose previous values are recorded", "error", err)
		}
		current := f.writer.getCommitted()
		appliedSequence := current.replication.Position.GetSequence()
		if primary.Replication.Role == pb.Replication_ROLE_FENCED && appliedSequence == primary.Sequence {
			if _, err := takeOver(ctx, f.local, f.primary.Cluster, primary); err == nil {
				return nil
			}
		}
		// A follower whose feed is stuck loses its tenure, although it reaches the primary.
		if current.sequence > previous.sequence || appliedSequence >= primarySequence || current.replication.Copy != nil {
			if err := f.renewTenure(ctx, current.replication.Failure); errors.Is(err, txn.ErrFenced) {
				return err
			}
		}
		previous, primarySequence = current, primary.Sequence
	}
	return context.Cause(ctx)
}

// sendReport returns the state of the primary, or txn.ErrIncompatible if that no longer has this standby.
func (f *follower) sendReport(ctx context.Context, failure string) (*pb.State, error) {
	committed, start := f.writer.getCommitted(), time.Now()
	state, err := f.primary.sendUpdate(ctx, 0, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_REPORT, Term: f.initial.Replication.Term, Peer: f.local.describe(),
		Position: committed.replication.Position, StandbySequence: committed.sequence,
		IsStandbyCopying: committed.replication.Copy != nil, Failure: failure,
	})
	if roundTrip := time.Since(start).Microseconds(); err == nil {
		f.inherited.Store(new(store.ListUnfenced(state.Replication)))
		f.minRoundTrip.Store(min(roundTrip, cmp.Or(f.minRoundTrip.Load(), roundTrip)))
	} else if errors.Is(err, txn.ErrFenced) {
		return nil, txn.ErrIncompatible.Withf("the primary no longer has this standby: %v", err)
	}
	return state, err
}

func (f *follower) renewTenure(ctx context.Context, failure string) error {
	_, err := f.local.sendUpdate(ctx, f.initial.Epoch, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_RENEW, Term: f.initial.Replication.Term, Peer: f.primary.describe(), Failure: failure,
		Inherited: *f.inherited.Load(),
	})
	return err
}
