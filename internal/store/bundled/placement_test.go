package bundled

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogIsTruncatedWhileAStoreIsDownDuringAReplacement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		useShortLog(config)
		// The import takes longer than the test may.
		config.CopyRate = 16 << 10
	}))
	w := c.startWorkload()
	w.putLargeRows(2000, 4<<10)
	spare, _ := c.replaceThirdProcess()
	c.waitUntil(func() error {
		if len(c.getTopology().Partitions[0].Placement.Leaving) > 0 || spare.cluster.GetView().Local.Import == nil {
			return errors.New("the commit log has not moved, or the import has not started")
		}
		return nil
	})
	c.stop(c.processes[1])
	w.applyBatches(1)
	sequence := w.State.Sequence
	w.applyUntil(func() error { return checkTruncated(c.processes[0], sequence) })
	require.Empty(t, spare.shards.GetStore().GetExtents())
}
