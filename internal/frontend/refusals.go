package frontend

import (
	"errors"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// MaxDelayedRefusals limits the refusals of one method that are being delayed. Further ones are immediate.
const MaxDelayedRefusals = 16384

// delayRefusal waits until RefusalDelay after startTime if err reports an overload. A caller in any language
// that retries at once then cannot take the CPU from the admitted calls. Outcome queries end transactions,
// so they are not delayed.
func (g *Gateway) delayRefusal(method Method, err error, startTime time.Time) {
	if method == MethodGetOutcome || !errors.Is(err, txn.ErrOverloaded) {
		return
	}
	defer g.delayedCounts[method].Add(-1)
	if g.delayedCounts[method].Add(1) <= MaxDelayedRefusals {
		time.Sleep(g.RefusalDelay - time.Since(startTime))
	}
}

// GetDelayedCount returns the number of calls of method that only wait to be refused. A codec does not count
// them toward MaxConcurrentCalls, where they would exclude the transactions that have begun.
func (g *Gateway) GetDelayedCount(method Method) int32 { return g.delayedCounts[method].Load() }
