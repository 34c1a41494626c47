package partition

import (
	"context"
	"fmt"

	"github.com/seqkv/seqkv/internal/timing"
)

// leadershipLog is the part of a consensus.Log that ends a leadership.
type leadershipLog interface {
	TransferLeadership(ctx context.Context, name string) error
	Resign(reason string) error
}

// transferLeadership makes successor the leader. A leader that hands over because of its own fault resigns if that
// takes too long: a transfer sends all uncommitted entries over the faulty links.
func (p *leaderPolicy) transferLeadership(ctx context.Context, log leadershipLog, successor string) error {
	if !p.isHandoverDue {
		return log.TransferLeadership(ctx, successor)
	}
	transferCtx, cancel := context.WithTimeout(ctx, timing.AttemptTimeout)
	defer cancel()
	if err := log.TransferLeadership(transferCtx, successor); err == nil || transferCtx.Err() == nil || ctx.Err() != nil {
		return err
	}
	return log.Resign(fmt.Sprintf("%s has not taken over within %s", successor, timing.AttemptTimeout))
}
