package bundled

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

// useSmallShards makes the few keys of a test worth splitting and moving.
func useSmallShards(config *Config) {
	config.MinShardBytes, config.BalanceInterval = 64<<10, 100*time.Millisecond
}

func (c *testCluster) getTopology() *clusterpb.Topology {
	return c.getRunning()[0].cluster.GetTopology()
}

// startWithSpreadShards returns once the planner has split the workload's keys and spread them over six processes.
func startWithSpreadShards(t *testing.T) (c *testCluster, w *workload, split *clusterpb.Topology) {
	c = startCluster(t,
		withConfig(clusterShape{processCount: 6, partitionCount: 2, isAutomatic: true}, useSmallShards))
	w = c.startWorkload()
	for _, key := range topologytest.MergeSplitKeys {
		_, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{SplitKeys: [][]byte{[]byte(key)}})
		require.NoError(t, err)
	}
	w.applyUntil(func() error {
		split = c.getTopology()
		loaded := &clusterpb.Topology{Shards: topologytest.GetMergeableShards(split)}
		minShardCount := 12 + len(topologytest.MergeSplitKeys)
		if counts := countCopies(topology.GetShardPlacements(loaded)); len(counts) < 6 ||
			len(split.Shards) < minShardCount {
			return fmt.Errorf("%d of %d shards have load, and the copies %v", len(loaded.Shards),
				len(split.Shards), counts)
		}
		return nil
	})
	return c, w, split
}

func TestDeleteRangeCausesMerge(t *testing.T) {
	t.Parallel()
	c, w, split := startWithSpreadShards(t)
	w.Apply(w.NewWinner(storetest.DeleteRange("a", "~"), storetest.Put("m", "kept")))
	c.waitUntil(func() error { return topologytest.CheckMerged(split, c.getTopology()) })
	w.change(&clusterpb.ChangeRequest{IsManual: new(true)})
	w.checkAll()
}

func TestShardsAreSplitSpreadAndMergedAutomatically(t *testing.T) {
	t.Parallel()
	c, w, split := startWithSpreadShards(t)
	spare := c.startSpare()
	_, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{AddAddresses: []string{spare.config.Address}})
	require.NoError(t, err)
	w.applyUntil(func() error {
		if data := spare.shards.GetStore(); data == nil || len(data.GetExtents()) == 0 {
			return errors.New("the new process has no shard")
		}
		return nil
	})

	// Deleted rows count until a compaction, so a larger minimum makes the shards small.
	for _, process := range c.processes {
		c.stop(process)
		process.config.MinShardBytes = 1 << 30
	}
	for _, process := range c.processes {
		c.start(process)
	}
	c.waitUntilSettled(1)
	w.applyUntil(func() error { return topologytest.CheckMerged(split, c.getTopology()) })
	w.change(&clusterpb.ChangeRequest{IsManual: new(true)})
	w.checkAll()
}

func TestZoneFailsLikeOneProcess(t *testing.T) {
	t.Parallel()
	processCount := 0
	c := startCluster(t, withConfig(clusterShape{processCount: 6, splitKeys: []string{"g", "p"}}, func(config *Config) {
		config.Zone, config.RebuildDelay = fmt.Sprint("zone-", processCount/2), 2*time.Second
		processCount++
	}))
	w := c.startWorkload()
	w.applyBatches(10)
	c.stop(c.processes[2])
	w.applyUntil(func() error {
		if countCopies(topology.GetPlacements(c.getTopology()))["store-3"] > 0 {
			return errors.New("the lost process still has copies")
		}
		return nil
	})
	w.applyUntilSettled(1)
	require.Empty(t, c.processes[0].GetStatus(t.Context()).Warnings)
	c.stop(c.processes[0])
	c.stop(c.processes[1])
	w.applyBatches(10)
	w.checkAll()
}

// TestCopyResumesAfterPowerLoss is not parallel, because the counter belongs to the process.
func TestCopyResumesAfterPowerLoss(t *testing.T) {
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		useCrashableDisk(config)
		config.CopyRate = 1 << 20
	}))
	w := c.startWorkload()
	const rowCount, valueBytes = 120, 100 << 10
	for index := range rowCount {
		w.Apply(
			w.NewWinner(storetest.Put(fmt.Sprintf("%c~~%d", 'a'+index%26, index), string(make([]byte, valueBytes)))))
	}
	spare := c.startSpare()
	// Storage that opens after the change would replay the log instead of importing.
	c.waitUntil(func() error {
		if spare.shards.GetStore() == nil {
			return errors.New("storage is not open")
		}
		return nil
	})
	startBytes := getCounter(t, "seqkv_store_imported_bytes_total")
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{
		AddAddresses: []string{spare.config.Address}, RemoveNames: []string{"store-3"},
	})
	require.NoError(t, err)
	w.applyBatches(3)
	c.waitUntil(func() error {
		if getCounter(t, "seqkv_store_imported_bytes_total")-startBytes < rowCount*valueBytes*3/4 {
			return errors.New("the copy has not advanced")
		}
		return nil
	})
	require.NoError(t, spare.Checkpoint(c.newContext()))
	w.applyBatches(3)
	fs := spare.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	c.stop(spare)
	w.applyBatches(3)
	spare.config.FS = fs
	c.start(spare)
	layout := w.applyUntilSettled(version)
	require.True(t, slices.Contains(layout.Shards[0].Placement.Members, spare.name))
	c.stop(c.processes[2])
	w.checkAll()
	require.Less(t, getCounter(t, "seqkv_store_imported_bytes_total")-startBytes, rowCount*valueBytes*3/2)
}
