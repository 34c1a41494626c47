package feed

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// searchStepFactor is the growth of the distance between the probes of FindSequence.
const searchStepFactor = 8

// FollowChanges implements store.History.
func (f *Feed) FollowChanges(ctx context.Context, afterSequence uint64, emit func(*store.Changes) error) error {
	reader, joiner := f.newBatchReader(afterSequence, policyHistory), f.NewJoiner()
	joiner.policy = policyHistory
	defer reader.Close()
	defer joiner.Close()
	everything := topology.ExtentSet{{SlotEnd: math.MaxUint64}}
	for {
		batches, err := reader.ReadBatches(ctx)
		for len(batches) > 0 && err == nil {
			var group []*store.Changes
			group, err = joiner.JoinBatches(ctx, batches, everything)
			for index := 0; index < len(group) && err == nil; index++ {
				err = emit(group[index])
			}
			batches = batches[len(group):]
		}
		if err != nil {
			return err
		}
	}
}

// FindSequence implements store.History, given a committed batch head.
func (f *Feed) FindSequence(ctx context.Context, head partition.Head, version uint64) (uint64, error) {
	for start := time.Now(); ; {
		sequence, err := f.searchSequence(ctx, head, version)
		if !errors.Is(err, errUnconfirmedTruncation) || time.Since(start) >= historyTimeout ||
			!wakeup.Sleep(ctx, timing.MaxRetryDelay) {
			return sequence, err
		}
	}
}

// searchSequence is one attempt of FindSequence. Most versions are recent, so it steps back from head until it has
// passed version, and then bisects.
func (f *Feed) searchSequence(ctx context.Context, head partition.Head, version uint64) (uint64, error) {
	if version >= head.Version {
		return head.Sequence, nil
	}
	// Batch high ends above version. Batch low does not, or it is gone.
	low, high := uint64(0), head.Sequence
	// lowErr is set while batch low is missing, but an unreachable replica may have it.
	var lowErr error
	for step := uint64(searchStepFactor); high-low > 1; step = min(step*searchStepFactor, high) {
		probe := high - min(step, (high-low)/2)
		reader := f.newBatchReader(probe-1, policyProbe)
		batches, err := reader.ReadBatches(ctx)
		reader.Close()
		switch {
		case errors.Is(err, txn.ErrTruncated):
			low, lowErr = probe, nil
		case errors.Is(err, errUnconfirmedTruncation):
			low, lowErr = probe, err
		case err != nil:
			return 0, err
		}
		for index := range batches {
			batch := &batches[index]
			if batch.LastVersion <= version {
				low, lowErr = batch.Sequence, nil
				continue
			}
			high = batch.Sequence
			if batch.FirstVersion <= version+1 {
				low, lowErr = high-1, nil
			}
			break
		}
	}
	return low, lowErr
}
