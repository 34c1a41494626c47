package membership

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

func TestPenaltyFollowsReadDelay(t *testing.T) {
	const millisecond = 1000
	random := rand.New(rand.NewPCG(1, 2))
	// update changes the report of a process at the given time. The highest penalty of "local" is in [low, high].
	for name, test := range map[string]struct {
		update    func(report *clusterpb.Report, elapsed time.Duration)
		low, high float64
	}{
		"lagging storage": {func(report *clusterpb.Report, _ time.Duration) {
			if report.Name == "local" {
				report.Lag = 50 * millisecond
			}
		}, 1, 1},
		"slow reads": {func(report *clusterpb.Report, _ time.Duration) {
			if report.Name == "local" {
				report.ReadLatency = 30 * millisecond
			}
		}, 1, 1},
		"one pause": {func(report *clusterpb.Report, elapsed time.Duration) {
			if report.Name == "local" && elapsed > time.Second && elapsed < 1500*time.Millisecond {
				report.Lag = 900 * millisecond
			}
		}, 0, 0.2},
		"all lag at random times": {func(report *clusterpb.Report, _ time.Duration) {
			report.Lag = 50 * millisecond * random.Int64N(5)
		}, 0, 0.05},
		"follower on a slow network": {func(report *clusterpb.Report, _ time.Duration) {
			report.ReadLatency = 30 * millisecond
			if report.Name == "local" {
				report.ReadLatency = 60 * millisecond
			}
		}, 0, 0},
		"replay after a restart": {func(report *clusterpb.Report, _ time.Duration) {
			if report.Name == "local" {
				report.Lag = LagReplaying
			}
		}, 0, 0},
		"peers of the first release": {func(report *clusterpb.Report, _ time.Duration) {
			report.ReadLatency = 50 * millisecond
			if report.Name != "local" {
				report.Latency, report.ReadLatency = 0, 0
			}
		}, 0, 0},
	} {
		view := &View{Topology: &clusterpb.Topology{}, Reports: map[string]*clusterpb.Report{}}
		for _, name := range []string{"local", "second", "third"} {
			view.Topology.Processes = append(view.Topology.Processes, &clusterpb.Process{Name: name})
		}
		var delays readDelays
		var p penalty
		var highest float64
		for start, elapsed := time.Now(), time.Duration(0); elapsed < 10*time.Second; elapsed += TickInterval {
			for _, process := range view.Topology.Processes {
				view.Reports[process.Name] = &clusterpb.Report{
					Name: process.Name, Latency: 100, ReadLatency: millisecond,
				}
				test.update(view.Reports[process.Name], elapsed)
			}
			now := start.Add(elapsed)
			p.update(now, delays.measureExcess(now, view.Reports["local"], view))
			highest = max(highest, p.value)
		}
		require.True(t, test.low <= highest && highest <= test.high, "%s: highest penalty is %.2f", name, highest)
	}
}
