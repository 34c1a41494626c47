// Package client connects a node to the store processes and hides their failures.
package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wire"
)

// Config configures a Client.
type Config struct {
	Endpoint *wire.Endpoint
	// Addresses has at least one store process. The others are discovered. See IdentifyCluster.
	Addresses []string
	// RelayAddress, if set, is a relay that the primary link prefers to the store processes.
	RelayAddress string
	// AcceptsLag lets a standby cluster answer reads and create long snapshots.
	AcceptsLag bool
	// Verdicts, which may be nil, gets the verdicts that store processes relay.
	Verdicts verdict.Handler
	// OnView gets each view that is not equivalent to the previous one, in order, and OnOffer each
	// offer of the standby slot. They may be nil, must not block, and are first called after Start.
	OnView  func(*pb.View)
	OnOffer func()
	// Wakeups, which may be nil, records the answers to reads.
	Wakeups *flow.WakeupMeter
	// dial, if not nil, replaces Endpoint.Dial for the primary link, so that tests can run on a simulated clock.
	dial func(ctx context.Context, address, service string) (*wire.Conn, error)
}

// Client keeps one connection, the primary link, to a relay that can serve: that of its host, or that of a store process.
type Client struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	start time.Time
	clock atomic.Pointer[clockEstimate]

	// isIdentified is set once the client has determined its cluster.
	isIdentified atomic.Bool

	primary atomic.Pointer[link]
	// checkRequests asks maintainPrimary to verify the primary link now.
	checkRequests chan struct{}
	// verified is closed and replaced each time a primary link has proved that it can serve.
	verified  atomic.Pointer[chan struct{}]
	lastError atomic.Pointer[error]
	// readLatency covers reads and heartbeats.
	readLatency Estimator
	// commitFailures outlives each Log, because a holder that cannot commit loses its lease after
	// two attempts.
	commitFailures *failureTimes
	// silentPrimaries has the addresses at which the primary link has left a heartbeat unanswered.
	silentPrimaries *failureTimes
	// logCount is the number of open Log values.
	logCount atomic.Int32
	// pendingCalls has values of *pendingCall.
	pendingCalls sync.Pool
	// lastSend is the time since start of the last request.
	lastSend atomic.Int64
	// preference selects this client's store process, which spreads the clients evenly.
	preference uint64
	// registerMutex guards candidate, which is nil unless the client is a node.
	registerMutex sync.Mutex
	candidate     *pb.Candidate

	watches watchSet

	viewMutex sync.Mutex
	view      atomic.Pointer[viewState]
}

type viewState struct {
	*pb.View
	// changed is closed when a view that is not equivalent arrives.
	changed chan struct{}
}

// Open returns a client that is connected to a store process.
func Open(ctx context.Context, config Config) (*Client, error) {
	c := New(config)
	if err := c.Start(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// New returns a client that is not connected yet.
func New(config Config) *Client {
	if config.dial == nil {
		config.dial = func(ctx context.Context, address, service string) (*wire.Conn, error) {
			if address == config.RelayAddress {
				return config.Endpoint.DialRelay(ctx, address, service)
			}
			return config.Endpoint.Dial(ctx, address, service)
		}
	}
	c := &Client{
		commitFailures: newFailureTimes(commitAvoidDuration), config: config, start: time.Now(),
		checkRequests: make(chan struct{}, 1), preference: rand.Uint64(), silentPrimaries: newFailureTimes(commitAvoidDuration),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.pendingCalls.New = newPendingCall
	c.clock.Store(&clockEstimate{})
	c.verified.Store(new(make(chan struct{})))
	c.view.Store(&viewState{View: &pb.View{}, changed: make(chan struct{})})
	return c
}

// Start connects to a store process, retrying until ctx ends. After an error the client is closed.
func (c *Client) Start(ctx context.Context) error {
	if len(c.config.Addresses) == 0 {
		return txn.ErrInvalidArgument.Withf("no store address is configured")
	}
	if err := c.awaitClusterID(ctx); err != nil {
		c.Close()
		return err
	}
	primary, view, err := c.findPrimary(ctx, nil)
	if err != nil {
		c.Close()
		return err
	}
	c.setClusterID(primary.Peer.ClusterId)
	c.adoptPrimary(primary, view)
	c.tasks.Go(func() {
		c.maintainPrimary()
		countRelayUser(c.primary.Load(), -1)
	})
	return nil
}

// Close closes every connection, including those of open Log values.
func (c *Client) Close() {
	c.cancel()
	c.tasks.Wait()
}

// RefreshClock waits, for at most timing.CallTimeout, until another heartbeat has set the clock.
func (c *Client) RefreshClock(ctx context.Context) *txn.Error {
	verified := *c.verified.Load()
	c.requestCheck()
	select {
	case <-verified:
		return nil
	case <-ctx.Done():
	case <-c.ctx.Done():
	case <-time.After(timing.CallTimeout):
	}
	return c.NewTimeoutError(ctx, nil)
}

// GetEndpoint returns the identity with which the client connects.
func (c *Client) GetEndpoint() *wire.Endpoint { return c.config.Endpoint }

// GetView returns the latest view.
func (c *Client) GetView() *pb.View { return c.view.Load().View }

// CheckConnected returns the reason why no store process can serve, or nil.
func (c *Client) CheckConnected() error {
	if err := c.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

// IsRelaying reports whether verdicts can be expected to arrive on the primary link.
func (c *Client) IsRelaying() bool {
	primary := c.primary.Load()
	return primary != nil && primary.isRelaying.Load()
}

// Register makes the client a node, and a candidate for the lease if candidate has a priority.
func (c *Client) Register(candidate *pb.Candidate) {
	c.registerMutex.Lock()
	c.candidate = candidate
	c.registerMutex.Unlock()
	c.sendRegistration()
}

func (c *Client) sendRegistration() {
	c.registerMutex.Lock()
	defer c.registerMutex.Unlock()
	c.primary.Load().Send(wire.Frame{Type: store.TypeRegister}, c.candidate)
}

// sendHeartbeat returns the view of the store process on l, and sets the clock from it.
func (c *Client) sendHeartbeat(ctx context.Context, l *link) (*pb.View, error) {
	view, sent := &pb.View{}, time.Since(c.start)
	err := l.Call(ctx, store.TypeHeartbeat, nil, view)
	if l == c.primary.Load() {
		c.recordHeartbeat(l.address, err != nil && ctx.Err() != nil)
	}
	if err != nil {
		return nil, err
	}
	received := time.Since(c.start)
	c.readLatency.Observe(received - sent)
	c.observeTime(view, l.isHostRelay, sent, received)
	return view, nil
}

func (c *Client) observeView(view *pb.View) {
	c.viewMutex.Lock()
	defer c.viewMutex.Unlock()
	c.config.Endpoint.Confirmed.ObserveRecord(view.ConfirmedRecord)
	c.config.Endpoint.Confirmed.ObserveVersion(view.State.GetVersion())
	previous := c.view.Load()
	if view.State.GetUpdateCount() < previous.State.GetUpdateCount() {
		view.State = previous.State
	}
	if previous.State != nil && store.IsEquivalentView(previous.View, view) {
		c.view.Store(&viewState{View: view, changed: previous.changed})
		return
	}
	c.view.Store(&viewState{View: view, changed: make(chan struct{})})
	close(previous.changed)
	c.config.Endpoint.SetClusterVersion(view.State.GetClusterVersion())
	storeNames := map[string]string{}
	for _, address := range store.ListAddresses(view) {
		storeNames[address] = ""
	}
	c.config.Endpoint.SetStoreNames(storeNames)
	if c.config.OnView != nil {
		c.config.OnView(view)
	}
}

// listAddresses returns the known store addresses, starting with the preferred one.
func (c *Client) listAddresses() []string {
	view := c.GetView()
	addresses, penalties := view.StoreAddresses, view.StorePenalties
	if len(addresses) == 0 {
		addresses, penalties = c.config.Addresses, nil
	}
	addresses = orderAddresses(addresses, penalties, c.preference)
	for _, address := range c.config.Addresses {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
