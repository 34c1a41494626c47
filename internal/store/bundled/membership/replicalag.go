package membership

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

// A replica that hears its leader reports itself as current, however far behind it is. So each process compares the
// applied indexes in the reports. See journal/bugs/lagging-stream-source.md.

const (
	// maxReplicaLag is the lag, beyond twice the median of its group, at which streams leave a replica.
	maxReplicaLag = timing.ResponseTimeout
	// lagHoldDuration is how long a lag counts after it has ended. A slow disk catches up at each sync.
	lagHoldDuration = 3 * time.Second
	// maxMeasuredLag limits a lag, and so the samples.
	maxMeasuredLag = 5 * time.Second
)

type replicaKey struct {
	partition uint32
	name      string
}

// indexSample is an applied index and the time of its report.
type indexSample struct {
	time  time.Time
	index uint64
}

type lagPeak struct {
	time time.Time
	lag  time.Duration
}

// lagMeter measures how far the replicas of one partition are behind the most advanced one.
type lagMeter struct {
	// samples has the highest index each time that it has risen.
	samples []indexSample
	peaks   map[string]lagPeak
}

// findLagging takes the last report of each current replica, and returns the lags of those that streams should avoid.
func (m *lagMeter) findLagging(now time.Time, applied map[string]indexSample) map[string]time.Duration {
	var highest uint64
	for _, reported := range applied {
		highest = max(highest, reported.index)
	}
	m.addSample(indexSample{time: now, index: highest})
	previous := m.peaks
	m.peaks = make(map[string]lagPeak, len(applied))
	var lags []time.Duration
	for name, reported := range applied {
		peak := previous[name]
		if lag := m.getLag(reported); lag >= min(peak.lag, 2*maxReplicaLag) || now.Sub(peak.time) >= lagHoldDuration {
			peak = lagPeak{time: now, lag: lag}
		}
		// A replica without a lag must count in the median.
		m.peaks[name], lags = peak, append(lags, max(peak.lag, time.Microsecond))
	}
	lagging, limit := map[string]time.Duration{}, maxReplicaLag+2*health.GetLowerMedian(lags)
	for name, peak := range m.peaks {
		if peak.lag > limit {
			lagging[name] = peak.lag
		}
	}
	return lagging
}

func (m *lagMeter) addSample(highest indexSample) {
	// The index falls if the most advanced replica is gone.
	m.samples = slices.DeleteFunc(m.samples, func(sample indexSample) bool { return sample.index > highest.index })
	if len(m.samples) == 0 || m.samples[len(m.samples)-1].index < highest.index {
		m.samples = append(m.samples, highest)
	}
	for len(m.samples) > 1 && highest.time.Sub(m.samples[1].time) > maxMeasuredLag {
		m.samples = m.samples[1:]
	}
}

// getLag returns for how long a higher index had been known when reported arrived.
func (m *lagMeter) getLag(reported indexSample) time.Duration {
	for _, sample := range m.samples {
		if sample.index > reported.index {
			return min(max(reported.time.Sub(sample.time), 0), maxMeasuredLag)
		}
	}
	return 0
}

// measureReplicaLags returns View.replicaLags. reportTimes has the arrival time of each element of v.Reports.
func (t *Tracker) measureReplicaLags(
	v *View, now time.Time, reportTimes map[string]time.Time,
) map[replicaKey]time.Duration {
	lags := map[replicaKey]time.Duration{}
	for index, group := range v.Topology.Partitions {
		applied := map[string]indexSample{}
		for _, name := range topology.GetHolders(group.Placement) {
			if replica := topology.FindReplicaReport(v.Reports[name], uint32(index)); replica.GetIsCurrent() &&
				replica.AppliedIndex != 0 {
				applied[name] = indexSample{time: reportTimes[name], index: replica.AppliedIndex}
			}
		}
		for name, lag := range t.lagMeters[index].findLagging(now, applied) {
			lags[replicaKey{partition: uint32(index), name: name}] = lag
		}
	}
	return lags
}

// IsLagging reports whether the replica of partition on the process with name has recently been far behind its group.
func (v *View) IsLagging(partition uint32, name string) bool {
	return v.replicaLags[replicaKey{partition: partition, name: name}] > 0
}
