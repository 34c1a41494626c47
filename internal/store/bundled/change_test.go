package bundled

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// startSpare starts an empty process and waits until it has found the cluster.
func (c *testCluster) startSpare() *testProcess {
	process := c.addProcess()
	c.start(process)
	c.waitUntil(func() error {
		if process.routing.Load().topology == nil {
			return errNotInitialized
		}
		return nil
	})
	return process
}

func countCopies(placements []*clusterpb.Placement) map[string]int {
	counts := make(map[string]int)
	for _, placement := range placements {
		for _, name := range getHolders(placement) {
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
	topology := w.change(&clusterpb.ChangeRequest{
		AddAddresses: []string{spare.config.Address, c.startSpare().config.Address, c.startSpare().config.Address},
		SplitKeys:    [][]byte{[]byte("g50"), []byte("m"), []byte("t")},
	})
	require.Len(t, topology.Shards, 4)
	w.checkAll()

	topology = w.change(&clusterpb.ChangeRequest{Rebalance: true})
	for name, count := range countCopies(getShardPlacements(topology)) {
		require.Equal(t, 2, count, name)
	}
	w.checkAll()

	topology = w.change(&clusterpb.ChangeRequest{RemoveNames: []string{"store-1", "store-2", "store-3"}})
	require.Len(t, topology.Processes, 3)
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
	topology := w.applyUntilSettled(1)
	w.applyUntil(func() error {
		if topology = c.processes[0].topology.Load(); countCopies(getPlacements(topology))[lost.name] > 0 {
			return errors.New("the lost process still has copies")
		}
		return nil
	})
	c.waitUntilSettled(topology.Version)
	w.checkAll()

	c.start(lost)
	c.waitUntilSettled(topology.Version)
	w.checkAll()
	require.Empty(t, lost.getReplicas())
	w.change(&clusterpb.ChangeRequest{Rebalance: true})
	require.NotEmpty(t, lost.data.Load().holdings.Load().served)
	w.checkAll()
}

func TestFiveReplicasSurviveTwoLosses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	w.applyBatches(5)
	w.change(&clusterpb.ChangeRequest{AddAddresses: []string{c.startSpare().config.Address, c.startSpare().config.Address}, ReplicaCount: 5})
	c.stop(c.processes[1])
	c.stop(c.processes[2])
	w.applyBatches(5)
	w.checkAll()

	topology := w.change(&clusterpb.ChangeRequest{RemoveNames: []string{"store-2", "store-3"}, ReplicaCount: 3})
	require.ElementsMatch(t, []string{"store-1", "store-4", "store-5"}, getHolders(topology.Partitions[0].Placement))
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
	w.change(&clusterpb.ChangeRequest{RemoveNames: []string{"store-3"}, AddAddresses: []string{c.startSpare().config.Address}})
	c.stop(c.processes[0])
	w.applyBatches(5)
	w.checkAll()
}

func TestDedicatedLogProcessesGetNothingElse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, layout{processCount: 6, hasDedicatedLog: true, splitKeys: []string{"m"}})
	w := c.startWorkload()
	w.applyBatches(5)
	require.Zero(t, w.State.Cursors[0])
	topology := w.change(&clusterpb.ChangeRequest{RemoveNames: []string{"store-1"}, AddAddresses: []string{c.startSpare().config.Address}, Rebalance: true})
	require.ElementsMatch(t, []string{"store-2", "store-3", "store-7"}, topology.Partitions[0].Placement.Members)
	require.Equal(t, map[string]int{"store-4": 3, "store-5": 3, "store-6": 3}, countCopies(getPlacements(topology)[1:]))
	c.stop(c.processes[0])
	w.checkAll()
}

func TestAddPartitions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, layout{processCount: 4, partitionCount: 1})
	c.startWorkload().applyBatches(2)
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{PartitionCount: 3})
	require.NoError(t, err)
	c.waitUntilSettled(version)
	for _, process := range c.processes {
		c.waitUntil(func() error {
			if process.routing.Load().getLeader(2).name == "" {
				return errNoLeader
			}
			return nil
		})
	}
	require.Len(t, c.findLeader(2).topology.Load().Partitions, 3)
}

func TestInitializeIsExplicitAndIdempotent(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t, defaultLayout)
	c.waitUntil(func() error {
		if health := c.processes[0].GetStatus(t.Context()).Members[0].Health; health != errNotInitialized.Message {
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
