package feed

import (
	"context"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// Cluster tells a Feed which partitions exist and which peers have them.
type Cluster interface {
	GetView() *membership.View
	GetTopology() *clusterpb.Topology
	GetState() *pb.State
}

// Limits configures the streams to storage.
type Limits struct {
	// ForwardRate is the bytes of changes per second from which the copies of a shard forward them.
	ForwardRate int64
	// RoundBytes limits the rounds that a replica of the commit log retains for storage, and ForwardBytes those that a
	// store retains for other copies.
	RoundBytes, ForwardBytes int
	// PrefetchBytes limits the entries of other partitions that a replica of the commit log retains. It can
	// take more while a consumer replays a backlog.
	PrefetchBytes int
}

// Feed reads the partitions from local replicas or from peers, and serves the local ones to peers.
type Feed struct {
	ctx      context.Context
	endpoint *wire.Endpoint
	cluster  Cluster
	replicas partition.Source
	limits   Limits

	startTime     time.Time
	splitter      *splitter
	forwarder     forwarder
	prefetcher    *prefetcher
	getSplitCache func() *splitCache
	// historyReadSlots has an element for each read that counts toward maxHistoryReads.
	historyReadSlots chan struct{}
}

// New returns a Feed whose readers and streams fail once ctx ends.
func New(
	ctx context.Context, endpoint *wire.Endpoint, cluster Cluster, replicas partition.Source, limits Limits,
) *Feed {
	f := &Feed{
		ctx: ctx, endpoint: endpoint, cluster: cluster, replicas: replicas, startTime: time.Now(),
		getSplitCache:    sync.OnceValue(func() *splitCache { return new(splitCache) }),
		historyReadSlots: make(chan struct{}, maxHistoryReads), limits: limits,
	}
	f.splitter, f.forwarder.maxBytes = &splitter{feed: f, pacer: f.newPacer()}, limits.ForwardBytes
	f.prefetcher = newPrefetcher(ctx, f)
	return f
}

// GetRoundInterval is topology.GetRoundInterval for the current topology.
func (f *Feed) GetRoundInterval() time.Duration {
	return topology.GetRoundInterval(f.cluster.GetTopology())
}

// NewBatchReader returns a reader of the committed batches after afterSequence. The caller closes it.
func (f *Feed) NewBatchReader(afterSequence uint64) *Reader {
	return f.newBatchReader(afterSequence, policyStorage)
}

func (f *Feed) newBatchReader(afterSequence uint64, policy failurePolicy) *Reader {
	return f.newReader(&clusterpb.StreamRequest{Kind: clusterpb.StreamRequest_KIND_BATCHES, Start: afterSequence}, policy)
}

// Drain implements store.Log.
func (f *Feed) Drain(ctx context.Context, request *pb.DrainRequest, emit func(*pb.Chunk) error) error {
	if layout := f.cluster.GetTopology(); layout != nil && int(request.Partition) >= len(layout.Partitions) {
		return txn.ErrUnavailable.Withf(
			"partition is %d, but this process knows %d partitions",
			request.Partition,
			len(layout.Partitions),
		)
	}
	reader := f.newReader(
		&clusterpb.StreamRequest{
			Kind:      clusterpb.StreamRequest_KIND_SUMMARIES,
			Partition: request.Partition,
			Start:     request.Start,
		},
		policySequencer,
	)
	defer reader.Close()
	if request.IsEarly && request.Partition == 0 {
		reader.early = partition.NewEarlyDrain(request.Guard)
	}
	for {
		chunk, err := reader.readSummaries(ctx)
		if err == nil {
			err = emit(chunk)
		}
		if err != nil {
			return err
		}
	}
}

// Follow implements store.Log.
func (f *Feed) Follow(ctx context.Context, request *pb.FollowRequest, emit func(*pb.Batch) error) error {
	reader := f.newBatchReader(request.AfterSequence, policySequencer)
	defer reader.Close()
	for {
		batches, err := reader.ReadBatches(ctx)
		for index := 0; index < len(batches) && err == nil; index++ {
			err = emit(&batches[index])
		}
		if err != nil {
			return err
		}
	}
}
