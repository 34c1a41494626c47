package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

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
