// Package node implements a seqkv node: reads, durable enqueues, waiting for verdicts, outcome
// queries and lease candidacy. A node keeps no durable state.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// shutdownTimeout limits the lease handoff and the wait for pending verdicts in Close.
	shutdownTimeout      = 3 * time.Second
	shutdownPollInterval = 2 * time.Millisecond
	// statusTimeout limits the wait for the sequencer's part of a status report.
	statusTimeout = time.Second
)

// Config configures a Node.
type Config struct {
	// Name appears in status reports and logs. The default is the host name and process ID.
	Name           string
	StoreAddresses []string
	// ListenAddress is where other nodes connect for verdicts while this one is the sequencer.
	// The default is a free loopback port. AdvertiseAddress defaults to the address bound.
	ListenAddress, AdvertiseAddress string
	// Priority orders the candidates for the lease. Zero excludes this node.
	Priority             uint32
	ClientTLS, ServerTLS *tls.Config
	// OnSequencing, if set, is told whether this node is the standby or holder of the lease.
	OnSequencing func(active bool)
}

// Node is safe for concurrent use. Its calls return within 5 s, and its errors are *txn.Error.
type Node struct {
	origin    uint64
	store     *client.Client
	member    *sequencer.Member
	verdicts  *verdict.Receiver
	waiters   waiterTable
	lookups   lookupQueue
	admission admissionController
	// commitLatency is the time from an enqueue to its verdict.
	commitLatency   client.Estimator
	fallbackResends *rate.Limiter

	ctx       context.Context
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
	isClosing atomic.Bool
	closeOnce sync.Once
}

// Open starts a node and returns once it is connected to a store process.
func Open(ctx context.Context, config Config) (*Node, error) {
	if config.Name == "" {
		host, _ := os.Hostname()
		config.Name = fmt.Sprintf("%s-%d", cmp.Or(host, "node"), os.Getpid())
	}
	n := &Node{origin: rand.Uint64() | 1, lookups: newLookupQueue(), fallbackResends: rate.NewLimiter(fallbackResendRate, fallbackResendRate)}
	n.admission.getConsumedCount = n.getConsumedCount
	n.ctx, n.cancel = context.WithCancel(context.Background())
	endpoint := &wire.Endpoint{Name: config.Name, ClientTLS: config.ClientTLS, ServerTLS: config.ServerTLS}
	candidate := &pb.Candidate{Origin: n.origin, Name: config.Name, Priority: config.Priority}
	var listener net.Listener
	if config.Priority > 0 {
		var err error
		if listener, err = net.Listen("tcp", cmp.Or(config.ListenAddress, "127.0.0.1:0")); err != nil {
			n.cancel()
			return nil, fmt.Errorf("listen for verdict links: %w", err)
		}
		candidate.Address = cmp.Or(config.AdvertiseAddress, listener.Addr().String())
	}
	hub := verdict.NewHub(endpoint, func() []*pb.SequencerStatus_HotKey { return n.member.GetHotKeys() })
	n.member = sequencer.New(sequencer.Config{
		Candidate: candidate, Publish: hub.Publish, OnSequencing: config.OnSequencing,
		OpenLog: func() sequencer.Log { return n.store.OpenLog() },
	})
	n.verdicts = verdict.NewReceiver(n.ctx, endpoint, n.origin, verdictHandler{n})
	n.store = client.New(client.Config{
		Endpoint: endpoint, Addresses: config.StoreAddresses, Candidate: candidate, OnOffer: n.member.AcceptOffer,
		OnView: func(view *pb.View) {
			n.member.ObserveView(view)
			n.verdicts.ObserveState(view.State)
		},
	})
	// Nodes may still be dialing this address from before a restart, and the hub uses n.member.
	if listener != nil {
		n.tasks.Go(func() { endpoint.Serve(n.ctx, listener) })
	}
	if err := n.store.Start(ctx); err != nil {
		n.cancel()
		n.tasks.Wait()
		return nil, err
	}
	n.tasks.Go(n.runLookups)
	n.tasks.Go(n.waitOnStore)
	return n, nil
}

// Close hands over the lease, waits for the verdicts of pending commits and disconnects.
func (n *Node) Close() error {
	n.closeOnce.Do(func() {
		n.isClosing.Store(true)
		n.store.Withdraw()
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		n.member.Shutdown(ctx)
		for n.waiters.getCount() > 0 && ctx.Err() == nil {
			time.Sleep(shutdownPollInterval)
		}
		n.cancel()
		n.store.Close()
		n.tasks.Wait()
	})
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
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	sequencerStatus, err := n.verdicts.GetStatus(ctx)
	if err != nil {
		storeStatus.Warnings = append(storeStatus.Warnings, "sequencer did not answer: "+err.Error())
		return storeStatus, nil, nil
	}
	return storeStatus, sequencerStatus, nil
}
