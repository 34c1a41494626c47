package router

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
)

const latencyWindow = 500 * time.Millisecond

// latencyMeter measures the mean duration of the reads in each window.
type latencyMeter struct {
	microseconds, count atomic.Int64
	// The remaining fields belong to AddToReport.
	windowStart time.Time
	mean        int64
}

func (m *latencyMeter) addSince(start time.Time) {
	// The limit keeps one pause from dominating a window, but tells a slow process from busy ones.
	m.microseconds.Add(min(time.Since(start), timing.StallTimeout).Microseconds())
	m.count.Add(1)
}

// AddToReport sets the read latencies of report. One goroutine must call it on every tick.
func (r *Router) AddToReport(report *clusterpb.Report, now time.Time) {
	m := &r.latency
	if now.Sub(m.windowStart) >= latencyWindow {
		m.windowStart, m.mean = now, m.microseconds.Swap(0)/max(m.count.Swap(0), 1)
	}
	report.ReadLatency = m.mean
	if data := r.config.Shards.GetStore(); data != nil {
		report.TableReadLatency = data.GetEngine().MeasureTableReadLatency(now).Microseconds()
	}
}

// AddProbeToReport gives a report without a table read latency that of a probe, if a peer needs one. Call it on every
// tick, after report.HasSlowTables is set: one slow probe must not move reads away.
func (r *Router) AddProbeToReport(report *clusterpb.Report, now time.Time) {
	if data := r.config.Shards.GetStore(); data != nil {
		latency := data.GetEngine().ProbeTableReads(now, r.config.Cluster.GetView().HasPeerWithSlowReads())
		report.TableReadLatency = cmp.Or(report.TableReadLatency, latency.Microseconds())
	}
}
