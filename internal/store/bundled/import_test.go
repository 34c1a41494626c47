package bundled

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/log/feed"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// putLargeRows puts random values at keys that the workload's range deletes may cover.
func (w *workload) putLargeRows(rowCount, valueBytes int) {
	var decisions []*storetest.Decision
	value, random := make([]byte, valueBytes), rand.NewChaCha8([32]byte{})
	for index := range rowCount {
		_, _ = random.Read(value)
		key := fmt.Sprintf("%c%02d/%d", 'a'+index%26, index%100, index)
		decisions = append(decisions, w.NewWinner(storetest.Put(key, string(value))))
	}
	w.Apply(decisions...)
}

// replaceThirdProcess starts to move the copies of store-3 to a new process.
func (c *testCluster) replaceThirdProcess() (spare *testProcess, version uint64) {
	spare = c.startSpare()
	// Storage that opens after the change would replay the log instead of importing.
	c.waitUntil(func() error {
		if spare.shards.GetStore() == nil {
			return errors.New("storage is not open")
		}
		return nil
	})
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{
		AddAddresses: []string{spare.config.Address}, RemoveNames: []string{"store-3"},
	})
	require.NoError(c.t, err)
	return spare, version
}

func TestImportGivesUpThePartThatIsSplitOff(t *testing.T) {
	t.Parallel()
	// After the burst of the rate limit, the lower part takes 13 s and the upper part 9 s.
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) { config.CopyRate = 128 << 10 }))
	w := c.startWorkload()
	w.putLargeRows(1200, 4<<10)
	w.applyBatches(3)
	spare, _ := c.replaceThirdProcess()
	w.applyUntil(func() error {
		if spare.cluster.GetView().Local.GetImport() == nil {
			return errors.New("the import has not started")
		}
		return nil
	})
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{SplitKeys: [][]byte{[]byte("u")}})
	require.NoError(t, err)
	c.waitUntil(func() error {
		if extents := spare.shards.GetStore().GetExtents(); len(extents) != 1 || string(extents[0].End) != "u" {
			return fmt.Errorf("the new process has %v, expected the lower part", extents)
		}
		return nil
	})
	w.applyBatches(3)
	c.stop(spare)
	spare.config.CopyRate = DefaultCopyRate
	c.start(spare)
	w.applyUntilSettled(version)
	c.stop(c.processes[2])
	w.checkAll()
}

func TestFullDiskIsFreedWhenShardsMoveAway(t *testing.T) {
	t.Parallel()
	const rowCount, valueBytes = 500, 4 << 10
	// A full disk has no space for the outcomes of a checkpoint, but for its position and a tombstone.
	var isFull atomic.Bool
	c := startCluster(t, defaultLayout)
	w, full := c.startWorkload(), c.processes[2]
	c.stop(full)
	disk := newSmallDisk(&limitedFileFS{FS: full.config.FS, isLimited: &isFull}, 1<<40)
	full.config.FS = disk
	c.start(full)
	putRows := func(valueBytes int) {
		w.putLargeRows(rowCount, valueBytes)
		require.NoError(t, full.shards.GetStore().GetEngine().WaitForSequence(c.newContext(), w.State.Sequence))
	}
	c.waitUntilSettled(1)
	w.Backends = c.getBackends()
	putRows(valueBytes)
	require.NoError(t, full.Checkpoint(c.newContext()))
	isFull.Store(true)
	putRows(1)
	require.ErrorIs(t, full.Checkpoint(c.newContext()), txn.ErrDiskFull)
	_, version := c.replaceThirdProcess()
	c.waitUntil(func() error {
		byteCount := disk.measure(disk.PathJoin(full.config.Dir, datadir.StorageDirectoryName))
		if byteCount > rowCount*valueBytes/2 {
			return fmt.Errorf("storage still has %d bytes", byteCount)
		}
		return nil
	})
	c.stop(full)
	w.applyUntilSettled(version)
	w.checkAll()
}

// limitedFileFS fails the large writes to table files while isLimited is set.
type limitedFileFS struct {
	vfs.FS
	isLimited *atomic.Bool
}

type limitedFile struct {
	vfs.File
	isLimited *atomic.Bool
}

func (f *limitedFileFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &limitedFile{File: file, isLimited: f.isLimited}, nil
}

func (f *limitedFile) Write(data []byte) (int, error) {
	if f.isLimited.Load() && len(data) > 4<<10 {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

// TestImportIntoTablesSurvivesWritesAndPowerLoss is not parallel, because the counter belongs to the process.
func TestImportIntoTablesSurvivesWritesAndPowerLoss(t *testing.T) {
	// The import takes longer than the test may, until the restart lifts its limit.
	const rowCount, valueBytes, copyRate = 2000, 4 << 10, 64 << 10
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		useCrashableDisk(config)
		config.CopyRate = copyRate
	}))
	w := c.startWorkload()
	w.putLargeRows(rowCount, valueBytes)
	startCount := getCounter(t, "seqkv_storage_import_tables_total")
	spare, version := c.replaceThirdProcess()
	c.waitUntil(func() error {
		w.Apply(w.NewWinner(storetest.Put(w.newKey(), "new")))
		require.NoError(t, spare.Checkpoint(c.newContext()))
		if getCounter(t, "seqkv_storage_import_tables_total") == startCount {
			return errors.New("the import has written no table")
		}
		return nil
	})
	w.applyBatches(3)
	fs := spare.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	c.stop(spare)
	w.applyBatches(3)
	spare.config.FS, spare.config.CopyRate = fs, DefaultCopyRate
	c.start(spare)
	w.applyUntilSettled(version)
	c.stop(c.processes[2])
	w.checkAll()
}

// The streams of the handover are opened two batches before they are used.
func TestJoinerContinuesAfterHandover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, shardedLayout)
	w := c.startWorkload()
	w.applyBatches(6)
	narrow, everything := topology.ExtentSet{{End: []byte("c")}}, topology.ExtentSet{{SlotEnd: math.MaxUint64}}
	for _, process := range c.processes {
		ctx := c.newContext()
		reader, joiner, reference := process.feed.NewBatchReader(0), process.feed.NewJoiner(), process.feed.NewJoiner()
		t.Cleanup(func() { reader.Close(); joiner.Close(); reference.Close() })
		var handover *feed.Handover
		for sequence, extents := uint64(0), narrow; sequence < w.State.Sequence; {
			batches, err := reader.ReadBatches(ctx)
			require.NoError(t, err)
			for index := range batches {
				switch sequence++; w.State.Sequence - sequence {
				case 3:
					handover = joiner.NewHandover(ctx, everything)
					handover.Connect()
				case 1:
					joiner.CompleteHandover(handover)
					extents = everything
				}
				actual, err := joiner.JoinBatches(ctx, batches[index:index+1], extents)
				require.NoError(t, err)
				expected, err := reference.JoinBatches(ctx, batches[index:index+1], everything)
				require.NoError(t, err)
				if extents.IsEverything() {
					require.NotEmpty(t, actual[0].Writes)
					require.Equal(t, expected[0].Writes, actual[0].Writes, "batch %d on %s", sequence, process.name)
				}
			}
		}
	}
}
