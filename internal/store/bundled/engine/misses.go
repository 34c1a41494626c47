package engine

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// Goroutines share the CPU equally, so a thousand reads of tables would starve the few compactions.
// Level 0 then deepens, each read costs more, and the store never recovers. See journal/soak.md.

const (
	// missesPerProc is the number of clients' reads per CPU that may be in the tables. Most wait for the disk.
	missesPerProc = 4
	// urgentMissWeight leaves half of the CPUs to other work while level 0 has urgentSublevels.
	urgentMissWeight = 2 * missesPerProc
)

func newMissLimiter() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(missesPerProc*runtime.GOMAXPROCS(0), urgentMissWeight)))
}

// admitMiss waits until a client's read may use the tables. The caller passes the result to finishMiss.
func (e *Engine) admitMiss() (weight int64) {
	weight = 1
	if e.sublevelCount.Load() >= urgentSublevels {
		weight = urgentMissWeight
	}
	_ = e.missLimiter.Acquire(context.Background(), weight)
	return weight
}

func (e *Engine) finishMiss(weight int64) { e.missLimiter.Release(weight) }
