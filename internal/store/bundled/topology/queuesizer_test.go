package topology_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

const testPartitionRate = 1000

// queueModel runs a QueueSizer in rounds of one second.
type queueModel struct {
	t        *testing.T
	layout   *clusterpb.Topology
	sizer    *topology.QueueSizer
	reports  map[string]*clusterpb.Report
	now      time.Time
	queueing time.Duration
}

func newQueueModel(t *testing.T, processCount int, request *clusterpb.InitRequest) *queueModel {
	layout, err := topology.PlanCluster("id", topologytest.NewProcesses(0, processCount), request)
	require.NoError(t, err)
	m := &queueModel{
		t: t, layout: layout, sizer: topology.NewQueueSizer(testPartitionRate),
		reports: make(map[string]*clusterpb.Report),
	}
	for _, process := range layout.Processes {
		m.reports[process.Name] = &clusterpb.Report{EnqueuedBytes: 1 << 40}
	}
	m.runRounds(1, 0)
	return m
}

// runRounds returns the number of open partitions after roundCount rounds at rate.
func (m *queueModel) runRounds(roundCount int, rate uint64) int {
	for range roundCount {
		m.reports["s1"].EnqueuedBytes += rate / 2
		m.reports["s2"].EnqueuedBytes += rate / 2
		m.now = m.now.Add(time.Second)
		m.sizer.PlanRound(m.layout, m.reports, m.queueing, m.now)
		require.NoError(m.t, topology.Validate(m.layout))
	}
	return topology.CountOpenPartitions(m.layout)
}

func TestOpenPartitionsFollowTheRate(t *testing.T) {
	m := newQueueModel(t, 12, &clusterpb.InitRequest{})
	require.Equal(t, 1, m.runRounds(100, 1000))
	require.Equal(t, 1, m.runRounds(9, 50_000), "a short burst")
	require.Equal(t, 1, m.runRounds(1, 1000))
	require.Equal(t, 3, m.runRounds(10, 1570))
	require.Equal(t, 3, m.runRounds(200, 1100), "within the headroom")
	require.Equal(t, 2, m.runRounds(200, 900))
	require.Equal(t, 12, m.runRounds(10, 50_000), "at most one per process")
	require.Equal(t, 12, m.runRounds(119, 800))
	require.Equal(t, 1, m.runRounds(1, 800))
	m.reports["s1"].EnqueuedBytes = 0
	require.Equal(t, 1, m.runRounds(10, 0), "a restart of a process")
	require.Equal(t, 2, m.runRounds(10, 1100))
	require.Len(t, m.layout.Partitions, 12, "closed partitions are opened first")
}

func TestSaturatedLogOpensPartitionsBelowThePartitionRate(t *testing.T) {
	m := newQueueModel(t, 12, &clusterpb.InitRequest{})
	m.queueing = 30 * time.Millisecond
	require.Equal(t, 1, m.runRounds(100, 600), "a slow log with little load")
	m.queueing = 20 * time.Millisecond
	require.Equal(t, 1, m.runRounds(100, 700))
	m.queueing = 30 * time.Millisecond
	require.Equal(t, 1, m.runRounds(9, 700))
	require.Equal(t, 2, m.runRounds(1, 700))
	m.queueing = 0
	require.Equal(t, 2, m.runRounds(300, 700), "the load that saturated it")
	require.Equal(t, 1, m.runRounds(120, 500))
	require.Equal(t, 1, m.runRounds(100, 900), "the saturation is forgotten")
}

func TestSaturatedLogOpensPartitionsWhileItsRateOscillates(t *testing.T) {
	m := newQueueModel(t, 12, &clusterpb.InitRequest{})
	runCycle := func(saturatedRounds, otherRounds int) int {
		m.queueing = 0
		m.runRounds(otherRounds, 400)
		m.queueing = 30 * time.Millisecond
		return m.runRounds(saturatedRounds, 900)
	}
	for range 20 {
		require.Equal(t, 1, runCycle(3, 3), "a log that is saturated half of the time")
	}
	m.queueing = 0
	m.runRounds(10, 0)
	require.Equal(t, []int{1, 1, 2}, []int{runCycle(4, 1), runCycle(4, 1), runCycle(4, 1)})
}

func TestOpenPartitionsOfEachLayout(t *testing.T) {
	require.Equal(t, 1, newQueueModel(t, 3, &clusterpb.InitRequest{}).runRounds(100, 50_000), "every store has every entry")
	fixed := newQueueModel(t, 6, &clusterpb.InitRequest{PartitionCount: 2})
	require.Equal(t, 2, fixed.runRounds(100, 50_000))
	require.Equal(t, 2, fixed.runRounds(120, 0))
	request := &clusterpb.ChangeRequest{HasDefaultPartitionCount: true}
	require.NoError(t, topology.PlanChange(fixed.layout, nil, request, topologytest.IsAlwaysLive))
	require.Equal(t, 1, fixed.runRounds(1, 0))

	dedicated := newQueueModel(t, 9, &clusterpb.InitRequest{HasDedicatedLog: true})
	require.Equal(t, 1, dedicated.runRounds(100, 1000))
	require.Equal(t, 4, dedicated.runRounds(10, 1570), "the dedicated log takes no more entries")

	lacking := newQueueModel(t, 4, &clusterpb.InitRequest{})
	delete(lacking.reports, "s0")
	delete(lacking.reports, "s3")
	require.Equal(t, 1, lacking.runRounds(100, 50_000), "too few processes for the members")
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
