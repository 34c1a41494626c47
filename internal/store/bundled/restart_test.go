package bundled

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

// A forced recovery continues from the reported positions, so a crash must not take a store back.
func TestPositionFromDumpIsDurableOnceReported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 3, configure: func(config *Config) { config.MinDumpBytes = 1 }})
	w, survivor := c.startWorkload(), c.processes[0]
	w.Apply(w.NewWinner(storetest.Put("gold", "new")))
	storage := survivor.shards.GetStore().GetEngine()
	require.NoError(t, storage.WaitForSequence(c.newContext(), w.State.Sequence))
	require.NoError(t, survivor.PrepareRestart(c.newContext()))
	for _, process := range c.processes {
		c.stop(process)
	}
	require.Less(t, storage.GetDurable().Sequence, w.State.Sequence)
	c.start(survivor)
	c.waitUntil(func() error {
		if survivor.cluster.GetView().Local.GetStoredPosition().GetSequence() != w.State.Sequence {
			return errors.New("the position is not reported")
		}
		return nil
	})
	c.stop(survivor)
	storage, err := engine.Open(engine.Options{Dir: getStoragePath(&survivor.config), FS: survivor.config.FS})
	require.NoError(t, err)
	defer storage.Close()
	require.Equal(t, w.State.Sequence, storage.GetDurable().Sequence)
}
