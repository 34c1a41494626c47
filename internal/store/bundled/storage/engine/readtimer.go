package engine

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
)

const (
	// readWindow is the time over which the durations of reads are averaged. A latency must last for readWindowCount
	// windows with reads, and is forgotten after readIdleTimeout without any.
	readWindow      = 500 * time.Millisecond
	readWindowCount = 3
	readIdleTimeout = 3 * time.Second
)

// readTimer measures the reads of table files, including those that do not return.
type readTimer struct {
	nanoseconds, count atomic.Int64
	// pendingCounts has the reads in progress, by the parity of the generation in which they began. A generation ends
	// with a window, once the reads of the previous one have returned.
	generation    atomic.Uint32
	pendingCounts [2]atomic.Int64

	// The remaining fields belong to measureLatency.
	windowStart, lastReadTime time.Time
	means                     [readWindowCount]time.Duration
	// hangDuration is a lower bound of the age of the oldest read in progress.
	hangDuration time.Duration
}

func (t *readTimer) timeRead(read func()) {
	pendingCount, start := &t.pendingCounts[t.generation.Load()%2], time.Now()
	pendingCount.Add(1)
	read()
	pendingCount.Add(-1)
	// A longer read has counted as a hang.
	t.nanoseconds.Add(int64(min(time.Since(start), timing.StallTimeout)))
	t.count.Add(1)
}

func (t *readTimer) measureLatency(now time.Time) time.Duration {
	if now.Sub(t.windowStart) >= readWindow {
		t.windowStart = now
		if count := t.count.Swap(0); count > 0 {
			copy(t.means[1:], t.means[:])
			t.means[0], t.lastReadTime = time.Duration(t.nanoseconds.Swap(0)/count), now
		} else if now.Sub(t.lastReadTime) >= readIdleTimeout {
			clear(t.means[:])
		}
		if t.pendingCounts[(t.generation.Load()+1)%2].Load() > 0 {
			t.hangDuration += readWindow
		} else {
			t.hangDuration = 0
			t.generation.Add(1)
		}
	}
	return max(slices.Min(t.means[:]), t.hangDuration)
}

// readTimed is f.File.ReadAt. It times only random reads, for which requests wait.
func (f *tableFile) readTimed(data []byte, offset int64) (length int, err error) {
	if !f.isRandom {
		return f.File.ReadAt(data, offset)
	}
	f.engine.tableReads.timeRead(func() { length, err = f.File.ReadAt(data, offset) })
	return length, err
}

// MeasureTableReadLatency returns the lasting mean duration of the reads of table files, or the age of one that hangs.
// One goroutine must call it on every tick.
func (e *Engine) MeasureTableReadLatency(now time.Time) time.Duration {
	return e.tableReads.measureLatency(now)
}
