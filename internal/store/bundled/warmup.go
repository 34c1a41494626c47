package bundled

import (
	"math/rand/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// warmUpBatches is the number of batches, about a minute's under load, over which a copy that was
// imported gets its share of reads. None of its rows are cached at first.
const warmUpBatches = 25_000

// getFirstCopyShare returns the share of the reads of shard that go to the first of copies. The
// others go to the second.
func (r *routing) getFirstCopyShare(shard *clusterpb.Shard, copies []*peer) float64 {
	if len(copies) < 2 {
		return 1
	}
	first, second := r.getReport(copies[0]), r.getReport(copies[1])
	extent := findExtent(first.GetExtents(), shard.Extent)
	if extent.GetFromVersion() == 0 || second.GetHealth() != HealthReady || findExtent(second.Extents, shard.Extent) == nil {
		return 1
	}
	return min(float64(max(first.AppliedSequence, extent.FromSequence)-extent.FromSequence)/warmUpBatches, 1)
}

// getReport returns the report of p, or of this process for nil.
func (r *routing) getReport(p *peer) *clusterpb.Report {
	if p == nil {
		return r.local
	}
	return r.reports[p.getName()]
}

// drawFirstCopy returns the index in copies[shard] at which one read starts.
func (r *routing) drawFirstCopy(shard int) int {
	if share := r.firstCopyShares[shard]; share < 1 && rand.Float64() >= share {
		return 1
	}
	return 0
}
