package topology_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

func TestCompleteRebalanceOmitsNoProcess(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		processes := topologytest.NewProcesses(0, rapid.IntRange(7, 16).Draw(t, "processCount"))
		if zoneCount := rapid.IntRange(0, 5).Draw(t, "zoneCount"); zoneCount > 0 {
			for _, process := range processes {
				process.Zone = fmt.Sprint(rapid.IntRange(1, zoneCount).Draw(t, "zone"))
			}
		}
		layout, err := topology.PlanCluster("id", processes[:6], &clusterpb.InitRequest{
			SplitKeys:       rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 2), 0, 20).Draw(t, "splitKeys"),
			PartitionCount:  rapid.Uint32Range(1, 4).Draw(t, "partitionCount"),
			HasDedicatedLog: rapid.Bool().Draw(t, "hasDedicatedLog"),
		})
		require.NoError(t, err)
		request := &clusterpb.ChangeRequest{Rebalance: true}
		require.NoError(t, topology.PlanChange(layout, processes[6:], request, topologytest.IsAlwaysLive))
		require.Empty(t, topology.ListOmittedProcesses(layout))
	})
}
