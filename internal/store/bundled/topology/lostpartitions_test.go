package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// newQueueTopology has the commit log and one shard on "a", "b" and "c", and partition 1 on "d", "e" and "f".
func newQueueTopology() (*clusterpb.Topology, map[string]*clusterpb.Report) {
	extent, members := &clusterpb.Extent{SlotEnd: slotCount}, []string{"a", "b", "c"}
	reports := map[string]*clusterpb.Report{}
	for _, name := range members {
		reports[name] = &clusterpb.Report{Extents: []*clusterpb.Extent{extent}}
	}
	return &clusterpb.Topology{
		ReplicaCount: 3,
		Partitions: []*clusterpb.Partition{
			{Placement: &clusterpb.Placement{Members: members}, IsCreated: true},
			{Placement: &clusterpb.Placement{Members: []string{"d", "e", "f"}}, IsCreated: true},
		},
		Shards: []*clusterpb.Shard{{Extent: extent, Placement: &clusterpb.Placement{Members: members}}},
	}, reports
}

func TestUncreatedPartitionIsReplacedOnlyIfItsGroupExists(t *testing.T) {
	layout, reports := newQueueTopology()
	partition, replica := layout.Partitions[1], &clusterpb.ReplicaReport{Partition: 1}
	partition.IsCreated, partition.Placement.Leaving = false, []string{"g"}
	reports["f"] = &clusterpb.Report{Replicas: []*clusterpb.ReplicaReport{replica}}
	for _, replica.Role = range []string{uninitializedRole, "recovering"} {
		new(PartitionReplacer).ReplaceLostPartitions(layout, reports, &pb.State{},
			func(name string) bool { return name == "g" })
		require.Equal(t, replica.Role != uninitializedRole, IsRemoved(partition), replica.Role)
	}
}

func TestAbandonedPartitionStaysUntilItsEntriesAreStored(t *testing.T) {
	layout, reports := newQueueTopology()
	var replacer PartitionReplacer
	isRemovedAt := func(sequence, cursor uint64) bool {
		replacer.ReplaceLostPartitions(layout, reports, &pb.State{Sequence: sequence, Cursors: []uint64{0, cursor}},
			isNeverLost)
		return IsRemoved(layout.Partitions[1])
	}
	require.False(t, isRemovedAt(0, 0), "not abandoned")
	reports["f"] = &clusterpb.Report{Replicas: []*clusterpb.ReplicaReport{{Partition: 1, IsAbandoned: true}}}
	require.False(t, isRemovedAt(10, 7), "no copy has applied the entries")
	reports["a"].AppliedSequence, reports["a"].DurableSequence, reports["b"].AppliedSequence = 10, 10, 10
	require.False(t, isRemovedAt(11, 7), "a second copy can become durable")
	reports["b"].DurableSequence = 10
	require.True(t, isRemovedAt(12, 7))
	require.Equal(t, uint64(7), layout.Partitions[1].GetEndPosition())
	require.Equal(t, 2, CountOpenPartitions(layout))
}
