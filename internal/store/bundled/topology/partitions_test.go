package topology_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

// queueModel is a topology with a report of each process.
type queueModel struct {
	layout  *clusterpb.Topology
	reports map[string]*clusterpb.Report
}

func newQueueModel(t *testing.T, processCount int, request *clusterpb.InitRequest) *queueModel {
	layout, err := topology.PlanCluster("id", topologytest.NewProcesses(0, processCount), request)
	require.NoError(t, err)
	m := &queueModel{layout: layout, reports: make(map[string]*clusterpb.Report)}
	for _, process := range layout.Processes {
		m.reports[process.Name] = &clusterpb.Report{}
	}
	return m
}

func TestOnlyTheDefaultCountClosesPartitions(t *testing.T) {
	layout := newQueueModel(t, 9, &clusterpb.InitRequest{PartitionCount: 3, HasDedicatedLog: true}).layout
	topology.CloseSurplusPartitions(layout)
	require.Equal(t, 3, topology.CountOpenPartitions(layout))

	layout.HasDefaultPartitionCount = true
	topology.CloseSurplusPartitions(layout)
	require.NoError(t, topology.Validate(layout))
	require.Equal(t, 1, topology.CountOpenPartitions(layout))
	require.False(t, layout.Partitions[0].IsClosed)
}

func TestRemovalsLeaveSparePartitions(t *testing.T) {
	m := newQueueModel(t, 6, &clusterpb.InitRequest{PartitionCount: store.MaxPartitions})
	setCount := func(count uint32) error {
		return topology.PlanChange(m.layout, nil, &clusterpb.ChangeRequest{PartitionCount: count}, topologytest.IsAlwaysLive)
	}
	require.NoError(t, setCount(1))
	state := &pb.State{Cursors: make([]uint64, store.MaxPartitions)}
	for index, partition := range m.layout.Partitions {
		partition.IsCreated, state.Cursors[index] = true, 7
	}
	removePartitions := func(releasedCount *uint64) int {
		for _, report := range m.reports {
			report.Replicas = nil
			for index := range uint32(store.MaxPartitions) {
				report.Replicas = append(report.Replicas, &clusterpb.ReplicaReport{Partition: index, ReleasedCount: releasedCount})
			}
		}
		topology.RemoveReleasedPartitions(m.layout, m.reports, state)
		require.NoError(t, topology.Validate(m.layout))
		return len(topology.GetPartitionPlacements(m.layout))
	}
	require.Equal(t, store.MaxPartitions, removePartitions(nil))
	require.Equal(t, store.MaxPartitions, removePartitions(new(uint64(6))))
	require.Equal(t, 16, removePartitions(new(uint64(7))))
	require.ErrorContains(t, setCount(17), "expected 1 to 16")
	require.NoError(t, setCount(16))
}
