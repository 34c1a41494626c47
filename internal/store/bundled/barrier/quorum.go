package barrier

import (
	"context"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxPacedRounds limits the rounds in flight where an interval separates them. Further requests share the next one.
	maxPacedRounds = 16
	// maxUnpacedRounds is that limit where the round trip is too short for a timer.
	maxUnpacedRounds = 2
)

// WriteIndex answers queries for recent writes. recent.Indexer implements it.
type WriteIndex interface {
	Answer(head partition.Head, queries [][]byte, done func(*clusterpb.RecentWrites))
}

// Quorum is the Barrier that asks a majority of partition 0.
type Quorum struct {
	ctx      context.Context
	getView  func() *membership.View
	replicas partition.Source
	index    WriteIndex

	// mutex guards the pacing of the rounds.
	mutex         sync.Mutex
	next          *Round
	inFlightCount int
	lastSend      time.Time
	isTimerSet    bool
}

// NewQuorum returns a Quorum whose rounds fail once ctx ends. index may be nil if replicas never has partition 0.
func NewQuorum(
	ctx context.Context, getView func() *membership.View, replicas partition.Source, index WriteIndex,
) *Quorum {
	return &Quorum{ctx: ctx, getView: getView, replicas: replicas, index: index}
}

// Start implements Barrier.
func (b *Quorum) Start(request Request) (round *Round, answerIndex int, err error) {
	view := b.getView()
	if view.IsQuorumUnreachable {
		return nil, 0, ErrQuorumUnreachable
	}
	if !request.IsFresh && view.GetLeader(0).IsLocal {
		// This sends no message, so it is not paced.
		round = newRound()
		answerIndex, round.onFinish = round.addRequest(request), func() {}
		b.startProbe(round, view, false, func(err error) { round.finish(Result{}, err) })
		return round, answerIndex, nil
	}
	b.mutex.Lock()
	if b.next == nil {
		b.next = newRound()
	}
	round = b.next
	answerIndex = round.addRequest(request)
	b.sendAndUnlock()
	return round, answerIndex, nil
}

// getPacing returns the least time between two rounds, and the limit of those in flight.
func (b *Quorum) getPacing(view *membership.View) (interval time.Duration, maxCount int) {
	if leader := view.GetLeader(0); leader.Peer != nil {
		interval = leader.Peer.GetCoalescingInterval()
	} else if leader.IsLocal {
		for _, name := range topology.GetHolders(view.Topology.Partitions[0].Placement) {
			if follower := view.Peers[name]; follower != nil {
				interval = max(interval, follower.GetCoalescingInterval())
			}
		}
	}
	if interval > 0 {
		return interval, maxPacedRounds
	}
	return 0, maxUnpacedRounds
}

// sendAndUnlock sends the next round, if there is one and it is due, and releases b.mutex.
func (b *Quorum) sendAndUnlock() {
	round := b.next
	if round == nil || b.isTimerSet {
		b.mutex.Unlock()
		return
	}
	view, now := b.getView(), time.Now()
	interval, maxCount := b.getPacing(view)
	if delay := interval - now.Sub(b.lastSend); delay > 0 || b.inFlightCount >= maxCount {
		if b.isTimerSet = delay > 0; b.isTimerSet {
			time.AfterFunc(delay, b.sendDelayedRound)
		}
		b.mutex.Unlock()
		return
	}
	b.next, b.lastSend = nil, now
	b.inFlightCount++
	b.mutex.Unlock()
	b.sendRound(round, view)
}

func (b *Quorum) sendDelayedRound() {
	b.mutex.Lock()
	b.isTimerSet = false
	b.sendAndUnlock()
}

// sendRound makes the first probe, and starts retryRound if that fails or is late.
func (b *Quorum) sendRound(round *Round, view *membership.View) {
	leader, timeout := view.GetLeader(0), probeTimeout
	if leader.Peer != nil {
		timeout += 2 * leader.Peer.GetRoundTrip()
	}
	var retryOnce sync.Once
	retry := func(err error) { retryOnce.Do(func() { go b.retryRound(round, err) }) }
	timer := time.AfterFunc(timeout, func() {
		if caller := leader.Peer.GetLink(membership.LinkControl); caller != nil && caller.GetIdleTime() >= timeout {
			leader.Peer.MarkSuspect()
		}
		retry(errProbeTimeout)
	})
	round.onFinish = func() {
		timer.Stop()
		b.mutex.Lock()
		b.inFlightCount--
		b.sendAndUnlock()
	}
	if round.isFresh && (leader.Peer.IsSuspect(time.Now()) || !view.IsLive(leader.Name)) {
		retry(membership.ErrNoLeader)
	} else {
		b.startProbe(round, view, false, retry)
	}
}

// ServeBarrier answers the transport.TypeBarrier request of a peer that does not reach the leader.
func (b *Quorum) ServeBarrier(conn *wire.Conn, frame wire.Frame) error {
	if _, err := b.replicas.RequireReplica(0); err != nil {
		return err
	}
	round, _, err := b.Start(Request{IsFresh: true, isForwarded: true})
	if err != nil {
		return err
	}
	go func() {
		result, err := round.Await(conn.Context())
		conn.Reply(frame, &clusterpb.Head{Sequence: result.Sequence, Version: result.Version}, err)
	}()
	return nil
}
