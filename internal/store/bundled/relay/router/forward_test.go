package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func TestCallsThatWaitForABatchFollowInAFrameOfTheirOwn(t *testing.T) {
	f, returned := newForwarder(&membership.Peer{}), make(chan *partCall, 3)
	f.appliedSequence.Store(7)
	newCall := func(minSequence *uint64) *partCall {
		return &partCall{requests: []*pb.ReadRequest{{MinSequence: minSequence}}, returned: returned}
	}
	waiting, applied, early := newCall(new(uint64(8))), newCall(new(uint64(7))), newCall(nil)
	f.calls = []*partCall{waiting, applied, early}
	// The peer has no link, so the calls return in the order of their frames.
	f.sendQueuedCalls()
	for _, expected := range []*partCall{applied, early, waiting} {
		require.Same(t, expected, <-returned)
	}
}

func TestFramesToACopyUseOnlyTheSlackOfTheLog(t *testing.T) {
	const step, copyLatency, minInterval = 100 * time.Microsecond, 3 * time.Millisecond, time.Millisecond
	for logLatency, expectedWait := range map[time.Duration]time.Duration{
		0: minInterval, copyLatency: minInterval, 9 * time.Millisecond: 4 * time.Millisecond, time.Second: maxSlackInterval,
	} {
		synctest.Test(t, func(t *testing.T) {
			// The peer has no link, so a call returns when its frame is due.
			f := newForwarder(&membership.Peer{})
			f.peer.SetRoundTrip(2 * time.Millisecond)
			f.readLatency.nanoseconds.Store(int64(copyLatency))
			returned := make(chan *partCall, 1000)
			var maxWait time.Duration
			for range cap(returned) {
				part := &readPart{isEarly: true, request: &pb.ReadRequest{}}
				f.forwardCall(&partCall{parts: []*readPart{part}, start: time.Now(), returned: returned}, minInterval, logLatency)
				time.Sleep(step)
				for synctest.Wait(); len(returned) > 0; {
					maxWait = max(maxWait, time.Since((<-returned).start))
				}
			}
			require.InDelta(t, expectedWait, maxWait, float64(step), "log latency %s", logLatency)
			time.Sleep(maxSlackInterval)
		})
	}
}
