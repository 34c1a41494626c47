package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// The model has the keys 1 to pointCount, and as many slots.
const pointCount = 12

// newRandomExtents divides the keys and the slots independently, as merges and splits can.
func newRandomExtents(random *rand.Rand) (extents topology.ExtentSet) {
	boundaryCount := random.IntN(6)
	keys, slots := random.Perm(pointCount - 1)[:boundaryCount], make([]uint64, boundaryCount)
	for index := range slots {
		slots[index] = random.Uint64N(pointCount + 1)
	}
	slices.Sort(keys)
	slices.Sort(slots)
	next := &clusterpb.Extent{}
	for index, key := range keys {
		next.End, next.SlotEnd = []byte{byte(key + 2)}, slots[index]
		extents, next = append(extents, next), &clusterpb.Extent{Start: next.End, SlotStart: next.SlotEnd}
	}
	next.SlotEnd = pointCount
	return append(extents, next)
}

// getPoints returns one bit for each key and for each slot of extents.
func getPoints(extents ...*clusterpb.Extent) (points uint32) {
	for _, extent := range extents {
		for index := range pointCount {
			if topology.GetRange(extent).Contains([]byte{byte(index + 1)}) {
				points |= 1 << index
			}
			if topology.ContainsSlot(extent, uint64(index)) {
				points |= 1 << (pointCount + index)
			}
		}
	}
	return points
}

func TestPlanGivesUpOnlyWhatIsDurableElsewhere(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		served := slices.DeleteFunc(newRandomExtents(random), func(*clusterpb.Extent) bool { return random.IntN(3) == 0 })
		layout, peer := &clusterpb.Topology{Version: 2}, &clusterpb.Report{TopologyVersion: 2}
		var assigned topology.ExtentSet
		for _, extent := range newRandomExtents(random) {
			placement := &clusterpb.Placement{Members: []string{"peer"}}
			if random.IntN(2) == 0 {
				placement.Members, assigned = append(placement.Members, "local"), append(assigned, extent)
			}
			if random.IntN(4) > 0 {
				peer.Extents = append(peer.Extents, extent)
			}
			layout.Shards = append(layout.Shards, &clusterpb.Shard{Extent: extent, Placement: placement})
			isContained := getPoints(extent)&^getPoints(served...) == 0
			require.Equal(t, isContained, topology.FindExtent(served, extent) != nil, "%v in %v", extent, served)
		}
		plan := planCopies("local", layout, map[string]*clusterpb.Report{"peer": peer}, served, []*clusterpb.Extent{{}})
		before, kept, elsewhere := getPoints(served...), getPoints(plan.kept...), getPoints(peer.Extents...)
		require.Zero(t, kept&^before, "kept what was not served")
		require.Zero(t, (before&^kept|getPoints(plan.dropped...))&^elsewhere, "gave up the only copy")
		require.Zero(t, kept&getPoints(slices.Concat(plan.dropped, plan.missing)...), "deletes what it serves")
		require.True(t, isInOrder(plan.kept.Merge(plan.missing...)), "%v and %v", plan.kept, plan.missing)
		if len(peer.Extents) == len(layout.Shards) {
			require.Equal(t, getPoints(assigned...), kept|getPoints(plan.missing...))
			require.Len(t, plan.dropped, len(layout.Shards)-len(assigned))
		}
	}
}
