package router

import (
	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	forwardedReads = metrics.NewCounter("seqkv_store_forwarded_reads_total",
		"Parts of reads sent to another store process.")
	hedgedReads = metrics.NewCounter("seqkv_store_hedged_reads_total",
		"Parts of reads sent to a further copy because the first was slow or failed.")
	speculativeReads = metrics.NewCounter("seqkv_store_speculative_reads_total",
		"Fresh reads of shards that ran beside their barrier.")
	repeatedReads = metrics.NewCounter("seqkv_store_repeated_reads_total",
		"Speculative reads that were repeated after their barrier.")
	missingCopies = metrics.NewGauge("seqkv_store_missing_copies",
		"Assigned copies of shards that are unreachable or incomplete, in the whole cluster.")
	forwardDuration = metrics.NewDurationHistogram("seqkv_store_forward_duration_seconds",
		"Time until another store process answers the parts of a read.")
)
