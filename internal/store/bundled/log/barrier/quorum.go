package barrier

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxRounds limits the rounds in flight. Further requests share the next one.
	maxRounds = 2 * PacedFrameCount
	// maxNearRounds is that limit where the round trip is so short that it paces the rounds by itself.
	maxNearRounds = 2
	// maxWaitingRounds hold the queries of about 30,000 reads, which is the backlog of an election. A read without an
	// answer is repeated, and waits for its copies.
	maxWaitingRounds = 8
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
	enqueuer *partition.Enqueuer

	intervals intervalController
	// namedInterval is the last interval that the replicas have named, in nanoseconds.
	namedInterval  atomic.Int64
	roleGeneration atomic.Uint64

	// mutex guards the pacing of the rounds.
	mutex sync.Mutex
	// waiting has the rounds that are not sent yet, in order. All but the last are full.
	waiting       []*Round
	inFlightCount int
	pacer         flow.Pacer
	isTimerSet    bool
	selector      replicaSelector
}

// NewQuorum returns a Quorum whose rounds fail once ctx ends. index may be nil if replicas never has partition 0.
// The blocks of enqueuer share the packets of the rounds.
func NewQuorum(
	ctx context.Context, getView func() *membership.View, replicas partition.Source, index WriteIndex,
	enqueuer *partition.Enqueuer,
) *Quorum {
	return &Quorum{
		ctx: ctx, getView: getView, replicas: replicas, index: index, enqueuer: enqueuer,
		pacer: flow.Pacer{InFlightCount: PacedFrameCount},
	}
}

// Start implements Barrier.
func (b *Quorum) Start(request Request) (round *Round, answerIndex int, err error) {
	view := b.getView()
	if view.IsQuorumUnreachable {
		return nil, 0, ErrQuorumUnreachable
	}
	if !request.IsFresh && b.canAnswerLocally(request.MinSequence) {
		round = b.newRound()
		answerIndex, round.onFinish = round.addRequest(request), func() {}
		onFailure := func(err error) { round.finish(Result{}, err) }
		b.startProbe(&probe{round: round, mode: consensus.ReadUnconfirmed, onFailure: onFailure}, view, []string{view.Local.Name})
		return round, answerIndex, nil
	}
	b.mutex.Lock()
	if count := len(b.waiting); count == 0 || (count < maxWaitingRounds && b.waiting[count-1].isTooFullFor(request)) {
		b.waiting = append(b.waiting, b.newRound())
		b.waiting[count].isPaced = true
	}
	round = b.waiting[len(b.waiting)-1]
	answerIndex = round.addRequest(request)
	b.sendAndUnlock()
	return round, answerIndex, nil
}

// canAnswerLocally reports whether the local replica would answer queries through the batch with minSequence.
func (b *Quorum) canAnswerLocally(minSequence uint64) bool {
	local := b.replicas.GetReplica(0)
	if local == nil {
		return false
	}
	vote, _ := local.Log.GetReadVote(consensus.ReadUnconfirmed)
	return vote.Index != 0 && local.GetHead(vote.Index).Sequence >= minSequence
}

// getMaxInterval returns flow.Pacer.MaxInterval for the rounds.
func getMaxInterval(view *membership.View) time.Duration {
	leader := view.GetLeader(0)
	nearest := leader.Peer
	if leader.IsLocal {
		for _, name := range listReplicas(view) {
			if follower := view.Peers[name]; follower != nil &&
				(nearest == nil || follower.GetRoundTrip() < nearest.GetRoundTrip()) {
				nearest = follower
			}
		}
	}
	if nearest == nil {
		return 0
	}
	return nearest.GetCoalescingInterval()
}

// sendAndUnlock sends the next round, if there is one and it is due, and releases b.mutex.
func (b *Quorum) sendAndUnlock() {
	if len(b.waiting) == 0 || b.isTimerSet {
		b.mutex.Unlock()
		return
	}
	round := b.waiting[0]
	view, now := b.getView(), time.Now()
	b.pacer.MinInterval, b.pacer.MaxInterval = b.GetMinInterval(), getMaxInterval(view)
	maxCount := maxRounds
	if b.pacer.MaxInterval == 0 {
		maxCount = maxNearRounds
	} else if named := time.Duration(b.namedInterval.Load()); named > b.pacer.MaxInterval {
		b.pacer.MaxInterval = named
	}
	delay := b.pacer.RequestSend(now)
	sharesLink := b.enqueuer.ScheduleRound(view, b.pacer.GetInterval(), delay > 0)
	if delay > 0 || b.inFlightCount >= maxCount {
		if b.isTimerSet = delay > 0; b.isTimerSet {
			time.AfterFunc(delay, b.sendDelayedRound)
		}
		b.mutex.Unlock()
		return
	}
	b.waiting = slices.Delete(b.waiting, 0, 1)
	b.pacer.ObserveSend(now)
	b.inFlightCount++
	selected := b.selector.selectReplicas(view, round.isFresh, b.pacer.MinInterval > minInterval)
	if b.mutex.Unlock(); sharesLink {
		selected.link = membership.LinkEnqueue
	}
	b.sendRound(round, view, selected, now)
}

func (b *Quorum) sendDelayedRound() {
	b.mutex.Lock()
	b.isTimerSet = false
	b.sendAndUnlock()
}

// sendRound makes the first probe, and starts retryRound if that fails or is late.
func (b *Quorum) sendRound(round *Round, view *membership.View, selected selection, now time.Time) {
	leader, timeout := view.GetLeader(0), selected.timeout
	if leader.Peer != nil && !selected.omitsLeader {
		timeout += 2 * leader.Peer.GetRoundTrip()
	}
	var isRetrying atomic.Bool
	retry := func(err error) {
		if !isRetrying.Swap(true) {
			retriedRounds.Inc()
			go b.retryRound(round, err)
		}
	}
	// The timer starts last, because its retry can finish round before this function continues.
	var timer atomic.Pointer[time.Timer]
	round.onFinish = func() {
		if started := timer.Load(); started != nil {
			started.Stop()
		}
		b.observeFinish(round, time.Since(now))
	}
	timer.Store(time.AfterFunc(timeout, func() {
		if selected.omitsLeader {
			b.mutex.Lock()
			b.selector.observeFollowerFailure()
			b.mutex.Unlock()
		} else if caller := selectLink(leader.Peer, selected.link); caller != nil && caller.GetIdleTime() >= timeout {
			leader.Peer.MarkSuspect()
		}
		retry(errProbeTimeout)
	}))
	if round.isFresh && !selected.omitsLeader && isLeaderSuspect(view, now) {
		if retry(membership.ErrNoLeader); selected.mode == consensus.ReadConfirmedByLeader {
			return
		}
	}
	first := &probe{round: round, mode: selected.mode, link: selected.link, onFailure: retry}
	if selected.link == membership.LinkEnqueue {
		first.beforeFlush = b.enqueuer.SendWithRound
	}
	if selected.mode == consensus.ReadConfirmedByMajority {
		first.onFollowerVotes = func(isConfirmed bool) {
			duration := time.Since(now)
			b.mutex.Lock()
			defer b.mutex.Unlock()
			if !isConfirmed {
				b.selector.observeFollowerFailure()
			} else if !selected.omitsLeader || !isRetrying.Load() {
				b.selector.observeFollowers(duration, duration-cmp.Or(round.duration, duration), !selected.omitsLeader)
			}
		}
	}
	b.startProbe(first, view, selected.names)
}

func isLeaderSuspect(view *membership.View, now time.Time) bool {
	leader := view.GetLeader(0)
	return leader.Peer.IsSuspect(now) || !view.IsLive(leader.Name)
}

// observeFinish lets the next round follow round, which was sent duration ago.
func (b *Quorum) observeFinish(round *Round, duration time.Duration) {
	if round.result.interval != 0 {
		b.namedInterval.Store(int64(round.result.interval))
	}
	if round.isFresh && round.result.isWithoutLeader {
		followerRounds.Inc()
	}
	b.mutex.Lock()
	b.inFlightCount--
	if round.duration = duration; round.err == nil {
		b.pacer.ObserveRoundTrip(duration)
		if round.isFresh {
			b.selector.observeRound(duration)
		}
	}
	b.sendAndUnlock()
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
		conn.Reply(frame, &clusterpb.Head{Sequence: result.Sequence, Version: result.Version, RoleGeneration: result.roleGeneration}, err)
	}()
	return nil
}
