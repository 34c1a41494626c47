package membership

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/wire"
)

// TickInterval is the longest time between two views of a process that takes nodes or has work, and so the resolution of
// waitlist.List timeouts and of the storage lag.
const TickInterval = 50 * time.Millisecond

// Config configures a tracker. The callbacks must not block.
type Config struct {
	// Endpoint carries the links, and its Name identifies this process. Address is where peers reach it.
	Endpoint *wire.Endpoint
	Address  string
	// Seeds are dialed while no neighbor is live.
	Seeds []string
	Clock *clustertime.Clock
	// LossDelay is the absence after which no answer waits for a process any longer.
	LossDelay time.Duration
	// OnChange requests a new view and report before the next tick.
	OnChange func()
	// OnTopologyOffered reports that the offered topology is newer than the adopted one.
	OnTopologyOffered func()
}

// Tracker holds what this process knows about the cluster: the topology, the state of the commit
// log, the peers and the current view. One goroutine calls ConnectPeers, BuildView, PublishView and
// PublishReport. The other methods are safe for concurrent use.
type Tracker struct {
	config Config
	// name is empty in an observer, and observer is nil in any other tracker.
	name     string
	observer *observerState
	// service is what the links are dialed to.
	service string
	tasks   sync.WaitGroup
	// startTime is the origin of readSendTime.
	startTime time.Time

	// offeredTopology is the newest known. It becomes topology once it is in the identity file.
	offeredTopology, topology atomic.Pointer[clusterpb.Topology]
	view                      atomic.Pointer[View]
	states                    statePublisher
	subscribers               subscriberSet
	// inviterAddress is that of the last call of AcceptInvitation, or nil.
	inviterAddress atomic.Pointer[string]
	// forwardedChangeCount grows after each change of a digestTable or of readLink.hasFailed.
	forwardedChangeCount atomic.Uint64
	isStopRequested      atomic.Bool
	isShutdownStarted    atomic.Bool
	isLeaseAvoided       atomic.Bool

	peers map[string]*Peer // By address.
	// connectedPlan is plan once the subscriptions are exactly its neighbors, and otherwise nil.
	plan, connectedPlan *linkPlan
	digest              digestSource
	// passStart is when AwaitNextPass last returned.
	passStart      time.Time
	forwarded      forwardedPart
	revisions      revisionCounter
	stallDetectors map[*wire.Caller]*stallDetector
	lastReport     *clusterpb.Report
	// lastQueueLeaderTime is when View.selectQueueLeader last found one.
	lastQueueLeaderTime time.Time
	penalty             health.Penalty
	absences            absenceMeter
	lagMeters           [store.MaxPartitions]lagMeter
	drains              [store.MaxPartitions]drainProgress
	readFaults          readFaults
	queueCutOff         cutOffTimer
}

// NewTracker returns a tracker without a topology or peers.
func NewTracker(config Config) *Tracker {
	t := &Tracker{
		config: config, name: config.Endpoint.Name, peers: make(map[string]*Peer), lastReport: &clusterpb.Report{},
		service:     transport.ServiceName,
		startTime:   time.Now(),
		states:      statePublisher{changed: make(chan struct{})},
		subscribers: subscriberSet{byConn: make(map[*wire.Conn]*subscriber)},
		digest:      digestSource{entries: make(map[string]*digestEntry)},
	}
	t.view.Store(&View{Local: &clusterpb.Report{Name: t.name, Address: config.Address, Health: "starting"}})
	return t
}

// Wait returns once all links have closed. The context given to ConnectPeers must have ended.
func (t *Tracker) Wait() { t.tasks.Wait() }

// GetView returns the last published view. It is never nil.
func (t *Tracker) GetView() *View { return t.view.Load() }

// PublishView makes view the result of GetView, and gives its addresses to the watchers.
func (t *Tracker) PublishView(view *View) {
	// The health in view.Local was derived from the previous leader.
	if t.view.Swap(view).GetLeader(0).Name != view.GetLeader(0).Name {
		t.config.OnChange()
	}
	if t.config.Clock.IsRunning() {
		t.states.setLayout(view)
	}
}

// GetTopology returns the adopted topology, or nil before initialization.
func (t *Tracker) GetTopology() *clusterpb.Topology { return t.topology.Load() }

// GetOfferedTopology returns the newest known topology, which may be nil or not yet durable.
func (t *Tracker) GetOfferedTopology() *clusterpb.Topology { return t.offeredTopology.Load() }

// OfferTopology retains layout, which may be nil, if it is newer than the known one. It returns
// false if layout belongs to another cluster, or is newer and invalid.
func (t *Tracker) OfferTopology(layout *clusterpb.Topology) bool {
	if layout == nil {
		return true
	}
	for {
		known := t.offeredTopology.Load()
		if known != nil && (known.ClusterId != layout.ClusterId || layout.Version <= known.Version) {
			return known.ClusterId == layout.ClusterId
		}
		if topology.Validate(layout) != nil {
			return false
		}
		if t.offeredTopology.CompareAndSwap(known, layout.CloneVT()) {
			t.config.Endpoint.SetClusterID(layout.ClusterId)
			t.config.OnTopologyOffered()
			return true
		}
	}
}

// AdoptTopology makes topology the result of GetTopology. It must have been offered and be durable.
func (t *Tracker) AdoptTopology(layout *clusterpb.Topology) {
	t.topology.Store(layout)
	t.config.OnChange()
}

// RequestStop makes the reports announce that this process waits for its turn to shut down.
func (t *Tracker) RequestStop() {
	t.isStopRequested.Store(true)
	t.config.OnChange()
}

// IsStopRequested reports whether RequestStop was called.
func (t *Tracker) IsStopRequested() bool { return t.isStopRequested.Load() }

// MarkStopping makes the reports announce a shutdown.
func (t *Tracker) MarkStopping() {
	t.isShutdownStarted.Store(true)
	t.config.OnChange()
}

// IsStopping reports whether MarkStopping was called.
func (t *Tracker) IsStopping() bool { return t.isShutdownStarted.Load() }
