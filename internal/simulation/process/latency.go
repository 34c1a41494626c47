package process

import (
	"math/rand/v2"
	"time"
)

// One in outlierInterval latencies is up to outlierFactor times longer.
const (
	outlierInterval = 200
	outlierFactor   = 20
)

// DrawLatency returns a positive duration with about the given mean and a long tail.
func DrawLatency(mean time.Duration) time.Duration {
	factor := (1 + rand.ExpFloat64()) / 2
	if rand.N(outlierInterval) == 0 {
		factor *= 1 + outlierFactor*rand.Float64()
	}
	return 1 + time.Duration(factor*float64(mean))
}
