package lane

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	mediumSlotCount = 16
	// largeSlotCount lets one message travel while another is processed. More would share the same
	// bandwidth, and all of them would miss their deadlines together.
	largeSlotCount = 2
	// maxWaiterCount limits the calls of Acquire that wait at one Gate.
	maxWaiterCount = 4096
)

var refusals = metrics.NewCounter("seqkv_store_refused_large_requests_total",
	"Commits and reads of more than 32 KiB that were refused because too many were in progress.")

// Gate limits the large messages in progress, and admits the others in arrival order.
type Gate struct {
	mediumSlots, largeSlots chan struct{}
	waiterCount             atomic.Int32
}

// NewGate returns a Gate whose slots are free.
func NewGate() *Gate {
	return &Gate{
		mediumSlots: make(chan struct{}, mediumSlotCount), largeSlots: make(chan struct{}, largeSlotCount),
	}
}

// Acquire waits for a slot for a message of byteCount, and returns txn.ErrOverloaded if ctx ends first.
// release frees the slot, and may be called again.
func (g *Gate) Acquire(ctx context.Context, byteCount int) (release func(), err error) {
	slots := g.mediumSlots
	if byteCount > MaxMediumBytes {
		slots = g.largeSlots
	}
	defer g.waiterCount.Add(-1)
	if g.waiterCount.Add(1) <= maxWaiterCount {
		select {
		case slots <- struct{}{}:
			return sync.OnceFunc(func() { <-slots }), nil
		case <-ctx.Done():
		}
	}
	refusals.Inc()
	return nil, txn.ErrOverloaded.Withf(
		"store has too many requests of more than %d bytes in progress; the request had no effect", MaxSmallBytes)
}
