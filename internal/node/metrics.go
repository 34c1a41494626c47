package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
)

func newCounter(name, help string) prometheus.Counter {
	return metrics.Factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

var (
	contentionRefusals = newCounter("seqkv_contention_refusals_total",
		"Commits refused because a key that they read had a full queue of retries. 'seqkv top' names the key.")
	fallbackLookups = newCounter("seqkv_fallback_lookups_total",
		"Outcome lookups started by the last-resort timer.")
	unparseableVerdicts = newCounter("seqkv_unparseable_verdicts_total",
		"Verdicts that could not be parsed and were looked up instead.")
	lookupVerdicts = newCounter("seqkv_lookup_verdicts_total",
		"Verdicts that arrived by a lookup instead of a push.")
	resends = newCounter("seqkv_resends_total", "Queue entries sent again after a failure.")

	requestSeconds = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "seqkv_node_request_seconds", Help: "Time from sending a read or commit to its answer.",
		Buckets: metrics.LatencyBuckets,
	}, []string{"stage"})
	readSeconds   = requestSeconds.WithLabelValues("read")
	commitSeconds = requestSeconds.WithLabelValues("commit")
)
