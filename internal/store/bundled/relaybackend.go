package bundled

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/relay/router"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/shard"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// relayPendingBytes limits the entries that the relay of a host has accepted and that are not yet durable.
const relayPendingBytes = 64 << 20

// RelayBackend is the backend of a host's relay: the parts of a Backend that pass requests on, without a replica, a
// shard or a directory. Its methods are those of store.Backend.
type RelayBackend struct {
	name     string
	clock    clustertime.Clock
	cluster  *membership.Tracker
	enqueuer *partition.Enqueuer
	barrier  *barrier.Quorum
	router   *router.Router
	cpuMeter flow.CPUMeter
	// hasUnreachableShard says that no store of some shard is live for this process.
	hasUnreachableShard atomic.Bool
	// leaderLossTime is since when the views have had no reachable leader for the entries, or nil if the last had one.
	leaderLossTime atomic.Pointer[time.Time]
	// hasStalledLeader says that the last reachable leader sent reports, but answered nothing on its link for entries.
	hasStalledLeader atomic.Bool
	// getSettings returns a view with the lease duration and the outcome retention of a store.
	getSettings func() *pb.View
}

// NewRelayBackend returns a backend that learns the cluster of endpoint, which is a relay's, from the stores at seeds.
// The caller runs Run with the same ctx.
func NewRelayBackend(
	ctx context.Context, endpoint *wire.Endpoint, seeds []string, getSettings func() *pb.View,
) *RelayBackend {
	b := &RelayBackend{name: endpoint.Name, getSettings: getSettings}
	b.leaderLossTime.Store(&time.Time{})
	b.cluster = membership.NewObserver(membership.ObserverConfig{
		Endpoint: endpoint, Service: transport.RelayServiceName, Seeds: seeds, Clock: &b.clock,
		LossDelay: DefaultRebuildDelay,
		OnView: func(view *membership.View) {
			if !view.HasSameRevision(b.cluster.GetView()) {
				b.router.UpdateTable(view)
				b.hasUnreachableShard.Store(slices.ContainsFunc(view.Topology.GetShards(), func(s *clusterpb.Shard) bool {
					return !slices.ContainsFunc(topology.GetHolders(s.Placement), view.IsLive)
				}))
			}
			if leader := view.QueueLeader; leader.Peer.GetLink(membership.LinkEnqueue) != nil && view.IsLive(leader.Name) {
				b.hasStalledLeader.Store(view.IsQueueLeaderStalled())
				b.leaderLossTime.Store(nil)
			} else {
				b.leaderLossTime.CompareAndSwap(nil, new(time.Now()))
			}
			b.enqueuer.UpdateAdmission(view)
			b.enqueuer.Tick(time.Now())
		},
	})
	b.enqueuer = partition.NewEnqueuer(endpoint, b.cluster.GetView, noData{}, relayPendingBytes)
	b.barrier = barrier.NewQuorum(ctx, b.cluster.GetView, noData{}, nil, b.enqueuer)
	b.router = router.New(router.Config{
		Cluster: b.cluster, Replicas: noData{}, Shards: noData{}, Exports: shard.NewExportClient(endpoint, DefaultCopyRate),
		Barrier: b.barrier,
	})
	return b
}

// Run keeps the links to the stores until ctx ends, and then fails the pending entries.
func (b *RelayBackend) Run(ctx context.Context) {
	b.cluster.RunObserver(ctx)
	b.enqueuer.Close()
}

func (b *RelayBackend) Now() int64 { return b.clock.Now() }

// ReadClock claims no steady duration, because the clock follows the steps of the stores.
func (b *RelayBackend) ReadClock() clustertime.Reading {
	return clustertime.Reading{Instant: time.Now(), Time: b.clock.Now()}
}

func (b *RelayBackend) Read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	return b.router.Read(ctx, requests)
}

func (b *RelayBackend) PrefersSeparateReads() bool { return b.router.PrefersSeparateReads() }

func (b *RelayBackend) Enqueue(entry txn.Entry, done func(error)) { b.enqueuer.Enqueue(entry, done) }

func (b *RelayBackend) ManageSnapshot(ctx context.Context, request *pb.SnapshotRequest) (*pb.SnapshotResult, error) {
	return b.router.ManageSnapshot(ctx, request)
}

func (b *RelayBackend) MeasureQueues() flow.Delays { return measureQueues(b.enqueuer, &b.cpuMeter) }

func (b *RelayBackend) Watch(ctx context.Context, emit func(*pb.View)) {
	b.cluster.Watch(ctx, func(view *pb.View) {
		settings := b.getSettings()
		view.LeaseDuration, view.OutcomeRetention = settings.LeaseDuration, settings.OutcomeRetention
		emit(view)
	})
}

// CheckReady returns nil if the relay reaches the leader that takes its entries, and a store of every shard. It
// allows for an election, during which its nodes would gain nothing by moving to the stores.
func (b *RelayBackend) CheckReady() error {
	if loss := b.leaderLossTime.Load(); loss != nil && time.Since(*loss) > timing.ResponseTimeout {
		return txn.ErrUnavailable.Withf("relay %q reaches no leader of the log", b.name)
	}
	if b.hasStalledLeader.Load() {
		return txn.ErrUnavailable.Withf("the entries of relay %q do not reach the leader of the log", b.name)
	}
	if b.hasUnreachableShard.Load() {
		return txn.ErrUnavailable.Withf("relay %q reaches no copy of some shard", b.name)
	}
	return nil
}

// noData is the replicas and the storage of a process that has none.
type noData struct{ router.LocalShards }

func (noData) GetStore() *shard.Store { return nil }

func (noData) GetReplica(uint32) *partition.Replica { return nil }

func (noData) RequireReplica(uint32) (*partition.Replica, error) { return nil, membership.ErrNoLeader }
