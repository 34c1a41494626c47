package bundled

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// startWithHungSpare returns a cluster whose store-4 has no copy, and whose writes hang there until endStall is called.
func startWithHungSpare(t *testing.T, processCount int, rebuildDelay time.Duration) (c *testCluster, endStall func()) {
	shape, stalls := withDiskStalls(clusterShape{processCount: processCount, partitionCount: 1},
		func(operation errorfs.Op) bool { return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite })
	c = startCluster(t, withConfig(shape, func(config *Config) {
		shape.configure(config)
		config.RebuildDelay = rebuildDelay
	}))
	return c, stalls["store-4"].begin(t)
}

// retryChange repeats request, which must be idempotent, until it is accepted, and returns the topology version.
func (c *testCluster) retryChange(request *clusterpb.ChangeRequest) (version uint64) {
	c.t.Helper()
	c.waitUntil(func() (err error) {
		version, err = c.operator.Change(c.newContext(), request)
		return err
	})
	return version
}

// findBlockedStep returns the step that involves store-4, if it is still pending after timeout.
// If there is none, the change with version must complete.
func (c *testCluster) findBlockedStep(version uint64, timeout time.Duration) (blocked error) {
	ctx, cancel := context.WithCancel(c.newContext())
	defer cancel()
	deadline := time.Now().Add(timeout)
	err := c.operator.WaitUntilSettled(ctx, version, func(progress topology.Progress) {
		index := slices.IndexFunc(progress.Pending, func(step string) bool { return strings.Contains(step, `"store-4"`) })
		if index >= 0 && time.Now().After(deadline) {
			blocked = fmt.Errorf("still pending after %s: %s", timeout, progress.Pending[index])
			cancel()
		}
	})
	if blocked == nil {
		require.NoError(c.t, err)
	}
	return blocked
}

func TestFormingPartitionLeavesHealthyStoresReady(t *testing.T) {
	t.Parallel()
	c, endStall := startWithHungSpare(t, 4, time.Hour)
	healthy, members := c.processes[:3], []string{"store-1", "store-2", "store-4"}
	// The planner could omit store-4 if its report were late.
	next := c.getTopology().CloneVT()
	next.Version++
	next.Partitions = append(next.Partitions, &clusterpb.Partition{Placement: &clusterpb.Placement{Members: members}})
	c.waitUntil(func() error {
		if len(healthy[0].cluster.GetTopology().Partitions) == len(next.Partitions) {
			return nil
		}
		return healthy[0].commitLog.CommitTopology(c.newContext(), next)
	})
	for _, process := range healthy {
		if slices.Contains(members, process.name) {
			c.waitForRole(process, 1, consensus.RoleUninitialized)
		}
		c.waitUntil(process.CheckReady)
	}
	require.ErrorContains(t, c.findBlockedStep(next.Version, 0), "partition 1: forming")

	endStall()
	c.waitUntilSettled(next.Version)
}

// See journal/bugs/forming-partition-makes-stores-unready.md.
func TestKnownIssueNewPartitionWaitsForFaultyMember(t *testing.T) {
	t.Parallel()
	c, _ := startWithHungSpare(t, 4, 5*time.Second)
	version := c.retryChange(&clusterpb.ChangeRequest{PartitionCount: 2})
	symptom := c.findBlockedStep(version, knownIssueTimeout)
	knownissue.ExpectFailure(t, "new-partition-waits-for-faulty-member", symptom)
}

// See journal/bugs/placement-on-hung-disks.md.
func TestKnownIssueRemovalWaitsForSpareWithHungWrites(t *testing.T) {
	t.Parallel()
	c, _ := startWithHungSpare(t, 5, time.Hour)
	version := c.retryChange(&clusterpb.ChangeRequest{RemoveNames: []string{"store-3"}})
	symptom := c.findBlockedStep(version, knownIssueTimeout)
	knownissue.ExpectFailure(t, "removal-waits-for-spare-with-hung-writes", symptom)
}
