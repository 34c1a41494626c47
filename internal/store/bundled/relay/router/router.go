package router

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/shard"
)

// Cluster is the knowledge of the cluster that a Router needs beyond its view.
type Cluster interface {
	GetView() *membership.View
	GetState() *pb.State
	GetTopology() *clusterpb.Topology
}

// LocalShards is the storage of this process.
type LocalShards interface {
	// GetStore returns nil while the storage engine is being opened or replaced.
	GetStore() *shard.Store
	// ReadParts serves requests that each lie within one shard, as in clusterpb.ShardReads.
	ReadParts(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult
	// ReadImmediately is ReadParts, but returns nil if that might block.
	ReadImmediately(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult
}

// Config has the dependencies of a Router.
type Config struct {
	// Address is where this process serves its own exports.
	Address  string
	Cluster  Cluster
	Barrier  barrier.Barrier
	Replicas partition.Source
	Shards   LocalShards
	Exports  *shard.ExportClient
}

// Router serves reads and backups of the whole key space from any copies.
type Router struct {
	config   Config
	renewals renewalTimes
	table    atomic.Pointer[routingTable]
	latency  latencyMeter
	hedges   hedgeBudget
	tail     tailMeter
	// logLatency is the time for which fresh reads wait for the log, up to silentHedgeDelay.
	logLatency movingAverage
	// lastHead is nil, or the highest head that the log has named to this router.
	lastHead atomic.Pointer[partition.Head]
}

// New returns a Router for the current view of config.Cluster.
func New(config Config) *Router {
	r := &Router{config: config}
	r.table.Store(newRoutingTable(config.Cluster.GetView(), nil))
	return r
}

// UpdateTable chooses the copies for further reads from view. One goroutine at a time may call it.
func (r *Router) UpdateTable(view *membership.View) {
	r.table.Store(newRoutingTable(view, r.table.Load().forwarders))
}

// getKnownHead returns the last batch of which this process knows, without a barrier.
func (r *Router) getKnownHead() partition.Head {
	state := r.config.Cluster.GetState()
	known := partition.Head{Sequence: state.GetSequence(), Version: state.GetVersion()}
	var local partition.Head
	if replica := r.config.Replicas.GetReplica(0); replica != nil {
		local = replica.GetHead(math.MaxUint64)
	} else if data := r.config.Shards.GetStore(); data != nil {
		position := data.GetEngine().GetApplied()
		local = partition.Head{Sequence: position.Sequence, Version: position.Version}
	}
	if local.Sequence > known.Sequence {
		known = local
	}
	if last := r.lastHead.Load(); last != nil && isAfter(*last, known) {
		return *last
	}
	return known
}

// isAfter orders committed batches, also those of different histories.
func isAfter(head, other partition.Head) bool {
	return head.Version > other.Version || (head.Version == other.Version && head.Sequence > other.Sequence)
}

// observeHead lets the second read of a transaction do without a barrier. If two calls race, either head may stay.
func (r *Router) observeHead(head partition.Head) {
	if last := r.lastHead.Load(); last == nil || isAfter(head, *last) {
		r.lastHead.Store(new(head))
	}
}

// PrefersSeparateReads reports whether reads of different nodes should not share a call of Read. The call
// returns with its slowest peer, and over a network the frames to peers are shared in any case.
func (r *Router) PrefersSeparateReads() bool { return r.table.Load().isCoalescing }
