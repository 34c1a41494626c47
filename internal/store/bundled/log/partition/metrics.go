package partition

import (
	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	retentionLimitBytes = metrics.NewGauge("seqkv_store_log_retention_limit_bytes",
		"Log that this store keeps for an absent copy: --log-retention, or less for lack of disk space.")
	enqueuedEntries = metrics.NewCounter("seqkv_store_enqueued_entries_total",
		"Entries that this process made durable in the queue.")
	entryBytes = metrics.NewCounter("seqkv_store_entry_bytes_total",
		"Size of the records of entries that this process sent to the queue, before compression.")
	compressedEntryBytes = metrics.NewCounter("seqkv_store_compressed_entry_bytes_total",
		"Size of the same records after compression.")
	multicastBytes = metrics.NewCounter("seqkv_store_multicast_bytes_total",
		"Bytes of records that this process sent to the followers of the log, over all followers.")
	expandedRecords = metrics.NewCounter("seqkv_store_decompressed_records_total",
		"Records of entries that this process decompressed.")
	refusedEnqueues = metrics.NewCounter("seqkv_store_refused_enqueues_total",
		"Enqueues refused because of overload or a full disk.")
	queueDepth = metrics.NewGauge("seqkv_store_queue_depth",
		"Entries in all partitions that no batch has consumed.")
	enqueueDuration = metrics.NewDurationHistogram("seqkv_store_enqueue_duration_seconds",
		"Time until the first entry of a record is durable.")
)
