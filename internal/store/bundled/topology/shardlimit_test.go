package topology_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlannerStaysWithinALoweredShardLimit(t *testing.T) {
	t.Parallel()
	const shardLimit = 48
	countShards := func(isLimited bool) int {
		m := newModel(t, 12, 0)
		if isLimited {
			m.planner.ShardLimit = shardLimit
		}
		m.loadSequentially(8e9, 4, 100)
		return len(m.layout.Shards)
	}
	require.Greater(t, countShards(false), shardLimit)
	require.LessOrEqual(t, countShards(true), shardLimit)
}
