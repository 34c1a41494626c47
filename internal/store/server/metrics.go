package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
)

var batchSequence = metrics.Factory.NewGauge(prometheus.GaugeOpts{
	Name: "seqkv_store_batch_sequence",
	Help: "Sequence number of the last committed batch. A sequencer raises it every second, even when idle.",
})
