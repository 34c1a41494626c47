package membership

import (
	"context"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
)

// statePublisher holds the newest known state and addresses for Watch.
type statePublisher struct {
	mutex                           sync.Mutex
	state                           *pb.State
	storeAddresses, leaderAddresses []string
	isSharded                       bool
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
	if previous == nil || state.UpdateCount > previous.UpdateCount || state.Sequence > previous.Sequence {
		v.state = state
		if previous == nil || state.UpdateCount != previous.UpdateCount || state.Restoring != previous.Restoring {
			v.notify()
		}
	}
}

func (v *statePublisher) setLayout(view *View) {
	storeAddresses, leaderAddresses := view.getAddresses()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !slices.Equal(v.storeAddresses, storeAddresses) || !slices.Equal(v.leaderAddresses, leaderAddresses) ||
		v.isSharded != view.IsSharded {
		v.storeAddresses, v.leaderAddresses, v.isSharded = storeAddresses, leaderAddresses, view.IsSharded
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
		view := &pb.View{
			State:           t.states.state,
			StoreAddresses:  t.states.storeAddresses,
			LeaderAddresses: t.states.leaderAddresses,
			IsSharded:       t.states.isSharded,
		}
		changed := t.states.changed
		t.states.mutex.Unlock()
		if view.State != nil && len(view.LeaderAddresses) > 0 {
			emit(view)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
