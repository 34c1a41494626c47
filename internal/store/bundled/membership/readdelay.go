package membership

import (
	"maps"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// The read delay of a process is the lag of its storage plus the duration of its reads. Either alone can hide a
// slow process: reads are fast again once they go to other copies, and a slow disk causes no lag.

const (
	// readDelayPeriod is the time over which a read delay is averaged.
	readDelayPeriod = time.Second
	// maxLagSample keeps one pause from dominating that average.
	maxLagSample = 200 * time.Millisecond
	// A read delay is tolerated up to twice the cluster's, because a follower's barrier takes twice as long as the
	// leader's, plus readDelayTolerance.
	readDelayTolerance = 10 * time.Millisecond
)

// readDelays has the average read delay of each process that serves nodes, in microseconds.
type readDelays struct {
	byName     map[string]int64
	lastUpdate time.Time
}

// measureExcess is getLatencyExcess for the read delay in local, against the peers in view.
func (d *readDelays) measureExcess(now time.Time, local *clusterpb.Report, view *View) float64 {
	elapsed := min(now.Sub(d.lastUpdate), 2*TickInterval)
	d.lastUpdate = now
	if d.byName == nil {
		d.byName = make(map[string]int64)
	}
	maps.DeleteFunc(d.byName, func(name string, _ int64) bool { return !view.IsLive(name) })
	var averages []int64
	for _, process := range view.Topology.GetProcesses() {
		report := view.Reports[process.Name]
		if process.Name == local.Name {
			report = local
		}
		// The first release reports neither latency.
		if report.GetLatency() == 0 || report.Lag == LagReplaying || process.IsLogOnly {
			delete(d.byName, process.Name)
			continue
		}
		average, exists := d.byName[process.Name]
		if sample := getReadDelay(report); exists {
			average += (sample - average) * int64(elapsed) / int64(readDelayPeriod)
		} else {
			average = sample
		}
		d.byName[process.Name], averages = average, append(averages, average)
	}
	// A delay that has ended adds no more to the penalty.
	delay, cluster := min(d.byName[local.Name], getReadDelay(local)), getLowerMedian(averages)
	return float64(delay-cluster) / float64(cluster+readDelayTolerance.Microseconds())
}

func getReadDelay(report *clusterpb.Report) int64 {
	return min(report.Lag, maxLagSample.Microseconds()) + report.ReadLatency
}
