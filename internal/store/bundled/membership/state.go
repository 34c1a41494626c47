package membership

import (
	"context"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/clustertime"
)

// statePublisher holds the newest known state and addresses for Watch.
type statePublisher struct {
	mutex sync.Mutex
	state *pb.State
	// layout has the addresses of a view, and no state.
	layout *pb.View
	// changed is closed and replaced when the lease or an address changes.
	changed chan struct{}
}

// GetState returns nil until a current replica of partition 0 has been heard from. The state is
// immutable, and its sequence may be a tick old.
func (t *Tracker) GetState() *pb.State {
	v := &t.states
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.state
}

// OfferState retains state, which may be nil, if it is newer than the current one.
func (t *Tracker) OfferState(state *pb.State) {
	if state == nil {
		return
	}
	v := &t.states
	v.mutex.Lock()
	defer v.mutex.Unlock()
	previous := v.state
	// A discarded history can have higher sequences than the new one.
	if state.Recovery.GetBaseVersion() < previous.GetRecovery().GetBaseVersion() {
		return
	}
	if previous == nil || state.UpdateCount > previous.UpdateCount || state.Sequence > previous.Sequence {
		t.config.Clock.ObservePosition(clustertime.GetPosition(state))
		v.state = state
		if previous == nil || state.UpdateCount != previous.UpdateCount || state.Restoring != previous.Restoring {
			v.notify()
		}
	}
}

func (v *statePublisher) setLayout(view *View) {
	layout := view.describeLayout()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !layout.EqualVT(v.layout) {
		v.layout = layout
		v.notify()
	}
}

func (v *statePublisher) notify() {
	close(v.changed)
	v.changed = make(chan struct{})
}

// Watch emits the state and the addresses whenever they change, until ctx ends. The first call of
// emit waits until the process has joined its cluster.
func (t *Tracker) Watch(ctx context.Context, emit func(*pb.View)) {
	for {
		t.states.mutex.Lock()
		state, view, changed := t.states.state, t.states.layout.CloneVT(), t.states.changed
		t.states.mutex.Unlock()
		if state != nil && len(view.GetLeaderAddresses()) > 0 {
			view.State = state
			emit(view)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
