package h2

import (
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestOnlyConnectionsWithoutTokenArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamRate, streamCount = 10, 100
		server := startServer(t, &Server{Limits: testLimits, HasValidToken: hasToken})
		server.Limits.MaxStreams, server.Limits.UnauthenticatedStreamRate = streamCount, streamRate
		// measureStreams returns the time until the handlers of count streams on a new connection have begun.
		measureStreams := func(count uint32, firstFields ...string) time.Duration {
			var startedCount atomic.Uint32
			c := connectClient(t, server, func(http.ResponseWriter, *http.Request) { startedCount.Add(1) })
			start := time.Now()
			c.sendRequest(1, false, firstFields...)
			for index := uint32(1); index < count; index++ {
				c.sendRequest(2*index+1, false)
			}
			for synctest.Wait(); startedCount.Load() < count; synctest.Wait() {
				time.Sleep(time.Millisecond)
			}
			return time.Since(start)
		}
		require.InDelta(t, 8.9, measureStreams(streamCount).Seconds(), 0.01, "after the first stream and the burst")
		require.Zero(t, measureStreams(streamCount, "authorization", "Bearer token"))
		require.Zero(t, measureStreams(1), "a probe on a new connection")
		require.InDelta(t, 0.1, measureStreams(2).Seconds(), 0.01, "the limit is shared")
	})
}

// Each wakeup of a waiting stream allocates a timer.
func TestCallDoesNotWakeTheOtherStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waitingCount = 400
		server := startServer(t, &Server{Limits: testLimits, HasValidToken: hasToken})
		server.Limits.MaxStreams = waitingCount + 1
		c := connectClient(t, server, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte{0}) },
			http2.Setting{ID: http2.SettingInitialWindowSize})
		for index := range uint32(waitingCount) {
			c.sendRequest(2*index+1, false)
		}
		synctest.Wait()
		for len(c.events) > 0 {
			<-c.events
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		const streamID = 2*waitingCount + 1
		c.sendRequest(streamID, false)
		require.NoError(t, c.WriteWindowUpdate(0, 1))
		require.NoError(t, c.WriteWindowUpdate(streamID, 1))
		c.requireEvents(streamID, ":status 200", "data", "end")
		runtime.ReadMemStats(&after)
		require.Less(t, after.Mallocs-before.Mallocs, uint64(waitingCount))
	})
}
