package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestStreamToSilentPeerIsUnavailable(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, err = OpenStream(t.Context(), new(wire.Endpoint), listener.Addr().String(), 50*time.Millisecond, TypeExport, nil)
	require.ErrorIs(t, err, txn.ErrUnavailable)
}
