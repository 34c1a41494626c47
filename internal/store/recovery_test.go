package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
)

func TestIsDiscarded(t *testing.T) {
	recovery := &pb.Recovery{Sequence: 5, Version: 50, BaseVersion: 1000}
	require.False(t, IsDiscarded(recovery, 5, 50), "last common batch")
	require.False(t, IsDiscarded(recovery, 6, 1000), "first batch of the new history")
	require.True(t, IsDiscarded(recovery, 6, 50), "lost batch without winners")
	require.True(t, IsDiscarded(recovery, 4, 900), "batch after an earlier recovery that was itself lost")
	second := &pb.Recovery{Sequence: 20, Version: 1100, BaseVersion: 2000, Previous: recovery}
	require.True(t, IsDiscarded(second, 8, 80), "batch that the first recovery discarded")
	require.False(t, IsDiscarded(second, 8, 1010), "batch between the recoveries")
	require.False(t, IsDiscarded(second, 5, 50), "batch before both recoveries")
	require.False(t, IsDiscarded(nil, 0, 0))
	require.False(t, IsDiscarded(nil, 6, 60))
}
