package router

import (
	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	forwardedReads = metrics.NewCounter("seqkv_store_forwarded_reads_total",
		"Parts of reads sent to another store process.")
	hedgedReads = metrics.NewCounter("seqkv_store_hedged_reads_total",
		"Parts of reads sent to a further copy because the first was slow or failed.")
	earlyParts = metrics.NewCounter("seqkv_store_early_reads_total",
		"Parts of reads that a copy answered without waiting for a batch, and that the log's recent writes completed.")
	repeatedParts = metrics.NewCounter("seqkv_store_repeated_reads_total",
		"Parts of reads that were sent again for their snapshot, because the log's recent writes did not complete them.")
	missingCopies = metrics.NewGauge("seqkv_store_missing_copies",
		"Assigned copies of shards that are unreachable or incomplete, in the whole cluster.")
	forwardDuration = metrics.NewDurationHistogram("seqkv_store_forward_duration_seconds",
		"Time until another store process answers the parts of a read.")
)
