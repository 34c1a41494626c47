package topologytest

import (
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// MergeSplitKeys, split at in this order, leave the keys below "~" 1/32 of the outcomes. On up to 7 processes, that
// share then never prevents a merge of their shards. Otherwise it depends on where earlier splits happened to fall.
var MergeSplitKeys = []string{"~5", "~4", "~3", "~2", "~1"}

// GetMergeableShards returns the shards below MergeSplitKeys.
func GetMergeableShards(layout *clusterpb.Topology) []*clusterpb.Shard {
	return slices.DeleteFunc(slices.Clone(layout.Shards), func(shard *clusterpb.Shard) bool {
		return string(shard.Extent.Start) >= slices.Min(MergeSplitKeys)
	})
}

// CheckMerged returns an error unless one of the mergeable shards of before has been merged in after.
func CheckMerged(before, after *clusterpb.Topology) error {
	shards := GetMergeableShards(before)
	for _, shard := range shards {
		if !slices.ContainsFunc(after.Shards, func(other *clusterpb.Shard) bool {
			return slices.Equal(other.Extent.Start, shard.Extent.Start)
		}) {
			return nil
		}
	}
	return fmt.Errorf("none of %d shards was merged", len(shards))
}
