package flow

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// QueueMeter measures the standing delay of a FIFO queue. Its zero value is ready to use, also concurrently.
type QueueMeter struct {
	// backlogStart is nil unless every departure since then has left a backlog.
	backlogStart atomic.Pointer[time.Time]
	wait         atomic.Int64
}

// ObserveDeparture records that work has left the queue at now, after wait. hasBacklog says that it left other
// work behind for lack of capacity. A wait counts only for as long as that has lasted, so neither a burst nor
// the time in which a batch collects work is a delay.
func (m *QueueMeter) ObserveDeparture(now time.Time, wait time.Duration, hasBacklog bool) {
	switch start := m.backlogStart.Load(); {
	case hasBacklog && start != nil:
		m.wait.Store(int64(min(wait, now.Sub(*start))))
	case hasBacklog:
		m.wait.Store(0)
		m.backlogStart.Store(new(now))
	case start != nil:
		m.backlogStart.Store(nil)
	}
}

// GetDelay returns the delay at the last departure.
func (m *QueueMeter) GetDelay() time.Duration {
	if m.backlogStart.Load() == nil {
		return 0
	}
	return time.Duration(m.wait.Load())
}

// cpuSampleCount spans a garbage collection or a time slice of the kernel, which is no standing queue.
const cpuSampleCount = 3

// CPUMeter measures how long a goroutine of this process waits for a CPU. It has no timer, so an idle process pays
// nothing. Its zero value is ready to use, also concurrently.
type CPUMeter struct {
	mutex     sync.Mutex
	isProbing bool
	// samples has the newest first.
	samples [cpuSampleCount]time.Duration
}

// StartProbe takes another sample, unless the previous probe is still waiting.
func (m *CPUMeter) StartProbe() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isProbing {
		return
	}
	m.isProbing = true
	start := time.Now()
	go func() {
		// A new goroutine runs next, and one that yields runs after all others.
		runtime.Gosched()
		delay := time.Since(start)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		copy(m.samples[1:], m.samples[:])
		m.samples[0], m.isProbing = delay, false
	}()
}

// GetDelay returns the lowest of the recent samples.
func (m *CPUMeter) GetDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Min(m.samples[:])
}
