package barrier

import (
	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	barrierDuration = metrics.NewDurationHistogram("seqkv_store_barrier_duration_seconds",
		"Time to learn the last acknowledged batch for a fresh read.")
	followerRounds = metrics.NewCounter("seqkv_store_barrier_follower_rounds_total",
		"Rounds of the freshness barrier that followers have confirmed without the leader.")
	retriedRounds = metrics.NewCounter("seqkv_store_barrier_retries_total",
		"Rounds of the freshness barrier whose first probe has failed or was late.")
)
