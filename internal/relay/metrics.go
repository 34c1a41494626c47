package relay

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
)

var batchSequence = metrics.Factory.NewGauge(prometheus.GaugeOpts{
	Name: "seqkv_store_batch_sequence",
	Help: "Sequence number of the last committed batch. A sequencer raises it every second, even when idle.",
})

// enqueueTimingInterval is the number of entries of a connection per one that is timed.
const enqueueTimingInterval = 16

var (
	stageSeconds = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "seqkv_store_stage_seconds",
		Help: "Time of nodes' requests in each stage: read (per group of reads), large_read (with the wait for its " +
			"lane) and enqueue (until it is durable, for a sample).",
		Buckets: metrics.LatencyBuckets,
	}, []string{"stage"})
	readSeconds      = stageSeconds.WithLabelValues("read")
	largeReadSeconds = stageSeconds.WithLabelValues("large_read")
	enqueueSeconds   = stageSeconds.WithLabelValues("enqueue")
)
