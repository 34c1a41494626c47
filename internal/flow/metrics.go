package flow

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	refusedRequests = metrics.NewCounter("seqkv_admission_refusals_total",
		"Reads and commits refused by the node's admission control.")
	delayedRequests = func() (counters [resourceCount]prometheus.Counter) {
		vector := metrics.Factory.NewCounterVec(prometheus.CounterOpts{
			Name: "seqkv_admission_waits_total",
			Help: "Reads and commits that waited for admission, by the resource that limited it.",
		}, []string{"resource"})
		for resource := range resourceCount {
			counters[resource] = vector.WithLabelValues(resource.String())
		}
		return counters
	}()
	queueDelays = metrics.Factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "seqkv_store_queue_delay_seconds",
		Help: "Standing queueing delay of each resource, as the store reports it to its nodes.",
	}, []string{"resource"})
)

// SetMetrics publishes d as the delays of this store process.
func (d *Delays) SetMetrics() {
	for resource, delay := range d[:NodeCPU] {
		queueDelays.WithLabelValues(Resource(resource).String()).Set(delay.Seconds())
	}
}
