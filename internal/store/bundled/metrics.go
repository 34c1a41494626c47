package bundled

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
)

func newCounter(name, help string) prometheus.Counter {
	return metrics.Factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

func newGauge(name, help string) prometheus.Gauge {
	return metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}

func newDurationHistogram(name, help string) prometheus.Histogram {
	return metrics.Factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: metrics.LatencyBuckets})
}

var (
	enqueuedEntries  = newCounter("seqkv_store_enqueued_entries_total", "Entries that this process made durable in the queue.")
	refusedEnqueues  = newCounter("seqkv_store_refused_enqueues_total", "Enqueues refused because of overload or a full disk.")
	forwardedReads   = newCounter("seqkv_store_forwarded_reads_total", "Parts of reads sent to another store process.")
	hedgedReads      = newCounter("seqkv_store_hedged_reads_total", "Parts of reads sent to a further copy because the first was slow or failed.")
	speculativeReads = newCounter("seqkv_store_speculative_reads_total", "Fresh reads of shards that ran beside their barrier.")
	repeatedReads    = newCounter("seqkv_store_repeated_reads_total", "Speculative reads that were repeated after their barrier.")
	importedBytes    = newCounter("seqkv_store_imported_bytes_total", "Bytes of shards copied from other store processes.")
	storageRebuilds  = newCounter("seqkv_store_storage_rebuilds_total", "Times that storage was discarded because it was corrupt or behind the log.")

	queueDepth    = newGauge("seqkv_store_queue_depth", "Entries in all partitions that no batch has consumed.")
	storageLag    = newGauge("seqkv_store_storage_lag_seconds", "Age of the oldest committed batch that this process has not applied.")
	missingCopies = newGauge("seqkv_store_missing_copies", "Assigned copies of shards that are unreachable or incomplete, in the whole cluster.")

	enqueueDuration   = newDurationHistogram("seqkv_store_enqueue_duration_seconds", "Time until the first entry of a record is durable.")
	barrierDuration   = newDurationHistogram("seqkv_store_barrier_duration_seconds", "Time to learn the last acknowledged batch for a fresh read.")
	forwardDuration   = newDurationHistogram("seqkv_store_forward_duration_seconds", "Time until another store process answers the parts of a read.")
	batchWaitDuration = newDurationHistogram("seqkv_store_batch_wait_duration_seconds", "Time for which a read waited until storage had applied its snapshot, if it waited.")
	entryWaitDuration = newDurationHistogram("seqkv_store_entry_wait_duration_seconds", "Time for which storage had a batch and collected its queue entries.")
)
