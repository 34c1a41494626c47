package feed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// newView returns the view of the store local, in which the stores with names are live and have all extents.
func newView(local string, names ...string) *membership.View {
	view := &membership.View{
		Local: &clusterpb.Report{Name: local}, Peers: map[string]*membership.Peer{}, Reports: map[string]*clusterpb.Report{},
	}
	for _, name := range names {
		view.Reports[name], view.Peers[name] = &clusterpb.Report{Name: name, Extents: newExtents()}, &membership.Peer{Address: name}
		view.Peers[name].SetReport(view.Reports[name])
	}
	return view
}

func TestOneCopyOfEachShardReadsFromTheLog(t *testing.T) {
	shards, names := newExtents("b", "c", "d", "e", "f"), []string{"x", "y", "z"}
	layout := newLayout(shards)
	layout.Partitions = []*clusterpb.Partition{{Placement: &clusterpb.Placement{Members: []string{"log"}}}}
	for _, shard := range layout.Shards {
		shard.Placement = &clusterpb.Placement{Members: append([]string{"log"}, names...)}
	}
	var fromLog topology.ExtentSet
	for _, name := range names {
		view := newView(name, append([]string{"log"}, names...)...)
		view.Topology = layout
		plan := planSources(view, newExtents(), exclusions{}.isExcluded)
		all := plan.fromLog
		for _, peer := range plan.fromPeers {
			require.True(t, peer.name != name && slices.Contains(names, peer.name), peer.name)
			all = all.Merge(peer.extents...)
		}
		require.Equal(t, shards, all)
		fromLog = fromLog.Merge(plan.fromLog...)
		require.True(t, planSources(view, newExtents(), func(string) bool { return true }).fromLog.IsEverything())
	}
	require.Equal(t, shards, fromLog)
}
