package bundled

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxBarrierRounds limits the barriers that a process without a replica of partition 0 has in
	// flight. Further reads share the next one.
	maxBarrierRounds = 2
	// barrierAttemptTimeout is the time after which such a barrier is sent to another replica.
	barrierAttemptTimeout = 200 * time.Millisecond
)

var errCutOff = txn.ErrUnavailable.Withf("store reaches neither the leader nor a quorum of the commit log")

// head is the last batch of a snapshot.
type head struct {
	sequence, version uint64
}

// barrierRound is one freshness barrier, shared by the reads that arrived before it was sent.
type barrierRound struct {
	done chan struct{}
	head head
	err  error
	// start is when the first read joined.
	start time.Time
}

func newBarrierRound() *barrierRound {
	return &barrierRound{done: make(chan struct{}), start: time.Now()}
}

func (r *barrierRound) finish(result head, err error) {
	barrierDuration.Observe(time.Since(r.start).Seconds())
	r.head, r.err = result, err
	close(r.done)
}

func (r *barrierRound) awaitHead(ctx context.Context) (head, error) {
	select {
	case <-r.done:
		return r.head, r.err
	case <-ctx.Done():
		return head{}, txn.AsError(ctx.Err())
	}
}

// remoteBarriers coalesces the barriers that are sent to other processes.
type remoteBarriers struct {
	mutex         sync.Mutex
	next          *barrierRound
	inFlightCount int
}

// fetchHead returns a batch at or after every batch that was acknowledged before the call.
func (b *Backend) fetchHead(ctx context.Context) (head, error) {
	round, err := b.startBarrier()
	if err != nil {
		return head{}, err
	}
	return round.awaitHead(ctx)
}

// startBarrier is the first half of fetchHead.
func (b *Backend) startBarrier() (*barrierRound, error) {
	if b.routing.Load().isCutOff {
		return nil, errCutOff
	}
	local := b.getReplica(0)
	if local == nil || (!local.wasCurrentWithin(electionGrace) && !local.log.GetLeader().IsLocal) {
		return b.joinRemoteBarrier(), nil
	}
	round := newBarrierRound()
	local.requestHead(round.finish)
	return round, nil
}

// getKnownHead returns the last batch of which this process knows, without a barrier.
func (b *Backend) getKnownHead() head {
	state := b.views.getState()
	known := head{sequence: state.GetSequence(), version: state.GetVersion()}
	var local head
	if replica := b.getReplica(0); replica != nil {
		local = replica.getHead(math.MaxUint64)
	} else if data := b.data.Load(); data != nil {
		position := data.engine.GetApplied()
		local = head{sequence: position.Sequence, version: position.Version}
	}
	if local.sequence > known.sequence {
		return local
	}
	return known
}

func (b *Backend) joinRemoteBarrier() *barrierRound {
	barriers := &b.barriers
	barriers.mutex.Lock()
	defer barriers.mutex.Unlock()
	if barriers.next == nil {
		barriers.next = newBarrierRound()
		if barriers.inFlightCount < maxBarrierRounds {
			barriers.inFlightCount++
			go b.runRemoteBarriers()
		}
	}
	return barriers.next
}

func (b *Backend) runRemoteBarriers() {
	barriers := &b.barriers
	for {
		barriers.mutex.Lock()
		round := barriers.next
		barriers.next = nil
		if round == nil {
			barriers.inFlightCount--
			barriers.mutex.Unlock()
			return
		}
		barriers.mutex.Unlock()
		round.finish(b.fetchRemoteHead())
	}
}

// fetchRemoteHead tries collectVotes. It then has the leader of partition 0 make the barrier, and
// after a failure the other replicas in turn.
func (b *Backend) fetchRemoteHead() (head, error) {
	if result, isValid := b.collectVotes(); isValid {
		return result, nil
	}
	var err error = errNoLeader
	for attempt, start := 0, time.Now(); time.Since(start) < readTimeout; attempt++ {
		routing := b.routing.Load()
		source := routing.getLeader(0).peer
		if sources := routing.findSources(0); (source == nil || attempt%2 == 1) && len(sources) > 0 {
			source = sources[attempt/2%len(sources)]
		}
		if caller := source.getLink(linkControl); caller != nil {
			ctx, cancel := context.WithTimeout(b.ctx, barrierAttemptTimeout)
			var result clusterpb.Head
			err = caller.Call(ctx, typeBarrier, nil, &result)
			cancel()
			if err == nil {
				return head{sequence: result.Sequence, version: result.Version}, nil
			}
		}
		if !wakeup.Sleep(b.ctx, proposalRetryDelay) {
			break
		}
	}
	return head{}, txn.ErrUnavailable.Withf("no replica of the commit log answered within %s: %v", readTimeout, err)
}

func (b *Backend) serveBarrier(conn *wire.Conn, frame wire.Frame) error {
	local, err := b.requireReplica(0)
	if err != nil {
		return err
	}
	local.requestHead(func(result head, err error) {
		conn.Reply(frame, &clusterpb.Head{Sequence: result.sequence, Version: result.version}, err)
	})
	return nil
}
