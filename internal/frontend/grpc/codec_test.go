package grpc

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestOnlyLargeJSONRequestsWaitForADecodeSlot(t *testing.T) {
	original := largeDecodeSlots
	defer func() { largeDecodeSlots = original }()
	synctest.Test(t, func(t *testing.T) {
		largeDecodeSlots = make(chan struct{}, 1)
		largeDecodeSlots <- struct{}{}
		results := make(chan error, 2)
		decodeRequest := func(paddingBytes int) {
			var request envelope
			_ = jsonCodec{method: frontend.MethodCommit}.Unmarshal([]byte("{}"+strings.Repeat(" ", paddingBytes)), &request)
			results <- request.err
		}
		go decodeRequest(lane.MaxSmallBytes)
		go decodeRequest(0)
		synctest.Wait()
		require.Len(t, results, 1)
		<-largeDecodeSlots
		require.NoError(t, <-results)
		require.NoError(t, <-results)
		require.Empty(t, largeDecodeSlots)
	})
}

func TestLargeJSONRequestWithoutADecodeSlotIsRefused(t *testing.T) {
	original := largeDecodeSlots
	defer func() { largeDecodeSlots = original }()
	synctest.Test(t, func(t *testing.T) {
		largeDecodeSlots = make(chan struct{}, 1)
		largeDecodeSlots <- struct{}{}
		var request envelope
		start, body := time.Now(), []byte("{}"+strings.Repeat(" ", lane.MaxSmallBytes))
		require.NoError(t, jsonCodec{method: frontend.MethodCommit}.Unmarshal(body, &request))
		require.ErrorIs(t, request.err, txn.ErrOverloaded)
		require.Equal(t, timing.AttemptTimeout, time.Since(start))
		require.Len(t, largeDecodeSlots, 1)
	})
}
