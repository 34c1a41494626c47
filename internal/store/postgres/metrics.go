package postgres

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	roundSeconds = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
		Name: "seqkv_postgres_round_seconds", Buckets: metrics.LatencyBuckets,
		Help: "Time to read the new log records and have the standby confirm.",
	})
	appendSeconds = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
		Name: "seqkv_postgres_append_seconds", Buckets: metrics.LatencyBuckets,
		Help: "Time to append entries or batches, without the confirmation.",
	})
	applyWaitSeconds = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
		Name: "seqkv_postgres_apply_wait_seconds", Buckets: metrics.LatencyBuckets,
		Help: "Time for which a fresh read waits for confirmed batches to be applied.",
	})
	roundFailures = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "seqkv_postgres_round_failures_total", Help: "Rounds that PostgreSQL did not confirm.",
	})
	fetchSeconds = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
		Name: "seqkv_postgres_fetch_seconds", Buckets: metrics.LatencyBuckets,
		Help: "Time of one round trip of coalesced reads.",
	})
	flushSeconds = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
		Name: "seqkv_postgres_flush_seconds", Buckets: metrics.LatencyBuckets,
		Help: "Time to write up to one second of batches to the tables.",
	})
	flushedRows = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "seqkv_postgres_flushed_rows_total", Help: "Puts and deletes sent to the rows table.",
	})
	retainedBytes = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "seqkv_postgres_retained_bytes", Help: "Memory of entries and batches that are not flushed. Enqueues " +
			"are refused at half of --memory, or 2 GiB.",
	})
	queueDepth = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "seqkv_postgres_queue_depth", Help: "Queue entries that no batch has consumed.",
	})
)
