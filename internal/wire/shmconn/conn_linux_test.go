package shmconn

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func connectPair(t *testing.T) (client, server *Conn) {
	name := rand.Text()
	listener, err := Listen(name)
	require.NoError(t, err)
	defer listener.Close()
	var accepting errgroup.Group
	accepting.Go(func() error {
		conn, err := listener.Accept()
		server, _ = conn.(*Conn)
		return err
	})
	client, err = Dial(t.Context(), name)
	require.NoError(t, err)
	require.NoError(t, accepting.Wait())
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestEchoKeepsEveryByteForAnySizes(t *testing.T) {
	client, server := connectPair(t)
	expected := make([]byte, 100*ringBytes)
	_, _ = rand.Read(expected)
	var tasks errgroup.Group
	tasks.Go(func() error {
		for rest := expected; len(rest) > 0; {
			count, err := client.Write(rest[:min(len(rest), 1+mathrand.N(1<<mathrand.N(20)))])
			if rest = rest[count:]; err != nil {
				return err
			}
		}
		return nil
	})
	tasks.Go(func() error {
		defer server.Close()
		_, err := io.CopyN(server, server, int64(len(expected)))
		return err
	})
	actual, err := io.ReadAll(client)
	require.NoError(t, err)
	require.NoError(t, tasks.Wait())
	require.True(t, bytes.Equal(expected, actual))
}

func TestNoWakeupIsLost(t *testing.T) {
	client, server := connectPair(t)
	go func() { _, _ = io.Copy(server, server) }()
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	for range 5000 {
		require.Equal(t, 1, client.WriteNonblocking([]byte{1}))
		_, err := io.ReadFull(client, make([]byte, 1))
		require.NoError(t, err)
	}
}

func TestCloseOfEitherSideEndsWaitingCalls(t *testing.T) {
	for closedIndex := range 2 {
		client, server := connectPair(t)
		require.Equal(t, ringBytes, client.WriteNonblocking(make([]byte, ringBytes+1)))
		errs := make(chan error)
		for _, call := range []func([]byte) (int, error){client.Read, client.Write} {
			go func() {
				_, err := call([]byte{1})
				errs <- err
			}()
		}
		require.NoError(t, []*Conn{client, server}[closedIndex].Close())
		require.Error(t, <-errs)
		require.Error(t, <-errs)
	}
}

func TestReadEndsAtDeadline(t *testing.T) {
	client, _ := connectPair(t)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestIndexOutsideTheRingIsAnError(t *testing.T) {
	client, server := connectPair(t)
	client.output.header.writtenBytes.Store(ringBytes + 1)
	_, err := server.Read(make([]byte, 1))
	require.ErrorIs(t, err, errInvalidIndex)
	client.input.header.readBytes.Store(1)
	_, err = server.Write([]byte{1})
	require.ErrorIs(t, err, errInvalidIndex)
}

func TestDialFailsWithoutAnswerOrMemory(t *testing.T) {
	name := rand.Text()
	_, err := Dial(t.Context(), name)
	require.Error(t, err)
	listener, err := net.Listen("unix", namePrefix+name)
	require.NoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err = Dial(ctx, name)
	require.Error(t, err)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write([]byte{0})
			_ = conn.Close()
		}
	}()
	_, err = Dial(t.Context(), name)
	require.ErrorContains(t, err, "sent 0 descriptors")
}

// The network poller is edge-triggered, so nothing would wake a Read that waits after the peer's close.
func TestReadDoesNotWaitIfWakeupPrecedesClose(t *testing.T) {
	client, server := connectPair(t)
	require.False(t, server.PollInput(true))
	require.Equal(t, 1, client.WriteNonblocking([]byte{1}))
	require.NoError(t, client.Close())
	_, err := io.ReadFull(server, make([]byte, 1))
	require.NoError(t, err)
	server.readData = make([]byte, 1)
	require.True(t, server.attemptRead(0))
	require.ErrorIs(t, server.readErr, io.EOF)
}
