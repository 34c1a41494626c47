package standby

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	// reportingAgent is nil until the cluster of the process has had a peer.
	reportingAgent atomic.Pointer[Agent]

	getDelayHistogram = sync.OnceValue(func() prometheus.Histogram {
		return metrics.Factory.NewHistogram(prometheus.HistogramOpts{
			Name: "seqkv_standby_delay_seconds", Buckets: prometheus.ExponentialBuckets(0.005, math.Sqrt2, 28),
			Help: "Time from the decision of a batch on the primary until the standby has committed it.",
		})
	})
	_ = metrics.Factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "seqkv_standby_lag_seconds",
		Help: "Age of the last batch that the standby is known to have. Infinite while it copies, and 0 without one.",
	}, measureLagSeconds)
)

func publishMetrics(a *Agent) { reportingAgent.Store(a) }

func measureLagSeconds() float64 {
	a := reportingAgent.Load()
	if a == nil {
		return 0
	}
	switch status := NewStatus(a.view.Load().State, a.config.Log.Now()); {
	case status.LagSeconds != nil:
		return *status.LagSeconds
	case status.State == StateCopying:
		return math.Inf(1)
	default:
		return 0
	}
}
