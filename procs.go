package seqkv

import (
	"os"
	"runtime"
	"sync"
)

// procsLimit is the Config.MaxProcs of one DB. A nil procsLimit never changes GOMAXPROCS.
type procsLimit struct {
	maxProcs    int
	isSuspended bool // Guarded by processProcs.mutex.
}

// processProcs is shared, because the lifetimes of several DBs can overlap in any order.
var processProcs = struct {
	mutex  sync.Mutex
	limits map[*procsLimit]struct{}
	// restore returns to the application's setting. It is nil while that setting applies.
	restore func()
}{limits: map[*procsLimit]struct{}{}}

// addProcsLimit applies maxProcs until release. It returns nil unless maxProcs is positive.
func addProcsLimit(maxProcs int) *procsLimit {
	if maxProcs <= 0 {
		return nil
	}
	limit := &procsLimit{maxProcs: maxProcs}
	limit.update(func() { processProcs.limits[limit] = struct{}{} })
	return limit
}

func (l *procsLimit) setSuspended(isSuspended bool) { l.update(func() { l.isSuspended = isSuspended }) }

func (l *procsLimit) release() { l.update(func() { delete(processProcs.limits, l) }) }

// update runs change and applies the highest limit, or the application's setting if there is no
// limit or one is suspended.
func (l *procsLimit) update(change func()) {
	if l == nil {
		return
	}
	processProcs.mutex.Lock()
	defer processProcs.mutex.Unlock()
	change()
	maxProcs, isSuspended := 0, false
	for limit := range processProcs.limits {
		maxProcs, isSuspended = max(maxProcs, limit.maxProcs), isSuspended || limit.isSuspended
	}
	if maxProcs > 0 && !isSuspended {
		if processProcs.restore == nil {
			processProcs.restore = saveMaxProcs()
		}
		runtime.GOMAXPROCS(maxProcs)
	} else if processProcs.restore != nil {
		processProcs.restore()
		processProcs.restore = nil
	}
}

// saveMaxProcs returns a function that restores the current setting, and may change GOMAXPROCS.
// Setting a number turns off the runtime's automatic updates, and the runtime does not report whether
// they are on. They count as on if the value equals the default and the environment does not set it.
func saveMaxProcs() (restore func()) {
	original := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
		if runtime.GOMAXPROCS(0) == original {
			return runtime.SetDefaultGOMAXPROCS
		}
	}
	return func() { runtime.GOMAXPROCS(original) }
}
