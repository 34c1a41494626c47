package engine

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/timing"
)

// An engine that reads no table has no evidence that its disk is faster than that of a peer. So it reads one on
// request. See journal/bugs/stall-of-all-disks.md.

// probeMemory is how long a slow probe counts. It exceeds the time for which a readTimer reports the same stall.
const probeMemory = readIdleTimeout + readWindowCount*readWindow

// tableProbe belongs to the caller of ProbeTableReads.
type tableProbe struct {
	// result is nil unless a probe is running, and then gets its duration.
	result    chan time.Duration
	startTime time.Time
	// latency is that of the slowest recent probe, as of latencyTime.
	latency     time.Duration
	latencyTime time.Time
}

// ProbeTableReads reads a table from the disk in the background while isRequested. It returns the duration of the
// slowest recent such read, or 0 if there is none. One goroutine must call it on every tick.
func (e *Engine) ProbeTableReads(now time.Time, isRequested bool) time.Duration {
	p := &e.probe
	if now.Sub(p.latencyTime) > probeMemory {
		p.latency = 0
	}
	var sample time.Duration
	select {
	case sample = <-p.result:
		p.result = nil
	default:
		// The age of a younger probe would pass for the latency of a fast disk.
		if age := now.Sub(p.startTime); p.result != nil && age >= timing.AttemptTimeout {
			sample = age
		}
	}
	if sample > p.latency {
		p.latency, p.latencyTime = sample, now
	}
	if isRequested && p.result == nil && e.addUser() == nil {
		result := make(chan time.Duration, 1)
		p.result, p.startTime = result, now
		go func() {
			defer e.users.Done()
			result <- e.timePositionRead()
		}()
	}
	return p.latency
}

// timePositionRead returns the time that an uncached read of a table with the position takes, or 0 if there is none.
func (e *Engine) timePositionRead() time.Duration {
	levels, _ := e.db.SSTables(pebble.WithKeyRangeFilter(positionKeyspace.getBounds()))
	tables := slices.Concat(levels...)
	if len(tables) == 0 {
		return 0
	}
	start := time.Now()
	file, err := e.options.FS.Open(e.getTablePath(tables[0].BackingSSTNum))
	if err != nil {
		return 0
	}
	defer file.Close()
	platform.DropCachedPages(file.Fd())
	if _, err := file.ReadAt(make([]byte, 1), 0); err != nil {
		return 0
	}
	// Reports have microseconds.
	return max(time.Since(start), time.Microsecond)
}
