package standby

import (
	"context"
	"errors"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// lastBatchTimeout limits the outage of a switch whose standby fails after the fence.
const lastBatchTimeout = 5 * time.Second

// waitForLastBatch returns nil once standby has the last batch of the primary whose state is fenced, or has left its term.
func waitForLastBatch(ctx context.Context, standby Cluster, fenced *pb.State) error {
	ctx, cancel := context.WithTimeout(ctx, lastBatchTimeout)
	defer cancel()
	for {
		state, err := standby.FetchState(ctx)
		if err == nil && (state.Replication.Term != fenced.Replication.Term ||
			state.Replication.Position.GetSequence() == fenced.Sequence) {
			return nil
		} else if !wakeup.Sleep(ctx, timing.MinResponseTimeout) {
			return txn.ErrUnavailable.Withf("the standby has not confirmed the primary's last version, %d, within %s",
				fenced.Version, lastBatchTimeout)
		}
	}
}

// CancelSwitch makes cluster, a fenced primary, take commits again, and waits for its sequencer. It needs no answer from the
// standby, and refuses if that may have taken over. On a primary it changes nothing.
func CancelSwitch(ctx context.Context, cluster Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, 3*timing.CallTimeout)
	defer cancel()
	state, err := cluster.FetchState(ctx)
	if err != nil {
		return err
	}
	switch replication := state.Replication; replication.GetRole() {
	case pb.Replication_ROLE_PRIMARY:
	case pb.Replication_ROLE_FENCED:
		_, err = cluster.sendUpdate(ctx, 0,
			&pb.ReplicationUpdate{Action: pb.ReplicationUpdate_ACTION_CANCEL_SWITCH, Term: replication.Term, Peer: replication.Peer})
		if errors.Is(err, txn.ErrFenced) {
			return txn.ErrInvalidArgument.Withf("cannot cancel the switch: the standby %q has the last batch, and may have taken "+
				"over; run 'seqkv standby switch' on it or, if it is lost, 'seqkv standby promote' on this cluster",
				replication.Peer.ClusterId)
		} else if err != nil {
			return err
		}
	default:
		return txn.ErrInvalidArgument.Withf("expected a fenced primary: %v", store.NewStandbyError(state))
	}
	return waitForSequencer(ctx, cluster)
}
