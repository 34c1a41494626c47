package barrier

import (
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// probeTimeout, plus two round trips and two usual rounds, is the wait after which a round makes further attempts beside its first.
const probeTimeout = 40 * time.Millisecond

var errProbeTimeout = txn.ErrUnavailable.Withf("the commit log has not answered a probe within %s", probeTimeout)

// retryRound finishes round, whose first probe has failed with err or is late. It makes probes that rely on the
// leader, and meanwhile asks the other replicas in turn to make one.
func (b *Quorum) retryRound(round *Round, err error) {
	if !round.isFresh {
		// Its reads can wait for their copies instead.
		round.finish(Result{}, err)
		return
	}
	// A process with a replica learns of a new leader first, so its nodes gain nothing by leaving it.
	timeout := timing.AttemptTimeout
	if local := b.replicas.GetReplica(0); local != nil && local.IsCurrent() {
		timeout = timing.RequestTimeout
	}
	ctx, cancel := context.WithTimeout(b.ctx, timeout)
	defer cancel()
	isForwarding, start := false, time.Now()
	var leader membership.Leader
	var failure chan error
	var probeTime time.Time
	ticker := time.NewTicker(timing.MinRetryDelay)
	defer ticker.Stop()
	for {
		// A leader that answers, but late, would get the forwarded round too.
		if round.mayForward && !isForwarding && (isLeaderSuspect(b.getView(), time.Now()) ||
			(leader.Name != "" && probeTime.IsZero()) || time.Since(start) >= probeTimeout) {
			isForwarding = true
			go b.forwardRound(ctx, round)
		}
		if view := b.getView(); view.GetLeader(0) != leader || time.Since(probeTime) >= timing.ResponseTimeout {
			result := make(chan error, 1)
			leader, failure, probeTime = view.GetLeader(0), result, time.Now()
			onFailure := func(err error) { result <- err }
			b.startProbe(&probe{round: round, mode: consensus.ReadConfirmedByLeader, onFailure: onFailure}, view, listReplicas(view))
		}
		select {
		case <-round.done:
			return
		case <-ctx.Done():
			round.finish(Result{}, txn.ErrUnavailable.Withf("no quorum of the commit log answered within %s: %v", timeout, err))
			return
		case <-ticker.C:
		}
		select {
		case err = <-failure:
			probeTime = time.Time{}
		default:
		}
	}
}

// forwardRound asks the followers in turn for a fresh head, until one has it or ctx ends. Their answer has no writes.
func (b *Quorum) forwardRound(ctx context.Context, round *Round) {
	for attempt := 0; ; attempt++ {
		view := b.getView()
		leader := view.GetLeader(0)
		followers := slices.DeleteFunc(view.FindSources(0), func(source *membership.Peer) bool { return source == leader.Peer })
		if len(followers) > 0 && !leader.IsLocal {
			if result, err := fetchForwardedHead(ctx, followers[attempt%len(followers)]); err == nil {
				round.finish(result, nil)
				return
			}
		}
		if !wakeup.Sleep(ctx, timing.MinRetryDelay) {
			return
		}
	}
}

func fetchForwardedHead(ctx context.Context, follower *membership.Peer) (Result, error) {
	caller := follower.GetLink(membership.LinkControl)
	if caller == nil {
		return Result{}, membership.ErrNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, timing.ResponseTimeout+2*follower.GetRoundTrip())
	defer cancel()
	var head clusterpb.Head
	err := caller.Call(ctx, transport.TypeBarrier, nil, &head)
	return Result{Head: partition.Head{Sequence: head.Sequence, Version: head.Version}, roleGeneration: head.RoleGeneration}, err
}
