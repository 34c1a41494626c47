package topology

import (
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// MayHaveRows reports whether the storage at position, on the process with name, has a copy or a part of one.
func MayHaveRows(topology *clusterpb.Topology, name string, position *clusterpb.StoredPosition) bool {
	return len(position.Extents) > 0 ||
		slices.ContainsFunc(topology.Shards, func(shard *clusterpb.Shard) bool { return IsHolder(shard.Placement, name) })
}
