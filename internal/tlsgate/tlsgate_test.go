package tlsgate

import (
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startHello sends one byte to a new connection of gate. The channel gets the error of the server's read.
func startHello(t *testing.T, gate *Gate) (net.Conn, chan error) {
	client, server := net.Pipe()
	conn, result := gate.WrapConn(server), make(chan error, 1)
	t.Cleanup(func() { _ = client.Close() })
	go func() {
		_, err := conn.Read(make([]byte, 1))
		result <- err
	}()
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	synctest.Wait()
	return conn, result
}

func TestGateAdmitsTheNewestHandshakeFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		var gate Gate
		running, result := startHello(t, &gate)
		require.NoError(t, <-result)
		_, oldest := startHello(t, &gate)
		newer, newerResult := startHello(t, &gate)
		closed, closedResult := startHello(t, &gate)
		require.Zero(t, len(oldest)+len(newerResult)+len(closedResult))

		require.NoError(t, closed.Close())
		// A handshake that waits for its client holds no slot.
		go func() { _, _ = running.Read(make([]byte, 1)) }()
		require.ErrorIs(t, <-closedResult, net.ErrClosed)
		require.NoError(t, <-newerResult)

		startTime := time.Now()
		require.ErrorIs(t, <-oldest, errTooManyHandshakes)
		require.Equal(t, maxWait, time.Since(startTime))
		go func() { _, _ = newer.Write([]byte{1}) }()
		synctest.Wait()
		require.Zero(t, gate.runningCount)
		require.Zero(t, gate.waiters.Len())
	})
}
