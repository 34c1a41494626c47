package recent

import "github.com/seqkv/seqkv/internal/metrics"

var (
	indexStarts = metrics.NewCounter("seqkv_store_recent_index_starts_total",
		"Times that the index of recent writes started empty: for a first query, or because it fell behind.")
	missedProbes = metrics.NewCounter("seqkv_store_recent_index_misses_total",
		"Probes that got no recent writes because the index lacked their batch. Their reads wait for storage.")
)
