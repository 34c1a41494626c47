package verdict

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxStandbyDialDelay spreads the handshakes of all nodes with a new standby, which would stall
	// its own transactions. It is shorter than the time that the standby takes to become ready.
	maxStandbyDialDelay = 150 * time.Millisecond
	// retireDelay is how long the link to a former holder stays open for its last verdicts.
	retireDelay = 100 * time.Millisecond
)

// ErrNoLink says that the sequencer is not reachable, or that there is none.
var ErrNoLink = txn.ErrUnavailable.Withf("no link to a sequencer")

// Receiver is a node's side of the direct links, which it uses below wire.ClusterVersion4. It stays
// connected to the holder and to the standby, so that a takeover needs no new connections.
type Receiver struct {
	endpoint *wire.Endpoint
	origin   uint64
	handler  Handler
	ctx      context.Context
	holder   atomic.Pointer[source]

	mutex   sync.Mutex
	epoch   uint64
	sources map[uint64]*source
}

// source is a node that publishes verdicts, or soon may.
type source struct {
	cancel context.CancelFunc
	// promoted ends the delay of the first connection, because the source is the holder.
	promoted chan struct{}
	// caller is nil while there is no subscription.
	caller atomic.Pointer[wire.Caller]
	// pingDeadline is nil unless a ping is unanswered.
	pingDeadline atomic.Pointer[time.Time]
}

// NewReceiver returns a Receiver whose links close when ctx ends.
func NewReceiver(ctx context.Context, endpoint *wire.Endpoint, origin uint64, handler Handler) *Receiver {
	return &Receiver{ctx: ctx, endpoint: endpoint, origin: origin, handler: handler}
}

// ObserveState connects to the occupants of the lease slots.
func (r *Receiver) ObserveState(state *pb.State) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sources := make(map[uint64]*source)
	for _, slot := range []*pb.Slot{state.GetHolder(), state.GetStandby()} {
		if candidate := slot.GetCandidate(); candidate != nil {
			sources[candidate.Origin] = r.sources[candidate.Origin]
			if sources[candidate.Origin] == nil {
				sources[candidate.Origin] = r.startSource(candidate)
			}
			delete(r.sources, candidate.Origin)
		}
	}
	for _, retired := range r.sources {
		time.AfterFunc(retireDelay, retired.cancel)
	}
	holder := sources[state.GetHolder().GetCandidate().GetOrigin()]
	hasChanged := r.holder.Swap(holder) != holder || r.epoch != state.GetEpoch()
	r.sources, r.epoch = sources, state.GetEpoch()
	if hasChanged {
		if holder != nil {
			wakeup.Notify(holder.promoted)
		}
		r.handler.HandleGap()
	}
}

func (r *Receiver) startSource(candidate *pb.Candidate) *source {
	ctx, cancel := context.WithCancel(r.ctx)
	s := &source{cancel: cancel, promoted: make(chan struct{}, 1)}
	go func() {
		if !wakeup.Wait(ctx, s.promoted, rand.N(maxStandbyDialDelay)) {
			return
		}
		redial(ctx, func() error { return r.subscribe(ctx, s, candidate.Address) }, func(err error) {
			slog.Warn("cannot open verdict link", "node", candidate.Name, "error", err)
		})
	}()
	return s
}

// subscribe returns nil after an established link has closed.
func (r *Receiver) subscribe(ctx context.Context, s *source, address string) error {
	setupContext, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	conn, err := r.endpoint.Dial(setupContext, address, Service)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	caller := wire.NewCaller(conn, func(frame wire.Frame) { DeliverFrame(conn, frame, r.handler) })
	if err := caller.Call(setupContext, TypeSubscribe, &pb.Subscription{Origin: r.origin}, nil); err != nil {
		return err
	}
	cancel()
	r.setCaller(s, caller)
	<-conn.Context().Done()
	r.setCaller(s, nil)
	return nil
}

func (r *Receiver) setCaller(s *source, caller *wire.Caller) {
	s.caller.Store(caller)
	// A source that is not known to be the holder yet gets its gap from ObserveState.
	if r.holder.Load() == s {
		r.handler.HandleGap()
	}
}

// IsLinked reports whether verdicts from the holder can be expected to arrive.
func (r *Receiver) IsLinked() bool {
	holder := r.holder.Load()
	if holder == nil || holder.caller.Load() == nil {
		return false
	}
	deadline := holder.pingDeadline.Load()
	return deadline == nil || time.Until(*deadline) > 0
}

// ReportLate pings the holder if its link has been silent for pingTimeout. After another
// pingTimeout without an answer, IsLinked reports false.
func (r *Receiver) ReportLate(pingTimeout time.Duration) {
	holder := r.holder.Load()
	if holder == nil {
		return
	}
	caller := holder.caller.Load()
	if caller == nil || caller.GetIdleTime() < pingTimeout ||
		!holder.pingDeadline.CompareAndSwap(nil, new(time.Now().Add(pingTimeout))) {
		return
	}
	timeout := time.AfterFunc(linkTimeout, caller.Close)
	caller.Start(wire.Frame{Type: wire.TypePing}, nil, func(wire.Frame, error) {
		timeout.Stop()
		holder.pingDeadline.Store(nil)
	})
	caller.Flush()
}

// GetStatus asks the holder for its status.
func (r *Receiver) GetStatus(ctx context.Context) (*pb.SequencerStatus, error) {
	if holder := r.holder.Load(); holder != nil {
		if caller := holder.caller.Load(); caller != nil {
			status := &pb.SequencerStatus{}
			return status, caller.Call(ctx, TypeStatus, nil, status)
		}
	}
	return nil, ErrNoLink
}
