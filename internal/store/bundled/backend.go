package bundled

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// Backend is one process of the bundled store.
type Backend struct {
	config        Config
	name          string
	directoryLock io.Closer
	ctx           context.Context
	cancel        context.CancelCauseFunc
	tasks         sync.WaitGroup
	closeOnce     func() error

	clock clock
	views viewPublisher
	// offeredTopology is the newest known. It becomes topology once it is in the identity file.
	offeredTopology, topology atomic.Pointer[clusterpb.Topology]
	routing                   atomic.Pointer[routing]
	replicas                  [store.MaxPartitions]atomic.Pointer[replica]
	// data is nil while the storage engine is being opened or replaced.
	data                   atomic.Pointer[dataStore]
	isStopping, isDiskFull atomic.Bool

	monitorSignal, placementSignal chan struct{}
	subscribers                    subscriberSet

	enqueuer      enqueuer
	control       proposer
	barriers      remoteBarriers
	peerReadCount atomic.Int32
	copyLimiter   *rate.Limiter
}

var _ store.Backend = (*Backend)(nil)

// Open starts a store process on config.Dir and registers its service on config.Endpoint. It does
// not wait for peers. An empty directory waits until Initialize runs or a peer knows its cluster.
func Open(config Config) (*Backend, error) {
	config.applyDefaults()
	b := &Backend{
		config: config, name: config.Endpoint.Name, clock: clock{start: time.Now()},
		monitorSignal: make(chan struct{}, 1), placementSignal: make(chan struct{}, 1),
		subscribers: subscriberSet{topologyVersions: make(map[*wire.Conn]uint64)},
		copyLimiter: rate.NewLimiter(rate.Limit(config.CopyRate), maxCopyBurstBytes),
	}
	b.closeOnce = sync.OnceValue(b.close)
	b.views.changed = make(chan struct{})
	b.routing.Store(&routing{local: &clusterpb.Report{Name: b.name, Address: config.Address, Health: "starting"}})
	b.control = proposer{link: linkControl, selectLeader: func() leader { return b.routing.Load().getLeader(0) }}
	b.enqueuer.proposer = proposer{link: linkEnqueue, selectLeader: func() leader { return b.routing.Load().queueLeader }}
	b.enqueuer.maxPendingBytes = config.getPendingBytes()
	if err := b.openDirectory(); err != nil {
		return nil, err
	}
	b.ctx, b.cancel = context.WithCancelCause(context.Background())
	if err := b.placeReplicas(); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	config.Endpoint.Handle(serviceName, b.serveConnection)
	for _, task := range []func(){b.runMonitor, b.runPlacement, b.runStorage, b.runTruncation, b.runController} {
		b.tasks.Go(task)
	}
	return b, nil
}

// Context ends when the backend closes or fails. After a failure, which is its cause, the process
// must exit.
func (b *Backend) Context() context.Context { return b.ctx }

// Now implements store.Log.
func (b *Backend) Now() int64 {
	if now := b.clock.now(); now != 0 {
		return now
	}
	return b.config.WallClock().UnixMicro()
}

// Enqueue implements store.Backend.
func (b *Backend) Enqueue(entry txn.Entry, done func(error)) {
	routing := b.routing.Load()
	refusal := routing.transactionRefusal
	if entry.IsQuery() {
		refusal = routing.queryRefusal
	}
	if refusal != nil {
		refusedEnqueues.Inc()
		done(refusal)
		return
	}
	b.enqueuer.enqueue(entry, done)
}

// Commit implements store.Log.
func (b *Backend) Commit(batch *pb.Batch, done func(error)) {
	b.control.submit(newMessageRecord(recordBatch, batch), func(_ *pb.State, err error) { done(err) })
}

// Update implements store.Log.
func (b *Backend) Update(ctx context.Context, update *pb.Update) (*pb.State, error) {
	state, err := b.commitRecord(ctx, newMessageRecord(recordUpdate, update))
	b.views.offerState(state)
	return state, err
}

// commitRecord appends data to partition 0 and waits for its result.
func (b *Backend) commitRecord(ctx context.Context, data record) (*pb.State, error) {
	var state *pb.State
	result := make(chan error, 1)
	b.control.submit(data, func(resultState *pb.State, err error) {
		state = resultState
		result <- err
	})
	select {
	case err := <-result:
		return state, err
	case <-ctx.Done():
		return nil, txn.AsError(ctx.Err())
	}
}

// getReplica returns nil if this process has no replica of partition.
func (b *Backend) getReplica(partition uint32) *replica {
	if partition >= store.MaxPartitions {
		return nil
	}
	return b.replicas[partition].Load()
}

func (b *Backend) requireReplica(partition uint32) (*replica, error) {
	if local := b.getReplica(partition); local != nil {
		return local, nil
	}
	return nil, txn.ErrUnavailable.Withf("store %q has no replica of partition %d", b.name, partition)
}

func (b *Backend) getReplicas() []*replica {
	var replicas []*replica
	for index := range b.replicas {
		if local := b.replicas[index].Load(); local != nil {
			replicas = append(replicas, local)
		}
	}
	return replicas
}

// fail stops the backend. It has no effect on one that is stopping already.
func (b *Backend) fail(format string, arguments ...any) { b.cancel(fmt.Errorf(format, arguments...)) }

// Close implements store.Backend. It makes no storage checkpoint, and may be called again.
func (b *Backend) Close() error { return b.closeOnce() }

func (b *Backend) close() error {
	b.cancel(errClosed)
	b.tasks.Wait()
	b.enqueuer.proposer.close()
	b.control.close()
	var err error
	for _, local := range b.getReplicas() {
		err = errors.Join(err, local.close())
	}
	return errors.Join(err, b.directoryLock.Close())
}
