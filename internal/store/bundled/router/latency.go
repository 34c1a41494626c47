package router

import (
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

const (
	latencyWindow = 500 * time.Millisecond
	// maxLatencySample keeps one pause from dominating a window, but tells a slow process from busy ones.
	maxLatencySample = 400 * time.Millisecond
)

// latencyMeter measures the mean duration of the reads in each window.
type latencyMeter struct {
	microseconds, count atomic.Int64
	// The remaining fields belong to AddToReport.
	windowStart time.Time
	mean        int64
}

func (m *latencyMeter) addSince(start time.Time) {
	m.microseconds.Add(min(time.Since(start), maxLatencySample).Microseconds())
	m.count.Add(1)
}

// AddToReport sets the read latency of report. One goroutine must call it on every tick.
func (r *Router) AddToReport(report *clusterpb.Report, now time.Time) {
	m := &r.latency
	if now.Sub(m.windowStart) >= latencyWindow {
		m.windowStart, m.mean = now, m.microseconds.Swap(0)/max(m.count.Swap(0), 1)
	}
	report.ReadLatency = m.mean
}
