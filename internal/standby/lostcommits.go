package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// ListLostCommits emits the transactions with changes that deposed has and its successor lacks, in version order. An event
// is valid until emit returns. If the log lacks some of them, it emits the rest and returns txn.ErrHistoryTruncated.
func ListLostCommits(ctx context.Context, deposed *Connection, emit func(*txn.Event) error) error {
	state, err := deposed.FetchState(ctx)
	if err != nil {
		return err
	} else if state.Replication.GetRole() != pb.Replication_ROLE_DEPOSED {
		return txn.ErrInvalidArgument.Withf("the cluster has the role %q, expected \"deposed\"; a former primary gets that "+
			"once the promoted cluster reaches it", NewStatus(state, 0).Role)
	}
	successor := &successorLookup{deposed: deposed, state: state}
	defer successor.close()
	var truncation error
	for _, lost := range listLostRanges(state) {
		err := emitLostRange(ctx, successor, lost, emit)
		if errors.Is(err, txn.ErrHistoryTruncated) && truncation != nil {
			truncation = txn.ErrHistoryTruncated.Withf("%v, and %v", truncation, err)
		} else if errors.Is(err, txn.ErrHistoryTruncated) {
			truncation = err
		} else if err != nil {
			return err
		}
	}
	return truncation
}

// logRange is a part of the log without the batch of a forced recovery, at which every feed ends.
type logRange struct {
	afterSequence, afterVersion, lastSequence, lastVersion uint64
}

// listLostRanges returns the ranges that have versions after the succession in state, oldest first.
func listLostRanges(state *pb.State) []logRange {
	succession, lastSequence, lastVersion := state.Replication.Succession, state.Sequence, state.Version
	var ranges []logRange
	for recovery := state.Recovery; recovery.GetBaseVersion() > succession.Version; recovery = recovery.Previous {
		ranges = append(ranges, logRange{recovery.Sequence + 1, recovery.BaseVersion, lastSequence, lastVersion})
		if recovery.Version < lastVersion {
			lastSequence, lastVersion = recovery.Sequence, recovery.Version
		}
	}
	ranges = append(ranges, logRange{succession.PredecessorSequence, succession.Version, lastSequence, lastVersion})
	slices.Reverse(ranges)
	return slices.DeleteFunc(ranges, func(lost logRange) bool { return lost.lastVersion <= lost.afterVersion })
}

// emitLostRange is ListLostCommits for one range.
func emitLostRange(ctx context.Context, successor *successorLookup, lost logRange, emit func(*txn.Event) error) error {
	deposed := successor.deposed
	afterSequence, firstVersion, err := findRetainedLog(ctx, deposed, lost)
	if err != nil {
		return err
	}
	var truncation error
	if firstVersion > lost.afterVersion+1 {
		truncation = txn.ErrHistoryTruncated.Withf("the output lacks versions %d to %d, which the log no longer has; "+
			"run 'seqkv history --from' on the archive for those", lost.afterVersion+1, firstVersion-1)
	}
	if afterSequence == lost.lastSequence {
		return truncation
	}
	var event txn.Event
	err = deposed.Client.FollowStripes(ctx, afterSequence, func(changes *pb.ChangeBatch) error {
		isRepeated, err := successor.findRepeatedCommits(ctx, changes.Outcomes)
		if err != nil {
			return err
		}
		for _, encoded := range changes.Events {
			if err := event.Decode(encoded); err != nil {
				return err
			} else if event.Version <= lost.afterVersion || isRepeated[event.ID] {
				continue
			} else if err := emit(&event); err != nil {
				return err
			}
		}
		if changes.Sequence == lost.lastSequence {
			return errLastBatch
		}
		return nil
	})
	if errors.Is(err, errLastBatch) {
		return truncation
	}
	return fmt.Errorf("cannot read all commits from version %d to %d: %w", lost.afterVersion+1, lost.lastVersion, err)
}

// findRetainedLog returns the lowest sequence in lost after which deposed can read its log, and the first
// version after that. If it has no such batch, the results are lost.lastSequence and lost.lastVersion+1.
func findRetainedLog(ctx context.Context, deposed *Connection, lost logRange) (afterSequence, firstVersion uint64, _ error) {
	afterSequence, firstVersion = lost.lastSequence, lost.lastVersion+1
	// A binary search that first probes its lower bound, which is usually retained.
	low := lost.afterSequence
	for probe := low; low < afterSequence; probe = low + (afterSequence-low)/2 {
		err := deposed.Client.FollowChanges(ctx, probe, func(changes *pb.ChangeBatch) error {
			afterSequence, firstVersion = probe, changes.FirstVersion
			return errLastBatch
		})
		if errors.Is(err, txn.ErrHistoryTruncated) {
			low = probe + 1
		} else if !errors.Is(err, errLastBatch) {
			return 0, 0, fmt.Errorf("cannot read batch %d: %w", probe+1, err)
		}
	}
	return afterSequence, firstVersion, nil
}

// successorLookup asks the successor of a deposed cluster for outcomes. It connects at the first need.
type successorLookup struct {
	deposed, successor *Connection
	state              *pb.State
}

// findRepeatedCommits returns the IDs of outcomes that the successor has committed too. A resend can do that to an ID which
// the promotion has not made expired: one that is dated ahead, or that a primary has decided while it was cut off.
func (l *successorLookup) findRepeatedCommits(ctx context.Context, outcomes [][]byte) (isRepeated map[txn.ID]bool, err error) {
	var ids [][]byte
	for _, record := range outcomes {
		if id := txn.Record(record).ID(); id.Time() >= l.state.Replication.Succession.RestoreTime {
			ids = append(ids, id[:])
		}
	}
	if len(ids) == 0 {
		return nil, nil
	} else if l.successor == nil {
		if l.successor, err = l.deposed.ConnectToPeer(ctx, l.state); err != nil {
			return nil, err
		}
	}
	result := l.successor.log.Read(ctx, []*pb.ReadRequest{{OutcomeIds: ids}})[0]
	isRepeated = map[txn.ID]bool{}
	for _, record := range result.Outcomes {
		if len(record) > 0 {
			version, _, _ := txn.Record(record).Split()
			isRepeated[txn.Record(record).ID()] = version != 0
		}
	}
	return isRepeated, wire.DecodeError(result.Error)
}

func (l *successorLookup) close() {
	if l.successor != nil {
		l.successor.Client.Close()
	}
}
