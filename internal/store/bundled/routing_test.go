package bundled

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// newTestRouting returns the routing of process "a" of six, and a shard on "c", "d" and "e".
func newTestRouting() (*routing, *clusterpb.Shard) {
	shard := &clusterpb.Shard{Extent: &clusterpb.Extent{}, Placement: &clusterpb.Placement{Members: []string{"c", "d", "e"}}}
	r := &routing{topology: &clusterpb.Topology{ReplicaCount: 3}, reports: map[string]*clusterpb.Report{}, peers: map[string]*peer{}}
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		r.topology.Processes = append(r.topology.Processes, &clusterpb.Process{Name: name})
		r.reports[name], r.peers[name] = &clusterpb.Report{Name: name, Health: HealthReady, Extents: []*clusterpb.Extent{{}}}, &peer{address: name}
		r.peers[name].report.Store(&receivedReport{Report: r.reports[name]})
	}
	r.local = r.reports["a"]
	return r, shard
}

func TestReadsPreferReadGroupUnlessItImports(t *testing.T) {
	r, shard := newTestRouting()
	require.Equal(t, "d", r.orderCopies(shard)[0].address)
	r.reports["d"].Import = &clusterpb.ImportReport{}
	require.Equal(t, "d", r.orderCopies(shard)[2].address)
}

func TestImportedCopyGetsReadsGradually(t *testing.T) {
	r, shard := newTestRouting()
	copies, report := r.orderCopies(shard), r.reports["d"]
	require.InDelta(t, 1, r.getFirstCopyShare(shard, copies), 0)
	report.Extents[0].FromSequence, report.Extents[0].FromVersion = 100, 5
	for batchCount, expected := range map[uint64]float64{0: 0, warmUpBatches / 4: 0.25, 2 * warmUpBatches: 1} {
		report.AppliedSequence = 100 + batchCount
		require.InDelta(t, expected, r.getFirstCopyShare(shard, copies), 0.001)
	}
	report.AppliedSequence, r.reports["e"].Health = 100, healthWarming
	require.InDelta(t, 1, r.getFirstCopyShare(shard, copies), 0)
}
