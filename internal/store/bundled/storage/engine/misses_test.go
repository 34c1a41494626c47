package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

func TestOnlyCacheMissesOfClientsWaitForAdmission(t *testing.T) {
	e, keys := openEngine(t, Options{}), [][]byte{[]byte("key")}
	waitUntil(t, func() bool { return !e.IsWarming() })
	writeAndEvict(t, e, keys[0], "value")
	var heldWeight int64
	for e.missLimiter.TryAcquire(1) {
		heldWeight++
	}
	errs := make(chan error, 2)
	go func() { errs <- getReadError(e, &pb.ReadRequest{Keys: keys}) }()
	go func() { errs <- getReadError(e, &pb.ReadRequest{Scan: &pb.ScanRange{Limit: 1}}) }()
	require.Never(t, func() bool { return len(errs) > 0 }, 100*time.Millisecond, 10*time.Millisecond)
	// A read whose node has left does not stay in the queue.
	for _, request := range []*pb.ReadRequest{{Keys: keys}, {Scan: &pb.ScanRange{Limit: 1}}} {
		request.Timeout = 1
		assert.ErrorIs(t, getReadError(e, request), store.ErrReadExpired)
	}
	assert.Positive(t, e.GetMissDelay())

	require.NoError(t, getReadError(e, &pb.ReadRequest{Keys: keys, Summarize: true}))
	require.NoError(t, getReadError(e, &pb.ReadRequest{OutcomeIds: [][]byte{make([]byte, idBytes)}}))
	e.finishMiss(heldWeight)
	require.NoError(t, <-errs)
	require.NoError(t, <-errs)
	require.Zero(t, e.GetMissDelay())
}
