package bundled

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// startSpare starts an empty process and waits until it has found the cluster.
func (c *testCluster) startSpare() *testProcess {
	process := c.addProcess()
	c.start(process)
	c.waitUntil(func() error {
		if process.cluster.GetView().Topology == nil {
			return membership.ErrNotInitialized
		}
		return nil
	})
	return process
}

func countCopies(placements []*clusterpb.Placement) map[string]int {
	counts := make(map[string]int)
	for _, placement := range placements {
		for _, name := range topology.GetHolders(placement) {
			counts[name]++
		}
	}
	return counts
}

func TestGrowAndShrinkUnderWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, useShortLog))
	w := c.startWorkload()
	w.applyBatches(50)
	spare := c.startSpare()
	require.ErrorContains(t, spare.CheckReady(), "seqkv cluster add")
	layout := w.change(&clusterpb.ChangeRequest{
		AddAddresses: []string{spare.config.Address, c.startSpare().config.Address, c.startSpare().config.Address},
		SplitKeys:    [][]byte{[]byte("g50"), []byte("m"), []byte("t")},
	})
	require.Len(t, layout.Shards, 4)
	w.checkAll()

	layout = w.change(&clusterpb.ChangeRequest{Rebalance: true})
	for name, count := range countCopies(topology.GetShardPlacements(layout)) {
		require.Equal(t, 2, count, name)
	}
	w.checkAll()

	layout = w.change(&clusterpb.ChangeRequest{RemoveNames: []string{"store-1", "store-2", "store-3"}})
	require.Len(t, layout.Processes, 3)
	for _, process := range c.processes[:3] {
		c.stop(process)
	}
	w.applyBatches(3)
	w.checkAll()
}

func TestLostProcessIsRebuiltOnOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(shardedLayout, func(config *Config) { config.RebuildDelay = 3 * time.Second }))
	w := c.startWorkload()
	w.applyBatches(20)
	// store-3 is a member of both partitions.
	lost := c.processes[2]
	c.stop(lost)
	layout := w.applyUntilSettled(1)
	w.applyUntil(func() error {
		layout = c.processes[0].cluster.GetTopology()
		if countCopies(topology.GetPlacements(layout))[lost.name] > 0 {
			return errors.New("the lost process still has copies")
		}
		return nil
	})
	c.waitUntilSettled(layout.Version)
	w.checkAll()

	c.start(lost)
	c.waitUntilSettled(layout.Version)
	w.checkAll()
	require.Empty(t, lost.replicas.GetReplicas())
	w.change(&clusterpb.ChangeRequest{Rebalance: true})
	require.NotEmpty(t, lost.shards.GetStore().GetExtents())
	w.checkAll()
}

func TestFiveReplicasSurviveTwoLosses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	w.applyBatches(5)
	w.change(
		&clusterpb.ChangeRequest{
			AddAddresses: []string{c.startSpare().config.Address, c.startSpare().config.Address},
			ReplicaCount: 5,
		},
	)
	c.stop(c.processes[1])
	c.stop(c.processes[2])
	w.applyBatches(5)
	w.checkAll()

	layout := w.change(&clusterpb.ChangeRequest{RemoveNames: []string{"store-2", "store-3"}, ReplicaCount: 3})
	require.ElementsMatch(
		t,
		[]string{"store-1", "store-4", "store-5"},
		topology.GetHolders(layout.Partitions[0].Placement),
	)
	w.checkAll()
}

func TestReplaceLostProcess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	w.applyBatches(5)
	c.stop(c.processes[2])
	_, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{RemoveNames: []string{"store-3"}})
	require.ErrorIs(t, err, txn.ErrInvalidArgument)
	w.change(
		&clusterpb.ChangeRequest{
			RemoveNames: []string{"store-3"}, AddAddresses: []string{c.startSpare().config.Address},
		},
	)
	c.stop(c.processes[0])
	w.applyBatches(5)
	w.checkAll()
}

func TestDedicatedLogProcessesGetNothingElse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 6, hasDedicatedLog: true, splitKeys: []string{"m"}})
	w := c.startWorkload()
	w.applyBatches(5)
	require.Zero(t, w.State.Cursors[0])
	layout := w.change(
		&clusterpb.ChangeRequest{
			RemoveNames:  []string{"store-1"},
			AddAddresses: []string{c.startSpare().config.Address},
			Rebalance:    true,
		},
	)
	require.ElementsMatch(t, []string{"store-2", "store-3", "store-7"}, layout.Partitions[0].Placement.Members)
	require.Equal(
		t,
		map[string]int{"store-4": 3, "store-5": 3, "store-6": 3},
		countCopies(topology.GetPlacements(layout)[1:]),
	)
	c.stop(c.processes[0])
	w.checkAll()
}

func TestInitializeIsExplicitAndIdempotent(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t, defaultLayout)
	c.waitUntil(func() error {
		if health := c.processes[0].GetStatus(t.Context()).
			Members[0].Health; health != membership.ErrNotInitialized.Message {
			return errors.New(health)
		}
		return nil
	})
	_, err := c.operator.Initialize(c.newContext(), &clusterpb.InitRequest{ReplicaCount: 5})
	require.ErrorContains(t, err, "3 store processes for its shards, expected 5")
	for _, expectedIsNew := range []bool{true, false} {
		isNew, err := c.operator.Initialize(c.newContext(), &clusterpb.InitRequest{})
		require.NoError(t, err)
		require.Equal(t, expectedIsNew, isNew)
		c.waitUntilSettled(1)
	}

	process := c.processes[0]
	c.stop(process)
	renamed := process.config
	renamed.Endpoint.Name = "other"
	_, err = Open(renamed)
	require.ErrorContains(t, err, `belongs to store "store-1", not "other"`)
}
