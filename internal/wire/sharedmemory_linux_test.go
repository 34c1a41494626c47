package wire

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// serveShared adds shared memory to the listener of server at address.
func serveShared(t *testing.T, server *Endpoint, address string) {
	tcpAddress, err := net.ResolveTCPAddr("tcp", address)
	require.NoError(t, err)
	listener, err := ListenShared(tcpAddress)
	require.NoError(t, err)
	go server.Serve(t.Context(), listener)
}

func TestOnlyDialRelayUsesSharedMemoryOfItsAddress(t *testing.T) {
	for sharedHost, isExpected := range map[string]bool{"127.0.0.1": true, "0.0.0.0": true, "::": true, "127.0.0.2": false} {
		server := &Endpoint{}
		address := startEndpoint(t, server, echoFrames)
		_, port, _ := net.SplitHostPort(address)
		serveShared(t, server, net.JoinHostPort(sharedHost, port))
		for _, dialed := range []string{address, "localhost:" + port} {
			conn, err := new(Endpoint).DialRelay(t.Context(), dialed, "test")
			require.NoError(t, err)
			require.Equal(t, isExpected, conn.socket.raw.shared != nil, "listener %s, dialed %s", sharedHost, dialed)
			conn.Close()
		}
		conn, err := new(Endpoint).Dial(t.Context(), address, "test")
		require.NoError(t, err)
		require.Nil(t, conn.socket.raw.shared)
		conn.Close()
	}
}
