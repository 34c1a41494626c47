package metrics

import "github.com/prometheus/client_golang/prometheus"

// NewCounter creates a counter without labels in Registry.
func NewCounter(name, help string) prometheus.Counter {
	return Factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

// NewGauge creates a gauge without labels in Registry.
func NewGauge(name, help string) prometheus.Gauge {
	return Factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}

// NewDurationHistogram creates a histogram with LatencyBuckets and without labels in Registry.
func NewDurationHistogram(name, help string) prometheus.Histogram {
	return Factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: LatencyBuckets})
}
