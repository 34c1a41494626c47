package bundled

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// waitForEach waits until check returns nil for every running process.
func (c *testCluster) waitForEach(check func(*testProcess) error) {
	c.t.Helper()
	for _, process := range c.getRunning() {
		c.waitUntil(func() error { return check(process) })
	}
}

// commitTopologyChange commits the current topology after modify has changed it, and waits until it is adopted.
func (c *testCluster) commitTopologyChange(modify func(*clusterpb.Topology)) {
	next := c.getTopology().CloneVT()
	modify(next)
	next.Version++
	require.NoError(c.t, topology.Validate(next))
	require.NoError(c.t, c.getRunning()[0].commitLog.CommitTopology(c.newContext(), next))
	c.waitForEach(func(process *testProcess) error {
		if actual := process.cluster.GetTopology().GetVersion(); actual < next.Version {
			return fmt.Errorf("%s has topology version %d, expected %d", process.name, actual, next.Version)
		}
		return nil
	})
}

func (c *testCluster) splitAtKeys(keys ...string) {
	for _, key := range keys {
		c.commitTopologyChange(func(layout *clusterpb.Topology) {
			request := &clusterpb.ChangeRequest{SplitKeys: [][]byte{[]byte(key)}}
			require.NoError(c.t, topology.PlanChange(layout, nil, request, func(string) bool { return true }))
		})
	}
}

// mergeShards joins the shard at index with the next one, as the planner does.
func mergeShards(layout *clusterpb.Topology, index int) {
	left, right := layout.Shards[index], layout.Shards[index+1]
	left.Extent.End, left.Extent.SlotEnd = right.Extent.End, right.Extent.SlotEnd
	layout.Shards = slices.Delete(layout.Shards, index+1, index+2)
}

// checkpointExtents waits until every process serves one extent for each of its shards, and makes that durable.
func (c *testCluster) checkpointExtents() {
	c.waitForEach(func(process *testProcess) error {
		expected := countCopies(topology.GetShardPlacements(c.getTopology()))[process.name]
		if actual := len(process.shards.GetStore().GetExtents()); actual != expected {
			return fmt.Errorf("%s serves %d extents, expected %d", process.name, actual, expected)
		}
		// The metadata follows the served extents.
		position := process.shards.GetStore().GetEngine().GetApplied()
		var holdings clusterpb.Holdings
		if err := codec.Decode("metadata", position.Metadata, &holdings); err != nil || len(holdings.Extents) != expected {
			return fmt.Errorf("%s has the metadata %v: %w", process.name, &holdings, err)
		}
		return process.Checkpoint(c.newContext())
	})
}

// The shards below "m" have 1/8, 1/8 and 1/4 of the slots. The merge joins the second and the third, so the split gives
// the keys of the second some slots of the third.
func TestMergeAndSplitBeforeCrashKeepCopies(t *testing.T) {
	t.Parallel()
	for _, splitKey := range []string{"e", "g", "i"} {
		t.Run(splitKey, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, defaultLayout)
			w := c.startWorkload()
			c.splitAtKeys("m", "g", "c")
			w.applyBatches(5)
			c.checkpointExtents()
			c.commitTopologyChange(func(layout *clusterpb.Topology) { mergeShards(layout, 1) })
			c.splitAtKeys(splitKey)
			w.applyBatches(2)
			c.restartAll(func(*testProcess) {})
			c.checkpointExtents()
			w.applyBatches(2)
			w.checkAll()
		})
	}
}

// restartAll stops all processes without a checkpoint, calls modify for each, and starts them.
func (c *testCluster) restartAll(modify func(*testProcess)) {
	for _, process := range c.processes {
		c.stop(process)
	}
	for _, process := range c.processes {
		modify(process)
		c.start(process)
	}
	c.waitForEach(func(process *testProcess) error {
		if process.shards.GetStore() == nil || process.Now() == 0 {
			return fmt.Errorf("%s has not opened its storage", process.name)
		}
		return nil
	})
}

// No process fails here. The three holders import another shard while the merge and the split are committed.
func TestMergeAndSplitDuringImportKeepCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(clusterShape{processCount: 6, splitKeys: []string{"m"}}, func(config *Config) {
		config.CopyRate = 256 << 10
	}))
	w := c.startWorkload()
	c.splitAtKeys("g", "c")
	w.putLargeRows(2000, 4<<10)
	c.checkpointExtents()
	holders := c.getTopology().Shards[0].Placement.Members
	c.commitTopologyChange(func(layout *clusterpb.Topology) {
		moved := layout.Shards[3].Placement
		moved.Members, moved.Leaving = slices.Clone(holders), moved.Members
	})
	c.waitForEach(func(process *testProcess) error {
		if slices.Contains(holders, process.name) && process.cluster.GetView().Local.GetImport() == nil {
			return errors.New("the import has not started")
		}
		return nil
	})
	c.commitTopologyChange(func(layout *clusterpb.Topology) { mergeShards(layout, 1) })
	c.splitAtKeys("e")
	c.waitUntilSettled(c.getTopology().Version)
	c.checkpointExtents()
	w.checkAll()
}

// TestCopyIsKeptUntilAnotherIsDurable commits a topology that leaves out the only processes with a shard.
func TestCopyIsKeptUntilAnotherIsDurable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(clusterShape{processCount: 6, splitKeys: []string{"m"}}, useLogUntilDurable))
	w := c.startWorkload()
	w.writeMarkedRows()
	w.restartWithShortLog()
	w.applyBatches(5)
	c.commitTopologyChange(func(layout *clusterpb.Topology) {
		first, second := layout.Shards[0], layout.Shards[1]
		first.Placement, second.Placement = second.Placement, first.Placement
	})
	w.applyUntilSettled(c.getTopology().Version)
	w.checkAll()
}

// stopServingFirstShard removes the first extent from the metadata of a stopped process, and keeps its rows.
func (c *testCluster) stopServingFirstShard(process *testProcess, dropsRows bool) {
	storage, err := engine.Open(engine.Options{
		Dir: filepath.Join(process.config.Dir, datadir.StorageDirectoryName), FS: process.config.FS,
	})
	require.NoError(c.t, err)
	var holdings clusterpb.Holdings
	require.NoError(c.t, codec.Decode("metadata", storage.GetApplied().Metadata, &holdings))
	if dropsRows {
		require.NoError(c.t, storage.DropRange(c.newContext(), topology.GetRange(holdings.Extents[0])))
	}
	holdings.Extents = holdings.Extents[1:]
	require.NoError(c.t, storage.SetMetadata(codec.Encode(&holdings)))
	_, err = storage.Checkpoint(c.newContext())
	require.NoError(c.t, errors.Join(err, storage.Close()))
}

// startWithTruncatedLog returns a cluster of two shards, the first of which has rows that no log has any more.
func startWithTruncatedLog(t *testing.T) (*testCluster, *workload) {
	c := startCluster(t, withConfig(clusterShape{processCount: 3, splitKeys: []string{"t"}}, useLogUntilDurable))
	w := c.startWorkload()
	w.writeMarkedRows()
	w.restartWithShortLog()
	c.checkpointExtents()
	return c, w
}

// TestUnservedShardIsRecovered has the cases that TestShardLostByVersion4IsRecovered in package test cannot arrange.
func TestUnservedShardIsRecovered(t *testing.T) {
	t.Parallel()
	for name, droppedName := range map[string]string{"all have rows": "", "one has dropped them": "store-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, w := startWithTruncatedLog(t)
			// The restart applies these batches without the first shard.
			w.applyBatches(3)
			w.Apply(w.NewWinner(storetest.Delete(getMarkedKey(1))))
			c.restartAll(func(process *testProcess) {
				c.stopServingFirstShard(process, process.name == droppedName)
			})
			w.applyUntilSettled(1)
			w.checkAll()
		})
	}
}

func TestIncompleteRowsAreNotRecovered(t *testing.T) {
	t.Parallel()
	for name, modify := range map[string]func(*testCluster, *testProcess){
		"two have dropped the rows": func(c *testCluster, process *testProcess) {
			c.stopServingFirstShard(process, process.name != "store-1")
		},
		"all have lost their storage": (*testCluster).removeStorage,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, w := startWithTruncatedLog(t)
			w.applyBatches(3)
			c.restartAll(func(process *testProcess) { modify(c, process) })
			c.requireFirstShardUnserved()
		})
	}
}

// Only store-3 has the start of the log, and it loses its disk after the replay. The rows that the others have replayed
// then precede the log, as those of a complete copy do.
func TestReplayedRowsAreNoEvidenceOfCompleteCopy(t *testing.T) {
	t.Parallel()
	c, w := startWithTruncatedLog(t)
	retaining := c.retainLog(w)
	w.truncateOtherLogs(w.Apply(w.NewWinner(storetest.Put("only-in-the-longest-log", "1"))).Sequence)
	c.restartAll(c.removeStorage)
	c.requireFirstShardUnserved()
	c.waitForEach(func(process *testProcess) error { return process.Checkpoint(c.newContext()) })
	retaining.config.FS = vfs.NewMem()
	c.restartAll(func(*testProcess) {})
	c.requireFirstShardUnserved()
}

// Only store-3 has the batch with the first value of a key. It loses its disk as soon as another member has that value
// again, or has recovered the shard. The next replay starts after the batch with the second value.
func TestInterruptedReplayLeavesNoStaleRow(t *testing.T) {
	t.Parallel()
	const key = "a~stale"
	c, w := startWithTruncatedLog(t)
	retaining := c.retainLog(w)
	w.Apply(w.NewWinner(storetest.Put(key, "first")))
	// These batches exceed one group of the replay.
	for index := range 40 {
		w.Apply(w.NewWinner(storetest.Put(fmt.Sprint("b~", index%2), newRandomValue(txn.MaxValueBytes))))
	}
	w.truncateOtherLogs(w.Apply(w.NewWinner(storetest.Put(key, "second"))).Sequence)
	first := c.getTopology().Shards[0].Extent
	c.checkpointExtents()
	c.restartAll(func(process *testProcess) { c.stopServingFirstShard(process, false) })
	for isDue, ctx := false, c.newContext(); !isDue; time.Sleep(100 * time.Microsecond) {
		require.NoError(t, ctx.Err())
		for _, process := range c.processes[:2] {
			data := process.shards.GetStore()
			page, err := data.GetEngine().ReadRowPage(txn.Range{Start: []byte(key)}, 1)
			require.NoError(t, err)
			if string(page.Rows[0].Value) == "first" {
				t.Errorf("%s has a stale row, which an interruption would keep", process.name)
			}
			isDue = isDue || t.Failed() || topology.FindExtent(data.GetExtents(), first) != nil
		}
	}
	c.stop(retaining)
	retaining.config.FS = vfs.NewMem()
	c.start(retaining)
	w.applyUntilSettled(1)
	w.checkAll()
}

// retainLog restarts store-3 so that it does not truncate its log, and returns it.
func (c *testCluster) retainLog(w *workload) *testProcess {
	retaining := c.processes[2]
	c.stop(retaining)
	retaining.config.minLogAge = time.Hour
	c.start(retaining)
	w.applyUntil(retaining.CheckReady)
	return retaining
}

// truncateOtherLogs applies batches until only store-3 has the batch with sequence.
func (w *workload) truncateOtherLogs(sequence uint64) {
	processes := w.cluster.processes
	w.applyUntil(func() error {
		return errors.Join(checkTruncated(processes[0], sequence), checkTruncated(processes[1], sequence))
	})
}

func (c *testCluster) removeStorage(process *testProcess) {
	require.NoError(c.t, process.config.FS.RemoveAll(filepath.Join(process.config.Dir, datadir.StorageDirectoryName)))
}

// requireFirstShardUnserved waits until every member has compared the replays of all.
func (c *testCluster) requireFirstShardUnserved() {
	first := c.getTopology().Shards[0].Extent
	// A pass publishes two slices. So the fifth of a process after this wait follows a comparison of all digests.
	c.waitForEach(func(process *testProcess) error {
		for name, report := range process.cluster.GetView().Reports {
			require.Nil(c.t, topology.FindExtent(report.Extents, first), name)
			if len(report.Replays) == 0 || report.Replays[0].Digest == nil {
				return fmt.Errorf("%s has no digest", name)
			}
		}
		return nil
	})
	c.waitForEach(func(process *testProcess) error {
		seen := map[**clusterpb.ReplayReport]bool{}
		c.waitUntil(func() error {
			require.Nil(c.t, topology.FindExtent(process.shards.GetStore().GetExtents(), first), process.name)
			replays := process.cluster.GetView().Local.Replays
			require.NotEmpty(c.t, replays, "%s has stopped comparing", process.name)
			if replays[0].Digest != nil {
				seen[&replays[0]] = true
			}
			if len(seen) < 5 {
				return errors.New("the comparison has not been repeated")
			}
			return nil
		})
		return nil
	})
}
