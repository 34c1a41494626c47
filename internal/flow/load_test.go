package flow

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	millisecond = time.Millisecond
	// Each load case leaves its normal conditions at changeStart.
	changeStart = time.Second
	// capacity is in transactions per second.
	capacity = 12_000
)

type loadCase struct {
	scenario
	check func(*model) error
}

// newScenario applies change to normal for changeDuration, and continues for 3 s after that.
func newScenario(nodeCount int, normal conditions, changeDuration time.Duration, change func(*conditions)) scenario {
	return scenario{
		nodeCount: nodeCount, readCount: 1, duration: changeStart + changeDuration + 3*time.Second,
		getConditions: func(now time.Duration) conditions {
			current := normal
			if now >= changeStart && now < changeStart+changeDuration {
				change(&current)
			}
			return current
		},
	}
}

// expectNoFailure also limits the latency at percent in the worst bucket.
func expectNoFailure(percent int, maxLatency time.Duration) func(*model) error {
	return func(m *model) error {
		if sum := m.sumBuckets(0, time.Hour); sum.refusalCount+sum.timeoutCount > 0 {
			return fmt.Errorf("%d refusals and %d timeouts", sum.refusalCount, sum.timeoutCount)
		}
		return checkLatency(m, 0, m.duration, percent, maxLatency)
	}
}

func checkLatency(m *model, start, end time.Duration, percent int, maxLatency time.Duration) error {
	for ; start < end; start += bucketDuration {
		if latency := m.sumBuckets(start, start+bucketDuration).getPercentile(percent); latency > maxLatency {
			return fmt.Errorf("p%d at %s is %s, limit is %s", percent, start, latency, maxLatency)
		}
	}
	return nil
}

// newOverloadCase offers factor times the capacity for 8 s. maxLatency applies after the first second.
func newOverloadCase(nodeCount int, normal conditions, factor float64, maxLatency time.Duration) loadCase {
	const duration, end = 8 * time.Second, changeStart + 8*time.Second
	normal.offeredRate = capacity / 2
	s := newScenario(nodeCount, normal, duration, func(c *conditions) { c.offeredRate = factor * capacity })
	return loadCase{s, func(m *model) error {
		for start := changeStart + bucketDuration; start+time.Second <= end; start += bucketDuration {
			if count := m.sumBuckets(start, start+time.Second).commitCount; count < capacity*9/10 {
				return fmt.Errorf("%d commits in the second from %s, capacity is %d", count, start, capacity)
			}
		}
		if count := m.sumBuckets(0, time.Hour).timeoutCount; count > 0 {
			return fmt.Errorf("%d timeouts", count)
		}
		normalLatency := m.sumBuckets(0, changeStart).getPercentile(99)
		return errors.Join(
			checkLatency(m, changeStart+time.Second, end-bucketDuration, 90, maxLatency),
			checkLatency(m, end+time.Second+m.drainTime, m.duration, 99,
				normalLatency*12/10+millisecond))
	}}
}

func listLoadCases() map[string]loadCase {
	// The large cluster: 400 nodes with 150 tx/s each, on a slow network.
	large := conditions{
		offeredRate: 60_000, readLatency: 20 * millisecond, commitLatency: 25 * millisecond, sequencerRate: 120_000,
	}
	local := conditions{readLatency: millisecond, commitLatency: 4 * millisecond}
	with := func(c conditions, change func(*conditions)) conditions {
		change(&c)
		return c
	}
	slow := with(large, func(c *conditions) { c.readLatency, c.commitLatency = 100*millisecond, 125*millisecond })
	limitSequencer := func(c *conditions) { c.sequencerRate = capacity }
	cases := map[string]loadCase{
		"round trip of 100 ms": {newScenario(400, large, time.Second, func(c *conditions) {
			c.readLatency, c.commitLatency = 200*millisecond, 300*millisecond
		}), expectNoFailure(99, 750*millisecond)},
		"five times the latency": {newScenario(400, large, 4*time.Second, func(c *conditions) { *c = slow }),
			expectNoFailure(99, 340*millisecond)},
		"stall of 1 s": {newScenario(400, large, time.Second, func(c *conditions) { c.sequencerStallEnd = 2 * time.Second }),
			expectNoFailure(99, 1500*millisecond)},
		"burst within the capacity": {newScenario(400, with(large, func(c *conditions) { c.offeredRate = 28_000 }),
			bucketDuration, func(c *conditions) { c.offeredRate *= 4 }), expectNoFailure(99, 70*millisecond)},
		"two thirds of the needed capacity for 3 s": {newScenario(400, large, 3*time.Second, func(c *conditions) {
			c.sequencerRate = 40_000
		}), expectNoFailure(99, 1800*millisecond)},
		"one cold store": {newScenario(400, large, 3*time.Second, func(c *conditions) {
			c.firstMissShare, c.diskRate = 0.5, 1500
			c.readLatency, c.commitLatency = 4*c.readLatency, 4*c.commitLatency
		}), expectNoFailure(90, 260*millisecond)},
		"five times the latency after a shortage": {newScenario(400, slow, 2*time.Second, func(c *conditions) {
			*c = with(large, func(c *conditions) { c.sequencerRate = 40_000 })
		}), func(m *model) error {
			return errors.Join(expectNoFailure(99, 1500*millisecond)(m),
				checkLatency(m, m.duration-time.Second, m.duration, 99, 340*millisecond))
		}},
		"one store short of CPU": {newScenario(400, slow, 3*time.Second, func(c *conditions) {
			c.firstStoreRate = 4000
		}), expectNoFailure(75, 300*millisecond)},
		"logins above the rate of the disks": {newScenario(400, large, 2*time.Second, func(c *conditions) {
			c.missShare, c.diskRate = 0.25, 1000
		}), expectNoFailure(70, 80*millisecond)},
		"overload of the sequencer, 100 nodes": newOverloadCase(100, with(local, limitSequencer), 2, 200*millisecond),
		"overload of the sequencer, 16 nodes":  newOverloadCase(16, with(local, limitSequencer), 2, 200*millisecond),
		"overload of the sequencer, 1 node":    newOverloadCase(1, with(local, limitSequencer), 2, 200*millisecond),
		"overload of five times the capacity":  newOverloadCase(16, with(local, limitSequencer), 5, 200*millisecond),
		"overload on a slow network":           newOverloadCase(40, with(large, limitSequencer), 2, 200*millisecond),
		"overload with a round trip of 100 ms": newOverloadCase(40, conditions{
			readLatency: 200 * millisecond, commitLatency: 300 * millisecond, sequencerRate: capacity,
		}, 2, 1200*millisecond),
		"overload of the stores' CPU": newOverloadCase(40, with(local, func(c *conditions) {
			c.storeRate = capacity / modelStoreCount
		}), 2, 200*millisecond),
		"overload of the nodes' CPU": newOverloadCase(16, with(local, func(c *conditions) {
			c.nodeRate = 2 * capacity / 16
		}), 2, 200*millisecond),
		"overload of the links": newOverloadCase(16, with(local, func(c *conditions) {
			c.linkRate = 2 * capacity / 16
		}), 2, 700*millisecond),
	}
	missing := newOverloadCase(40, with(large, func(c *conditions) {
		c.missShare, c.diskRate = 0.2, 0.2*capacity/modelStoreCount
	}), 2, 1400*millisecond)
	// At half of the capacity, the target delay of the misses alone takes 0.8 s to drain, and longer in half of the stores.
	missing.drainTime = 1500 * millisecond
	cases["overload of the disks"] = missing
	retrying := newOverloadCase(16, with(local, limitSequencer), 2, time.Hour)
	retrying.retryCount, retrying.drainTime, retrying.duration = 1, 2*time.Second, retrying.duration+2*time.Second
	cases["overload with immediate retries"] = retrying
	dependent := newOverloadCase(40, with(local, limitSequencer), 2, 200*millisecond)
	dependent.readCount = 3
	cases["overload with dependent reads"] = dependent
	return cases
}

func logBuckets(t *testing.T, m *model) {
	for start := time.Duration(0); start < m.duration; start += bucketDuration {
		b := m.sumBuckets(start, start+bucketDuration)
		t.Logf("%5s: %6d commits, %6d refusals, %5d timeouts, p50 %s, p90 %s, p99 %s", start, b.commitCount,
			b.refusalCount, b.timeoutCount, b.getPercentile(50), b.getPercentile(90), b.getPercentile(99))
	}
}

func TestLoadCases(t *testing.T) {
	for name, test := range listLoadCases() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := runModel(test.scenario)
			logBuckets(t, m)
			require.NoError(t, test.check(m))
		})
	}
}

func TestLoadCasesFindPlantedBugs(t *testing.T) {
	for bug, name := range map[plantedBug]string{
		bugNoReports:      "overload of the sequencer, 16 nodes",
		bugLatencyAsQueue: "five times the latency",
		bugWorstStore:     "one store short of CPU",
		bugOldestFirst:    "overload of the sequencer, 1 node",
		bugNoPings:        "overload of the links",
		bugNoSurge:        "overload of the sequencer, 16 nodes",
		bugAlwaysSurge:    "two thirds of the needed capacity for 3 s",
		bugNoRecovery:     "five times the latency after a shortage",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test := listLoadCases()[name]
			test.bug = bug
			err := test.check(runModel(test.scenario))
			require.Error(t, err)
			t.Log(err)
		})
	}
}
