package wire

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http/httptest"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/tlsgate"
)

func newTLSConfigs(t *testing.T) (server, client *tls.Config) {
	certificateSource := httptest.NewTLSServer(nil)
	t.Cleanup(certificateSource.Close)
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	return certificateSource.TLS, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}
}

func TestFailedHandshakesReleaseTheirSlots(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs(t)
	for name, input := range map[string][]byte{
		"frame without TLS": AppendFrame(nil, sampleFrame, nil),
		"HTTP request":      []byte("GET / HTTP/1.1\r\n\r\n"),
		"fatal alert":       {21, 3, 1, 0, 2, 2, 40},
		"close_notify":      {21, 3, 1, 0, 2, 1, 0},
		"empty ClientHello": {22, 3, 1, 0, 4, 1, 0, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address := startEndpoint(t, &Endpoint{ServerTLS: serverTLS}, echoFrames)
			// The gate has max(1, GOMAXPROCS/2) slots.
			for range max(1, runtime.GOMAXPROCS(0)/2) {
				raw, err := net.Dial("tcp", address)
				require.NoError(t, err)
				_, err = raw.Write(input)
				require.NoError(t, err)
				// The server closes or resets the connection.
				_, _ = io.Copy(io.Discard, raw)
				require.NoError(t, raw.Close())
			}
			conn, err := (&Endpoint{ClientTLS: clientTLS}).Dial(t.Context(), address, "test")
			require.NoError(t, err)
			conn.Close()
		})
	}
}

func TestAdoptPutsTheSocketBelowGatedTLS(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	client, server := tls.Client(dialed, clientTLS), tls.Server(new(tlsgate.Gate).WrapConn(NewRawConn(accepted)), serverTLS)
	clientErr := make(chan error, 1)
	go func() { clientErr <- client.Handshake() }()
	require.NoError(t, server.Handshake())
	require.NoError(t, <-clientErr)

	conn := Adopt(server, "test", "client")
	require.IsType(t, &net.TCPConn{}, conn.socket.Conn)
	go echoFrames(conn)
	caller := NewCaller(Adopt(client, "test", "server"), nil)
	require.NoError(t, caller.Call(t.Context(), FirstServiceType, nil, nil))
	conn.Close()
	<-caller.Context().Done()
}
