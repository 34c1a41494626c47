package membership

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// ObserverConfig configures the tracker of a process outside the topology.
type ObserverConfig struct {
	// Endpoint carries the links. Without a cluster ID, it adopts that of the first store to answer.
	Endpoint *wire.Endpoint
	// Service is what the links are dialed to. Its handler must call Tracker.Subscribe and Tracker.Unsubscribe.
	Service string
	// Seeds, Clock and LossDelay are as in Config.
	Seeds     []string
	Clock     *clustertime.Clock
	LossDelay time.Duration
	// OnView gets each view before it is published, at least once per TickInterval. It must not block.
	OnView func(*View)
}

// observerState is the part of a Tracker that only an observer has.
type observerState struct {
	signal chan struct{}
	onView func(*View)
	// wasStalled has the last result of the stallDetector of each store. It outlasts the link, because a new one works
	// until its first large frame, and would attract the nodes again.
	wasStalled map[string]bool
}

// NewObserver returns a tracker that learns the topology, the state, cluster time and the reports, and that sends no
// report. In its views, Local is empty and is no element of Reports. The caller runs RunObserver.
func NewObserver(config ObserverConfig) *Tracker {
	observer := &observerState{signal: make(chan struct{}, 1), onView: config.OnView, wasStalled: make(map[string]bool)}
	wake := func() { wakeup.Notify(observer.signal) }
	t := NewTracker(Config{
		Endpoint: config.Endpoint, Seeds: config.Seeds, Clock: config.Clock, LossDelay: config.LossDelay,
		OnChange: wake, OnTopologyOffered: wake,
	})
	t.name, t.service, t.observer = "", config.Service, observer
	t.view.Store(&View{Local: &clusterpb.Report{}})
	return t
}

// RunObserver maintains the links and the view of a tracker from NewObserver. It returns once ctx has ended and the
// links have closed.
func (t *Tracker) RunObserver(ctx context.Context) {
	defer t.Wait()
	local := t.GetView().Local
	for isRunning := true; isRunning; isRunning = t.AwaitNextPass(ctx, t.observer.signal) {
		layout := t.GetOfferedTopology()
		t.topology.Store(layout)
		t.ConnectPeers(ctx, layout)
		view := t.BuildView(layout, local, func(uint32) consensus.Leader { return consensus.Leader{} })
		t.config.Clock.Follow(view.estimateStoreTime())
		t.observer.onView(view)
		t.PublishView(view)
	}
}

// getObserverRank spreads the observers over the ranks of layout, and so over the read groups and the partitions.
func (t *Tracker) getObserverRank(layout *clusterpb.Topology) int {
	return int(t.getNameHash() % uint32(len(layout.Processes)))
}

// estimateStoreTime returns the latest cluster time of a live peer, or zero.
func (v *View) estimateStoreTime() (latest int64) {
	for name, report := range v.Reports {
		if report.Time != 0 {
			received := v.Peers[name].report.Load()
			latest = max(latest, received.Time+time.Since(received.time).Microseconds())
		}
	}
	return latest
}
