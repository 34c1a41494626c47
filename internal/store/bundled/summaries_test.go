package bundled

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

// drainRange returns the summaries of partition 1 at the positions in [start, end), which is all that it has.
func (c *testCluster) drainRange(backend store.Backend, start, end uint64) *pb.Chunk {
	all, errComplete := &pb.Chunk{}, errors.New("all entries have arrived")
	err := backend.Drain(c.newContext(), &pb.DrainRequest{Partition: 1, Start: start}, func(chunk *pb.Chunk) error {
		all.Entries, all.Times = append(all.Entries, chunk.Entries...), append(all.Times, chunk.Times...)
		if all.Committed = chunk.Committed; start+uint64(len(all.Entries)) >= end {
			return errComplete
		}
		return nil
	})
	require.ErrorIs(c.t, err, errComplete)
	return all
}

func TestLogReplicaMakesTheSummariesOfThePartitionsReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 6, partitionCount: 2, hasDedicatedLog: true})
	for _, process := range c.processes {
		process.config.Endpoint.SetClusterVersion(wire.ClusterVersion7)
	}
	w := c.startWorkload()
	w.applyBatches(6)
	end := w.State.Cursors[1]
	require.Greater(t, end, uint64(2))
	for _, start := range []uint64{1, end - 1, 0} {
		expected := c.drainRange(c.findLeader(1).Backend, start, end)
		require.NotZero(t, expected.Committed.GetIndex())
		for _, process := range c.processes[:3] {
			require.True(t, expected.EqualVT(c.drainRange(process.Backend, start, end)), "%s from %d", process.name, start)
		}
	}
	w.checkAll()
}
