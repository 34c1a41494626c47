// This file is added to package runtime. It gives a synctest bubble a seeded scheduler.
//
// A goroutine of the bubble that becomes runnable stays parked in simulation.runnable. The root
// goroutine readies one at a time, and the next only when that one has blocked or exited. Preemption,
// garbage collection and system calls therefore cannot change the order.

package runtime

import "internal/runtime/math"

const (
	maxSimulatedProcesses  = 1 << 14
	maxSimulatedGoroutines = 1 << 17
	// maxStepsPerInstant detects goroutines that wake each other for ever, so that time cannot pass.
	maxStepsPerInstant = 10_000_000
)

type simulatedProcess struct {
	isPaused, isKilled bool
	clockOffset        int64
	// held has the runnable goroutines of a paused process.
	held gQueue
}

var simulation struct {
	handlePanic   func(value any)
	random        uint64
	stepCount     uint64
	instant       int64
	instantSteps  int
	isDispatching bool
	preemptsRoot  bool
	selected      guintptr
	runnableCount uint32
	runnable      [maxSimulatedGoroutines]guintptr
	processes     [maxSimulatedProcesses]simulatedProcess

	preemptionInterval       uint32
	maxPreemptionNanoseconds int64
}

//go:nosplit
func drawSimulationRandom() uint64 {
	simulation.random += 0x9e3779b97f4a7c15
	high, low := math.Mul64(simulation.random, simulation.random^0xd1b54a32d192ed03)
	return high ^ low
}

// drawIndex returns a number below limit, which is seeded inside the bubble.
func drawIndex(limit uint32) uint32 {
	if getg().bubble == nil {
		return cheaprandn(limit)
	}
	return uint32(drawSimulationRandom() % uint64(limit))
}

func addRunnable(gp *g) {
	if simulation.runnableCount == maxSimulatedGoroutines {
		throw("simulation: runnable goroutines exceed maxSimulatedGoroutines")
	}
	simulation.runnable[simulation.runnableCount].set(gp)
	simulation.runnableCount++
}

// deferReady reports whether it has taken over the wake-up of gp.
func deferReady(gp *g) bool {
	if gp.bubble == nil || gp == gp.bubble.root || !gp.waitreason.isIdleInSynctest() {
		return false
	}
	if simulation.isDispatching {
		simulation.isDispatching = false
		return false
	}
	addRunnable(gp)
	return true
}

// selectRunnable selects a random runnable goroutine for dispatchSelected. It returns false if there is none.
func selectRunnable(bubble *synctestBubble) bool {
	for simulation.runnableCount > 0 {
		index := drawIndex(simulation.runnableCount)
		gp := simulation.runnable[index].ptr()
		simulation.runnableCount--
		simulation.runnable[index] = simulation.runnable[simulation.runnableCount]
		process := &simulation.processes[gp.process]
		if process.isKilled {
			continue
		}
		if process.isPaused {
			process.held.pushBack(gp)
			continue
		}
		if simulation.instant != bubble.now {
			simulation.instant, simulation.instantSteps = bubble.now, 0
		}
		if simulation.instantSteps++; simulation.instantSteps == maxStepsPerInstant {
			throw("simulation: livelock: maxStepsPerInstant goroutine switches without progress of time")
		}
		simulation.stepCount++
		simulation.selected.set(gp)
		return true
	}
	return false
}

// dispatchSelected readies the selected goroutine. The root goroutine calls it after running the due timers, because it
// can be preempted from then on, and the selected goroutine can make a further timer due.
func dispatchSelected() {
	if gp := simulation.selected.ptr(); gp != nil {
		simulation.selected = 0
		simulation.isDispatching = true
		goready(gp, 0)
		if simulation.preemptsRoot {
			mcall(gosched_m)
		}
	}
}

// yieldSimulated is Gosched. The caller that forbids write barriers needs GODEBUG=gcstoptheworld.
//
//go:yeswritebarrierrec
func yieldSimulated() {
	addRunnable(getg())
	gopark(nil, nil, waitReasonSleep, traceBlockSleep, 2)
}

// Simulator has the controls that package process binds to.
type Simulator struct{}

func (Simulator) Run(seed uint64, main func(), handlePanic func(value any)) {
	if gomaxprocs != 1 {
		GOMAXPROCS(1)
	}
	simulation.handlePanic = handlePanic
	// This forces the preemption that the real scheduler causes only a few times in a run.
	simulation.preemptsRoot = gogetenv("SIMULATED_ROOT_PREEMPTION") != ""
	simulation.random = seed * 0xbf58476d1ce4e5b9
	synctestRun(main)
}

func (Simulator) GetStepCount() uint64 { return simulation.stepCount }

func (Simulator) GetProcess() int32 { return getg().process }

func (Simulator) SetProcess(id int32) {
	if id >= maxSimulatedProcesses {
		throw("simulation: processes exceed maxSimulatedProcesses")
	}
	getg().process = id
}

func (Simulator) Kill(id int32) { simulation.processes[id].isKilled = true }

func (Simulator) SetPaused(id int32, isPaused bool) {
	process := &simulation.processes[id]
	process.isPaused = isPaused
	for !isPaused && !process.held.empty() {
		addRunnable(process.held.pop())
	}
}

func (Simulator) SetClockOffset(id int32, nanoseconds int64) {
	simulation.processes[id].clockOffset = nanoseconds
}

func (Simulator) SetPreemption(interval uint32, maxNanoseconds int64) {
	simulation.preemptionInterval, simulation.maxPreemptionNanoseconds = interval, maxNanoseconds
}

// CountLock runs before a lock, with delta 1, and after an unlock, with delta -1. It preempts only a
// goroutine that holds no lock, because processes share the mutexes of global variables and one that is
// killed would never release them.
func (Simulator) CountLock(delta int32) {
	gp := getg()
	if gp.bubble == nil || gp != gp.m.curg {
		return
	}
	previousCount := gp.lockCount
	gp.lockCount = max(0, previousCount+delta)
	if min(previousCount, gp.lockCount) > 0 || gp.m.locks > 0 || gp.process == 0 ||
		simulation.processes[gp.process].isKilled ||
		simulation.preemptionInterval == 0 || drawIndex(simulation.preemptionInterval) != 0 {
		return
	}
	// The duration is spread evenly over ten powers of two.
	timeSleep(1 + int64(drawSimulationRandom()>>1)%simulation.maxPreemptionNanoseconds>>drawIndex(10))
}

func (Simulator) CountAcquiredLock() { getg().lockCount++ }
