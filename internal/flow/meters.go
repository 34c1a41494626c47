package flow

import (
	"cmp"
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

// samples has the last measurements of a delay, newest first. They span a garbage collection, a time slice of the
// kernel or a retransmission, which is no standing queue.
type samples [3]time.Duration

func (s *samples) add(delay time.Duration) {
	copy(s[1:], s[:])
	s[0] = delay
}

func (s *samples) getLowest() time.Duration { return slices.Min(s[:]) }

func (s *samples) getMedian() time.Duration { return GetMedian(new(*s)[:]) }

// CPUMeter measures how long a goroutine of this process waits for a CPU. It has no timer, so an idle process pays
// nothing. Its zero value is ready to use, also concurrently.
type CPUMeter struct {
	mutex     sync.Mutex
	isProbing bool
	samples   samples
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
		m.samples.add(delay)
		m.isProbing = false
	}()
}

// GetDelay returns the lowest of the recent samples.
func (m *CPUMeter) GetDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.samples.getLowest()
}

// WakeupMeter measures how long the callers of a node wait for a CPU once their answers have been received. Unlike
// the probe of a CPUMeter, they wait in Go's local run queues, and their mean includes the kernel's time slices. Its
// zero value is ready to use, also concurrently.
type WakeupMeter struct {
	// waitSum and waitCount cover the time since the last sample.
	waitSum, waitCount atomic.Int64
	samples            samples
}

// ObserveWakeup records that a caller has resumed whose answer was received at receiveTime. A nil m ignores it.
func (m *WakeupMeter) ObserveWakeup(receiveTime time.Time) {
	if m != nil {
		m.waitSum.Add(int64(time.Since(receiveTime)))
		m.waitCount.Add(1)
	}
}

// takeSample returns the median of the recent mean waits. The lowest would be that of a whole time slice, without
// a wait for the kernel. Only one goroutine at a time may call it.
func (m *WakeupMeter) takeSample() time.Duration {
	if count := m.waitCount.Swap(0); count > 0 {
		m.samples.add(time.Duration(m.waitSum.Swap(0) / count))
	}
	return m.samples.getMedian()
}

// timerMeter measures how long the kernel lets this process wait for a core, as the lateness of a timer. Answers
// spend that time in the socket, where a WakeupMeter does not see them. Its zero value is ready to use.
type timerMeter struct {
	mutex    sync.Mutex
	hasTimer bool
	samples  samples
}

// takeSample returns the median of the recent samples, and starts another. No wait is longer than the latency of
// the node's requests, so a fast node sets no timer.
func (m *timerMeter) takeSample(latency time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if latency <= resources[NodeCPU].target {
		m.samples = samples{}
	} else if !m.hasTimer {
		// The timer must expire after the current time slice, and before the next adjustment.
		m.hasTimer = true
		deadline := time.Now().Add(Interval / 2)
		time.AfterFunc(Interval/2, func() { m.observeExpiry(deadline) })
	}
	return m.samples.getMedian()
}

func (m *timerMeter) observeExpiry(deadline time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples.add(time.Since(deadline))
	m.hasTimer = false
}

// PingMeter measures the queue of a connection as the round trip of its pings above the shortest one. Its zero value
// is ready to use, also concurrently.
type PingMeter struct {
	mutex sync.Mutex
	// shortest is zero until a ping has been answered.
	shortest time.Duration
	samples  samples
}

// ObservePing records a round trip.
func (m *PingMeter) ObservePing(roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.shortest = max(min(cmp.Or(m.shortest, roundTrip), roundTrip), 1)
	m.samples.add(roundTrip)
}

// GetDelay also reports whether to send a ping. No queue is longer than the latency of the node's requests, so a fast
// node sends none after the first.
func (m *PingMeter) GetDelay(latency time.Duration) (delay time.Duration, needsPing bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(m.samples.getLowest()-m.shortest, 0), m.shortest == 0 || latency > m.shortest+resources[Link].target/2
}
