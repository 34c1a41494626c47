package wire

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/buildinfo"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/tlsgate"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	maxHelloBytes = 4 << 10
	// maxConnections limits the accepted connections of one listener, and maxHandshakes those
	// among them that have not completed the handshake.
	maxConnections = 8192
	maxHandshakes  = 2048
)

const (
	// versionMismatchText is in the refusal of every release, which has no reason of its own.
	versionMismatchText = "speaks protocol versions"
	upgradeAdvice       = "; upgrade one release at a time, and run 'seqkv upgrade finalize' after each"
)

var refusalLog = rate.Sometimes{Interval: time.Second}

// Endpoint is the identity of one process on internal links. Set the exported fields before use.
type Endpoint struct {
	// Name is the process name sent in handshakes.
	Name string
	// Address is the advertised address of a store process, and is sent in handshakes.
	Address string
	// ClientTLS and ServerTLS, if set, secure dialed and accepted connections.
	ClientTLS, ServerTLS *tls.Config
	// RelayTLS replaces ClientTLS in DialRelay.
	RelayTLS *tls.Config
	// IsRelay says that the process is a relay outside a store, which has the rights of a node.
	IsRelay bool
	// LaneActivity is shared by the windows of the process.
	LaneActivity lane.Activity
	// CheckHello, if set, gets the handshake of each accepted connection. An error refuses the connection.
	CheckHello func(*pb.Hello) error
	// Confirmed is sent in handshakes.
	Confirmed Confirmed

	clusterID      atomic.Pointer[string]
	storeNames     atomic.Pointer[map[string]string]
	clusterVersion atomic.Uint32
	handlers       sync.Map // Service name to func(*Conn).
	nodeServices   sync.Map // The services of HandleNodes.
	conns          connIndex
}

// SetClusterID makes handshakes refuse peers of other clusters. A peer that does not know its
// cluster ID yet is accepted.
func (e *Endpoint) SetClusterID(id string) { e.clusterID.Store(&id) }

// GetClusterID returns the value given to SetClusterID, or "".
func (e *Endpoint) GetClusterID() string {
	if id := e.clusterID.Load(); id != nil {
		return *id
	}
	return ""
}

// SetClusterVersion makes handshakes refuse peers whose highest version is below version, and closes their connections.
func (e *Endpoint) SetClusterVersion(version uint32) {
	e.clusterVersion.Store(version)
	for _, conn := range e.conns.listConns("") {
		if uint32(conn.Version) < version {
			conn.Close()
		}
	}
}

// GetClusterVersion returns the value given to SetClusterVersion, or 0.
func (e *Endpoint) GetClusterVersion() uint32 { return e.clusterVersion.Load() }

// Handle registers the handler of a service. It runs in its own goroutine for each accepted
// connection, which is closed when the handler returns. A peer with a node certificate is refused.
func (e *Endpoint) Handle(service string, handler func(*Conn)) { e.handlers.Store(service, handler) }

func (e *Endpoint) newHello(service string) *pb.Hello {
	return &pb.Hello{
		ClusterId: e.GetClusterID(), MinVersion: max(MinVersion, e.clusterVersion.Load()), MaxVersion: MaxVersion,
		Service: service, Name: e.Name, Build: buildinfo.GetVersion(), Address: e.Address,
		ConfirmedRecord: e.Confirmed.record.Load(), ConfirmedVersion: e.Confirmed.version.Load(),
	}
}

func newClusterMismatchError(local, peer *pb.Hello) error {
	return txn.ErrIncompatible.Withf("%q %s %q, but %q %s %q",
		peer.Name, clusterMismatchText, peer.ClusterId, local.Name, clusterMismatchText, local.ClusterId)
}

// negotiateVersion returns the highest protocol version common to both handshakes.
func negotiateVersion(local, peer *pb.Hello) (uint8, error) {
	if local.ClusterId != "" && peer.ClusterId != "" && local.ClusterId != peer.ClusterId {
		return 0, newClusterMismatchError(local, peer)
	}
	version := min(local.MaxVersion, peer.MaxVersion)
	if version < max(local.MinVersion, peer.MinVersion) {
		return 0, txn.ErrIncompatible.Withf("%q %s %d to %d, but %q speaks %d to %d%s", peer.Name, versionMismatchText,
			peer.MinVersion, peer.MaxVersion, local.Name, local.MinVersion, local.MaxVersion, upgradeAdvice)
	}
	return uint8(version), nil
}

func newConn(socket *socket, stream net.Conn) *Conn {
	ctx, cancel := context.WithCancelCause(context.Background())
	_ = socket.SetDeadline(time.Now().Add(timing.RequestTimeout))
	return &Conn{
		socket: socket, stream: stream,
		reader: frameReader{Reader: bufio.NewReaderSize(stream, minReadBufferBytes), source: stream},
		ctx:    ctx, cancel: cancel,
		large: largeLane{
			turn: make(chan struct{}, 1), activity: new(lane.Activity), reservations: make(map[uint64]*reservation),
		},
	}
}

func (c *Conn) receiveHello(local *pb.Hello) error {
	frame, err := c.reader.readFrame(maxHelloBytes)
	if err != nil {
		return err
	}
	if err := frame.GetError(); err != nil {
		if text := err.Error(); strings.Contains(text, versionMismatchText) && !strings.HasSuffix(text, upgradeAdvice) {
			return txn.ErrIncompatible.Withf("%s%s", text, upgradeAdvice)
		}
		return err
	}
	c.Peer = &pb.Hello{}
	if frame.Type != TypeHello || c.Peer.UnmarshalVT(frame.Body) != nil {
		return txn.ErrIncompatible.Withf("first frame has type %d and is not a handshake", frame.Type)
	}
	if c.Version, err = negotiateVersion(local, c.Peer); err != nil {
		return err
	}
	return c.socket.SetDeadline(time.Time{})
}

// Dial connects to service at address. ctx limits the handshake, not the connection.
func (e *Endpoint) Dial(ctx context.Context, address, service string) (*Conn, error) {
	return e.dialService(ctx, nil, address, service, e.ClientTLS)
}

// DialRelay is Dial for the relay of a host, which may have a node certificate. It prefers shared memory to TCP.
func (e *Endpoint) DialRelay(ctx context.Context, address, service string) (*Conn, error) {
	return e.dialService(ctx, dialShared(ctx, address), address, service, cmp.Or(e.RelayTLS, e.ClientTLS))
}

// dialService makes the handshake on raw, or on a new TCP connection if that is nil.
func (e *Endpoint) dialService(
	ctx context.Context, raw net.Conn, address, service string, clientTLS *tls.Config,
) (_ *Conn, err error) {
	if raw == nil {
		if raw, err = (&net.Dialer{Timeout: timing.RequestTimeout}).DialContext(ctx, "tcp", address); err != nil {
			return nil, err
		}
	}
	socket := newSocket(raw)
	var stream net.Conn = socket
	if clientTLS != nil {
		config := clientTLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address)
		}
		stream = tls.Client(socket, config)
	}
	conn := newConn(socket, stream)
	conn.dialedAddress, conn.service, conn.large.activity = address, service, &e.LaneActivity
	stop := context.AfterFunc(ctx, conn.Close)
	local := e.newHello(service)
	conn.Send(Frame{Type: TypeHello}, local)
	if err = context.Cause(conn.ctx); err == nil {
		err = conn.receiveHello(local)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	// In this order, either this call or a concurrent SetStoreNames checks conn against the new names.
	e.conns.add(conn)
	if err := e.verifyPeer(conn); err != nil {
		return nil, err
	}
	return conn, nil
}

// Serve accepts connections until ctx ends. It then closes listener and every accepted
// connection, and waits for the handlers.
func (e *Endpoint) Serve(ctx context.Context, listener net.Listener) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var connectionCount, handshakeCount atomic.Int32
	var gate tlsgate.Gate
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			refusalLog.Do(func() { slog.Warn("cannot accept connection", "error", err) })
			time.Sleep(timing.MaxRetryDelay)
			continue
		}
		if connectionCount.Load() >= maxConnections || handshakeCount.Load() >= maxHandshakes {
			refusalLog.Do(func() {
				slog.Warn("refused connection", "connection_limit", maxConnections, "handshake_limit", maxHandshakes)
			})
			_ = raw.Close()
			continue
		}
		connectionCount.Add(1)
		handshakeCount.Add(1)
		handlers.Go(func() {
			defer connectionCount.Add(-1)
			socket := newSocket(raw)
			var stream net.Conn = socket
			if e.ServerTLS != nil {
				gated := gate.WrapConn(socket)
				// Conn.Close closes only socket, and a handshake that fails without an alert still has its slot.
				defer gated.Close()
				stream = tls.Server(gated, e.ServerTLS)
			}
			conn := newConn(socket, stream)
			defer conn.Close()
			defer context.AfterFunc(ctx, conn.Close)()
			handler, err := e.acceptHello(conn)
			handshakeCount.Add(-1)
			if err != nil {
				conn.Reply(Frame{}, nil, err)
				// A client that has found another store process closes its unfinished handshakes.
				if !errors.Is(err, txn.ErrUnavailable) && !errors.Is(err, io.EOF) &&
					!errors.Is(err, syscall.ECONNRESET) {
					refusalLog.Do(func() {
						slog.Warn("refused handshake", "address", raw.RemoteAddr().String(), "error", err)
					})
				}
				return
			}
			e.conns.add(conn)
			handler(conn)
		})
	}
}

func (e *Endpoint) acceptHello(conn *Conn) (func(*Conn), error) {
	local := e.newHello("")
	if err := conn.receiveHello(local); err != nil {
		return nil, err
	}
	conn.service, conn.large.activity = conn.Peer.Service, &e.LaneActivity
	if err := e.authorizeService(conn); err != nil {
		return nil, err
	}
	if e.CheckHello != nil {
		if err := e.CheckHello(conn.Peer); err != nil {
			return nil, err
		}
	}
	handler, ok := e.handlers.Load(conn.service)
	if !ok {
		return nil, txn.ErrUnavailable.Withf("%q does not serve %.64q", e.Name, conn.service)
	}
	conn.Send(Frame{Type: TypeHello}, local)
	return handler.(func(*Conn)), nil
}
