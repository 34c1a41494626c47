package wire

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
)

func TestConnIndexListsOpenConnectionsByPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var index connIndex
		var conns []*Conn
		for _, name := range []string{"a", "a", "b"} {
			conn := &Conn{Peer: &pb.Hello{Name: name}}
			conn.ctx, conn.cancel = context.WithCancelCause(t.Context())
			index.add(conn)
			conns = append(conns, conn)
		}
		require.Len(t, index.listConns(""), 3)
		require.Len(t, index.listConns("a"), 2)

		conns[0].cancel(nil)
		conns[2].cancel(nil)
		synctest.Wait()
		require.Len(t, index.byPeer, 1)
		require.Len(t, index.listConns("a"), 1)
		require.Same(t, conns[1], index.listConns("a")[0])
	})
}
