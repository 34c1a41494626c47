package bundled

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
)

func getCounter(t *testing.T, name string) int {
	families, err := metrics.Registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return int(family.GetMetric()[0].GetCounter().GetValue())
		}
	}
	require.FailNow(t, name+" is not registered")
	return 0
}

// TestRebuildScansOutcomesOnce is not parallel, because the counter belongs to the process.
func TestRebuildScansOutcomesOnce(t *testing.T) {
	splitKeys := []string{"c", "f", "i", "l", "o", "r", "u"}
	c := startCluster(t, withConfig(clusterShape{processCount: 3, splitKeys: splitKeys}, useShortLog))
	w := c.startWorkload()
	w.applyBatches(50)
	// Storage would be replayed from any complete log.
	for _, process := range c.processes {
		w.applyUntil(func() error { return checkTruncated(process, 0) })
	}
	process, startCount := c.processes[2], getCounter(t, "seqkv_store_scanned_outcomes_total")
	c.stop(process)
	fs := process.config.FS
	require.NoError(t, fs.RemoveAll(fs.PathJoin(process.config.Dir, datadir.StorageDirectoryName)))
	c.start(process)
	w.applyUntil(process.CheckReady)
	c.waitUntilSettled(1)
	w.checkAll()
	scannedCount := getCounter(t, "seqkv_store_scanned_outcomes_total") - startCount
	require.Positive(t, scannedCount)
	// An interrupted pass reads its last pages again. One scan for each shard would read 8 times as many.
	require.Less(t, scannedCount, 2*len(w.Records))
}
