package seqkv

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

// startSilentStore returns the address of a store that passes its heartbeats and answers no read. It sends the key of
// each read to keys.
func startSilentStore(t *testing.T, keys chan<- string) string {
	endpoint := &wire.Endpoint{Name: "store"}
	endpoint.SetClusterID("cluster")
	endpoint.Handle(store.Service, func(conn *wire.Conn) {
		for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
			request := &pb.ReadRequest{}
			if frame.Type == store.TypeRead && conn.Parse(frame, request) == nil && len(request.Keys) > 0 {
				keys <- string(request.Keys[0])
			} else if frame.RequestID != 0 {
				conn.Reply(frame, &pb.View{State: &pb.State{ClusterVersion: wire.MinVersion}}, nil)
			}
		}
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var server sync.WaitGroup
	server.Go(func() { endpoint.Serve(t.Context(), listener) })
	t.Cleanup(server.Wait)
	return listener.Addr().String()
}

func TestTransactionWaitsForAdmissionBeforeItsFunctionRuns(t *testing.T) {
	const minRequestCount = 16
	keys := make(chan string, 1000)
	db, err := Open(t.Context(), Config{StoreAddresses: []string{startSilentStore(t, keys)}, ExcludeFromLease: true})
	require.NoError(t, err)
	defer db.Close()
	read := func(ctx context.Context, key string) {
		_, _ = db.Read(ctx, ReadRequest{Keys: [][]byte{[]byte(key)}})
	}
	// A timeout narrows the window to minRequestCount.
	ctx, cancel := context.WithTimeout(t.Context(), 1600*time.Millisecond)
	defer cancel()
	read(ctx, "timeout")
	ctx, cancel = context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for index := range minRequestCount {
		key := string(rune('a' + index))
		readers.Go(func() { read(ctx, key) })
		for <-keys != key {
			continue
		}
	}

	runCount := 0
	runTransaction := func(ctx context.Context) error {
		_, err := db.RunTransaction(ctx, func(*Txn) error { runCount++; return nil })
		return err
	}
	expired, cancelExpired := context.WithTimeout(t.Context(), 0)
	defer cancelExpired()
	require.ErrorIs(t, runTransaction(expired), ErrOverloaded)
	require.Zero(t, runCount)

	// These transactions send no request, and would fill the window if they kept their reservations.
	time.AfterFunc(50*time.Millisecond, cancel)
	results := make(chan error)
	for range 2 * minRequestCount {
		go func() {
			_, err := db.RunTransaction(t.Context(), func(*Txn) error { return nil })
			results <- err
		}()
	}
	for range 2 * minRequestCount {
		require.NoError(t, <-results)
	}
}
