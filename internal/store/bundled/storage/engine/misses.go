package engine

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/store"
)

// Goroutines share the CPU equally, so a thousand reads of tables would starve the few compactions.
// Level 0 then deepens, each read costs more, and the store never recovers. See journal/soak.md.

const (
	// missesPerProc is the number of clients' reads per CPU that may be in the tables. Most wait for the disk.
	missesPerProc = 4
	// urgentMissWeight halves that number while level 0 has urgentSublevels.
	urgentMissWeight = 2
	// warmingMissCount reads may be in the tables while the cache is being loaded. That loads a player in key order
	// for a twentieth of a miss's CPU time.
	warmingMissCount = 2
	missStackBytes   = 8 << 10
)

var expiredReads = metrics.NewCounter("seqkv_storage_expired_reads_total",
	"Reads that were dropped because they waited for the disk until their timeout.")

func getMissCapacity() int64 { return int64(missesPerProc * runtime.GOMAXPROCS(0)) }

// admitMiss waits until a client's read may use the tables, or for timeout if that is not zero. Unless it fails, the
// caller passes weight to finishMiss.
func (e *Engine) admitMiss(timeout time.Duration) (weight int64, err error) {
	weight = 1
	if e.IsWarming() {
		weight = max(e.missCapacity/warmingMissCount, 1)
	} else if e.sublevelCount.Load() >= urgentSublevels {
		weight = urgentMissWeight
	}
	arrival := time.Now()
	e.missQueue.waiterCount.Add(1)
	if !e.missLimiter.TryAcquire(weight) {
		ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(timeout, math.MaxInt64))
		defer cancel()
		if e.missLimiter.Acquire(ctx, weight) != nil {
			expiredReads.Inc()
			err = store.ErrReadExpired
		}
	}
	now := time.Now()
	e.missQueue.meter.ObserveDeparture(now, now.Sub(arrival), e.missQueue.waiterCount.Add(-1) > 0)
	return weight, err
}

// missQueue measures the reads in admitMiss.
type missQueue struct {
	waiterCount atomic.Int64
	meter       flow.QueueMeter
}

// GetMissDelay returns the standing wait of clients' reads for the tables.
func (e *Engine) GetMissDelay() time.Duration {
	// Concurrent departures may reach the meter out of order.
	if e.missQueue.waiterCount.Load() == 0 {
		return 0
	}
	return e.missQueue.meter.GetDelay()
}

func (e *Engine) finishMiss(weight int64) { e.missLimiter.Release(weight) }

// growStack gives the goroutine of a miss, which is new, the stack that it needs. Growing it step by step
// would adjust dozens of frames each time. The compiler must not know index.
//
//go:noinline
func growStack(index int) byte {
	var frame [missStackBytes]byte
	return frame[index]
}

// loadSet has the loads in progress, by the start of their range. Each value is a channel that the end closes.
type loadSet struct{ loads sync.Map }

// startOrWait begins the load from start, and returns the function that ends it. If another read is loading from
// there, it waits for that instead and returns nil, and the caller reads memory again.
func (s *loadSet) startOrWait(start []byte) (finish func()) {
	key, done := string(start), make(chan struct{})
	if running, isRunning := s.loads.LoadOrStore(key, done); isRunning {
		<-running.(chan struct{})
		return nil
	}
	return func() {
		s.loads.Delete(key)
		close(done)
	}
}
