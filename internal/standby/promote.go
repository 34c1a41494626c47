package standby

import (
	"context"
	"errors"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// Promote makes cluster, a standby or a fenced primary, the primary of a new history, and waits for its sequencer. It
// refuses while the primary answers. A repetition returns the same result.
func Promote(ctx context.Context, cluster *Connection) (*pb.Promotion, error) {
	state, err := cluster.FetchState(ctx)
	if err == nil && !store.IsPrimary(state) {
		err = checkPrimaryIsGone(ctx, cluster, state)
	}
	now := cluster.Client.Now()
	lossTime := max(now, store.GetPeerTime(state.GetReplication(), now))
	for err == nil && !store.IsPrimary(state) {
		if err = commitPromotion(ctx, cluster, state, lossTime); err == nil || errors.Is(err, txn.ErrFenced) {
			state, err = cluster.FetchState(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	promotion := state.Replication.GetPromotion()
	if promotion == nil {
		return nil, txn.ErrInvalidArgument.Withf("the cluster is a primary already, and has not been promoted")
	}
	wakeup.Sleep(ctx, measureTimeUntilUsable(cluster, state.RestoreTime))
	return promotion, waitForSequencer(ctx, cluster.Cluster)
}

// checkPrimaryIsGone returns nil if neither this process nor the follower gets an answer from a peer that could take
// commits, or could complete a switch. before is the state of cluster.
func checkPrimaryIsGone(ctx context.Context, cluster *Connection, before *pb.State) error {
	if err := checkCanPromote(before); err != nil {
		return err
	}
	if peer, err := cluster.ConnectToPeer(ctx, before); err == nil {
		defer peer.Client.Close()
		if role := peer.Client.GetView().State.Replication.GetRole(); role == pb.Replication_ROLE_PRIMARY ||
			role == pb.Replication_ROLE_FENCED {
			return txn.ErrInvalidArgument.Withf("the primary %q answers; run 'seqkv standby switch', which loses nothing, or "+
				"stop its stores", before.Replication.Peer.ClusterId)
		}
		return nil
	} else if !errors.Is(err, txn.ErrUnavailable) || ctx.Err() != nil {
		// A peer that refuses the handshake may well be running. One of another cluster has replaced the primary.
		if !wire.IsClusterMismatch(err) {
			return err
		}
	}
	first, err := cluster.FetchState(ctx)
	if err != nil {
		return err
	}
	wakeup.Sleep(ctx, 2*reportInterval+timing.ResponseTimeout)
	second, err := cluster.FetchState(ctx)
	if err == nil && !store.IsPrimary(second) && second.Replication.Renewal != first.Replication.Renewal {
		return txn.ErrInvalidArgument.Withf("the primary %q answers the standby, although not this command; run "+
			"'seqkv standby switch' where it reaches both, or stop the stores of the primary", before.Replication.Peer.ClusterId)
	}
	return err
}

func checkCanPromote(state *pb.State) error {
	if state.Replication.Role == pb.Replication_ROLE_DEPOSED {
		return txn.ErrInvalidArgument.Withf("cannot promote: %v", store.NewStandbyError(state))
	} else if !store.CanPromote(state) {
		return txn.ErrInvalidArgument.Withf("cannot promote a standby that has not copied all rows, or lacks the outcomes of IDs that are dated ahead")
	}
	return nil
}

// measureTimeUntilUsable returns the time until every node dates its IDs after restoreTime. Earlier ones are expired.
func measureTimeUntilUsable(cluster *Connection, restoreTime int64) time.Duration {
	return time.Duration(restoreTime-cluster.Client.Now())*time.Microsecond + clustertime.MaxError
}

// commitPromotion returns txn.ErrFenced if it must be repeated with a new state.
func commitPromotion(ctx context.Context, cluster *Connection, state *pb.State, lossTime int64) error {
	if err := checkCanPromote(state); err != nil {
		return err
	}
	state, err := cluster.sendUpdate(ctx, state.Epoch, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_ACQUIRE, Term: state.Replication.Term, Peer: state.Replication.Peer,
	})
	if err != nil {
		return err
	}
	// A restart of all stores can set cluster time back, but not below that of the record of the acquisition.
	if err := cluster.Client.RefreshClock(ctx); err != nil {
		return err
	}
	lossTime = max(lossTime, state.Replication.Position.GetTime())
	if delay := measureTimeUntilUsable(cluster, lossTime); delay > 0 && delay <= store.MaxClockLead {
		wakeup.Sleep(ctx, delay+timing.TickInterval)
		return txn.ErrFenced
	}
	batch := store.NewPromotionBatch(state, cluster.describe().ClusterId, cluster.log.ReadClock(), lossTime)
	result := make(chan error, 1)
	cluster.log.Commit(batch, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return txn.AsError(ctx.Err())
	}
}
