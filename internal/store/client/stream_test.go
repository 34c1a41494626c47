package client

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestBackupReportsOnlyFailedConnectionAsUnavailable(t *testing.T) {
	connections := make(chan *wire.Conn, 1)
	endpoint := &wire.Endpoint{Name: "store"}
	endpoint.SetClusterID("own")
	endpoint.Handle(store.Service, func(conn *wire.Conn) {
		for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
			connections <- conn
			conn.Reply(frame, &pb.Dump{}, nil)
		}
	})
	address, client := serveEndpoint(t, endpoint), New(Config{Endpoint: &wire.Endpoint{Name: "backup"}})
	defer client.Close()

	err := client.receiveDumps(t.Context(), address, store.TypeBackup, nil, func(*pb.Dump) error {
		(<-connections).Close()
		return nil
	})
	require.ErrorIs(t, err, txn.ErrUnavailable)

	err = client.receiveDumps(t.Context(), address, store.TypeBackup, nil, func(*pb.Dump) error { return io.ErrShortWrite })
	require.ErrorIs(t, err, io.ErrShortWrite)
	require.NotErrorIs(t, err, txn.ErrUnavailable)
}
