// Package node implements a seqkv node: reads, durable enqueues, waiting for verdicts, outcome
// queries and lease candidacy. A node keeps no durable state.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// Config configures a Node.
type Config struct {
	// Name appears in status reports and logs. The default is the host name and process ID.
	Name           string
	StoreAddresses []string
	// RelayAddress, if set, is the relay of this host.
	RelayAddress string
	// Priority orders the candidates for the lease. Zero excludes this node.
	Priority uint32
	// ClientTLS and RelayTLS are those of wire.Endpoint.
	ClientTLS, RelayTLS *tls.Config
	// AdmissionTimeout limits the wait for admission. The default is txn.RefusalDelay.
	AdmissionTimeout time.Duration
	// OnSequencing, if set, is told whether this node is the standby or holder of the lease.
	OnSequencing func(active bool)
	// AcceptsLag is that of client.Config.
	AcceptsLag bool
	// Archive, if set, is that of the cluster.
	Archive store.Archive

	// onView, if set, is called after each change of the view. It must not block.
	onView func()
}

// Node is safe for concurrent use. Its calls return within 5 s, and its errors are *txn.Error.
type Node struct {
	origin uint64
	// acceptsLag is that of Config.
	acceptsLag bool
	// archive may be nil.
	archive store.Archive
	// watchChanges starts a watch of the log, and of archive if there is one.
	watchChanges func(context.Context, txn.WatchRequest) (txn.Watcher, error)
	// recordingTurn admits one request for previous values at a time.
	recordingTurn chan struct{}
	// isPaired says that a Pair handles the changes of the cluster's role.
	isPaired  bool
	store     *client.Client
	candidacy *candidacy
	waiters   waiterTable
	lookups   lookupQueue
	// closedKeys spares the sequencer the first attempts that it would refuse.
	closedKeys closedKeys
	limiter    *flow.Limiter
	top        *activity.Fetcher
	// commitLatency is the time from an enqueue to its verdict.
	commitLatency   client.Estimator
	fallbackResends *rate.Limiter
	// lastGapTime is when a store last reported that verdicts may have been missed.
	lastGapTime atomic.Pointer[time.Time]

	ctx       context.Context
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
	isClosing atomic.Bool
	closeOnce sync.Once
}

// GetDefaultName returns the host name and the process ID.
func GetDefaultName() string {
	host, _ := os.Hostname()
	return fmt.Sprintf("%s-%d", cmp.Or(host, "node"), os.Getpid())
}

// Open starts a node and returns once it is connected to a store process.
func Open(ctx context.Context, config Config) (*Node, error) {
	config.Name = cmp.Or(config.Name, GetDefaultName())
	n := &Node{
		origin: newOrigin(), lookups: newLookupQueue(), acceptsLag: config.AcceptsLag, isPaired: config.onView != nil,
		archive:         config.Archive,
		fallbackResends: rate.NewLimiter(fallbackResendRate, fallbackResendRate),
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	endpoint := &wire.Endpoint{Name: config.Name, ClientTLS: config.ClientTLS, RelayTLS: config.RelayTLS}
	n.top = activity.NewFetcher(endpoint)
	n.candidacy = newCandidacy(endpoint, n.origin, sequencer.Config{
		OpenLog: func() sequencer.Log { return n.store.OpenLog() }, OnSequencing: config.OnSequencing,
	})
	n.limiter = flow.NewLimiter(cmp.Or(config.AdmissionTimeout, txn.RefusalDelay),
		func(latency time.Duration) flow.Delays { return n.store.MeasureQueues(latency) })
	n.store = client.New(client.Config{
		Endpoint: endpoint, Addresses: config.StoreAddresses, RelayAddress: config.RelayAddress, Verdicts: verdictHandler{n},
		OnOffer: n.candidacy.AcceptOffer, Wakeups: &n.limiter.Wakeups, AcceptsLag: config.AcceptsLag,
		OnView: func(view *pb.View) {
			if n.candidacy.ObserveView(view); config.onView != nil {
				config.onView()
			}
		},
	})
	n.watchChanges, n.recordingTurn = n.newFeed(), make(chan struct{}, 1)
	if err := n.store.Start(ctx); err != nil {
		n.cancel()
		return nil, err
	}
	candidate := &pb.Candidate{Origin: n.origin, Name: config.Name, Priority: config.Priority}
	n.candidacy.SetCandidate(candidate)
	n.store.Register(candidate)
	n.tasks.Go(n.runLookups)
	n.tasks.Go(n.waitOnStore)
	return n, nil
}

// Close hands over the lease, waits for the verdicts of pending commits and disconnects.
func (n *Node) Close() error {
	n.closeOnce.Do(func() {
		n.isClosing.Store(true)
		n.store.Register(&pb.Candidate{Origin: n.origin})
		ctx, cancel := context.WithTimeout(context.Background(), timing.RequestTimeout)
		defer cancel()
		n.candidacy.Shutdown(ctx)
		for n.waiters.getCount() > 0 && ctx.Err() == nil {
			time.Sleep(timing.PollInterval)
		}
		n.cancel()
		n.store.Close()
		n.tasks.Wait()
	})
	return nil
}

// CheckOpen returns an error once Close has been called. Transactions that have begun may still finish.
func (n *Node) CheckOpen() error {
	if n.isClosing.Load() {
		return client.ErrClosed
	}
	return nil
}

// NewID returns a fresh transaction ID dated by cluster time.
func (n *Node) NewID() txn.ID { return txn.NewID(n.store.Now()) }

// CheckReady returns nil if the node can expect commits to succeed.
func (n *Node) CheckReady() error {
	switch connectionErr := n.store.CheckConnected(); {
	case n.isClosing.Load():
		return client.ErrClosed
	case connectionErr != nil:
		return txn.AsError(connectionErr)
	case !store.IsPrimary(n.getState()):
		if !n.acceptsLag || n.getState().Restoring {
			return store.NewStandbyError(n.getState())
		}
	case n.store.GetView().State.GetHolder() == nil:
		return txn.ErrUnavailable.Withf("no node holds the sequencer lease")
	}
	return nil
}

// GetStatus reports on the cluster. The sequencer's status is nil if it does not answer.
func (n *Node) GetStatus(ctx context.Context) (*pb.StoreStatus, *pb.SequencerStatus, error) {
	storeStatus, err := n.store.GetStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	switch role := storeStatus.State.GetReplication().GetRole(); {
	case role == pb.Replication_ROLE_STANDBY:
	case role != pb.Replication_ROLE_PRIMARY:
		storeStatus.Warnings = append(storeStatus.Warnings, store.NewStandbyError(storeStatus.State).Error())
	case storeStatus.Sequencer == nil:
		storeStatus.Warnings = append(storeStatus.Warnings, "sequencer did not answer: no link to a sequencer")
	}
	return storeStatus, storeStatus.Sequencer, nil
}

// GetTop reports the busiest keys and the slowest stages of the cluster.
func (n *Node) GetTop(ctx context.Context, request activity.Request) (*seqkvv1.Top, error) {
	if err := n.CheckOpen(); err != nil {
		return nil, err
	}
	return n.top.FetchTop(ctx, n.store.GetView(), request)
}
