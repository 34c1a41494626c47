//go:build unix

package test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/test/harness"
)

func TestClippedRangeDeletesFitTheWatchMessageLimit(t *testing.T) {
	t.Parallel()
	db := startCluster(t, harness.Options{}).Clients[0].DB
	ctx := newTimeoutContext(t, harness.RecoveryTimeout)
	watcher, err := db.Watch(ctx, seqkv.WatchRequest{Prefix: bytes.Repeat([]byte("s"), 300)})
	require.NoError(t, err)
	_, err = db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		for range seqkv.MaxOperations {
			tx.DeleteRange([]byte("s"), []byte("t"))
		}
		return nil
	})
	require.NoError(t, err)
	event := &seqkv.Event{}
	for len(event.Changes) == 0 {
		event, err = watcher.Next(ctx)
		require.NoError(t, err)
	}
	require.LessOrEqual(t, convert.EncodeEvent(event).SizeVT(), 5<<20)
}
