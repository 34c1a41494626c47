package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
)

// fixedTopology is a Cluster that knows only a topology.
type fixedTopology struct {
	Cluster
	layout *clusterpb.Topology
}

func (c fixedTopology) GetTopology() *clusterpb.Topology { return c.layout }

func TestStorageThatWasSetAsideIsKeptWhileItsShardIsLeaving(t *testing.T) {
	engine, err := engine.Open(engine.Options{Dir: "storage", FS: vfs.NewMem()})
	require.NoError(t, err)
	defer engine.Close()
	placement := &clusterpb.Placement{Members: []string{"b", "c", "d"}, Leaving: []string{"a"}}
	layout := &clusterpb.Topology{Shards: []*clusterpb.Shard{{Extent: &clusterpb.Extent{}, Placement: placement}}}
	manager, empty := NewManager(Config{Name: "a", Cluster: fixedTopology{layout: layout}}), &Store{engine: engine}
	empty.copies.Store(newCopySet(nil))
	empty.hasCaughtUp.Store(true)
	manager.data.Store(empty)

	require.False(t, manager.isReplaced())
	placement.Leaving = nil
	require.True(t, manager.isReplaced())
}
