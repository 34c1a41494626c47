package standby

import (
	"context"
	"errors"
	"fmt"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// ListLostCommits emits the transactions with changes that deposed has and its successor lacks, in version order. An event
// is valid until emit returns.
func ListLostCommits(ctx context.Context, deposed *Connection, emit func(*txn.Event) error) error {
	state, err := deposed.FetchState(ctx)
	if err != nil {
		return err
	} else if state.Replication.GetRole() != pb.Replication_ROLE_DEPOSED {
		return txn.ErrInvalidArgument.Withf("the cluster has the role %q, expected \"deposed\"; a former primary gets that "+
			"once the promoted cluster reaches it", NewStatus(state, 0).Role)
	}
	succession := state.Replication.Succession
	if state.Version <= succession.Version {
		return nil
	}
	var event txn.Event
	err = deposed.Client.FollowChanges(ctx, succession.PredecessorSequence, func(changes *pb.ChangeBatch) error {
		for _, encoded := range changes.Events {
			if err := event.Decode(encoded); err != nil {
				return err
			} else if event.Version <= succession.Version {
				continue
			} else if err := emit(&event); err != nil {
				return err
			}
		}
		if changes.Sequence == state.Sequence {
			return errLastBatch
		}
		return nil
	})
	if errors.Is(err, errLastBatch) {
		return nil
	}
	return fmt.Errorf("cannot read all commits from version %d to %d: %w", succession.Version+1, state.Version, err)
}
