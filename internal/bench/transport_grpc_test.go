package bench

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/client"
)

// With the default backoff of grpc-go, the fourth attempt would come after 5 s.
func TestStockLinkSoonDialsARestartingNodeAgain(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	link := newStockLink(listener.Addr().String(), client.Config{}).(*stockLink)
	defer link.Close()
	link.channel.Connect()
	require.NoError(t, listener.SetDeadline(time.Now().Add(3*time.Second)))
	for range 4 {
		conn, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
}
