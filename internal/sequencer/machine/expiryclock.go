package machine

import (
	"time"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/timing"
)

// driftDivisor gives the share by which the monotonic clocks of two machines may differ in rate.
const driftDivisor = 10_000

const (
	// measurementTimeout is how long after a missed epoch a standby waits for a peer's measurement of it. That takes one
	// heartbeat from the peer to its store, and one from there to its node.
	measurementTimeout = 1500 * time.Millisecond
	// positionTimeout is how long a new standby waits for a heartbeat with the epoch of the last batch. It is below the
	// time after which the stores evict a standby that does not acquire the lease.
	positionTimeout = timing.ResponseTimeout * 3 / 4
)

var expiryClockLag = metrics.NewGauge("seqkv_sequencer_commit_clock_lag_seconds",
	"Cluster time minus the expiry clock.")

// expiryClock dates deadlines. It is cluster time, except that while a key may have a deadline
// it advances only by time that a monotonic clock has measured. So no step of cluster time, whatever its
// cause, expires a key early. See journal/expiry.md.
type expiryClock struct {
	boot platform.BootClock
	// The clock may have reached base at the monotonic time baseTime.
	base     int64
	baseTime time.Duration
	lag      int64
	// advanceCount is the number of an operator's advances that have been applied.
	advanceCount uint64
}

// continueFromState is continueFrom for the last batch of state, whose epoch is at most maxEpoch.
func (c *expiryClock) continueFromState(state *pb.State, maxEpoch uint64, now resolver.Time) {
	position := clustertime.GetPosition(state)
	if position.BatchEpoch = min(position.BatchEpoch, maxEpoch); now.Position.HasMissedEpoch(position) {
		now.Steady = 0
	}
	c.continueFrom(state.GetCommitClock(), now)
}

// continueFrom adopts the reading of the last batch, which is nil if no key has a deadline.
func (c *expiryClock) continueFrom(last *pb.CommitClock, now resolver.Time) {
	c.base, c.baseTime, c.lag, c.advanceCount = now.Cluster, now.Monotonic, last.GetLag(), last.GetAdvanceCount()
	switch {
	case last == nil:
	case last.BootId != 0 && last.BootId == c.boot.ID:
		c.base = last.Time + max(c.getUptime(now)-last.Uptime, 0)
	default:
		c.base = last.Time + min(max(now.Cluster-last.Lag-last.Time, 0), now.Steady.Microseconds())
	}
}

// isWaitingForMeasurement reports whether a standby must not acquire the lease yet, because that would delay all
// deadlines. A later correction would shorten the TTLs that were set meanwhile.
func (m *Machine) isWaitingForMeasurement() bool {
	isPositionStale := m.now.Position.HasMissedEpoch(clustertime.GetPosition(m.state))
	if m.now.Steady >= measurementTimeout && (!isPositionStale || m.now.Monotonic-m.claimTime >= positionTimeout) {
		return false
	}
	next := m.expiryClock
	next.continueFromState(m.state, m.state.Epoch, m.now)
	return m.now.Cluster-next.lag-next.base > clustertime.MaxError.Microseconds() &&
		!m.hasReached(m.now.Monotonic+timing.TickInterval)
}

func (c *expiryClock) getUptime(now resolver.Time) int64 {
	return (c.boot.Uptime + now.Monotonic).Microseconds()
}

// advance returns cluster time minus the expiry clock at now. advanceCount is that of pb.State.
func (c *expiryClock) advance(now resolver.Time, mayHaveDeadlines bool, advanceCount uint64) int64 {
	elapsed := (now.Monotonic - c.baseTime).Microseconds()
	gain := now.Cluster - (c.base + elapsed + elapsed/driftDivisor)
	switch {
	case gain <= 0 || !mayHaveDeadlines || advanceCount > c.advanceCount:
		c.base, c.baseTime, c.lag = now.Cluster, now.Monotonic, 0
		c.advanceCount = max(c.advanceCount, advanceCount)
	case c.lag > 0 || gain > clustertime.MaxError.Microseconds():
		c.lag = gain
	}
	expiryClockLag.Set(float64(c.lag) / 1e6)
	return c.lag
}

// describe returns the reading for a batch that is resolved at now.
func (c *expiryClock) describe(now resolver.Time) *pb.CommitClock {
	return &pb.CommitClock{Lag: c.lag, BootId: c.boot.ID, Uptime: c.getUptime(now), AdvanceCount: c.advanceCount}
}
