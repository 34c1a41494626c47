package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wire"
)

// A store of the first release would drop the deadline and keep the key.
func TestRestoreOfDeadlineRequiresClusterVersion4(t *testing.T) {
	dump := &pb.Dump{Rows: []*pb.Row{{Key: []byte("key"), Version: 1, ExpireTime: 1}}}
	r := &restorer{ctx: t.Context(), state: &pb.State{ClusterVersion: wire.ClusterVersion4 - 1}, next: &pb.Dump{}}
	require.ErrorContains(t, r.addChunk(dump), "requires cluster version 4")
	r.state.ClusterVersion = wire.ClusterVersion4
	require.NoError(t, r.addChunk(dump))
}
