package client

import (
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
)

// Estimator tracks how long answers take, as TCP does for its retransmission timeout. Fixed
// timeouts would take congestion for failure, and the retries would prolong the congestion.
// The zero value is ready to use. Concurrent calls may lose a sample.
type Estimator struct {
	mean, deviation atomic.Int64
}

// Observe records the latency of an answer that needed no retry.
func (e *Estimator) Observe(latency time.Duration) {
	mean, deviation := e.mean.Load(), e.deviation.Load()
	difference := int64(latency) - mean
	e.mean.Store(mean + difference/8)
	e.deviation.Store(deviation + (max(difference, -difference)-deviation)/4)
}

// GetTimeout returns the age at which a request is late, between timing.MinResponseTimeout and limit.
func (e *Estimator) GetTimeout(limit time.Duration) time.Duration {
	return min(max(timing.MinResponseTimeout, time.Duration(e.mean.Load()+4*e.deviation.Load())), limit)
}
