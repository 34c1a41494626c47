package node

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

var jobPauseSeconds = metrics.NewCounter("seqkv_job_pause_seconds_total",
	"Time by which the answers to bulk writes and background commits were delayed.")

type continuationKey struct{}

// MarkContinuation returns a context whose requests are admitted like those with a read version,
// because their transaction has already begun.
func MarkContinuation(ctx context.Context) context.Context { return MarkReserved(ctx, nil) }

// MarkReserved is MarkContinuation for a request that replaces reservation, which may be nil.
func MarkReserved(ctx context.Context, reservation *flow.Reservation) context.Context {
	return context.WithValue(ctx, continuationKey{}, reservation)
}

// ReserveAdmission is flow.Limiter.Reserve.
func (n *Node) ReserveAdmission(ctx context.Context) (*flow.Reservation, error) {
	return n.limiter.Reserve(ctx)
}

// admit returns a permit for a request of size, which must be released, or txn.ErrOverloaded.
func (n *Node) admit(ctx context.Context, size int, hasReadVersion, isBackground bool) (flow.Permit, error) {
	admitRequest := n.limiter.Admit
	if isBackground {
		admitRequest = n.limiter.AdmitBackground
	}
	if hasReadVersion {
		return admitRequest(ctx, size, true)
	}
	reservation, isContinuation := ctx.Value(continuationKey{}).(*flow.Reservation)
	// A reservation is in the window of the small requests, so a larger one waits for its own.
	if size > lane.MaxUnpacedBytes && reservation.Release() {
		isContinuation = false
	}
	defer reservation.Release()
	return admitRequest(ctx, size, isContinuation)
}

// pauseJob delays the answer to a job's commit, which slows a caller that waits for it. A pause before the commit
// would age its reads instead.
func (n *Node) pauseJob(ctx context.Context, permit flow.Permit, cost int) {
	pause := n.limiter.DrawJobPause(permit, cost)
	if deadline, hasDeadline := txn.GetCallerDeadline(ctx); hasDeadline {
		// A network client that reached its deadline would not learn the outcome.
		pause = min(pause, time.Until(deadline)/2)
	}
	if pause > 0 {
		jobPauseSeconds.Add(pause.Seconds())
		wakeup.Sleep(ctx, pause)
	}
}

// limitContext makes the wait of permit count toward the timeout of its call. Most requests do not wait
// and need no timer.
func limitContext(ctx context.Context, permit flow.Permit) (context.Context, context.CancelFunc) {
	if permit.WaitTime == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timing.CallTimeout-permit.WaitTime)
}
