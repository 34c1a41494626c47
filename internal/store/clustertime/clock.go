// Package clustertime is the clock that the processes of a store share. See journal/cluster-time.md.
package clustertime

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
)

const (
	// slewDivisor limits a correction to this fraction of the elapsed time.
	slewDivisor = 10
	// maxCorrection limits what one call of Adjust corrects, so that a process which is paused or cannot
	// reach its database runs at the rate of elapsed time.
	maxCorrection = 100 * time.Millisecond
	// maxLead is how far cluster time may be ahead of the wall clock before it is slowed.
	maxLead = time.Second
	// maxOffset is the distance from the wall clock above which the status has a warning.
	maxOffset = 30 * time.Second
	// startupDuration is how long the steps of a new Clock only replace the stale times from which it started.
	startupDuration = 2 * time.Second
)

// MaxError is the largest gain of cluster time on a monotonic clock that counts as an error of its
// estimate, and not as a step.
const MaxError = 250 * time.Millisecond

// Reading is cluster time at one monotonic Instant.
type Reading struct {
	Instant time.Time
	Time    int64
	// Steady is a duration up to Instant in which cluster time has not stepped forward.
	Steady time.Duration
	// Position is the last one that Steady accounts for.
	Position Position
}

// Position is the epoch and the last batch of a state of the cluster.
type Position struct {
	Epoch, Sequence uint64
	// BatchEpoch is an upper bound of the epoch of batch Sequence.
	BatchEpoch uint64
}

// GetPosition accepts a nil state.
func GetPosition(state *pb.State) Position {
	return Position{state.GetEpoch(), state.GetSequence(), cmp.Or(state.GetCommitClock().GetEpoch(), state.GetEpoch())}
}

// HasMissedEpoch reports whether next may have batches of an epoch that a process at p has not seen. The other stores
// may have restarted cluster time for that epoch, behind the time of this process. Its Steady then does not measure
// the time since those batches.
func (p Position) HasMissedEpoch(next Position) bool {
	return next.BatchEpoch > p.Epoch && next.Sequence > p.Sequence
}

var offsetGauge = metrics.Factory.NewGauge(prometheus.GaugeOpts{
	Name: "seqkv_store_clock_offset_seconds", Help: "Cluster time minus the wall clock of this store.",
})

// Clock is cluster time, in Unix microseconds. It runs on the monotonic clock and never goes back.
//
// Each process passes the times of its peers to Observe, so all follow the clock that is furthest
// ahead. A wall clock can only slow its own Clock, and later undo that. It therefore changes cluster
// time only if the wall clocks of all processes agree, and never makes it gain on elapsed time.
//
// The zero Clock is not running. All methods are safe for concurrent use.
type Clock struct {
	mutex sync.Mutex
	// line.startTime is zero while the clock is not running.
	line timeLine
	// lastStep is when Observe last advanced the clock by more than MaxError.
	lastStep time.Time
	// verifiedSince is when ObservePosition last saw a missed epoch, or the earlier start of a peer's Steady.
	verifiedSince time.Time
	position      Position
	// firstStep is when Observe started the clock.
	firstStep time.Time
	// wallOffset is cluster time minus the wall clock at the last call of Adjust.
	wallOffset atomic.Int64
	// readMonotonic replaces time.Now in tests.
	readMonotonic func() time.Time
}

// timeLine maps monotonic time to cluster time.
type timeLine struct {
	// Cluster time was startTime at start.
	start     time.Time
	startTime int64
	// correction is added gradually, as slewDivisor allows.
	correction int64
	// maxStartTime is what startTime would be if the clock had never been slowed.
	maxStartTime int64
}

// moveTo returns the same line with instant as its start.
func (l *timeLine) moveTo(instant time.Time) timeLine {
	elapsed := max(instant.Sub(l.start).Microseconds(), 0)
	applied := max(min(l.correction, elapsed/slewDivisor), -elapsed/slewDivisor)
	return timeLine{
		start: l.start.Add(time.Duration(elapsed) * time.Microsecond), startTime: l.startTime + elapsed + applied,
		correction: l.correction - applied, maxStartTime: l.maxStartTime + elapsed,
	}
}

func (c *Clock) getInstant() time.Time {
	if c.readMonotonic != nil {
		return c.readMonotonic()
	}
	return time.Now()
}

// IsRunning reports whether Observe has started the clock.
func (c *Clock) IsRunning() bool { return c.Now() != 0 }

// Now returns zero while the clock is not running.
func (c *Clock) Now() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getLine().startTime
}

// Read has no Time while the clock is not running.
func (c *Clock) Read() Reading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	instant := c.getInstant()
	if c.line.startTime == 0 {
		return Reading{Instant: instant}
	}
	return Reading{
		Instant: instant, Time: c.line.moveTo(instant).startTime,
		Steady: min(instant.Sub(c.lastStep), instant.Sub(c.verifiedSince)), Position: c.position,
	}
}

// getLine returns c.line as of now. It requires c.mutex.
func (c *Clock) getLine() timeLine {
	if c.line.startTime == 0 {
		return timeLine{start: c.getInstant()}
	}
	return c.line.moveTo(c.getInstant())
}

// Observe starts the clock at clusterTime or advances it to there. It ignores zero.
func (c *Clock) Observe(clusterTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if next := c.getLine(); clusterTime > next.startTime {
		if clusterTime-next.startTime > MaxError.Microseconds() {
			c.lastStep, c.firstStep = next.start, cmp.Or(c.firstStep, next.start)
		}
		next.startTime, next.maxStartTime = clusterTime, max(next.maxStartTime, clusterTime)
		next.correction = min(next.correction, next.maxStartTime-next.startTime)
		c.line = next
	}
}

// ObservePeer is Observe for the Time, Steady and Position of a peer's Reading. A peer that has the same time and has
// missed no epoch has measured the epochs that c has missed. Unless c has stepped since its start, c also adopts the
// interval that the peer has measured before that start.
func (c *Clock) ObservePeer(clusterTime, steadyMicroseconds int64, position Position) {
	c.Observe(clusterTime)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	line := c.getLine()
	if line.startTime-clusterTime > MaxError.Microseconds() || position.HasMissedEpoch(c.position) {
		return
	}
	peerStep := line.start.Add(-time.Duration(steadyMicroseconds) * time.Microsecond)
	if peerStep.Before(c.verifiedSince) {
		c.verifiedSince = peerStep
	}
	if c.lastStep.Sub(c.firstStep) <= startupDuration && peerStep.Before(c.lastStep) {
		c.lastStep = peerStep
	}
}

// ObservePosition must get each state of the cluster before the process publishes it.
func (c *Clock) ObservePosition(position Position) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.position.HasMissedEpoch(position) {
		c.verifiedSince = c.getInstant()
	}
	c.position = position
}

// Adjust compares the clock with wallTime, and slows it while it is ahead. The caller calls it
// at least once per second. It corrects nothing unless hasAllPeers says that every process is live: an absent
// one may not slow down, and cluster time would step forward to its time when it returns.
func (c *Clock) Adjust(wallTime time.Time, hasAllPeers bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.line = c.getLine()
	if c.line.startTime == 0 {
		return
	}
	offset := c.line.startTime - wallTime.UnixMicro()
	c.wallOffset.Store(offset)
	offsetGauge.Set(float64(offset) / 1e6)
	c.line.correction = 0
	if hasAllPeers {
		correction := min(maxLead.Microseconds()-offset, c.line.maxStartTime-c.line.startTime)
		c.line.correction = max(min(correction, maxCorrection.Microseconds()), -maxCorrection.Microseconds())
	}
}

// Follow replaces Adjust in a process whose time no other observes. It slows the clock while that is ahead of
// referenceTime, the cluster time of the stores. It ignores zero.
func (c *Clock) Follow(referenceTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.line = c.getLine(); referenceTime != 0 {
		c.line.correction = max(min(referenceTime-c.line.startTime, 0), -maxCorrection.Microseconds())
	}
}

// GetWarnings returns a warning for the status of storeName if the clock was far from its wall clock
// at the last call of Adjust.
func (c *Clock) GetWarnings(storeName string) []string {
	// Sub saturates at the 292 years that a time.Duration holds.
	offset := time.UnixMicro(c.wallOffset.Load()).Sub(time.UnixMicro(0))
	switch {
	case offset > maxOffset:
		return []string{fmt.Sprintf("cluster time is %s ahead of the wall clock of store %q; "+
			"it runs %d%% slower while it is ahead of the wall clocks of all stores",
			offset.Round(time.Second), storeName, 100/slewDivisor)}
	case offset < -maxOffset:
		return []string{fmt.Sprintf("cluster time is %s behind the wall clock of store %q; "+
			"if that clock is right, stop all stores and start them again", offset.Abs().Round(time.Second), storeName)}
	default:
		return nil
	}
}
