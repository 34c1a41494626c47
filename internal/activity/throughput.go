package activity

import (
	"slices"
	"sync"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/metrics"
)

const (
	// throughputWindow is the age of the oldest sample that a ThroughputMeter uses.
	throughputWindow = 10 * time.Second
	sampleInterval   = time.Second
)

// ThroughputMeter reports the recent part of a distribution of commit latencies. It is safe for concurrent use.
type ThroughputMeter struct {
	latencies *metrics.Distribution

	mutex sync.Mutex
	// samples is in the order of time, and result was computed with the last one.
	samples []latencySample
	result  *seqkvv1.ClusterStatus_Throughput
}

type latencySample struct {
	time   time.Time
	counts *metrics.BucketCounts
}

// NewThroughputMeter returns a meter of latencies, which has one observation per commit.
func NewThroughputMeter(latencies *metrics.Distribution) *ThroughputMeter {
	return &ThroughputMeter{latencies: latencies}
}

// MeasureThroughput returns the figures since the first call within throughputWindow before now, or nil if that was less
// than sampleInterval ago. The caller must not modify them.
func (m *ThroughputMeter) MeasureThroughput(now time.Time) *seqkvv1.ClusterStatus_Throughput {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) > 0 && now.Sub(m.samples[len(m.samples)-1].time) < sampleInterval {
		return m.result
	}
	m.samples = slices.DeleteFunc(m.samples, func(sample latencySample) bool { return now.Sub(sample.time) > throughputWindow })
	counts := m.latencies.GetCounts()
	m.samples, m.result = append(m.samples, latencySample{time: now, counts: counts}), nil
	if first := m.samples[0]; len(m.samples) > 1 {
		seconds := now.Sub(first.time).Seconds()
		m.result = &seqkvv1.ClusterStatus_Throughput{
			WindowSeconds: seconds, CommitsPerSecond: float64(counts.CountSince(first.counts)) / seconds,
			P50Seconds: counts.FindQuantile(first.counts, 0.5).Seconds(), P99Seconds: counts.FindQuantile(first.counts, 0.99).Seconds(),
		}
	}
	return m.result
}
