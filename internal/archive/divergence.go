package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// errDiverged stops an Archiver. Objects are named by sequence, so one archive cannot have both histories.
var errDiverged = errors.New(
	"the archive has batches that the cluster has lost, with or without commits, as happens in a forced recovery")

func newDivergenceError(archived Position) error {
	return fmt.Errorf("%w: it ends at %s; keep it, and use a new destination", errDiverged, archived)
}

// checkRecovery returns errDiverged if a forced recovery has discarded the last archived batch.
func (a *Archiver) checkRecovery(ctx context.Context) error {
	return retry(ctx, "read the status", func() error {
		status, err := a.cluster.GetStatus(ctx)
		if archived := *a.archived.Load(); store.IsDiscarded(status.GetState().GetRecovery(), archived.Sequence,
			archived.Version) {
			return newDivergenceError(archived)
		}
		return err
	})
}

// fetchLaterHead is fetchHead, but returns errDiverged if the head neither is nor follows the last archived batch.
func (a *Archiver) fetchLaterHead(ctx context.Context) (Position, error) {
	archived := *a.archived.Load()
	head, err := a.fetchHead(ctx)
	if err == nil && (head.Sequence < archived.Sequence ||
		(head.Sequence == archived.Sequence && head.Version != archived.Version)) {
		err = newDivergenceError(archived)
	}
	return head, err
}

// waitUntilHeadArchived is waitUntilArchived, but returns errDiverged if the log reaches the sequence of head at an earlier
// version. Batches that a recovery has discarded can be written after fetchLaterHead.
func (a *Archiver) waitUntilHeadArchived(ctx context.Context, head Position) error {
	for {
		if archived := *a.archived.Load(); comparePositions(archived, head) >= 0 {
			return nil
		} else if archived.Sequence >= head.Sequence {
			return newDivergenceError(archived)
		} else if !wakeup.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}
