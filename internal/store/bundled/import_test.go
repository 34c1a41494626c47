package bundled

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/feed"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

// TestImportIntoTablesSurvivesWritesAndPowerLoss is not parallel, because the counter belongs to the process.
func TestImportIntoTablesSurvivesWritesAndPowerLoss(t *testing.T) {
	// The import takes longer than the test may, until the restart lifts its limit.
	const rowCount, valueBytes, copyRate = 2000, 4 << 10, 64 << 10
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) { config.CopyRate = copyRate }))
	w := c.startWorkload()
	var decisions []*storetest.Decision
	for index := range rowCount {
		put := storetest.Put(fmt.Sprintf("%c%02d/%d", 'a'+index%26, index%100, index), string(make([]byte, valueBytes)))
		decisions = append(decisions, w.NewWinner(put))
	}
	w.Apply(decisions...)
	spare := c.startSpare()
	// Storage that opens after the change would replay the log instead of importing.
	c.waitUntil(func() error {
		if spare.shards.GetStore() == nil {
			return errors.New("storage is not open")
		}
		return nil
	})
	startCount := getCounter(t, "seqkv_storage_import_tables_total")
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{
		AddAddresses: []string{spare.config.Address}, RemoveNames: []string{"store-3"},
	})
	require.NoError(t, err)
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
