package changefeed_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// logTruncator is a backend whose purge truncates log for new readers only, as if the others had a buffer.
type logTruncator struct {
	store.Backend
	log      *generatedLog
	sequence uint64
	// isStalled is closed once the first reader has checked log.truncated.
	isStalled <-chan struct{}
}

func (p *logTruncator) NewPurge(erasure store.Erasure) store.Purge {
	p.sequence = erasure.Sequence
	return p
}

func (p *logTruncator) Advance(context.Context, uint64) error {
	<-p.isStalled
	p.log.truncated = p.sequence
	return nil
}

func TestWatchAfterPurgeJoinsNoOldCursor(t *testing.T) {
	const erasedVersion = 100
	var batchCount atomic.Int32
	isStalled := make(chan struct{})
	log := &generatedLog{batchSize: 1, onBatch: func() error {
		if batchCount.Add(1) == 1 {
			close(isStalled)
			<-t.Context().Done()
		}
		return nil
	}}
	log.Backend = &logTruncator{log: log, isStalled: isStalled}
	address := serveLog(t, log, 2*erasedVersion)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	c, err := client.Open(ctx, client.Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: []string{address}})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Watch(ctx, txn.WatchRequest{Prefix: []byte("other/"), HasAfterVersion: true})
	require.NoError(t, err)
	<-isStalled

	link, err := c.DialStore(ctx, address)
	require.NoError(t, err)
	request := store.Erasure{Version: erasedVersion, Sequence: erasedVersion}.Encode(0)
	for isPending := true; isPending; {
		var result pb.PurgeResult
		require.NoError(t, link.Call(ctx, store.TypePurge, request, &result))
		isPending = result.Pending != ""
	}
	require.ErrorIs(t, checkWatch(ctx, c, "key/", 1, 2), txn.ErrHistoryTruncated)
	require.NoError(t, checkWatch(ctx, c, "key/", erasedVersion, 2*erasedVersion))
}
