package bundled

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/wire"
)

// startObserver starts a tracker outside the topology that knows only the last address of c.
func (c *testCluster) startObserver(clock *clustertime.Clock) *membership.Tracker {
	observer := membership.NewObserver(membership.ObserverConfig{
		Endpoint: &wire.Endpoint{Name: "observer"}, Service: transport.ServiceName,
		Seeds: c.addresses[len(c.addresses)-1:], Clock: clock, LossDelay: time.Minute, OnView: func(*membership.View) {},
	})
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() { observer.RunObserver(ctx) })
	c.t.Cleanup(func() {
		cancel()
		task.Wait()
	})
	return observer
}

func TestObserverFollowsTheClusterAndIsInNoView(t *testing.T) {
	t.Parallel()
	c, clock := startCluster(t, shardedLayout), &clustertime.Clock{}
	observer := c.startObserver(clock)
	awaitView := func() {
		c.waitUntil(func() error {
			view := observer.GetView()
			if len(view.Reports) != len(c.getRunning()) || !view.IsLive(view.GetLeader(0).Name) ||
				view.GetLeader(0).Peer.GetLink(membership.LinkControl) == nil || observer.GetState() == nil {
				return fmt.Errorf("the observer has %d reports and leader %q", len(view.Reports), view.GetLeader(0).Name)
			}
			return nil
		})
	}
	awaitView()
	require.InDelta(t, c.processes[0].Now(), clock.Now(), float64(time.Second.Microseconds()))
	for _, process := range c.processes {
		require.NotContains(t, process.cluster.GetView().LastReports, "observer")
		if process.name == observer.GetView().GetLeader(0).Name && len(c.getRunning()) == len(c.processes) {
			c.stop(process)
		}
	}
	awaitView()
}
