package shard

import (
	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	importedBytes = metrics.NewCounter("seqkv_store_imported_bytes_total",
		"Bytes of shards copied from other store processes.")
	resumedCopies = metrics.NewCounter("seqkv_store_resumed_copies_total",
		"Shard copies that continued after a restart.")
	copyRatePercent = metrics.NewGauge("seqkv_store_copy_rate_percent",
		"Share of --copy-rate at which this store imports a moving shard. It falls while reads are slow.")
	scannedOutcomes = metrics.NewCounter("seqkv_store_scanned_outcomes_total",
		"Outcomes that this store read for the shard copies of other store processes.")
	storageRebuilds = metrics.NewCounter("seqkv_store_storage_rebuilds_total",
		"Times that storage was replaced because it was beyond repair or behind the log.")
	storageRepairs = metrics.NewCounter("seqkv_store_storage_repairs_total",
		"Times that damaged table files were removed from storage.")
	lostRanges = metrics.NewGauge("seqkv_store_lost_ranges",
		"Ranges of rows or outcomes that this store lost to disk damage and has not imported yet.")
	storageLag = metrics.NewGauge("seqkv_store_storage_lag_seconds",
		"Age of the oldest committed batch that this process has not applied.")
	batchWaitDuration = metrics.NewDurationHistogram("seqkv_store_batch_wait_duration_seconds",
		"Time for which a read waited until storage had applied its snapshot, if it waited.")
)
