package topology

import (
	"bytes"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// ShardChanges counts what distinguishes the shards of two topologies.
type ShardChanges struct {
	SplitCount, MergeCount int
	// NewCopyCount is the number of members that must import their shard.
	NewCopyCount int
}

// CountShardChanges compares next with previous.
func CountShardChanges(previous, next *clusterpb.Topology) (changes ShardChanges) {
	var extents ExtentSet
	for _, shard := range previous.Shards {
		extents = append(extents, shard.Extent)
	}
	for _, shard := range next.Shards {
		source := previous.Shards[extents.SearchKey(shard.Extent.Start)]
		if !bytes.Equal(source.Extent.Start, shard.Extent.Start) {
			changes.SplitCount++
		}
		for _, name := range shard.Placement.Members {
			if !IsHolder(source.Placement, name) {
				changes.NewCopyCount++
			}
		}
	}
	changes.MergeCount = len(previous.Shards) + changes.SplitCount - len(next.Shards)
	return changes
}
