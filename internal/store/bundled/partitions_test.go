package bundled

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestAddPartitions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 4, partitionCount: 1})
	c.startWorkload().applyBatches(2)
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{PartitionCount: 3})
	require.NoError(t, err)
	c.waitUntilSettled(version)
	for _, process := range c.processes {
		c.waitUntil(func() error {
			if process.cluster.GetView().GetLeader(2).Name == "" {
				return membership.ErrNoLeader
			}
			return nil
		})
	}
	require.Len(t, c.findLeader(2).cluster.GetTopology().Partitions, 3)
}

// checkPartitions returns nil if every running process has openCount open partitions, and placedCount with members.
func (c *testCluster) checkPartitions(openCount, placedCount int) error {
	for _, process := range c.getRunning() {
		layout := process.cluster.GetView().Topology
		if topology.CountOpenPartitions(layout) != openCount ||
			len(topology.GetPartitionPlacements(layout)) != placedCount {
			return fmt.Errorf("%s has the partitions %v", process.name, layout.GetPartitions())
		}
	}
	return nil
}

func (c *testCluster) checkpointAll() {
	for _, process := range c.getRunning() {
		require.NoError(c.t, process.Checkpoint(c.newContext()))
	}
}

// startClosedPartition returns a cluster whose partition 1, on the last three of six processes, is closed after
// some batches. Each process has a shard.
func startClosedPartition(t *testing.T, prepare func(*testCluster)) (*testCluster, *workload) {
	c := startCluster(t, withConfig(clusterShape{processCount: 6, partitionCount: 2, splitKeys: []string{"m"}},
		func(config *Config) { config.minLogAge = timing.MaintenanceInterval }))
	w := c.startWorkload()
	w.applyBatches(2)
	prepare(c)
	w.applyBatches(2)
	_, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{PartitionCount: 1})
	require.NoError(t, err)
	return c, w
}

func TestClosedPartitionIsRemovedOnceNoCopyNeedsIt(t *testing.T) {
	t.Parallel()
	c, w := startClosedPartition(t, func(c *testCluster) { c.stop(c.processes[2]) })
	c.waitUntil(func() error { return c.checkPartitions(1, 2) })
	w.applyBatches(1)
	cursor := w.State.Cursors[1]
	require.NotZero(t, cursor)
	for start := time.Now(); time.Since(start) < 8*timing.MaintenanceInterval; {
		w.applyBatches(1)
		c.checkpointAll()
	}
	require.Equal(t, cursor, w.State.Cursors[1], "entries in the closed partition")
	require.NoError(t, c.checkPartitions(1, 2), "the stopped process still needs the entries")

	c.start(c.processes[2])
	c.waitUntil(c.processes[2].checkServing)
	w.applyUntil(func() error {
		c.checkpointAll()
		return c.checkPartitions(1, 1)
	})
	for _, process := range c.processes {
		c.waitUntil(func() error {
			if _, err := process.config.FS.Stat(process.directory.GetLogPath(1)); err == nil {
				return fmt.Errorf("%s still has the log of partition 1", process.name)
			}
			return nil
		})
	}
	require.ErrorIs(t, c.processes[0].Drain(c.newContext(), &pb.DrainRequest{Partition: 1}, nil), txn.ErrTruncated)
	for _, process := range c.processes {
		c.stop(process)
	}
	for _, process := range c.processes {
		c.start(process)
	}
	c.waitUntilSettled(1)
	w.applyBatches(2)
	w.checkAll()
	require.Empty(t, c.processes[0].cluster.GetView().GetWarnings())

	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{PartitionCount: 2})
	require.NoError(t, err)
	c.waitUntilSettled(version)
	require.Len(t, c.findLeader(2).cluster.GetTopology().Partitions, 3, "the index 1 is not used again")
}

func TestCommitLogOrdersRemovalAndLastBatchOfPartition(t *testing.T) {
	t.Parallel()
	c, w := startClosedPartition(t, func(*testCluster) {})
	w.applyUntil(func() error {
		c.checkpointAll()
		return c.checkPartitions(1, 1)
	})
	leader := c.findLeader(0)
	layout := leader.cluster.GetOfferedTopology().CloneVT()
	layout.Version++
	*layout.Partitions[1].EndPosition--
	require.ErrorIs(t, leader.commitLog.CommitTopology(c.newContext(), layout), partition.ErrTopologyChanged)

	batch := &pb.Batch{
		Epoch: w.State.Epoch, Sequence: w.State.Sequence + 1, FirstVersion: w.State.Version + 1,
		LastVersion: w.State.Version, Time: leader.Now(), Horizon: w.State.Horizon, MaxIdTime: w.State.MaxIdTime,
		Spans:   []*pb.Span{{Partition: 1, Start: w.State.Cursors[1], Count: 1}},
		Results: store.AppendResult(nil, store.StatusSkipped, nil),
	}
	err := storetest.WaitForCallback(func(done func(error)) { leader.Commit(batch, done) })
	require.ErrorIs(t, err, txn.ErrBatchGap)
	require.ErrorContains(t, err, "removed")
	w.applyBatches(1)
	w.checkAll()
}

func TestPartitionsFollowTheEnqueuedBytes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(clusterShape{processCount: 4, hasElasticQueue: true}, func(config *Config) {
		config.PartitionRate, config.BalanceInterval = 1, time.Millisecond
		config.minLogAge = timing.MaintenanceInterval
	}))
	require.NoError(t, c.checkPartitions(1, 1))
	w := c.startWorkload()
	c.waitUntil(func() error {
		// The first store goes on enqueueing in partition 0, so the others stay empty and can be removed.
		w.Enqueue(w.NewLoser(storetest.Put("key", "value")))
		return c.checkPartitions(4, 4)
	})
	c.waitUntil(func() error { return c.checkPartitions(1, 1) })
}
