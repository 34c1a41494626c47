package partition

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measurePacing enqueues an entry every 100 µs for 400 ms, to a log that commits each block after getRoundTrip. It
// returns the blocks per second and the longest wait of an entry for its block, both for the second half.
func measurePacing(t *testing.T, getRoundTrip func(elapsed time.Duration) time.Duration) (rate int, maxWait time.Duration) {
	const step, duration = 100 * time.Microsecond, 400 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		e, start, entry := newLeaderlessEnqueuer(t), time.Now(), newSizedEntry(100)
		for ; time.Since(start) < duration; time.Sleep(step) {
			synctest.Wait()
			e.Enqueue(entry, func(error) {})
			for _, item := range takeSentRecords(e) {
				time.AfterFunc(getRoundTrip(time.Since(start)), func() { item.done(nil, nil) })
				if time.Since(start) >= duration/2 {
					rate, maxWait = rate+int(2*time.Second/duration), max(maxWait, step*time.Duration(item.data.getCount()))
				}
			}
		}
	})
	return rate, maxWait
}

func TestLongPathDoesNotDelayEntries(t *testing.T) {
	_, maxWait := measurePacing(t, func(time.Duration) time.Duration { return 16 * time.Millisecond })
	require.Positive(t, maxWait)
	require.LessOrEqual(t, maxWait, 1200*time.Microsecond)
}

func TestQueueOnThePathReducesBlocks(t *testing.T) {
	rate, maxWait := measurePacing(t, func(elapsed time.Duration) time.Duration {
		return min(4*time.Millisecond+elapsed/4, 16*time.Millisecond)
	})
	require.InDelta(t, int(time.Second/(4*time.Millisecond)), rate, 10)
	require.LessOrEqual(t, maxWait, maxBlockInterval)
}

func TestBlocksInFlightAreBoundedWhileTheLogIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newLeaderlessEnqueuer(t)
		measureInFlight := func(entryCount, valueBytes int) (blockCount, byteCount int) {
			for range entryCount {
				e.Enqueue(newSizedEntry(valueBytes), func(error) {})
				time.Sleep(minBlockInterval)
			}
			e.mutex.Lock()
			defer e.mutex.Unlock()
			return e.inFlightCount, e.inFlightBytes
		}
		blockCount, _ := measureInFlight(3*maxPartialBlocks, 100)
		require.Equal(t, maxPartialBlocks, blockCount)
		_, byteCount := measureInFlight(2*maxInFlightBytes/4000, 4000)
		require.LessOrEqual(t, byteCount, maxInFlightBytes)
		require.Greater(t, byteCount, maxInFlightBytes-2*maxBlockBytes)
	})
}
