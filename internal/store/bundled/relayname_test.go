package bundled

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/wire"
)

// startRelayBackend starts the backend of a host's relay with name.
func (c *testCluster) startRelayBackend(name string) *RelayBackend {
	ctx, cancel := context.WithCancel(context.Background())
	backend := NewRelayBackend(ctx, &wire.Endpoint{Name: name, IsRelay: true}, c.addresses, func() *pb.View { return &pb.View{} })
	var task sync.WaitGroup
	task.Go(func() { backend.Run(ctx) })
	c.t.Cleanup(func() {
		cancel()
		task.Wait()
	})
	return backend
}

// The units in deploy give every process of a machine the same name.
func TestRelayWithTheNameOfALogReplicaGetsEachTopology(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDigestShape())
	w := c.startWorkload()
	var relays []*RelayBackend
	for _, process := range c.processes[:3] {
		relays = append(relays, c.startRelayBackend(process.name))
	}
	waitForTopology := func(expected uint64) {
		c.waitUntil(func() error {
			for _, relay := range relays {
				view := relay.cluster.GetView()
				if actual := view.Topology.GetVersion(); actual < expected || !view.AreAllLive() {
					return fmt.Errorf("relay %q has topology version %d and %d live stores, expected version %d",
						relay.name, actual, len(view.Reports), expected)
				}
			}
			return nil
		})
	}
	waitForTopology(1)
	for _, key := range []string{"d", "h", "m"} {
		waitForTopology(w.change(&clusterpb.ChangeRequest{SplitKeys: [][]byte{[]byte(key)}}).Version)
	}
}
