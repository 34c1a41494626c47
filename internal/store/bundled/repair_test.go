package bundled

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// markedRowCount rows fill about 200 blocks of a table file.
const markedRowCount = 1500

// useLogUntilDurable truncates the log soon after all copies have made it durable, and never before. So a copy that is
// merely slow is not rebuilt, as it may be with useShortLog.
func useLogUntilDurable(config *Config) {
	useShortLog(config)
	config.LogRetentionBytes = 1 << 30
}

// restartWithShortLog replaces useLogUntilDurable with useShortLog.
func (w *workload) restartWithShortLog() {
	w.cluster.restartAll(func(process *testProcess) { useShortLog(&process.config) })
	w.cluster.waitUntilSettled(1)
	w.Backends = w.cluster.getBackends()
}

// checkpointAll makes every batch durable on every running process.
func (w *workload) checkpointAll() {
	c := w.cluster
	for _, process := range c.getRunning() {
		data := process.shards.GetStore()
		require.NotNil(c.t, data, "%s has closed its storage", process.name)
		require.NoError(c.t, data.GetEngine().WaitForSequence(c.newContext(), w.State.Sequence))
		require.NoError(c.t, process.Checkpoint(c.newContext()))
	}
}

func useFrequentScrubs(config *Config) {
	useLogUntilDurable(config)
	config.ScrubInterval = time.Second
}

// getMarkedKey returns keys that are spread over the shards, and that the workload does not write.
func getMarkedKey(index int) string {
	return fmt.Sprintf("%c~~%04d", 'a'+index*26/markedRowCount, index)
}

// getMarkedValue returns bytes that occur nowhere else, and that no compression changes.
func getMarkedValue(index int) []byte {
	value := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value)
	return value
}

// writeMarkedRows writes rows and outcomes that can be found in table files, and that no log has any more.
// It returns the IDs of the transactions. It needs useLogUntilDurable, and fails if any storage is repaired or rebuilt.
func (w *workload) writeMarkedRows() (ids []txn.ID) {
	for _, process := range w.cluster.processes {
		data := process.shards.GetStore()
		defer func() { require.Same(w.cluster.t, data, process.shards.GetStore(), process.name) }()
	}
	var decisions []*storetest.Decision
	for index := range markedRowCount {
		decisions = append(decisions, w.NewWinner(storetest.Put(getMarkedKey(index), string(getMarkedValue(index)))))
		ids = append(ids, decisions[index].Transaction.ID)
	}
	sequence := w.Apply(decisions...).Sequence
	// A commit log without queue entries needs about 55 batches to reach a truncation point. A checkpoint after each of
	// them would take longer than the timeout under the race detector.
	const maxBatchCount = 12
	batchCount := 1
	w.cluster.waitUntil(func() (err error) {
		w.applyBatches(batchCount)
		batchCount = min(2*batchCount, maxBatchCount)
		// The log is truncated only up to a batch that a maintenance pass has seen.
		time.Sleep(timing.MaintenanceInterval)
		w.checkpointAll()
		for _, process := range w.cluster.processes {
			if process.replicas.GetReplica(0) != nil {
				err = errors.Join(err, checkTruncated(process, sequence))
			}
		}
		return err
	})
	return ids
}

// findTables returns the offset of marker in each table file of a stopped process that has it, by path.
func findTables(t *testing.T, process *testProcess, marker []byte) map[string]int {
	fs, offsets := process.config.FS, map[string]int{}
	for _, name := range listFiles(t, &process.config, datadir.StorageDirectoryName) {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		path := fs.PathJoin(process.config.Dir, datadir.StorageDirectoryName, name)
		file, err := fs.Open(path)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		if offset := bytes.Index(content, marker); offset >= 0 {
			offsets[path] = offset
		}
	}
	return offsets
}

// removeParityFiles leaves the tables of a stopped process as an earlier release does, so that it cannot restore them.
func removeParityFiles(t *testing.T, config *Config) {
	require.NoError(t, config.FS.RemoveAll(config.FS.PathJoin(config.Dir, datadir.StorageDirectoryName, "staging")))
}

// damageBlocks changes each occurrence of marker in the table files of a stopped process, and returns
// their number. It removes the parity files.
func damageBlocks(t *testing.T, process *testProcess, marker []byte) int {
	removeParityFiles(t, &process.config)
	offsets := findTables(t, process, marker)
	for path, offset := range offsets {
		file, err := process.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, len(marker)), int64(offset))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return len(offsets)
}

func damageRow(t *testing.T, process *testProcess, index int) int {
	return damageBlocks(t, process, getMarkedValue(index)[500:508])
}

// waitUntilRepaired reads all rows and outcomes of each process, which finds any damage, until that succeeds
// and nothing is set aside.
func (c *testCluster) waitUntilRepaired() {
	for _, process := range c.getRunning() {
		c.waitUntil(func() error { return checkRepaired(c.t, process) })
	}
}

func checkRepaired(t *testing.T, process *testProcess) error {
	data := process.shards.GetStore()
	if data == nil {
		return errors.New("storage is not open")
	}
	_, rowErr := data.GetEngine().ReadRowPage(txn.Range{}, 1<<30)
	_, outcomeErr := data.GetEngine().ReadOutcomePage(txn.ID{}, 1<<30)
	return errors.Join(rowErr, outcomeErr, process.CheckReady(), checkQuarantineCount(t, process, 0))
}

func TestCopiesThatAreAllDamagedInDifferentBlocksLoseNothing(t *testing.T) {
	runOnBothLayouts(t, useFrequentScrubs, func(t *testing.T, c *testCluster, w *workload) {
		ids := w.writeMarkedRows()
		w.restartWithShortLog()
		slices.SortFunc(ids, func(a, b txn.ID) int { return bytes.Compare(a[:], b[:]) })
		for _, process := range c.processes {
			c.stop(process)
		}
		outcomeCount := 0
		for index, process := range c.processes {
			// Every copy of every shard gets a damaged block.
			for _, first := range []int{0, 130, 360, 600, 900} {
				damageRow(t, process, first+index*20)
			}
			if index < 2 {
				// An outcome of a sharded layout is on three of the five processes.
				for _, id := range ids[index*1000:][:5] {
					outcomeCount += damageBlocks(t, process, w.Records[id][20:28])
				}
			}
		}
		require.Positive(t, outcomeCount)
		for _, process := range c.processes {
			c.start(process)
		}
		w.applyBatches(20)
		c.waitUntilRepaired()
		w.applyBatches(2)
		w.checkAll()
	})
}

// TestWideLossIsImportedAsTables is not parallel, because the counters belong to the process.
func TestWideLossIsImportedAsTables(t *testing.T) {
	const tablesName, rebuildsName = "seqkv_storage_import_tables_total", "seqkv_store_storage_rebuilds_total"
	// After the burst of the rate limit, the import takes 4 s.
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) { config.CopyRate = 512 << 10 }))
	w, damaged := c.startWorkload(), c.processes[0]
	w.putLargeRows(1000, 4<<10)
	require.NoError(t, damaged.shards.GetStore().GetEngine().WaitForSequence(c.newContext(), w.State.Sequence))
	require.NoError(t, damaged.Checkpoint(c.newContext()))
	c.stop(damaged)
	for path := range findTables(t, damaged, []byte(w.GetModel().Scan("", "", false)[0].Value[500:508])) {
		require.NoError(t, damaged.config.FS.Remove(path))
	}
	tableCount, rebuildCount := getCounter(t, tablesName), getCounter(t, rebuildsName)
	c.start(damaged)
	// Without an earlier write, the import needs no checkpoint before its first table.
	c.waitUntil(func() error {
		if damaged.cluster.GetView().Local.GetImport() == nil && getCounter(t, tablesName) == tableCount {
			return errors.New("the import has not started")
		}
		return nil
	})
	// Lost keys are written, deleted and read during the import.
	for range 10 {
		w.applyBatches(1)
		w.Read(damaged.Backend, &pb.ReadRequest{Scan: &pb.ScanRange{Start: []byte(w.newKey()), Limit: 2}})
	}
	c.waitUntilRepaired()
	require.Greater(t, getCounter(t, tablesName), tableCount)
	require.Equal(t, rebuildCount, getCounter(t, rebuildsName))
	w.checkAll()
}

func TestScrubFindsDamageThatNothingReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, useFrequentScrubs))
	w, damaged := c.startWorkload(), c.processes[0]
	ids := w.writeMarkedRows()
	w.restartWithShortLog()
	c.stop(damaged)
	// The cache is loaded with rows only.
	marker := w.Records[ids[markedRowCount/2]][20:28]
	require.Positive(t, damageBlocks(t, damaged, marker))
	c.start(damaged)
	c.waitUntil(func() error {
		data := damaged.shards.GetStore()
		if data == nil || len(data.GetExtents()) == 0 || data.GetExtents()[0].FromVersion == 0 {
			return errors.New("nothing was imported")
		}
		return nil
	})
	c.waitUntilRepaired()
	w.checkAll()
}

// readWithLivePeers repeats request only while process refuses it because peers are not live. They are not for a moment
// after a restart, and whenever a loaded machine delays their reports by 500 ms. store.Log.Read requires that
// refusal, and a node repeats the read too.
func (c *testCluster) readWithLivePeers(process *testProcess, request *pb.ReadRequest) (result *pb.ReadResult) {
	c.waitUntil(func() error {
		result = process.Read(c.newContext(), []*pb.ReadRequest{request})[0]
		if message := result.Error.GetMessage(); strings.Contains(message, "unreachable stores") ||
			strings.Contains(message, "reaches neither the leader nor a quorum") {
			return errors.New(message)
		}
		return nil
	})
	return result
}

func TestBlockThatEveryCopyHasLostFailsOnlyItsOwnReads(t *testing.T) {
	t.Parallel()
	const lostIndex = 700
	c := startCluster(t, withConfig(defaultLayout, useFrequentScrubs))
	w := c.startWorkload()
	w.writeMarkedRows()
	w.restartWithShortLog()
	for _, process := range c.processes {
		c.stop(process)
	}
	intact, directory := vfs.NewMem(), c.processes[2].config.Dir
	_, err := vfs.Clone(c.processes[2].config.FS, intact, directory, directory)
	require.NoError(t, err)
	for _, process := range c.processes {
		require.Positive(t, damageRow(t, process, lostIndex))
	}
	for _, process := range c.processes {
		c.start(process)
	}
	waitForLoss := func(process *testProcess) {
		c.waitUntil(func() error {
			if health := process.cluster.GetView().Local.Health; !strings.Contains(health, "lost 1 key ranges") {
				return errors.New(health)
			}
			return nil
		})
	}
	for _, process := range c.processes {
		waitForLoss(process)
		require.NoError(t, checkQuarantineCount(t, process, 1))
	}

	// The copy of a store that is down may be intact.
	lostKey := []byte(getMarkedKey(lostIndex))
	c.stop(c.processes[2])
	c.waitUntil(func() error {
		err := wire.DecodeError(c.processes[0].Read(c.newContext(), []*pb.ReadRequest{{Keys: [][]byte{lostKey}}})[0].Error)
		require.ErrorIs(t, err, txn.ErrUnavailable)
		if !strings.Contains(err.Error(), fmt.Sprintf("unreachable stores: [%q]", c.processes[2].name)) {
			return err
		}
		return nil
	})

	// A store with an empty disk copies what there is, and knows what it lacks.
	c.processes[2].config.FS = vfs.NewMem()
	c.start(c.processes[2])
	waitForLoss(c.processes[2])
	for _, process := range c.processes {
		read := func(request *pb.ReadRequest) *pb.ReadResult { return c.readWithLivePeers(process, request) }
		for _, request := range []*pb.ReadRequest{
			{Keys: [][]byte{lostKey}}, {Scan: &pb.ScanRange{Start: lostKey, Limit: 1}},
			{Scan: &pb.ScanRange{End: append(lostKey, 0), Limit: 1, Reverse: true}},
			{Scan: &pb.ScanRange{Limit: txn.MaxScanRows}},
		} {
			require.ErrorIs(t, wire.DecodeError(read(request).Error), engine.ErrCorrupt)
		}
		for _, index := range []int{0, lostIndex - 200, lostIndex + 200} {
			result := read(&pb.ReadRequest{Scan: &pb.ScanRange{Start: []byte(getMarkedKey(index)), Limit: 1}})
			require.Nil(t, result.Error)
			require.Equal(t, getMarkedValue(index), result.Rows[0].Value)
		}
		require.Error(t, process.Backup(c.newContext(), func(*pb.Dump) error { return nil }))
	}

	// The range returns with a disk that has it.
	c.stop(c.processes[2])
	c.processes[2].config.FS = intact
	c.start(c.processes[2])
	c.waitUntilRepaired()
	w.checkAll()
}

func TestImportWithoutASourceDoesNotBlockOtherShards(t *testing.T) {
	t.Parallel()
	shape := clusterShape{processCount: 7, hasDedicatedLog: true, splitKeys: []string{"g", "m", "t"}}
	c := startCluster(t, withConfig(shape, useLogUntilDurable))
	w, importer := c.startWorkload(), c.processes[6]
	w.writeMarkedRows()
	w.restartWithShortLog()
	// More than the burst of the rate limit goes into each shard.
	for _, prefix := range []string{"a", "g", "m", "t"} {
		for index := range 12 {
			w.Apply(
				w.NewWinner(storetest.Put(fmt.Sprint(prefix, "~~~", index), strings.Repeat("v", txn.MaxValueBytes))))
		}
	}
	c.stop(importer)
	importer.config.FS, importer.config.CopyRate, importer.config.RebuildDelay = vfs.NewMem(),
		1<<20, time.Second
	c.start(importer)
	var blocked *clusterpb.Extent
	c.waitUntil(func() error {
		blocked = importer.cluster.GetView().Local.Import.GetExtent()
		if blocked == nil {
			return errors.New("no import has begun")
		}
		return nil
	})
	for _, process := range c.processes[3:6] {
		if topology.FindExtent(process.shards.GetStore().GetExtents(), blocked) != nil {
			c.stop(process)
		}
	}
	c.waitUntil(func() error {
		if extents := importer.shards.GetStore().GetExtents(); len(extents) < 2 {
			return fmt.Errorf("%d of the 2 shards that have a source are imported", len(extents))
		}
		return nil
	})
}
