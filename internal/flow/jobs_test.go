package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	modelJobCost = 512
	// modelJobService is the time that a store needs for one commit of a job.
	modelJobService = 2 * time.Millisecond
)

// jobModel is clients of a job in a closed loop, and players whose transactions wait for the same store.
type jobModel struct {
	controller JobController
	random     *rand.Rand
	// baseLatency is that of a player without a job. With zero, there are no players.
	baseLatency time.Duration
	// sendTimes has the time of the next commit of each client.
	sendTimes     []time.Duration
	now, busyEnd  time.Duration
	reportedPause time.Duration
}

// run returns the mean slowdown of the players, and the cost per second that the job has committed.
func (m *jobModel) run(duration time.Duration) (slowdown, jobRate float64) {
	var latencySum time.Duration
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		if m.now%(4*Interval) == 0 {
			m.reportedPause = m.controller.GetPause()
		}
		cost, delays := 0, Delays{JobPause: m.reportedPause}
		for index, sendTime := range m.sendTimes {
			if sendTime <= m.now {
				m.busyEnd, cost = max(m.busyEnd, m.now)+modelJobService, cost+modelJobCost
				pause := min(delays[JobPause]*modelJobCost/pauseCost, 2*time.Second)
				m.sendTimes[index] = m.busyEnd + pause*3/4 + time.Duration(m.random.Int64N(int64(pause/2+1)))
			}
		}
		if latency := m.baseLatency + max(m.busyEnd-m.now, 0); m.baseLatency > 0 {
			m.controller.ObserveLatency(latency)
			latencySum += latency
		}
		m.controller.ObserveBatch(m.now, cost)
		jobRate += float64(cost) / duration.Seconds()
	}
	return float64(latencySum/(duration/time.Millisecond)) / float64(max(m.baseLatency, 1)), jobRate
}

func newJobModel(baseLatency time.Duration) *jobModel {
	return &jobModel{random: rand.New(rand.NewPCG(1, 1)), baseLatency: baseLatency}
}

func (m *jobModel) requireYielding(t *testing.T, settlingTime time.Duration) {
	t.Helper()
	m.run(settlingTime)
	slowdown, jobRate := m.run(10 * time.Second)
	t.Logf("%d clients: slowdown %.2f, cost per second %.0f", len(m.sendTimes), slowdown, jobRate)
	require.Less(t, slowdown, 1.5)
	require.Greater(t, jobRate, 4.0*freeJobRate)
}

func TestJobYieldsToPlayers(t *testing.T) {
	for _, clientCount := range []int{4, 64, 200} {
		m := newJobModel(3 * time.Millisecond)
		m.run(time.Second)
		m.sendTimes = make([]time.Duration, clientCount)
		m.requireYielding(t, 3*time.Second)

		m.sendTimes = nil
		m.run(jobEndDelay + 3*time.Second)
		require.Zero(t, m.controller.GetPause())
	}
}

func TestJobThatPrecedesThePlayersYieldsUntilTheyLeave(t *testing.T) {
	m := newJobModel(3 * time.Millisecond)
	m.sendTimes = make([]time.Duration, 64)
	m.requireYielding(t, 8*time.Second)
	m.baseLatency = 0
	m.run(8 * time.Second)
	require.Zero(t, m.controller.GetPause())
}

func TestJobFollowsAChangeOfTheBaseline(t *testing.T) {
	m := newJobModel(3 * time.Millisecond)
	m.run(time.Second)
	m.sendTimes = make([]time.Duration, 16)
	m.run(3 * time.Second)
	for _, m.baseLatency = range []time.Duration{20 * time.Millisecond, 3 * time.Millisecond} {
		m.requireYielding(t, probeInterval+8*time.Second)
	}
}

func TestSlowPlayersWithoutAJobCauseNoPause(t *testing.T) {
	m := newJobModel(3 * time.Millisecond)
	m.run(time.Second)
	m.baseLatency = time.Second
	for range 20 {
		m.controller.ObserveBatch(m.now, modelJobCost)
		m.run(jobInterval)
		require.Zero(t, m.controller.GetPause())
	}
}

func TestJobPauseFollowsTheCostWithinItsLimit(t *testing.T) {
	delays, err := DecodeReport((&Delays{JobPause: 100 * time.Millisecond}).EncodeReport())
	require.NoError(t, err)
	require.Empty(t, delays.GetWarnings())
	require.InDelta(t, 50*time.Millisecond, delays.DrawJobPause(pauseCost/2, time.Second), float64(13*time.Millisecond))
	require.LessOrEqual(t, delays.DrawJobPause(100*pauseCost, time.Second), time.Second)
	require.Zero(t, delays.DrawJobPause(pauseCost, -time.Second))
}

func TestBackgroundWindowNarrowsFirstAndFurther(t *testing.T) {
	for isBackground, expectedBytes := range map[bool]int{false: maxWindowBytes, true: requestBytes} {
		w := window{limitBytes: maxWindowBytes, isBackground: isBackground}
		for now := Interval; now < 20*time.Second; now += Interval {
			w.addCharge(w.limitBytes - w.usedBytes)
			w.observeAnswer(StageRead, 30*time.Millisecond, w.usedBytes)
			w.adjust(now, &Delays{ClusterCPU: resources[ClusterCPU].target * 3 / 4, JobPause: time.Second})
		}
		require.Equal(t, expectedBytes, w.limitBytes)
	}
}
