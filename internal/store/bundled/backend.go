package bundled

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/feed"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/log/recent"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/relay/router"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/shard"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Backend is one process of the bundled store. It creates the parts, connects them and stops them.
type Backend struct {
	config Config
	name   string
	ctx    context.Context
	// cancel stops the backend. It has no effect on one that is stopping already.
	cancel    context.CancelCauseFunc
	tasks     sync.WaitGroup
	closeOnce func() error

	monitorSignal, placementSignal chan struct{}

	// gate admits the large entries that peers forward.
	gate       *lane.Gate
	directory  *datadir.Directory
	clock      *clustertime.Clock
	cluster    *membership.Tracker
	replicas   *partition.Set
	enqueuer   *partition.Enqueuer
	commitLog  *partition.CommitLog
	indexer    *recent.Indexer
	barrier    *barrier.Quorum
	feed       *feed.Feed
	retention  partition.FeedRetention
	shards     *shard.Manager
	router     *router.Router
	controller *admin.Controller
	cpuMeter   flow.CPUMeter
	cpuProbe   cpuShareProbe
	// clientVersion is Report.ClientVersion.
	clientVersion atomic.Uint64
}

var _ store.Backend = (*Backend)(nil)

// Open starts a store process on config.Dir and registers its service on config.Endpoint. It does
// not wait for peers. An empty directory waits until Initialize runs or a peer knows its cluster.
func Open(config Config) (*Backend, error) {
	config.applyDefaults()
	directory, stored, err := datadir.Open(config.FS, config.Dir, config.Endpoint.Name)
	if err != nil {
		return nil, err
	}
	b := &Backend{
		config: config, name: config.Endpoint.Name, directory: directory, clock: &clustertime.Clock{},
		monitorSignal: make(chan struct{}, 1), placementSignal: make(chan struct{}, 1),
	}
	b.closeOnce = sync.OnceValue(b.close)
	b.ctx, b.cancel = context.WithCancelCause(context.Background())
	b.createParts()
	if stored != nil {
		b.cluster.OfferTopology(stored)
		b.cluster.AdoptTopology(stored)
	}
	// Storage loads its cache while the logs are verified. It reads no batch before the monitor runs.
	b.tasks.Go(func() { b.cancel(b.shards.Run(b.ctx)) })
	if err := b.replicas.Place(b.ctx, stored); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	config.Endpoint.CheckHello = b.observeHello
	config.Endpoint.Handle(transport.ServiceName, b.serveConnection)
	config.Endpoint.HandleNodes(transport.RelayServiceName, b.serveConnection)
	b.tasks.Go(b.runMonitor)
	b.tasks.Go(b.runPlacement)
	b.tasks.Go(func() { b.cpuProbe.run(b.ctx, b.replicas, config.OwnsProcess) })
	b.tasks.Go(func() { b.indexer.Run(b.ctx) })
	b.tasks.Go(func() { b.replicas.RunTruncation(b.ctx, &b.retention) })
	b.tasks.Go(func() { b.controller.Run(b.ctx) })
	return b, nil
}

// createParts creates each part after those that it depends on. It starts no goroutine.
func (b *Backend) createParts() {
	config := &b.config
	b.gate = lane.NewGate()
	wakeMonitor := func() { wakeup.Notify(b.monitorSignal) }
	b.cluster = membership.NewTracker(membership.Config{
		Endpoint: config.Endpoint, Address: config.Address, Seeds: config.Peers, Clock: b.clock,
		LossDelay: config.RebuildDelay,
		OnChange:  wakeMonitor, OnTopologyOffered: func() { wakeup.Notify(b.placementSignal) },
	})
	b.replicas = partition.NewSet(partition.Config{
		Endpoint: config.Endpoint, Address: config.Address, Seeds: config.Peers,
		Directory: b.directory, Clock: b.clock, Cluster: b.cluster,
		GetCacheBytes: config.getLogCacheBytes, LogRetentionBytes: config.LogRetentionBytes,
		IndexBytes: config.logIndexBytes,
		MinLogAge:  config.minLogAge, TruncationPointBytes: config.truncationPointBytes,
		Read: b.Read, OnChange: wakeMonitor, OnFailure: b.cancel, DemotionDelay: config.RebuildDelay,
	})
	b.enqueuer = partition.NewEnqueuer(config.Endpoint, b.cluster.GetView, b.replicas, config.getPendingBytes())
	b.commitLog = partition.NewCommitLog(b.cluster.GetView, b.replicas)
	b.retention.Duration = config.FeedRetention
	b.feed = feed.New(b.ctx, config.Endpoint, b.cluster, b.replicas, config.getFeedLimits())
	b.indexer = recent.NewIndexer(b.feed, config.getRecentWriteBytes())
	b.barrier = barrier.NewQuorum(b.ctx, b.cluster.GetView, b.replicas, b.indexer, b.enqueuer)
	exports := shard.NewExportClient(config.Endpoint, config.CopyRate)
	b.shards = shard.NewManager(shard.Config{
		Name: b.name, Directory: b.directory,
		MemoryBytes: config.getStorageBytes(), MinCheckpointInterval: config.minLogAge, CopyRate: config.CopyRate,
		ScrubInterval: config.ScrubInterval, SourceTimeout: config.RebuildDelay,
		BalanceInterval: config.BalanceInterval, MinDumpBytes: config.MinDumpBytes,
		Cluster: b.cluster, Feed: b.feed, Barrier: b.barrier, Exports: exports, OnChange: wakeMonitor,
	})
	b.router = router.New(router.Config{
		Address: config.Address, Cluster: b.cluster, Barrier: b.barrier,
		Replicas: b.replicas, Shards: b.shards, Exports: exports,
	})
	b.controller = admin.NewController(admin.ControllerConfig{
		Endpoint: config.Endpoint, Cluster: b.cluster, Replicas: b.replicas,
		CommitTopology: b.commitLog.CommitTopology, RebuildDelay: config.RebuildDelay,
		MeasureUsage: b.shards.MeasureUsage, BalanceInterval: config.BalanceInterval,
		MinShardBytes: config.MinShardBytes, PartitionRate: config.PartitionRate, RelayCount: config.RelayCount,
		TakeProposalDuration: b.replicas.TakeProposalDuration,
	})
}

// observeHello records the version that a client has received, which reveals an old disk to a forced recovery.
func (b *Backend) observeHello(hello *pb.Hello) error {
	// A store without a cluster accepts the clients of any.
	if hello.ClusterId == b.config.Endpoint.GetClusterID() {
		for known := b.clientVersion.Load(); known < hello.ConfirmedVersion; known = b.clientVersion.Load() {
			b.clientVersion.CompareAndSwap(known, hello.ConfirmedVersion)
		}
	}
	return nil
}

// Context ends when the backend closes or fails. After a failure, which is its cause, the process
// must exit.
func (b *Backend) Context() context.Context { return b.ctx }

// Now implements store.Log. It returns zero until this process has learned or started cluster time.
func (b *Backend) Now() int64 { return b.clock.Now() }

// ReadClock implements store.Log.
func (b *Backend) ReadClock() clustertime.Reading { return b.clock.Read() }

// Enqueue implements store.Backend.
func (b *Backend) Enqueue(entry txn.Entry, done func(error)) { b.enqueuer.Enqueue(entry, done) }

// MeasureQueues implements store.Backend.
func (b *Backend) MeasureQueues() flow.Delays { return measureQueues(b.enqueuer, &b.cpuMeter) }

func measureQueues(enqueuer *partition.Enqueuer, cpuMeter *flow.CPUMeter) flow.Delays {
	delays := enqueuer.GetQueueDelays()
	delays[flow.StoreCPU] = cpuMeter.GetDelay()
	cpuMeter.StartProbe()
	return delays
}

// Commit implements store.Log.
func (b *Backend) Commit(batch *pb.Batch, done func(error)) { b.commitLog.CommitBatch(batch, done) }

// Update implements store.Log.
func (b *Backend) Update(ctx context.Context, update *pb.Update) (*pb.State, error) {
	state, err := b.commitLog.CommitUpdate(ctx, update)
	b.cluster.OfferState(state)
	return state, err
}

// Drain implements store.Log.
func (b *Backend) Drain(ctx context.Context, request *pb.DrainRequest, emit func(*pb.Chunk) error) error {
	return b.feed.Drain(ctx, request, emit)
}

// Follow implements store.Log.
func (b *Backend) Follow(ctx context.Context, request *pb.FollowRequest, emit func(*pb.Batch) error) error {
	return b.feed.Follow(ctx, request, emit)
}

// Read implements store.Log.
func (b *Backend) Read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	return b.router.Read(ctx, requests)
}

// PrefersSeparateReads reports whether a call of Read should have the requests of only one node.
func (b *Backend) PrefersSeparateReads() bool { return b.router.PrefersSeparateReads() }

// Backup implements store.Backend.
func (b *Backend) Backup(ctx context.Context, emit func(*pb.Dump) error) error {
	return b.router.Backup(ctx, emit)
}

// Watch implements store.Backend. The first view waits until the process has joined its cluster.
func (b *Backend) Watch(ctx context.Context, emit func(*pb.View)) {
	b.cluster.Watch(ctx, func(view *pb.View) {
		view.LeaseDuration = b.config.LeaseDuration.Microseconds()
		view.OutcomeRetention = b.config.OutcomeRetention.Microseconds()
		emit(view)
	})
}

// PrepareRestart precedes the Close of a planned stop. It shortens the next start, and keeps the long snapshots.
func (b *Backend) PrepareRestart(ctx context.Context) error { return b.shards.PrepareRestart(ctx) }

// Close implements store.Backend. It makes no storage checkpoint, and may be called again.
func (b *Backend) Close() error { return b.closeOnce() }

func (b *Backend) close() error {
	b.cancel(waitlist.ErrClosed)
	b.tasks.Wait()
	b.cluster.Wait()
	b.enqueuer.Close()
	b.commitLog.Close()
	return errors.Join(b.replicas.Close(), b.directory.Close())
}
