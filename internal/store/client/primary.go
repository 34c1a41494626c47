package client

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// heartbeatInterval is the period of verification when no request is late.
	heartbeatInterval = 500 * time.Millisecond
	// rebalanceHeartbeats is the number of heartbeats between attempts to return to the preferred
	// store process.
	rebalanceHeartbeats = 4
	// proberCount is the number of store processes that are tried concurrently.
	proberCount = 3
)

var (
	primaryChanges = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "seqkv_store_reconnects_total", Help: "Times that the node moved to another store connection.",
	})
	unreachableLog = rate.Sometimes{Interval: timing.LogInterval}
)

// link is a connection to one store process, or to the relay of the host.
type link struct {
	*wire.Caller
	address     string
	isHostRelay bool
	// isLeaving is set once the process has announced its shutdown.
	isLeaving atomic.Bool
	// isRelaying says that the process gets the verdicts of the lease's holder.
	isRelaying atomic.Bool
	// hasFlusher says that a goroutine is about to flush the requests that have been written.
	hasFlusher atomic.Bool
	// queueDelays is nil until the process has reported a queue.
	queueDelays atomic.Pointer[flow.Delays]
	pings       flow.PingMeter
	// isRunning says that the process has answered the last ping of checkRunning.
	isRunning atomic.Bool
	// restartedReadCount is the number of pending large reads that were first sent on another link.
	restartedReadCount atomic.Int32
}

// hasRestartedRead reports whether a large read would lose its work a second time with l. A store that produces a large
// result sends no fragment yet and answers heartbeats late, so that read would start again on each next link.
func (l *link) hasRestartedRead() bool {
	return l.restartedReadCount.Load() > 0 && l.GetIdleTime() < timing.LinkTimeout
}

// retire closes l after timing.ResponseTimeout, or later if a large reply is still arriving and its call may still wait.
func (l *link) retire() {
	defer l.Close()
	for range timing.CallTimeout / timing.ResponseTimeout {
		start := time.Now()
		if !wakeup.Sleep(l.Context(), timing.ResponseTimeout) || !l.HasLargeInputSince(start) {
			return
		}
	}
}

// dialMember connects to a store process that belongs to a cluster. Only the handshake compares
// cluster IDs, so a connection to an empty store could later lead into any cluster.
func (c *Client) dialMember(ctx context.Context, address string) (*wire.Conn, error) {
	conn, err := c.config.dial(ctx, address, store.Service)
	if err == nil && conn.Peer.ClusterId == "" {
		conn.Close()
		return nil, store.NewNotJoinedError(conn.Peer.Name)
	}
	if (c.isIdentified.Load() && wire.IsClusterMismatch(err)) || (err != nil && address == c.config.RelayAddress) {
		// The error must not be final, because the other addresses may work.
		return nil, txn.ErrUnavailable.Withf("%v", err)
	}
	return conn, err
}

// dial opens a link that is closed with the client.
func (c *Client) dial(ctx context.Context, address string) (*link, error) {
	conn, err := c.dialMember(ctx, address)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(c.ctx, conn.Close)
	context.AfterFunc(conn.Context(), func() { stop() })
	l := &link{address: address, isHostRelay: address == c.config.RelayAddress}
	l.Caller = wire.NewCaller(conn, func(frame wire.Frame) { c.handlePush(l, conn, frame) })
	return l, nil
}

func (c *Client) handlePush(l *link, conn *wire.Conn, frame wire.Frame) {
	isPrimary := c.primary.Load() == l
	switch frame.Type {
	case store.TypeVerdict:
		if c.config.Verdicts != nil {
			verdict.DeliverFrame(conn, frame, c.config.Verdicts)
		}
	case store.TypeRelayState:
		state := &pb.RelayState{}
		l.isRelaying.Store(conn.Parse(frame, state) == nil && state.IsLinked)
		if c.config.Verdicts != nil {
			c.config.Verdicts.HandleGap()
		}
	case store.TypeView:
		if view := (&pb.View{}); conn.Parse(frame, view) == nil && isPrimary {
			c.observeView(view)
		}
	case store.TypeQueueDelays:
		delays, err := flow.DecodeReport(frame.Body)
		if l.queueDelays.Store(&delays); err != nil {
			_ = conn.ReportMalformed(frame, err)
		}
	case store.TypeOffer:
		if c.config.OnOffer != nil {
			c.config.OnOffer()
		}
	case store.TypeGoAway:
		l.isLeaving.Store(true)
		if isPrimary {
			c.requestCheck()
		}
	default:
		_ = conn.ReportMalformed(frame, errors.Join(errors.New("unexpected frame"), frame.GetError()))
	}
}

// MeasureQueues returns the last report of the store process on the primary link, and the delay of that link.
// latency is that of the node's recent requests.
func (c *Client) MeasureQueues(latency time.Duration) (delays flow.Delays) {
	primary := c.primary.Load()
	if report := primary.queueDelays.Load(); report != nil {
		delays = *report
	}
	var needsPing bool
	if delays[flow.Link], needsPing = primary.pings.GetDelay(latency); needsPing {
		go primary.sendPing()
	}
	return delays
}

func (l *link) sendPing() {
	start := time.Now()
	l.Start(wire.Frame{Type: wire.TypePing}, nil, func(_ wire.Frame, err error) {
		if err == nil {
			l.pings.ObservePing(time.Since(start))
		}
	})
	l.Flush()
}

// checkRunning tells a process that waits for the log from one that is paused or cut off.
func (l *link) checkRunning() {
	l.Start(wire.Frame{Type: wire.TypePing}, nil, func(_ wire.Frame, err error) { l.isRunning.Store(err == nil) })
	l.Flush()
}

func (c *Client) requestCheck() { wakeup.Notify(c.checkRequests) }

func (c *Client) maintainPrimary() {
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	for heartbeatCount := 0; ; {
		current := c.primary.Load()
		select {
		case <-c.ctx.Done():
			return
		case <-c.checkRequests:
		case <-current.Context().Done():
		case <-heartbeat.C:
			heartbeatCount++
			if heartbeatCount%rebalanceHeartbeats == 0 && !current.hasRestartedRead() {
				c.returnToPreferred(current)
				current = c.primary.Load()
			}
		}
		if current.isHostRelay && !c.prefersRelay() {
			addresses := c.listAddresses()
			_ = c.moveTo(addresses[rand.N(len(addresses))], current)
			current = c.primary.Load()
		}
		current.isRunning.Store(false)
		start := time.Now()
		primary, view, err := c.findPrimary(c.ctx, current)
		if err != nil {
			return
		}
		// After an election every process passes at about the same time. Staying avoids resends.
		// So does staying on a link whose heartbeat waits behind a large reply. If short stalls ended that reply, it
		// would start again on each next link.
		isBusy := (current.HasLargeInputSince(start) || current.IsReceivingLargeFrame() || current.hasRestartedRead()) &&
			current.Context().Err() == nil && !current.isLeaving.Load()
		if primary != current &&
			(isBusy || (current.GetIdleTime() < time.Since(start) && c.isResponsive(current))) {
			primary.Close()
			primary = current
		}
		c.adoptPrimary(primary, view)
		if primary == current {
			// This bounds the rate of verifications while many requests fail.
			wakeup.Sleep(current.Context(), timing.MinResponseTimeout-time.Since(start))
		} else if current.isLeaving.Load() {
			go current.retire()
		} else {
			// Closing makes every pending request start again on the new link.
			current.Close()
		}
	}
}

// returnToPreferred returns to the relay of the host. Without that, it spreads the clients again after their store
// process has restarted, and follows the penalties of slow processes.
func (c *Client) returnToPreferred(current *link) {
	if c.prefersRelay() {
		err := c.moveTo(c.config.RelayAddress, current)
		if err == nil {
			return
		}
		c.logRelayFailure(err)
	}
	preferred := c.listAddresses()[0]
	if _ = c.moveTo(preferred, current); c.primary.Load() == current {
		c.leaveSheddingStore(current, preferred)
	}
}

// leaveSheddingStore tries up to proberCount stores other than preferred if that of current is avoided and has the highest
// penalty. Such a store may be cut off from its peers, and its penalties then do not show which of them can serve.
// A replica of a dedicated log has no penalty. It is the last resort, so the node tries the other replicas.
func (c *Client) leaveSheddingStore(current *link, preferred string) {
	view := c.GetView()
	candidates, index := view.StoreAddresses, slices.Index(view.StoreAddresses, current.address)
	isShedding := index >= 0 && index < len(view.StorePenalties) && view.StorePenalties[index] >= health.MaxPenalty
	if index < 0 {
		candidates, isShedding = view.LogAddresses, slices.Contains(view.LogAddresses, current.address)
	}
	if !view.IsAvoided || !isShedding {
		return
	}
	others := slices.DeleteFunc(orderAddresses(candidates, nil, rand.Uint64()), func(address string) bool {
		return address == current.address || address == preferred
	})
	for _, address := range others[:min(len(others), proberCount)] {
		if c.moveTo(address, current) == nil {
			return
		}
	}
}

// moveTo replaces the primary link, current, by one to address if that process is ready.
func (c *Client) moveTo(address string, current *link) error {
	if address == current.address {
		return nil
	}
	// The process may be paused, and nothing verifies the current link meanwhile.
	ctx, cancel := context.WithTimeout(c.ctx, 2*timing.MinResponseTimeout)
	defer cancel()
	primary, err := c.dial(ctx, address)
	if err != nil {
		return err
	}
	view, err := c.verifyLink(primary, c.GetLinkTimeout())
	if err == nil && view.IsAvoided {
		err = txn.ErrUnavailable.Withf("%q is not ready", primary.Peer.Name)
	}
	if err != nil {
		primary.Close()
		return err
	}
	c.adoptPrimary(primary, view)
	go current.retire()
	return nil
}

// verifyLink sends one heartbeat and returns its view, or an error if it failed or took longer than timeout.
func (c *Client) verifyLink(l *link, timeout time.Duration) (*pb.View, error) {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	return c.sendHeartbeat(ctx, l)
}

// isResponsive gives a process that is running the time for the backlog of an election.
func (c *Client) isResponsive(l *link) bool {
	timeout := c.GetLinkTimeout()
	if l.isRunning.Load() {
		timeout = max(timeout, timing.ResponseTimeout)
	}
	view, err := c.verifyLink(l, timeout)
	if err == nil && view.IsStorageOnly {
		l.isLeaving.Store(true)
	}
	return err == nil && !view.IsStorageOnly
}

func (c *Client) adoptPrimary(primary *link, view *pb.View) {
	previous := c.primary.Swap(primary)
	c.lastError.Store(nil)
	c.observeView(view)
	if previous != primary {
		c.sendRegistration()
		countRelayUser(primary, 1)
		if previous != nil {
			countRelayUser(previous, -1)
			previous.Send(wire.Frame{Type: store.TypeRegister}, &pb.Candidate{})
			primaryChanges.Inc()
		}
	}
	close(*c.verified.Swap(new(make(chan struct{}))))
}

// search is one run of findPrimary.
type search struct {
	client    *Client
	ctx       context.Context
	finish    context.CancelCauseFunc
	start     time.Time
	addresses []string
	// next counts the dials.
	next atomic.Uint64
	// failures lets the next prober start early.
	failures chan struct{}

	mutex   sync.Mutex
	primary *link
	view    *pb.View
	lastErr error
	// redirects has the relays that a store without nodes has named. Each is tried once before the next of addresses,
	// because the cluster replaces relays that stay down.
	redirects []string
	// addressIndex selects the next of addresses.
	addressIndex int
}

// findPrimary returns the first link that answers a heartbeat. current, which may be nil, is tried
// first and is never closed here. It fails only when ctx ends or, for the first connection, when
// a store refuses the handshake.
func (c *Client) findPrimary(ctx context.Context, current *link) (*link, *pb.View, error) {
	s := &search{
		client: c, start: time.Now(), addresses: c.silentPrimaries.moveFailedToEnd(c.listRelays()),
		failures: make(chan struct{}, 1),
	}
	s.ctx, s.finish = context.WithCancelCause(ctx)
	defer s.finish(nil)
	if current != nil {
		s.addresses = append(slices.DeleteFunc(s.addresses, func(address string) bool {
			return address == current.address
		}), current.address)
		// Its failure would start a second prober, and so double the handshakes of all nodes that have lost a relay.
		if current.Context().Err() != nil || current.isLeaving.Load() {
			current = nil
		}
	}
	var probers sync.WaitGroup
	for range proberCount {
		existing := current
		probers.Go(func() { s.runProber(existing) })
		current = nil
		select {
		case <-s.ctx.Done():
		case <-s.failures:
		case <-time.After(c.GetLinkTimeout()):
			// A node with a lease slot leaves at once, because all commits may wait for it.
			if existing != nil && c.logCount.Load() == 0 {
				existing.checkRunning()
			}
		}
		if s.ctx.Err() != nil {
			break
		}
	}
	probers.Wait()
	if s.primary != nil {
		return s.primary, s.view, nil
	}
	if cause := context.Cause(s.ctx); errors.Is(cause, txn.ErrIncompatible) {
		return nil, nil, cause
	}
	return nil, nil, newSearchError(s.addresses, errors.Join(s.lastErr, ctx.Err()))
}

func newSearchError(addresses []string, cause error) error {
	return txn.ErrUnavailable.Withf("no store process at %v can serve: %w", addresses, cause)
}

func (s *search) runProber(existing *link) {
	if existing != nil && s.probeLink(existing) {
		return
	}
	for delay := time.Millisecond; s.ctx.Err() == nil; delay = timing.DoubleRetryDelay(delay) {
		ctx, cancel := context.WithTimeout(s.ctx, timing.StallTimeout+4*delay)
		l, err := s.client.dial(ctx, s.takeAddress())
		cancel()
		if err != nil {
			s.recordFailure(err)
			wakeup.Sleep(s.ctx, delay)
		} else if !s.probeLink(l) {
			l.Close()
		}
	}
}

// takeAddress returns the address to dial next.
func (s *search) takeAddress() (address string) {
	s.next.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.redirects) > 0 {
		address, s.redirects = s.redirects[0], s.redirects[1:]
	} else {
		address, s.addressIndex = s.addresses[s.addressIndex], (s.addressIndex+1)%len(s.addresses)
	}
	return address
}

// addRedirects ignores view until the previous redirects have been tried, so that each of those gets its turn.
func (s *search) addRedirects(view *pb.View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.redirects) == 0 {
		s.redirects = s.client.silentPrimaries.moveFailedToEnd(
			orderAddresses(view.StoreAddresses, view.StorePenalties, s.client.preference))
	}
}

// probeLink sends heartbeats until one succeeds, and reports whether l became the result.
func (s *search) probeLink(l *link) bool {
	start := time.Now()
	view, err := s.sendHeartbeat(l)
	for ; err != nil; view, err = s.sendHeartbeat(l) {
		s.recordFailure(err)
		if l.Context().Err() != nil || l.isLeaving.Load() || time.Since(start) >= timing.AttemptTimeout ||
			!wakeup.Sleep(s.ctx, timing.MinResponseTimeout) {
			return false
		}
	}
	if view.IsStorageOnly && len(view.StoreAddresses) > 0 {
		s.addRedirects(view)
		s.startNextProber()
		return false
	}
	if view.IsAvoided && l != s.client.primary.Load() {
		// A process that is ready gets the chance to answer first.
		s.startNextProber()
		wakeup.Sleep(s.ctx, timing.ResponseTimeout)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.primary == nil {
		s.primary, s.view = l, view
		s.finish(nil)
	}
	return s.primary == l
}

// sendHeartbeat gives up a new link early only at the start of the search, when a better one is likely. Otherwise a
// node for which every store is late, as in an overload, would replace its connections for as long as that lasts.
func (s *search) sendHeartbeat(l *link) (*pb.View, error) {
	timeout := timing.CallTimeout
	if l != s.client.primary.Load() && time.Since(s.start) < timing.AttemptTimeout {
		timeout = timing.AttemptTimeout
	}
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	return s.client.sendHeartbeat(ctx, l)
}

func (s *search) recordFailure(err error) {
	if s.ctx.Err() != nil {
		return
	}
	if errors.Is(err, txn.ErrIncompatible) && s.client.primary.Load() == nil {
		s.finish(err)
	}
	s.mutex.Lock()
	s.lastErr = err
	s.mutex.Unlock()
	if s.next.Load() > uint64(len(s.addresses)) {
		s.client.lastError.Store(&err)
		unreachableLog.Do(func() { slog.Warn("no store process can serve", "addresses", s.addresses, "error", err) })
	}
	s.startNextProber()
}

func (s *search) startNextProber() { wakeup.Notify(s.failures) }
