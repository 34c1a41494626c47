package frontend

import (
	"errors"
	"time"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/txn"
)

// delayRefusal waits until RefusalDelay after startTime if err reports an overload. A caller in any language
// that retries at once then cannot take the CPU from the admitted calls. Outcome queries end transactions,
// so they are not delayed. Nor is a call whose memory the transactions in progress need.
func (g *Gateway) delayRefusal(method Method, err error, startTime time.Time) {
	if method != MethodGetOutcome && errors.Is(err, txn.ErrOverloaded) &&
		g.Budget.CheckSpace(budget.PriorityFirstCall) == nil {
		time.Sleep(g.RefusalDelay - time.Since(startTime))
	}
}
