package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestShardsStayWithinTheLimitOfAReleaseThatCanReturn(t *testing.T) {
	cluster := newLateReportCluster(t, 0)
	operator := startController(t, cluster)
	setClusterVersion := func(version uint32) {
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		cluster.clusterVersion = version
	}
	splitUpTo := func(shardCount int) error {
		request := &clusterpb.ChangeRequest{}
		for index := len(cluster.GetOfferedTopology().Shards); index < shardCount; index++ {
			request.SplitKeys = append(request.SplitKeys, fmt.Appendf(nil, "z%04d", index))
		}
		_, err := operator.Change(t.Context(), request)
		return err
	}

	setClusterVersion(wire.ClusterVersion6 - 1)
	require.NoError(t, splitUpTo(1024))
	require.ErrorContains(t, splitUpTo(1025), "would have 1025 shards, limit is 1024 before 'seqkv upgrade finalize'")
	setClusterVersion(wire.ClusterVersion6)
	require.NoError(t, splitUpTo(1025))

	// An earlier build may have exceeded the limit.
	setClusterVersion(wire.ClusterVersion6 - 1)
	_, err := operator.Change(t.Context(), &clusterpb.ChangeRequest{RemoveNames: []string{"s2"}})
	require.NoError(t, err)
}

func TestPlannerGetsTheShardLimitOfTheClusterVersion(t *testing.T) {
	f := newLeaderFixture(t)
	f.requireMembers(0, "a", "b", "c")
	require.Equal(t, version5MaxShards, f.leader.planner.ShardLimit)
}
