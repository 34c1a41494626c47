package relay

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResendAffectsOnlyEarlierEnqueues(t *testing.T) {
	var tracker enqueueTracker
	results := map[uint64]error{}
	for requestID := uint64(1); requestID <= 3; requestID++ {
		tracker.add(requestID)
	}
	checkRequest := func(requestID uint64) {
		tracker.checkRequest(requestID, func(err error) { results[requestID] = err })
	}
	checkRequest(1)
	checkRequest(3)
	require.Empty(t, results, "a pending enqueue can still be resent")
	tracker.complete(2, true)
	tracker.complete(1, true)
	tracker.complete(3, false)
	checkRequest(2)
	require.Equal(t, map[uint64]error{1: errMayBeResent, 2: errMayBeResent, 3: nil}, results)
	require.Empty(t, tracker.pending)
}
