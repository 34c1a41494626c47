package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
)

func TestNoPageOfANewCopyReachesAPeerBeforeItsFallback(t *testing.T) {
	state := &pb.State{Replication: &pb.Replication{}}
	d := &Store{config: &Config{Cluster: fixedState{state: state}, fallback: &fallback{}}}
	require.False(t, d.crossesFallback(0, 8))
	state.Replication.Fallback = &pb.Fallback{Sequence: 7}
	require.True(t, d.crossesFallback(7, 8))
	require.False(t, d.crossesFallback(6, 7))
	require.False(t, d.crossesFallback(8, 9))
}
