package node

import (
	"context"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/timing"
)

type continuationKey struct{}

// MarkContinuation returns a context whose requests are admitted like those with a read version,
// because their transaction has already begun.
func MarkContinuation(ctx context.Context) context.Context {
	return context.WithValue(ctx, continuationKey{}, true)
}

// admit returns a ticket for a request of size, which must be released, or txn.ErrOverloaded.
func (n *Node) admit(ctx context.Context, size int, hasReadVersion bool) (flow.Ticket, error) {
	return n.limiter.Admit(ctx, size, hasReadVersion || ctx.Value(continuationKey{}) != nil)
}

// limitContext makes the wait of ticket count toward the timeout of its call. Most requests do not wait
// and need no timer.
func limitContext(ctx context.Context, ticket flow.Ticket) (context.Context, context.CancelFunc) {
	if ticket.WaitTime == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timing.CallTimeout-ticket.WaitTime)
}
