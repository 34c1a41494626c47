package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
)

// testCluster is three clocks on one simulated monotonic clock.
type testCluster struct {
	t *testing.T
	// now is the monotonic clock and the true time.
	now         time.Time
	clocks      [3]Clock
	wallOffsets [3]time.Duration
}

func newTestCluster(t *testing.T, initialOffset time.Duration) *testCluster {
	c := &testCluster{t: t, now: time.Unix(1_800_000_000, 0)}
	for index := range c.clocks {
		c.clocks[index].readMonotonic = func() time.Time { return c.now }
		c.clocks[index].Observe(c.now.Add(initialOffset).UnixMicro())
	}
	return c
}

// runFor checks in each step that no clock goes back or changes its rate by more than a tenth.
func (c *testCluster) runFor(duration time.Duration) {
	const step = time.Second
	for range duration / step {
		before := c.clocks[0].Now()
		c.now = c.now.Add(step)
		for index := range c.clocks {
			for peer := range c.clocks {
				c.clocks[index].Observe(c.clocks[peer].Now())
			}
			c.clocks[index].Adjust(c.now.Add(c.wallOffsets[index]), true)
		}
		require.InDelta(c.t, step.Microseconds(), c.clocks[0].Now()-before, float64(step.Microseconds()/slewDivisor))
	}
}

func (c *testCluster) getOffset() time.Duration { return time.UnixMicro(c.clocks[0].Now()).Sub(c.now) }

func TestClockThatStartedAheadIsReportedAndConverges(t *testing.T) {
	c := newTestCluster(t, time.Hour)
	c.runFor(time.Second)
	require.Contains(t, c.clocks[0].GetWarnings("a")[0], `1h0m0s ahead of the wall clock of store "a"`)
	c.runFor(11 * time.Hour)
	require.Equal(t, maxLead, c.getOffset())
	require.Empty(t, c.clocks[0].GetWarnings("a"))
}

func TestClockThatStartedBehindIsReportedAndDoesNotGain(t *testing.T) {
	c := newTestCluster(t, -time.Hour)
	c.runFor(time.Hour)
	require.Contains(t, c.clocks[0].GetWarnings("a")[0], "1h0m0s behind")
	require.Equal(t, -time.Hour, c.getOffset())
}

func TestWrongWallClocksOfSomeStoresHaveNoEffect(t *testing.T) {
	c := newTestCluster(t, 0)
	for _, offsets := range [][3]time.Duration{{-time.Hour, -time.Hour, 0}, {time.Hour, time.Hour, time.Hour}} {
		c.wallOffsets = offsets
		c.runFor(time.Hour)
		require.Zero(t, c.getOffset())
	}
}

func TestTimeLostToWrongWallClocksIsRecovered(t *testing.T) {
	c := newTestCluster(t, 0)
	c.wallOffsets = [3]time.Duration{-time.Hour, -time.Hour, -time.Hour}
	c.runFor(time.Hour)
	require.Less(t, c.getOffset(), -5*time.Minute)
	c.wallOffsets = [3]time.Duration{}
	c.runFor(2 * time.Hour)
	require.Zero(t, c.getOffset())
}

// A step would shorten the TTL of every key that was written before it.
func TestReturnOfAbsentStoreDoesNotStepTheClock(t *testing.T) {
	for name, absentOffset := range map[string]time.Duration{"right wall clock": 0, "wrong wall clock": -time.Hour} {
		c := newTestCluster(t, 0)
		c.wallOffsets = [3]time.Duration{-time.Hour, -time.Hour, absentOffset}
		c.runFor(time.Minute)
		for range 600 {
			c.now = c.now.Add(time.Second)
			for index := range 2 {
				c.clocks[index].Adjust(c.now.Add(c.wallOffsets[index]), false)
			}
		}
		require.InDelta(t, c.clocks[0].Now(), c.clocks[2].Now(), float64(maxCorrection.Microseconds()), name)
	}
}

func TestZeroDoesNotStartTheClock(t *testing.T) {
	var clock Clock
	clock.Observe(0)
	clock.Adjust(time.Now(), true)
	require.False(t, clock.IsRunning())
	require.Zero(t, clock.Now())
}

func newState(epoch, sequence, batchEpoch uint64) *pb.State {
	return &pb.State{Epoch: epoch, Sequence: sequence, CommitClock: &pb.CommitClock{Epoch: batchEpoch}}
}

func TestSteadyDurationAfterFailover(t *testing.T) {
	const age = time.Minute
	before, after := GetPosition(newState(1, 10, 1)), GetPosition(newState(2, 20, 2))
	for name, test := range map[string]struct {
		state          *pb.State
		peerPosition   Position
		peerDelay      time.Duration
		expectedSteady time.Duration
	}{
		"last batches of the known epoch": {newState(2, 20, 1), before, time.Second, age},
		"state of an earlier release":     {newState(2, 20, 0), before, 0, 0},
		"peer has seen the missed epoch":  {newState(2, 20, 2), after, 0, age},
		"peer has missed the epoch too":   {newState(2, 20, 2), before, 0, 0},
		"peer has an earlier time":        {newState(2, 20, 2), after, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 0)
			clock := &c.clocks[0]
			clock.ObservePosition(before)
			c.runFor(age)
			clock.ObservePosition(GetPosition(test.state))
			clock.ObservePeer(clock.Now()-test.peerDelay.Microseconds(), age.Microseconds(), test.peerPosition)
			require.Equal(t, test.expectedSteady, clock.Read().Steady)
		})
	}
}
