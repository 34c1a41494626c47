package topology

import (
	"cmp"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// cancelMoves returns placement, that of the upper part of the appended shard, to the former members. The writer
// would otherwise add parts to an importer's backlog for as long as that has one.
func (r *round) cancelMoves(placement *clusterpb.Placement, shard *measuredShard) {
	for _, importer := range shard.importers {
		index := slices.IndexFunc(shard.formerMembers, func(name string) bool {
			return r.byName[name] != nil && r.canJoin(placement, importer, name)
		})
		if index >= 0 && IsMember(placement, importer) {
			addMember(placement, removeMember(placement, importer), shard.formerMembers[index])
			placement.Leaving = slices.DeleteFunc(placement.Leaving, func(name string) bool { return name == importer })
		}
	}
}

// spreadRebuilds gives idle processes the shards that lack a copy and wait behind the imports of another process, as
// those of one that has lost its storage do. A process imports in key order, so the last shards are taken first.
func (r *round) spreadRebuilds() {
	for _, shard := range slices.Backward(r.shards) {
		for _, name := range shard.importers {
			source, shardBytes := r.byName[name], shard.weight[dimensionBytes]
			if !shard.isDegraded || source.incomingBytes-shardBytes < max(r.splitBytes, minRebuildBacklogBytes) {
				continue
			}
			if target := r.selectRebuildTarget(shard, source); target != nil {
				r.moveCopy(shard, source, target)
				source.incomingBytes -= shardBytes
			}
		}
	}
}

// minRebuildBacklogBytes takes about ten seconds to import.
const minRebuildBacklogBytes = 256 << 20

// selectRebuildTarget returns the idle process that should import shard instead of source, or nil.
func (r *round) selectRebuildTarget(shard *measuredShard, source *processState) *processState {
	targets := slices.DeleteFunc(slices.Clone(r.processes), func(target *processState) bool {
		return target.incomingCount > 0 || !r.canJoin(shard.Placement, source.name, target.name) ||
			target.share.add(shard.share, 1).getMax() > maxGroupLoad
	})
	if len(targets) == 0 {
		return nil
	}
	breaksGroup := func(target *processState) bool { return r.sharesGroup(shard.Placement, source.name, target.name) }
	return slices.MinFunc(targets, func(a, b *processState) int {
		return cmp.Or(compareBools(breaksGroup(a), breaksGroup(b)), cmp.Compare(a.share.getCost(), b.share.getCost()))
	})
}
