package router

import (
	"math/rand/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// warmUpBatches is the number of batches, about a minute's under load, over which a copy that was
// imported gets its share of reads. None of its rows are cached at first.
const warmUpBatches = 25_000

// getFirstCopyShare returns the share of the reads of shard that go to the first of copies. The
// others go to the second.
func (r *routingTable) getFirstCopyShare(assignment *clusterpb.Shard, copies []*membership.Peer) float64 {
	if len(copies) < 2 {
		return 1
	}
	first, second := r.getReport(copies[0]), r.getReport(copies[1])
	extent := topology.FindExtent(first.GetExtents(), assignment.Extent)
	if extent.GetFromVersion() == 0 || !membership.IsReady(second) ||
		topology.FindExtent(second.Extents, assignment.Extent) == nil {
		return 1
	}
	return min(float64(max(first.AppliedSequence, extent.FromSequence)-extent.FromSequence)/warmUpBatches, 1)
}

// getReport returns the report of p, or of this process for nil.
func (r *routingTable) getReport(p *membership.Peer) *clusterpb.Report {
	if p == nil {
		return r.Local
	}
	return r.Reports[p.GetName()]
}

// drawFirstCopy returns the index in copies[shard] at which one read starts.
func (r *routingTable) drawFirstCopy(shardIndex int) int {
	if share := r.firstCopyShares[shardIndex]; share < 1 && rand.Float64() >= share {
		return 1
	}
	return 0
}
