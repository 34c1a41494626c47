package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// otherClusterTimeout is how long a starting Pair waits for the second cluster, which may have been promoted.
const otherClusterTimeout = 2 * time.Second

// Pair is a node of both clusters of a pair. It sends each call to the primary of the highest term that it has heard of,
// and again to its successor if that takes over meanwhile. It never returns to an earlier term.
type Pair struct {
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	tenure atomic.Pointer[tenure]
	// isClosing refuses new transactions.
	isClosing atomic.Bool

	mutex sync.Mutex
	// sides has the node of each cluster, or nil while that is not open.
	sides [2]*Node
	// lineageID is that of the first primary that the Pair has used, and term the highest that it has seen since.
	lineageID string
	term      uint64
	isStarted bool
}

// tenure is a period in which a Pair uses one node.
type tenure struct {
	node *Node
	// isPrimary is false between two primaries. node is then the last one.
	isPrimary bool
	ctx       context.Context
	end       context.CancelFunc
}

// OpenPair returns once a cluster of the pair is known to be its primary. config has the addresses of one, and
// storeAddresses and relayAddress are those of the other. Either cluster may be down.
func OpenPair(ctx context.Context, config Config, storeAddresses []string, relayAddress string) (*Pair, error) {
	p := &Pair{}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.beginTenure(nil, false)
	config.onView = func() { go p.selectPrimary() }
	other := config
	other.StoreAddresses, other.RelayAddress = storeAddresses, relayAddress
	failures := make(chan error, len(p.sides))
	for index, sideConfig := range []Config{config, other} {
		p.tasks.Go(func() { p.maintainSide(index, sideConfig, failures) })
	}
	var lastErr error = txn.ErrUnavailable.Withf("neither cluster answers as the primary of a pair; see 'seqkv standby status'")
	for start, failureCount := time.Now(), 0; !p.tenure.Load().isPrimary; {
		p.mutex.Lock()
		p.isStarted = (p.sides[0] != nil && p.sides[1] != nil) || time.Since(start) >= otherClusterTimeout
		p.mutex.Unlock()
		p.selectPrimary()
		if len(failures) > 0 {
			lastErr, failureCount = <-failures, failureCount+1
		}
		if failureCount == len(p.sides) || !wakeup.Sleep(ctx, timing.TickInterval) {
			_ = p.Close()
			return nil, lastErr
		}
	}
	return p, nil
}

// maintainSide keeps the node of one cluster open. It sends the first refusal of its handshake to failures.
func (p *Pair) maintainSide(index int, config Config, failures chan<- error) {
	failureLog := rate.Sometimes{Interval: timing.Cooldown}
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(p.ctx, timing.PersistentRetryDelay) {
		n, err := Open(p.ctx, config)
		if err != nil {
			if p.ctx.Err() == nil {
				failureLog.Do(func() { slog.Warn("cannot use a cluster of the pair", "stores", config.StoreAddresses, "error", err) })
			}
			select {
			case failures <- err:
				failures = nil
			default:
			}
			continue
		}
		p.setSide(index, n)
		for !p.isReplaced(n) && wakeup.Sleep(p.ctx, timing.PersistentRetryDelay) {
		}
		p.setSide(index, nil)
		_ = n.Close()
	}
}

// isReplaced reports whether the primary has a standby other than the cluster of n, which then has the addresses of n.
func (p *Pair) isReplaced(n *Node) bool {
	current := p.tenure.Load()
	if !current.isPrimary || current.node == n {
		return false
	}
	peer := current.node.getState().GetReplication().GetPeer()
	return peer != nil && peer.ClusterId != n.store.GetEndpoint().GetClusterID()
}

func (n *Node) getState() *pb.State { return n.store.GetView().GetState() }

func (p *Pair) setSide(index int, n *Node) {
	p.mutex.Lock()
	p.sides[index] = n
	p.mutex.Unlock()
	p.selectPrimary()
}

// selectPrimary begins a tenure if the views of the clusters call for one.
func (p *Pair) selectPrimary() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isStarted || p.isClosing.Load() {
		return
	}
	var states [len(p.sides)]*pb.State
	for index, n := range p.sides {
		if n != nil {
			states[index] = n.getState()
		}
	}
	var primary *Node
	index, lineageID, term := findPrimary(states[:], p.lineageID, p.term)
	if p.lineageID, p.term = lineageID, term; index >= 0 {
		primary = p.sides[index]
	}
	switch current := p.tenure.Load(); {
	case primary != nil && (primary != current.node || !current.isPrimary):
		slog.Info("using the primary of the pair", "cluster_id", primary.store.GetEndpoint().GetClusterID(), "term", term)
		p.beginTenure(primary, true)
	case primary == nil && current.isPrimary:
		p.beginTenure(current.node, false)
	}
}

// findPrimary returns the index of the primary among states, which may be nil, or -1. Only clusters with lineageID count,
// and no primary below minTerm. If lineageID is empty, it is taken from states unless they disagree.
func findPrimary(states []*pb.State, lineageID string, minTerm uint64) (index int, _ string, term uint64) {
	if lineageID == "" {
		for _, state := range states {
			if id := state.GetReplication().GetLineageId(); id != "" && lineageID != "" && id != lineageID {
				return -1, "", 0
			} else if id != "" {
				lineageID = id
			}
		}
	}
	index, term = -1, minTerm
	for candidate, state := range states {
		if replication := state.GetReplication(); lineageID != "" && replication.GetLineageId() == lineageID {
			if replication.Term > term {
				index, term = -1, replication.Term
			}
			if replication.Term == term && store.IsPrimary(state) {
				index = candidate
			}
		}
	}
	return index, lineageID, term
}

func (p *Pair) beginTenure(n *Node, isPrimary bool) {
	next := &tenure{node: n, isPrimary: isPrimary}
	next.ctx, next.end = context.WithCancel(context.Background())
	if previous := p.tenure.Swap(next); previous != nil {
		previous.end()
	}
}

// Close closes both nodes.
func (p *Pair) Close() error {
	p.isClosing.Store(true)
	p.cancel()
	p.tasks.Wait()
	return nil
}

// callPrimary runs call on the primary, and again on each successor, within timing.CallTimeout. mayHaveEffect says that
// a call before the last one has ended without a refusal.
func callPrimary[Result any](
	ctx context.Context, p *Pair, call func(context.Context, *tenure) (Result, error),
) (result Result, mayHaveEffect bool, err error) {
	deadline := time.Now().Add(timing.CallTimeout)
	for err = errNoPrimary; ; {
		current := p.tenure.Load()
		if current.isPrimary {
			callContext, cancel := context.WithDeadline(ctx, deadline)
			stop := context.AfterFunc(current.ctx, cancel)
			result, err = call(callContext, current)
			wasInterrupted := !stop() && ctx.Err() == nil
			cancel()
			isRefused := errors.Is(err, txn.ErrStandby)
			if err == nil || (!isRefused && !wasInterrupted && !errors.Is(err, errRoleLost)) {
				return result, mayHaveEffect, err
			}
			mayHaveEffect = mayHaveEffect || !isRefused
		}
		// A relay may hear of a new role later than this node, so a refusal is repeated in the same tenure too.
		select {
		case <-current.ctx.Done():
		case <-time.After(min(timing.MinResponseTimeout, time.Until(deadline))):
		case <-ctx.Done():
			return result, mayHaveEffect, txn.AsError(ctx.Err())
		case <-p.ctx.Done():
			return result, mayHaveEffect, client.ErrClosed
		}
		if !time.Now().Before(deadline) {
			return result, mayHaveEffect, txn.ErrUnavailable.Withf("no primary answered within %s: %v", timing.CallTimeout, err)
		}
	}
}

var errNoPrimary = errors.New("the last primary has been fenced, and the node has not heard from its successor")
