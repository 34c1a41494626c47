package barrier

import (
	"context"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxBarrierRounds limits the barriers that a process without a replica of partition 0 has in
// flight. Further reads share the next one.
const maxBarrierRounds = 2

// Quorum is the Barrier that asks a quorum of partition 0: through the read index of
// the local replica if that is current, and otherwise through peers.
type Quorum struct {
	ctx      context.Context
	getView  func() *membership.View
	replicas partition.Source
	// getFilters returns the history that gets the filters through the result of each round, or nil.
	getFilters func() *partition.FilterHistory

	// mutex guards the coalescing of the rounds that are sent to peers.
	mutex         sync.Mutex
	next          *Round
	inFlightCount int
}

// NewQuorum returns a Quorum whose requests to peers fail once ctx ends.
func NewQuorum(
	ctx context.Context, getView func() *membership.View, replicas partition.Source,
	getFilters func() *partition.FilterHistory,
) *Quorum {
	return &Quorum{ctx: ctx, getView: getView, replicas: replicas, getFilters: getFilters}
}

// Start implements Barrier.
func (b *Quorum) Start() (*Round, error) {
	if b.getView().IsQuorumUnreachable {
		return nil, ErrQuorumUnreachable
	}
	local := b.replicas.GetReplica(0)
	if local == nil || (!local.IsCurrent() && !local.Log.GetLeader().IsLocal) {
		return b.joinRemoteBarrier(), nil
	}
	round := newRound()
	local.RequestHead(func(head partition.Head, err error) {
		if filters := b.getFilters(); filters != nil {
			filters.AddListed(local.Filters.List(filters.Published.GetValue(), head.Sequence))
		}
		round.finish(head, err)
	})
	return round, nil
}

func (b *Quorum) joinRemoteBarrier() *Round {
	b.mutex.Lock()
	if b.next == nil {
		b.next = newRound()
	}
	round := b.next
	b.sendAndUnlock()
	return round
}

// sendAndUnlock sends the next round, if there is one and room for it, and releases b.mutex.
func (b *Quorum) sendAndUnlock() {
	round := b.next
	if round == nil || b.inFlightCount >= maxBarrierRounds {
		b.mutex.Unlock()
		return
	}
	b.next = nil
	b.inFlightCount++
	b.mutex.Unlock()
	finish := func(result partition.Head, err error) {
		round.finish(result, err)
		b.mutex.Lock()
		b.inFlightCount--
		b.sendAndUnlock()
	}
	b.probeQuorum(func(result partition.Head, isValid bool) {
		if isValid {
			finish(result, nil)
		} else {
			go func() { finish(b.fetchReadIndex()) }()
		}
	})
}

// fetchReadIndex has the leader of partition 0 make the barrier, and after a failure the other replicas in turn.
func (b *Quorum) fetchReadIndex() (partition.Head, error) {
	var err error = membership.ErrNoLeader
	for attempt, start := 0, time.Now(); time.Since(start) < timing.AttemptTimeout; attempt++ {
		view := b.getView()
		source := view.GetLeader(0).Peer
		if sources := view.FindSources(0); (source == nil || attempt%2 == 1) && len(sources) > 0 {
			source = sources[attempt/2%len(sources)]
		}
		if caller := source.GetLink(membership.LinkControl); caller != nil {
			ctx, cancel := context.WithTimeout(b.ctx, timing.ResponseTimeout)
			var result clusterpb.Head
			err = caller.Call(ctx, transport.TypeBarrier, nil, &result)
			cancel()
			if err == nil {
				return partition.Head{Sequence: result.Sequence, Version: result.Version}, nil
			}
		}
		if !wakeup.Sleep(b.ctx, timing.MinRetryDelay) {
			break
		}
	}
	return partition.Head{}, txn.ErrUnavailable.Withf(
		"no replica of the commit log answered within %s: %v",
		timing.AttemptTimeout,
		err,
	)
}

// ServeBarrier answers a peer's transport.TypeBarrier request from the read index of the local replica.
func (b *Quorum) ServeBarrier(conn *wire.Conn, frame wire.Frame) error {
	local, err := b.replicas.RequireReplica(0)
	if err != nil {
		return err
	}
	local.RequestHead(func(result partition.Head, err error) {
		conn.Reply(frame, &clusterpb.Head{Sequence: result.Sequence, Version: result.Version}, err)
	})
	return nil
}
