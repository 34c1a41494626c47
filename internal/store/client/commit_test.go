package client

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// dialSlowCommitStore connects to a store at which a batch arrives only after several attempt timeouts.
func dialSlowCommitStore(_ context.Context, address, service string) (*wire.Conn, error) {
	clientEnd, storeEnd := net.Pipe()
	go func() {
		conn := wire.Adopt(storeEnd, service, "restore")
		defer conn.Close()
		for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
			if frame.Type == store.TypeCommit {
				time.Sleep(3 * timing.AttemptTimeout)
			}
			if frame.RequestID != 0 {
				conn.Reply(frame, &pb.View{State: &pb.State{}}, nil)
			}
		}
	}()
	conn := wire.Adopt(clientEnd, service, address)
	conn.Version, conn.Peer.ClusterId = wire.MaxVersion, "cluster"
	return conn, nil
}

func TestRestoreBatchCrossesSlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The clock stops when this function returns, so the store must have ended by then.
		defer time.Sleep(time.Minute)
		client, err := Open(t.Context(),
			Config{Endpoint: &wire.Endpoint{Name: "restore"}, Addresses: []string{"a"}, dial: dialSlowCommitStore})
		require.NoError(t, err)
		defer client.Close()
		log, result := client.OpenLog(), make(chan error, 1)
		defer log.Close()
		log.Commit(&pb.Batch{Restore: &pb.Dump{}}, func(err error) { result <- err })
		select {
		case err := <-result:
			require.NoError(t, err)
		case <-time.After(time.Minute):
			require.Fail(t, "the batch is not committed within a minute")
		}
	})
}
