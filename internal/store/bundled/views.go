package bundled

import (
	"context"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
)

// viewPublisher holds the newest known state and addresses for Watch.
type viewPublisher struct {
	mutex                           sync.Mutex
	state                           *pb.State
	storeAddresses, leaderAddresses []string
	isSharded                       bool
	// changed is closed and replaced when the lease or an address changes.
	changed chan struct{}
}

// getState returns nil until a current replica of partition 0 has been heard from. The state is
// immutable, and its sequence may be a tick old.
func (v *viewPublisher) getState() *pb.State {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.state
}

// offerState retains state, which may be nil, if it is newer than the current one.
func (v *viewPublisher) offerState(state *pb.State) {
	if state == nil {
		return
	}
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

func (v *viewPublisher) setLayout(routing *routing) {
	storeAddresses, leaderAddresses := routing.getAddresses()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !slices.Equal(v.storeAddresses, storeAddresses) || !slices.Equal(v.leaderAddresses, leaderAddresses) || v.isSharded != routing.isSharded {
		v.storeAddresses, v.leaderAddresses, v.isSharded = storeAddresses, leaderAddresses, routing.isSharded
		v.notify()
	}
}

func (v *viewPublisher) notify() {
	close(v.changed)
	v.changed = make(chan struct{})
}

// Watch implements store.Backend. The first view waits until the process has joined its cluster.
func (b *Backend) Watch(ctx context.Context, emit func(*pb.View)) {
	for {
		b.views.mutex.Lock()
		view := &pb.View{
			State: b.views.state, StoreAddresses: b.views.storeAddresses, LeaderAddresses: b.views.leaderAddresses, IsSharded: b.views.isSharded,
			LeaseDuration: b.config.LeaseDuration.Microseconds(), OutcomeRetention: b.config.OutcomeRetention.Microseconds(),
		}
		changed := b.views.changed
		b.views.mutex.Unlock()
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
