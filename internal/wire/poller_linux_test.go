package wire

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/pb"
)

// startPolledEcho serves an echo from a Poller, which takes each connection over after one frame.
// It sends each accepted connection to accepted.
func startPolledEcho(t *testing.T, server *Endpoint, accepted chan<- *Conn) string {
	poller, err := NewPoller(func() {})
	require.NoError(t, err)
	go poller.Run(t.Context())
	address := startEndpoint(t, server, func(conn *Conn) {
		echo := func(frame Frame) {
			frame.Type = TypeReply
			conn.Send(frame, nil)
		}
		if frame, err := conn.Receive(); err == nil {
			echo(frame)
			if err := poller.Receive(conn, echo); err != nil {
				t.Errorf("Poller.Receive: %v", err)
			}
			accepted <- conn
		}
	})
	serveShared(t, server, address)
	return address
}

func callEcho(t *testing.T, caller *Caller, size int) error {
	expected, actual := &pb.Row{Value: bytes.Repeat([]byte{byte(size % 251)}, size)}, &pb.Row{}
	err := caller.Call(t.Context(), FirstServiceType, expected, actual)
	if err == nil && !expected.EqualVT(actual) {
		t.Errorf("echo of %d bytes differs", size)
	}
	return err
}

func TestPollerKeepsFramesIntact(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	for name, endpoint := range map[string]*Endpoint{
		"plain": {},
		"tls":   {ServerTLS: certificateSource.TLS, ClientTLS: &tls.Config{RootCAs: roots}},
	} {
		t.Run(name, func(t *testing.T) {
			const connectionCount = 8
			closed := make(chan *Conn, connectionCount)
			address := startPolledEcho(t, endpoint, closed)
			var calls errgroup.Group
			var callers []*Caller
			for index := range connectionCount {
				dial := endpoint.Dial
				if index%2 == 1 {
					dial = endpoint.DialRelay
				}
				conn, err := dial(t.Context(), address, "test")
				require.NoError(t, err)
				require.Equal(t, index%2 == 1, conn.socket.raw.shared != nil)
				caller := NewCaller(conn, nil)
				callers = append(callers, caller)
				require.NoError(t, callEcho(t, caller, 1))
				for size := 1; size <= 1<<20; size *= 4 {
					calls.Go(func() error { return callEcho(t, caller, size) })
				}
				// Enough small frames to make the Poller busy.
				for size := range 500 {
					calls.Go(func() error { return callEcho(t, caller, size) })
				}
			}
			require.NoError(t, calls.Wait())
			for _, caller := range callers {
				require.NoError(t, caller.Call(t.Context(), TypePing, nil, nil))
				caller.Close()
				require.Error(t, (<-closed).Context().Err())
			}
		})
	}
}

func TestPollerIsNotDelayedByPeerThatStops(t *testing.T) {
	t.Run("tcp", func(t *testing.T) { testPeerThatStops(t, new(Endpoint).Dial) })
	t.Run("shared", func(t *testing.T) { testPeerThatStops(t, new(Endpoint).DialRelay) })
}

func testPeerThatStops(t *testing.T, dial func(ctx context.Context, address, service string) (*Conn, error)) {
	closed := make(chan *Conn, 2)
	address := startPolledEcho(t, &Endpoint{}, closed)
	stopped, err := dial(t.Context(), address, "test")
	require.NoError(t, err)
	defer stopped.Close()
	// This peer reads no reply, and then stops within a frame.
	stopped.Send(Frame{Type: FirstServiceType}, nil)
	for range 32 {
		stopped.Send(Frame{Type: FirstServiceType, Body: make([]byte, 1<<20)}, nil)
	}
	_, err = stopped.stream.Write(AppendFrame(nil, sampleFrame, nil)[:headerBytes+1])
	require.NoError(t, err)
	require.NoError(t, stopped.socket.waitForBacklog(t.Context(), 0))

	conn, err := dial(t.Context(), address, "test")
	require.NoError(t, err)
	caller := NewCaller(conn, nil)
	defer caller.Close()
	for size := range 100 {
		require.NoError(t, callEcho(t, caller, size))
	}
}
