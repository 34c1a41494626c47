package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// MaxResponseBytes covers the values and the keys of the largest read.
	MaxResponseBytes = txn.MaxReadBytes + txn.MaxOperations*(txn.MaxKeyBytes+32)
	// One goroutine on each side handles all frames of an HTTP/2 connection, which limits it to about
	// 9,000 calls per second. Calls therefore spread over several connections; see journal/network-api.md.
	maxConnections = 8
	busyCallCount  = 4
	// A connection that is silent for pingInterval and then for pingTimeout after a ping is replaced.
	pingInterval = 10 * time.Second
	pingTimeout  = 5 * time.Second
)

var grpcOptions = connect.WithClientOptions(
	connect.WithGRPC(), connect.WithCodec(convert.ProtoCodec{}), connect.WithReadMaxBytes(MaxResponseBytes),
	connect.WithAcceptCompression("gzip", nil, nil),
)

var errUnknownMethod = errors.New("method is not served")

// grpcLink is a Link of unary gRPC calls.
type grpcLink struct {
	address, token string
	connections    [maxConnections]grpcConnection
	// cancel closes every connection.
	cancel context.CancelFunc
}

// grpcConnection is one HTTP/2 connection, which is opened by its first call.
type grpcConnection struct {
	client    *progressClient
	methods   [frontend.MethodCount]atomic.Pointer[connect.Client[encodedMessage, encodedMessage]]
	callCount atomic.Int32
}

// encodedMessage is a message of any type for convert.ProtoCodec.
type encodedMessage []byte

func (m *encodedMessage) MarshalVT() ([]byte, error) { return *m, nil }

func (m *encodedMessage) UnmarshalVTUnsafe(data []byte) error {
	*m = data
	return nil
}

// NewGRPCLink is a Config.NewLink that uses only gRPC.
func NewGRPCLink(address string, config Config) Link {
	ctx, cancel := context.WithCancel(context.Background())
	l := &grpcLink{address: address, token: config.Token, cancel: cancel}
	for index := range l.connections {
		l.connections[index].client = newProgressClient(newTransport(ctx, address, config))
	}
	return l
}

// newTransport returns a transport with one HTTP/2 connection to address, which closes when ctx ends.
func newTransport(ctx context.Context, address string, config Config) *http.Transport {
	// The dial function adds TLS itself, so the transport sees plain HTTP/2 in both modes.
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	dialContext := func(context.Context, string, string) (net.Conn, error) {
		conn, err := config.dial(ctx, address, []string{"h2"})
		if err != nil {
			return nil, err
		}
		return &ownedConn{Conn: conn, stop: context.AfterFunc(ctx, func() { _ = conn.Close() })}, nil
	}
	return &http.Transport{
		Protocols: &protocols, DialContext: dialContext, DisableCompression: true, MaxConnsPerHost: 1,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
	}
}

func (l *grpcLink) Close() { l.cancel() }

func (l *grpcLink) Call(
	ctx context.Context, deadline frontend.Deadline, method frontend.Method, request, response convert.Message,
) error {
	ctx = withProgress(ctx, deadline.GetActivity().RecordPartialInput)
	return deadline.Run(ctx, func(ctx context.Context) error { return l.call(ctx, method, request, response) })
}

func (l *grpcLink) call(ctx context.Context, method frontend.Method, request, response convert.Message) error {
	connection := l.selectConnection()
	connection.callCount.Add(1)
	defer connection.callCount.Add(-1)
	stub := connection.methods[method].Load()
	if stub == nil {
		stub = connect.NewClient[encodedMessage, encodedMessage](
			connection.client,
			"http://"+l.address+method.GetPath(),
			grpcOptions,
		)
		connection.methods[method].Store(stub)
	}
	data, err := request.MarshalVT()
	if err != nil {
		return err
	}
	envelope := connect.NewRequest((*encodedMessage)(&data))
	if l.token != "" {
		envelope.Header().Set("Authorization", "Bearer "+l.token)
	}
	answer, err := stub.CallUnary(ctx, envelope)
	if err != nil {
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return txn.ErrUnavailable.Withf("%w: %w", errUnknownMethod, errors.Unwrap(err))
		}
		return convert.DecodeError(err)
	}
	return response.UnmarshalVTUnsafe(*answer.Msg)
}

// selectConnection returns the first connection that is not busy, or else the least busy one. A
// client with few concurrent calls therefore opens only one.
func (l *grpcLink) selectConnection() *grpcConnection {
	selected := &l.connections[0]
	for index := 1; index < maxConnections && selected.callCount.Load() >= busyCallCount; index++ {
		if other := &l.connections[index]; other.callCount.Load() < selected.callCount.Load() {
			selected = other
		}
	}
	return selected
}

// ownedConn is a connection that is closed with its link.
type ownedConn struct {
	net.Conn
	stop func() bool
}

func (c *ownedConn) Close() error {
	c.stop()
	return c.Conn.Close()
}
