package barrier

import (
	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	barrierDuration = metrics.NewDurationHistogram("seqkv_store_barrier_duration_seconds",
		"Time to learn the last acknowledged batch for a fresh read.")
)
