package bundled

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/wire"
)

func (c *testCluster) waitForRole(process *testProcess, partitionID uint32, expected consensus.Role) {
	c.t.Helper()
	c.waitUntil(func() error {
		if role := topology.FindReplicaReport(process.cluster.GetView().Local, partitionID).GetRole(); role != string(expected) {
			return fmt.Errorf("%s has role %q in partition %d, expected %q", process.name, role, partitionID, expected)
		}
		return nil
	})
}

// A partition that continued would give new entries the positions of those that batches have consumed.
func TestForcedRecoveryReplacesQueuePartitionThatLostEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 6, partitionCount: 2, configure: func(config *Config) {
		config.minLogAge = 100 * time.Millisecond
	}})
	w := c.startWorkload()
	emptied, lost, survivor := c.processes[3], c.processes[4], c.processes[5]
	c.stop(survivor)
	w.applyUntil(func() error {
		if len(w.State.Cursors) < 2 {
			return fmt.Errorf("cursors are %d, expected one of partition 1", w.State.Cursors)
		}
		return nil
	})
	w.checkAll()
	c.stop(emptied)
	c.stop(lost)
	emptied.config.FS = vfs.NewMem()
	c.start(emptied)
	c.start(survivor)
	c.waitForRole(emptied, 1, consensus.RoleRecovering)

	operator := admin.NewOperator(&wire.Endpoint{}, []string{emptied.config.Address, survivor.config.Address})
	require.NoError(t, operator.ForceRecovery(c.newContext(), nil))
	layout := survivor.cluster.GetTopology()
	require.Equal(t, w.State.Cursors[1], layout.Partitions[1].GetEndPosition())
	require.Equal(t, 2, topology.CountOpenPartitions(layout))

	c.start(lost)
	c.waitUntilSettled(layout.Version)
	w.UpdatePartitionCount()
	w.applyBatches(4)
	c.restartAll(func(*testProcess) {})
	c.waitUntilSettled(layout.Version)
	w.checkAll()
}

func TestPartitionThatLosesMemberDuringCreationIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 6, partitionCount: 2, configure: func(config *Config) {
		config.RebuildDelay = 3 * time.Second
	}})
	// This is the state after the bootstrap: the group exists, and its replicas await each other.
	members := c.processes[3:]
	for _, process := range members {
		c.stop(process)
	}
	c.waitUntil(func() error {
		if count := len(c.findLeader(0).cluster.GetView().Reports); count > 3 {
			return fmt.Errorf("the leader has %d reports, expected 3", count)
		}
		return nil
	})
	c.commitTopologyChange(func(layout *clusterpb.Topology) { layout.Partitions[1].IsCreated = false })
	c.start(members[0])
	c.start(members[1])

	c.waitUntil(func() error {
		if layout := c.getTopology(); len(layout.Partitions) < 3 || !layout.Partitions[len(layout.Partitions)-1].IsCreated {
			return fmt.Errorf("partitions are %v, expected a new one", layout.Partitions)
		}
		return nil
	})
	require.True(t, topology.IsRemoved(c.getTopology().Partitions[1]))
	c.waitForEach((*testProcess).checkServing)
	w := c.startWorkload()
	w.applyBatches(4)
	w.CheckContent()
}
