package topologytest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// NewProcesses returns count processes named s<first>, s<first+1> and so on.
func NewProcesses(first, count int) (processes []*clusterpb.Process) {
	for index := first; index < first+count; index++ {
		processes = append(processes,
			&clusterpb.Process{Name: fmt.Sprint("s", index), Address: fmt.Sprint("host:", index)})
	}
	return processes
}

// IsAlwaysLive treats every process as live.
func IsAlwaysLive(string) bool { return true }

// NewSampleTopology returns the topology of the golden files: four processes, two partitions and two shards.
func NewSampleTopology(t testing.TB) *clusterpb.Topology {
	layout, err := topology.PlanCluster(
		"id",
		NewProcesses(0, 4),
		&clusterpb.InitRequest{PartitionCount: 2, SplitKeys: [][]byte{[]byte("m")}},
	)
	require.NoError(t, err)
	return layout
}

// NewMovingTopology returns a topology whose one shard and partition 0 are moving from s0 to s3.
func NewMovingTopology(t *testing.T) *clusterpb.Topology {
	layout, err := topology.PlanCluster("id", NewProcesses(0, 4), &clusterpb.InitRequest{})
	require.NoError(t, err)
	require.NoError(
		t,
		topology.PlanChange(layout, nil, &clusterpb.ChangeRequest{RemoveNames: []string{"s0"}}, IsAlwaysLive),
	)
	require.Equal(t, []string{"s3", "s1", "s2", "s0"}, topology.GetHolders(layout.Shards[0].Placement))
	return layout
}

// NewReports returns reports of s0, s1 and so on. A zero durable sequence means no copy.
func NewReports(layout *clusterpb.Topology, durableSequences ...uint64) map[string]*clusterpb.Report {
	reports := make(map[string]*clusterpb.Report)
	for index, sequence := range durableSequences {
		report := &clusterpb.Report{TopologyVersion: layout.Version, DurableSequence: sequence}
		reports[fmt.Sprint("s", index)] = report
		if sequence > 0 {
			report.Extents = topology.ExtentSet{layout.Shards[0].Extent}
		}
	}
	return reports
}
