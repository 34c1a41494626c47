package activity

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/timing"
)

// StageMeter reports the recent part of a histogram of durations. It is safe for concurrent use.
type StageMeter struct {
	process  string
	registry *prometheus.Registry

	mutex sync.Mutex
	// previous and current have the histogram of each stage at the start of these periods.
	previous, current map[string]*dto.Histogram
	currentStart      time.Time
	// stages was computed at computeTime.
	stages      []*seqkvv1.Top_Stage
	computeTime time.Time
}

// NewStageMeter returns the meter of the process with that name. The only label of histograms is the stage.
func NewStageMeter(process string, histograms *prometheus.HistogramVec) *StageMeter {
	m := &StageMeter{process: process, registry: prometheus.NewRegistry(), currentStart: time.Now()}
	m.registry.MustRegister(histograms)
	m.current = m.readHistograms()
	m.previous = m.current
	return m
}

func (m *StageMeter) readHistograms() map[string]*dto.Histogram {
	histograms := map[string]*dto.Histogram{}
	// A registry with one HistogramVec cannot be inconsistent.
	families, _ := m.registry.Gather()
	for _, family := range families {
		for _, metric := range family.Metric {
			histograms[metric.Label[0].GetValue()] = metric.Histogram
		}
	}
	return histograms
}

// advancePeriod starts a period if that is due. After two periods without a call, all observations are dropped.
func (m *StageMeter) advancePeriod() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if age := time.Since(m.currentStart); age >= period {
		m.previous, m.current, m.currentStart = m.current, m.readHistograms(), time.Now()
		if age >= 2*period {
			m.previous = m.current
		}
	}
}

// GetStages returns the stages that were observed in the current or the previous period. The caller must not modify
// them.
func (m *StageMeter) GetStages() []*seqkvv1.Top_Stage {
	m.advancePeriod()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.computeTime) < timing.MaintenanceInterval {
		return m.stages
	}
	m.stages, m.computeTime = nil, time.Now()
	for name, histogram := range m.readHistograms() {
		baseline := m.previous[name]
		if count := histogram.GetSampleCount() - baseline.GetSampleCount(); count > 0 {
			m.stages = append(m.stages, &seqkvv1.Top_Stage{
				Name: name, Process: m.process, P99Seconds: estimateQuantile(histogram, baseline, 0.99*float64(count)),
				MeanSeconds: (histogram.GetSampleSum() - baseline.GetSampleSum()) / float64(count),
			})
		}
	}
	return m.stages
}

// estimateQuantile interpolates the observation at rank among those since baseline, which may be nil. Like
// histogram_quantile in Prometheus, it returns at most the bound of the last bucket.
func estimateQuantile(histogram, baseline *dto.Histogram, rank float64) float64 {
	var lowerBound, lowerCount float64
	for index, bucket := range histogram.Bucket {
		count := float64(bucket.GetCumulativeCount())
		if baseline != nil {
			count -= float64(baseline.Bucket[index].GetCumulativeCount())
		}
		if count >= rank {
			return lowerBound + (bucket.GetUpperBound()-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bucket.GetUpperBound(), count
	}
	return lowerBound
}
