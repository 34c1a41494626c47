package admin

import (
	"context"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// CommitChange is Change, but returns the topology that it has committed.
func (o *Operator) CommitChange(ctx context.Context, request *clusterpb.ChangeRequest) (*clusterpb.Topology, error) {
	layout := &clusterpb.Topology{}
	return layout, o.call(ctx, changeTimeout, transport.TypeChange, request, layout)
}

// WaitUntilBalanced returns once the planner has assigned the copies that committed, a result of CommitChange, leaves to
// it. WaitUntilSettled awaits the last of those. It calls onProgress after each poll.
func (o *Operator) WaitUntilBalanced(ctx context.Context, committed *clusterpb.Topology, onProgress func(topology.Progress)) error {
	if committed.IsManual || !topology.IsSharded(committed) {
		return nil
	} else if !slices.ContainsFunc(committed.Processes, (*clusterpb.Process).GetIsBalancing) {
		return txn.ErrIncompatible.Withf("the change is committed and its moves follow, but waiting for them needs " +
			"cluster version 6; run 'seqkv upgrade finalize' before such a change, or pass --no-wait")
	}
	for {
		if description, err := o.Describe(ctx); err == nil && description.Topology.GetVersion() >= committed.Version {
			progress := topology.ComputeBalancing(description)
			if onProgress(progress); len(progress.Pending) == 0 {
				return nil
			}
		}
		if !wakeup.Sleep(ctx, timing.SlowPollInterval) {
			return txn.AsError(ctx.Err()).Withf("stopped waiting for the moves of topology version %d: %v", committed.Version, ctx.Err())
		}
	}
}
