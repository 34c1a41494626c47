package engine

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxWarmers limits the key ranges that are loaded at once.
	maxWarmers = 8
	// warmerCoreShare of the cores may be busy. Without idle cores, each wake-up of another process on the machine
	// waits for a warmer's time slice, whatever their priorities. See journal/warm-starts.md.
	warmerCoreShare = 0.75
)

// warmerGroup runs the tasks that load the cache, on the cores that other processes leave. One goroutine calls its
// methods.
type warmerGroup struct {
	engine *Engine
	// procCount is GOMAXPROCS at the start. Later it follows the CPU usage, and so the limit itself.
	procCount    int
	tasks        errgroup.Group
	runningCount atomic.Int64
	finished     chan struct{}

	meter platform.ForeignCPUMeter
	// limit is that of runningCount. It was chosen at limitTime.
	limit     int64
	limitTime time.Time
}

func (e *Engine) newWarmerGroup(procCount int) *warmerGroup {
	g := &warmerGroup{engine: e, procCount: procCount, finished: make(chan struct{}, 1), limit: 1, limitTime: time.Now()}
	g.meter.TakeSample()
	return g
}

// getWarmerLimit returns the number of tasks for a process with procCount threads on cpuCount CPUs, of which other
// processes use foreignCores. If clients wait for the load, it yields to no process.
func getWarmerLimit(procCount, cpuCount int, foreignCores float64, hasWaitingReads bool) int64 {
	limit := math.Floor(float64(procCount) * warmerCoreShare)
	if !hasWaitingReads {
		limit = min(limit, math.Round(float64(cpuCount)*warmerCoreShare-foreignCores))
	}
	return int64(min(max(limit, 1), maxWarmers))
}

// startTask returns once task has started, or without it if the engine closes.
func (g *warmerGroup) startTask(task func() error) {
	for {
		if time.Since(g.limitTime) >= timing.HeartbeatInterval {
			g.limitTime = time.Now()
			g.limit = getWarmerLimit(g.procCount, runtime.NumCPU(), g.meter.TakeSample(),
				g.engine.missQueue.waiterCount.Load() > 0)
		}
		if g.runningCount.Load() < g.limit {
			break
		}
		if !wakeup.Wait(g.engine.lifetime, g.finished, timing.HeartbeatInterval) {
			return
		}
	}
	g.runningCount.Add(1)
	g.tasks.Go(func() error {
		defer wakeup.Notify(g.finished)
		defer g.runningCount.Add(-1)
		return task()
	})
}

// awaitTasks returns the first error of a task.
func (g *warmerGroup) awaitTasks() error { return g.tasks.Wait() }
