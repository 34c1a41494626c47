package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestPinsExpireOutsideTheirBudget(t *testing.T) {
	storage, err := engine.Open(engine.Options{Dir: t.TempDir(), MemoryBytes: 64 << 20})
	require.NoError(t, err)
	now, pins := time.Now(), &pinSet{byID: map[uint64]*pin{}}
	const kept, abandoned, old, large, renewed = 0, 1, 2, 3, 4
	for id := range uint64(5) {
		export, err := storage.OpenExport(nil)
		require.NoError(t, err)
		pins.byID[id] = &pin{export: export, creationTime: now.Add(-time.Hour), renewalTime: now, minFreeBytes: 100}
	}
	pins.byID[kept].renewalTime = now.Add(-txn.SnapshotIdleTimeout)
	pins.byID[abandoned].renewalTime, pins.byID[renewed].renewalTime = now.Add(-time.Hour), now.Add(-time.Hour)
	pins.byID[old].creationTime = now.Add(-txn.MaxSnapshotLifetime - time.Second)
	pins.byID[large].minFreeBytes = 101
	pins.getPin(renewed)
	for range 2 {
		pins.expirePins(now, 100)
	}
	require.Len(t, pins.byID, 2)
	pins.byID[kept].release()
	pins.byID[renewed].release()
	// Close would wait for a pin that was forgotten but not released.
	require.NoError(t, storage.Close())
}
