package router

import (
	"sync/atomic"
	"time"
)

// averageSampleCount is the number of samples over which a movingAverage follows a change.
const averageSampleCount = 64

// movingAverage is safe for concurrent use. Its zero value is ready to use.
type movingAverage struct{ nanoseconds atomic.Int64 }

func (a *movingAverage) get() time.Duration { return time.Duration(a.nanoseconds.Load()) }

func (a *movingAverage) observe(sample time.Duration) {
	a.nanoseconds.Add(int64(sample-a.get()) / averageSampleCount)
}
