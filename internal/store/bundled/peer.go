package bundled

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	redialDelay = 40 * time.Millisecond
	// refusalRedialDelay applies after a refused handshake, which needs an operator.
	refusalRedialDelay = 2 * time.Second
	dialTimeout        = time.Second
	// livenessTimeout is the age of its last report at which a peer is avoided, and linkTimeout
	// the age at which its connections are closed.
	livenessTimeout = 500 * time.Millisecond
	linkTimeout     = 2 * time.Second
)

// linkKind selects one of the connections to a peer. They are separate so that batches, lease
// updates and barriers never wait behind entries or rows.
type linkKind int

const (
	linkControl linkKind = iota
	linkEnqueue
	linkRead
	linkCount
)

type receivedReport struct {
	*clusterpb.Report
	time time.Time
}

// peer is the connections to one other store process.
type peer struct {
	address string
	stop    context.CancelFunc
	// links is nil while the peer is disconnected.
	links atomic.Pointer[[linkCount]*wire.Caller]
	// report stays set after the peer disconnects.
	report atomic.Pointer[receivedReport]
	// roundTrip is the round-trip time, in nanoseconds, as measured by the last handshakes.
	roundTrip atomic.Int64
	// readLatency is the moving average of the time that the peer takes for a read, in nanoseconds.
	readLatency atomic.Int64
	forwards    forwardQueue
	// suspectUntil is the end of the time in which requests avoid the peer because it left one unanswered.
	suspectUntil atomic.Pointer[time.Time]
}

// getLink returns nil if p is nil or disconnected.
func (p *peer) getLink(kind linkKind) *wire.Caller {
	if p == nil {
		return nil
	}
	if links := p.links.Load(); links != nil {
		return links[kind]
	}
	return nil
}

func (p *peer) getName() string {
	if report := p.report.Load(); report != nil {
		return report.Name
	}
	return ""
}

func (p *peer) isLive() bool {
	report := p.report.Load()
	return report != nil && p.links.Load() != nil && time.Since(report.time) < livenessTimeout
}

// markSuspect makes requests avoid p for as long as a silent peer takes to be no longer live.
func (p *peer) markSuspect() {
	p.suspectUntil.Store(new(time.Now().Add(livenessTimeout + tickInterval)))
}

// isSuspect accepts nil, which is this process.
func (p *peer) isSuspect(now time.Time) bool {
	if p == nil {
		return false
	}
	until := p.suspectUntil.Load()
	return until != nil && now.Before(*until)
}

func (b *Backend) startPeer(address string) *peer {
	ctx, stop := context.WithCancel(b.ctx)
	p := &peer{address: address, stop: stop}
	b.tasks.Go(func() {
		for delay := time.Duration(0); wakeup.Sleep(ctx, delay); {
			delay = redialDelay
			if err := b.connectPeer(ctx, p); errors.Is(err, txn.ErrIncompatible) {
				slog.Warn("store peer is incompatible", "address", address, "error", err)
				delay = refusalRedialDelay
			}
		}
	})
	return p
}

// connectPeer returns when a link fails or the peer is silent.
func (b *Backend) connectPeer(ctx context.Context, p *peer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var links [linkCount]*wire.Caller
	dialDuration := dialTimeout
	for kind := range links {
		start := time.Now()
		conn, err := b.dial(ctx, p.address, dialTimeout)
		if err != nil {
			return err
		}
		dialDuration = min(dialDuration, time.Since(start))
		defer conn.Close()
		context.AfterFunc(conn.Context(), cancel)
		links[kind] = wire.NewCaller(conn, func(frame wire.Frame) { b.receiveReport(p, conn, frame) })
	}
	p.roundTrip.Store(int64(dialDuration / 2))
	p.links.Store(&links)
	defer wakeup.Notify(b.monitorSignal)
	defer p.links.Store(nil)
	links[linkControl].Send(wire.Frame{Type: typeSubscribe}, nil)
	// Two checks in a row, because after a pause of this process the reports are still unread.
	for silentCount := 0; silentCount < 2 && wakeup.Sleep(ctx, linkTimeout/4); silentCount++ {
		if links[linkControl].GetSilence() < linkTimeout*3/4 {
			silentCount = -1
		}
	}
	return nil
}

func (b *Backend) dial(ctx context.Context, address string, timeout time.Duration) (*wire.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return b.config.Endpoint.Dial(ctx, address, serviceName)
}

func (b *Backend) receiveReport(p *peer, conn *wire.Conn, frame wire.Frame) {
	report := &clusterpb.Report{}
	if frame.Type != typeReport || conn.Parse(frame, report) != nil {
		conn.Close()
		return
	}
	// The handshake cannot compare cluster IDs that were not known at the time.
	if report.Topology != nil && !b.offerTopology(report.Topology) {
		conn.Close()
		return
	}
	b.clock.observe(report.Time)
	b.views.offerState(report.State)
	wasLive, previous := p.isLive(), p.report.Load()
	p.report.Store(&receivedReport{Report: report, time: time.Now()})
	if !wasLive || affectsRouting(previous.Report, report) {
		wakeup.Notify(b.monitorSignal)
	}
}

// affectsRouting reports whether next differs from previous in a way that cannot wait for a tick.
func affectsRouting(previous, next *clusterpb.Report) bool {
	if previous.IsStopping != next.IsStopping || len(previous.Replicas) != len(next.Replicas) {
		return true
	}
	for index, replica := range next.Replicas {
		if old := previous.Replicas[index]; old.Term != replica.Term || old.Role != replica.Role {
			return true
		}
	}
	return false
}

// peerStream is a dedicated connection on which a peer answers one request with many frames.
type peerStream struct {
	conn *wire.Conn
	stop func() bool
}

// openStream connects to address within timeout and sends request. The stream closes when ctx ends.
func (b *Backend) openStream(ctx context.Context, address string, timeout time.Duration, frameType wire.Type, request wire.Message) (*peerStream, error) {
	conn, err := b.dial(ctx, address, timeout)
	if err != nil {
		return nil, err
	}
	conn.Send(wire.Frame{Type: frameType}, request)
	return &peerStream{conn: conn, stop: context.AfterFunc(ctx, conn.Close)}, nil
}

func (s *peerStream) receive(message wire.Unmarshaler, timeout time.Duration) error {
	s.conn.SetReadDeadline(time.Now().Add(timeout))
	frame, err := s.conn.Receive()
	if err != nil {
		return txn.ErrUnavailable.Withf("stream from %q failed: %v", s.conn.Peer.Name, err)
	}
	if err := frame.GetError(); err != nil {
		return err
	}
	return s.conn.Parse(frame, message)
}

func (s *peerStream) close() {
	s.stop()
	s.conn.Close()
}
