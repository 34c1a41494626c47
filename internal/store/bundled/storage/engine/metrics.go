package engine

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/wakeup"
)

func newGauge(name, help string) prometheus.Gauge {
	return metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: "seqkv_storage_" + name, Help: help})
}

func newCounter(name, help string) prometheus.Counter {
	return metrics.Factory.NewCounter(prometheus.CounterOpts{Name: "seqkv_storage_" + name, Help: help})
}

func newHistogram(name, help string, buckets []float64) prometheus.Histogram {
	return metrics.Factory.NewHistogram(
		prometheus.HistogramOpts{Name: "seqkv_storage_" + name, Help: help, Buckets: buckets},
	)
}

var (
	cacheHitCounter          = newCounter("cache_hits_total", "Keys and scans answered from memory.")
	cacheMissCounter         = newCounter("cache_misses_total", "Keys and scans that read Pebble.")
	sharedRangeCounter       = newCounter("shared_ranges_total", "Ranges cached from another copy's read of its disk.")
	diskLoadCounter          = newCounter("loads_total", "Ranges and single keys that reads loaded from Pebble.")
	tableReadCounter         = newCounter("table_reads_total", "Reads of table files, except sequential ones of compactions.")
	checkpointBytesCounter   = newCounter("checkpoint_bytes_total", "Bytes written to disk by checkpoints and imports.")
	compactionBytesCounter   = newCounter("compaction_bytes_total", "Bytes written to disk by compactions.")
	importTableCounter       = newCounter("import_tables_total", "Tables that imports wrote, bypassing memory.")
	bulkTableCounter         = newCounter("bulk_tables_total", "Tables received from bulk loads.")
	checkpointFailureCounter = newCounter("checkpoint_failures_total", "Checkpoints that failed.")
	forcedCompactionCounter  = newCounter("forced_compactions_total", "Compactions that the engine requested.")
	tombstoneMergeCounter    = newCounter("tombstone_merges_total", "Runs of deleted keys replaced by a range delete.")
	earlyExpiryCounter       = newCounter(
		"snapshots_expired_early_total",
		"Snapshots removed before their time for lack of memory.",
	)

	memoryGauge     = newGauge("memory_bytes", "Memory used by cached rows, dirty rows and history.")
	budgetGauge     = newGauge("memory_limit_bytes", "Value of seqkv_storage_memory_bytes above which writes wait.")
	dirtyGauge      = newGauge("dirty_bytes", "Estimated size of the rows that the next checkpoint will write.")
	warmingGauge    = newGauge("cache_warming", "1 while rows are being loaded after a restart.")
	diskGauge       = newGauge("disk_bytes", "Disk space used by Pebble.")
	sublevelsGauge  = newGauge("level0_sublevels", "Overlapping runs in Pebble's level 0, less up to 12 in a large store.")
	tableIndexGauge = newGauge("table_index_bytes", "Memory used by the filters and block indexes of tables.")
	debtGauge       = newGauge(
		"compaction_debt_bytes",
		"Estimated bytes to compact until all levels have their target size.",
	)

	_ = metrics.Factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "seqkv_storage_checkpoint_age_seconds",
		Help: "Age of the oldest write that no checkpoint has, or 0 if there is none.",
	}, getCheckpointAgeSeconds)

	stallHistogram = newHistogram(
		"stall_seconds",
		"Time for which writes waited for memory.",
		metrics.LatencyBuckets,
	)
	checkpointHistogram = newHistogram(
		"checkpoint_seconds",
		"Duration of checkpoints.",
		prometheus.ExponentialBuckets(0.01, 2, 14),
	)
)

// openEngines has the open engines of the process as its keys.
var openEngines sync.Map

// getCheckpointAgeSeconds is evaluated at each scrape, so it grows while the engine is blocked.
func getCheckpointAgeSeconds() (seconds float64) {
	for key := range openEngines.Range {
		seconds = max(seconds, key.(*Engine).history.getCheckpointAge().Seconds())
	}
	return seconds
}

// watchDatabase samples Pebble after each change of its files. Pebble's event callbacks cannot do
// that, because they run under its lock.
func (e *Engine) watchDatabase() {
	for {
		e.tables.Refresh(e.db)
		tableIndexGauge.Set(float64(e.tables.GetUsedBytes()))
		sample := e.db.Metrics()
		e.sublevelCount.Store(e.discountSublevels(sample.Levels[0].Sublevels))
		sublevelsGauge.Set(float64(max(e.sublevelCount.Load(), 0)))
		diskGauge.Set(float64(sample.DiskSpaceUsage()))
		debtGauge.Set(float64(sample.Compact.EstimatedDebt))
		wakeup.Notify(e.compactionSignal)
		select {
		case <-e.metricsSignal:
		case <-e.lifetime.Done():
			return
		}
	}
}
