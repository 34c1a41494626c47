package bundled

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// fetchNewestState asks the live stores for the last state of which they have heard, which reports carry only while the
// commit log has a current replica. It returns nil if none knows any.
func (b *Backend) fetchNewestState(ctx context.Context) *pb.State {
	ctx, cancel := context.WithTimeout(ctx, timing.AttemptTimeout)
	defer cancel()
	view := b.cluster.GetView()
	states := make([]*pb.State, len(view.Topology.Processes))
	var calls sync.WaitGroup
	for index, process := range view.Topology.Processes {
		if !view.IsLive(process.Name) {
			continue
		}
		calls.Go(func() {
			conn, err := b.config.Endpoint.Dial(ctx, process.Address, store.Service)
			if err != nil {
				return
			}
			defer conn.Close()
			status := &pb.StoreStatus{}
			if wire.NewCaller(conn, nil).Call(ctx, store.TypeStatus, nil, status) == nil && status.ClusterId == view.Topology.ClusterId {
				states[index] = status.State
			}
		})
	}
	calls.Wait()
	return slices.MaxFunc(states, func(left, right *pb.State) int {
		return cmp.Or(cmp.Compare(left.GetRecovery().GetBaseVersion(), right.GetRecovery().GetBaseVersion()),
			cmp.Compare(left.GetUpdateCount(), right.GetUpdateCount()), cmp.Compare(left.GetSequence(), right.GetSequence()))
	})
}
