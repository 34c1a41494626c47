package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
)

// fixedState is a Cluster that knows only a state.
type fixedState struct {
	Cluster
	state *pb.State
}

func (c fixedState) GetState() *pb.State { return c.state }

func TestDivergenceErrorNamesOnlyAKnownRecovery(t *testing.T) {
	state := &pb.State{}
	d := &Store{config: &Config{Cluster: fixedState{state: state}, Directory: &datadir.Directory{FS: vfs.NewMem()}}}
	require.ErrorContains(t, d.newDivergenceError(engine.Position{Sequence: 5, Version: 9}), "no known forced recovery")
	state.Recovery = &pb.Recovery{Sequence: 4, Version: 8, BaseVersion: 1000}
	require.ErrorContains(t, d.newDivergenceError(engine.Position{Sequence: 5, Version: 9}), "has the discarded commits")
}
