package feed

import (
	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	entryWaitDuration = metrics.NewDurationHistogram("seqkv_store_entry_wait_duration_seconds",
		"Time for which storage had a batch and collected its queue entries.")
)
