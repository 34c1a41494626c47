package barrier

import (
	"github.com/seqkv/seqkv/internal/metrics"
)

var (
	barrierDuration = metrics.NewDurationHistogram("seqkv_store_barrier_duration_seconds",
		"Time to learn the last acknowledged batch for a fresh read.")
	leaderVoteWait = metrics.NewDurationHistogram("seqkv_store_leader_vote_wait_seconds",
		"Time for which the leader's answer to a probe waits for the commit of what it has announced.")
	followerVoteWait = metrics.NewDurationHistogram("seqkv_store_follower_vote_wait_seconds",
		"Time for which a follower's answer to a probe waits for the commit of what it has synced.")
	recentWritesWait = metrics.NewDurationHistogram("seqkv_store_recent_writes_wait_seconds",
		"Time for which an answer to a probe then waits for its recent writes.")
	followerRounds = metrics.NewCounter("seqkv_store_barrier_follower_rounds_total",
		"Rounds of the freshness barrier that followers have confirmed without the leader.")
	retriedRounds = metrics.NewCounter("seqkv_store_barrier_retries_total",
		"Rounds of the freshness barrier whose first probe has failed or was late.")
)
