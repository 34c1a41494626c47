package feed

import (
	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	entryWaitDuration = metrics.NewDurationHistogram("seqkv_store_entry_wait_duration_seconds",
		"Time for which storage had a batch and collected its queue entries.")
	splitBytes = metrics.NewCounter("seqkv_store_stream_bytes_total",
		"Bytes of the shared rounds of changes that this replica of the commit log has sent to storage.")
	backlogRounds = metrics.NewCounter("seqkv_store_backlog_rounds_total",
		"Rounds of changes that this replica of the commit log has made for stores that were behind.")
	sourceChanges = metrics.NewCounter("seqkv_store_source_changes_total",
		"Times that this store has turned to another replica of the commit log for its batches.")
	prefetchStreams = metrics.NewCounter("seqkv_store_prefetch_streams_total",
		"Times that this replica of the commit log has started to prefetch the entries of another queue partition.")
	prefetchTimeouts = metrics.NewCounter("seqkv_store_prefetch_timeouts_total",
		"Times that this replica of the commit log has sent whole batches to storage because it lacked their entries.")
	forwardedBytes = metrics.NewCounter("seqkv_store_forwarded_bytes_total",
		"Bytes of changes that this store has passed on to the other copies of its shards.")
	forwardTimeouts = metrics.NewCounter("seqkv_store_forward_timeouts_total",
		"Times that this store has turned to the log because forwarded changes were late.")
	forwardRefusals = metrics.NewCounter("seqkv_store_forward_refusals_total",
		"Times that this store has turned to the log because a forwarder lacked changes or had closed its stream.")
)
