package bench

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// A busy worker has at most busyProcs threads, so that it starves only itself and not the stores.
	busyProcs          = 2
	busyGoroutineCount = 4 * busyProcs
)

// busyWork makes a worker a game server whose own goroutines take all its CPU.
type busyWork struct {
	isBusy atomic.Bool

	mutex sync.Mutex
	// procs is GOMAXPROCS while the worker is not busy.
	procs int
}

func (b *busyWork) setProcs(procs int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.procs = procs
	b.applyProcs()
}

// applyProcs requires b.mutex.
func (b *busyWork) applyProcs() {
	if b.isBusy.Load() {
		runtime.GOMAXPROCS(min(b.procs, busyProcs))
	} else {
		runtime.GOMAXPROCS(b.procs)
	}
}

// SetBusy starts or ends the goroutines.
func (b *busyWork) SetBusy(isBusy bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasBusy := b.isBusy.Swap(isBusy)
	b.applyProcs()
	for index := 0; isBusy && !wasBusy && index < busyGoroutineCount; index++ {
		go func() {
			for b.isBusy.Load() { //nolint:revive // The loop is the work.
			}
		}()
	}
}
