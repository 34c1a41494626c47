package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxSwitchLag is the time within which a standby must apply a batch of the primary before that is fenced.
const maxSwitchLag = timing.AttemptTimeout

// ConnectToPeer connects to the other cluster in state, which is that of c.
func (c *Connection) ConnectToPeer(ctx context.Context, state *pb.State) (*Connection, error) {
	peer := state.GetReplication().GetPeer()
	if peer == nil {
		return nil, txn.ErrInvalidArgument.Withf("cluster %q is no standby and has none", c.describe().ClusterId)
	}
	connection, err := Connect(ctx, c.Client.GetEndpoint(), peer.ClusterId, peer.Addresses)
	if err != nil {
		return nil, fmt.Errorf("cluster %q does not answer: %w", peer.ClusterId, err)
	}
	return connection, nil
}

// StartOptions configures Start.
type StartOptions struct {
	// MinBulkBytes is the size from which rows bypass the log.
	MinBulkBytes int64
	// CopiesAgain makes a standby that has stopped give up its state. It cannot be promoted until it has the new copy.
	CopiesAgain bool
}

// Start makes standby, a new cluster, copy and follow primary. The stores of standby do that by themselves afterwards.
// A repetition changes nothing.
func Start(ctx context.Context, standby, primary *Connection, options StartOptions) error {
	standbyPeer, primaryPeer := standby.describe(), primary.describe()
	if standbyPeer.ClusterId == primaryPeer.ClusterId {
		return txn.ErrInvalidArgument.Withf("the standby and the primary are the same cluster, %q", standbyPeer.ClusterId)
	}
	for _, connection := range []*Connection{standby, primary} {
		if status, err := connection.Client.GetStatus(ctx); err != nil {
			return err
		} else if bulkload.CheckSupport(status) != nil {
			return txn.ErrIncompatible.Withf("a standby requires the bundled store at cluster version 6, but cluster %q has "+
				"the backend %q and version %d", status.ClusterId, status.Backend, status.GetState().GetClusterVersion())
		}
	}
	state, err := standby.FetchState(ctx)
	if err != nil {
		return err
	}
	isNew := store.IsUnused(state)
	if replication := state.Replication; !isNew && (replication.GetRole() != pb.Replication_ROLE_STANDBY ||
		replication.Peer.ClusterId != primaryPeer.ClusterId) {
		return txn.ErrInvalidArgument.Withf("a standby must be a new cluster, but %q has been used and is at version %d",
			standbyPeer.ClusterId, state.Version)
	}
	primaryState, err := primary.FetchState(ctx)
	if err != nil {
		return err
	} else if options.CopiesAgain && !isNew && !state.Restoring && state.Replication.Failure == "" {
		return txn.ErrInvalidArgument.Withf("--copy-again is for a standby that has stopped, and this one has not")
	} else if options.CopiesAgain && !isNew && !state.Restoring && max(primaryState.RestoreTime, 1) != max(state.RestoreTime, 1) {
		return txn.ErrInvalidArgument.Withf("%w", errOtherHistory)
	} else if err := checkCanAttach(primaryState, standbyPeer.ClusterId); err != nil {
		return err
	}
	term, lineageID := primaryState.Replication.GetTerm(), cmp.Or(primaryState.Replication.GetLineageId(), primaryPeer.ClusterId)
	request := &pb.ReplicationUpdate{Action: pb.ReplicationUpdate_ACTION_ATTACH, Term: term, Peer: standbyPeer, LineageId: lineageID}
	if _, err := primary.sendUpdate(ctx, 0, request); err != nil {
		return err
	}
	begin := &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_BEGIN_COPY, Term: term, Peer: primaryPeer, LineageId: lineageID,
		MinBulkBytes: options.MinBulkBytes,
	}
	if options.CopiesAgain && !isNew {
		begin.Action = pb.ReplicationUpdate_ACTION_REPEAT_COPY
	}
	_, err = standby.sendUpdate(ctx, 0, begin)
	if errors.Is(err, txn.ErrFenced) && primaryState.Replication.GetPeer() == nil {
		request.Action = pb.ReplicationUpdate_ACTION_DETACH
		_, detachErr := primary.sendUpdate(ctx, 0, request)
		return errors.Join(err, detachErr)
	}
	return err
}

func checkCanAttach(primary *pb.State, standbyID string) error {
	switch peerID := primary.Replication.GetPeer().GetClusterId(); {
	case !store.IsPrimary(primary):
		return txn.ErrInvalidArgument.Withf("the source is no primary: %v", store.NewStandbyError(primary))
	case peerID != "" && peerID != standbyID:
		return txn.ErrInvalidArgument.Withf("the primary has the standby %q; run 'seqkv standby remove' on it first", peerID)
	case primary.Restoring || store.IsBulkLoadOpen(primary.BulkLoad):
		return txn.ErrUnavailable.Withf("a restore or a bulk load is running on the primary")
	}
	return nil
}

// Remove makes primary forget its standby, which then stops. Without one, it forgets a predecessor that it has not reached.
// It returns the ID of that cluster.
func Remove(ctx context.Context, primary *Connection) (clusterID string, err error) {
	state, err := primary.FetchState(ctx)
	if err != nil {
		return "", err
	} else if !store.IsPrimary(state) {
		return "", txn.ErrInvalidArgument.Withf("only a primary can remove its standby: %v", store.NewStandbyError(state))
	}
	replication := state.Replication
	request := &pb.ReplicationUpdate{Action: pb.ReplicationUpdate_ACTION_DETACH, Term: replication.GetTerm(), Peer: replication.GetPeer()}
	if request.Peer == nil {
		request.Action, request.Peer = pb.ReplicationUpdate_ACTION_END_SUCCESSION, replication.GetSuccession().GetPredecessor()
	}
	if request.Peer == nil {
		return "", txn.ErrInvalidArgument.Withf("the cluster has no standby")
	}
	_, err = primary.sendUpdate(ctx, 0, request)
	return request.Peer.ClusterId, err
}

// Switch makes standby the primary, and its primary the standby, and returns once it has a sequencer. It
// continues from any step at which an earlier call has ended.
func Switch(ctx context.Context, standby *Connection) error {
	state, err := standby.FetchState(ctx)
	if err != nil {
		return err
	} else if store.IsPrimary(state) && state.Replication.GetTerm() == 0 {
		return txn.ErrInvalidArgument.Withf("the cluster has always been a primary; set --stores to its standby")
	}
	peer, err := standby.ConnectToPeer(ctx, state)
	if err != nil {
		return err
	}
	defer peer.Client.Close()
	if !store.IsPrimary(state) {
		// After the fence, only the switch restores service.
		offset := time.Duration(standby.Client.Now()-peer.Client.Now()) * time.Microsecond
		if offset.Abs() > store.MaxClockLead && store.IsPrimary(peer.Client.GetView().State) {
			return txn.ErrIncompatible.Withf("nothing was switched: the standby's cluster time minus the primary's is %s, "+
				"limit is %s either way; see 'seqkv status' of both", offset.Round(time.Second), store.MaxClockLead)
		}
		if state, err = handOver(ctx, standby.Cluster, peer.Cluster, state.Replication.Term); err != nil {
			return err
		}
	}
	if state.Replication.Succession != nil && !state.Replication.Succession.IsPromotion {
		if err := endSuccession(ctx, standby.Cluster, peer.Cluster, state.Replication); err != nil {
			return fmt.Errorf("the cluster is the primary now, but its predecessor does not follow it yet: %w", err)
		}
	}
	return waitForSequencer(ctx, standby.Cluster)
}

// handOver fences primary, which has term, and returns the state of standby once that has taken over.
func handOver(ctx context.Context, standby, primary Cluster, term uint64) (*pb.State, error) {
	if err := waitUntilCaughtUp(ctx, standby, primary, term); err != nil {
		return nil, fmt.Errorf("nothing was switched: %w", err)
	}
	fenced, err := primary.sendUpdate(ctx, 0,
		&pb.ReplicationUpdate{Action: pb.ReplicationUpdate_ACTION_FENCE, Term: term, Peer: standby.describe()})
	for err == nil {
		var state *pb.State
		if state, err = takeOver(ctx, standby, primary.describe(), fenced); err == nil {
			return state, nil
		} else if (state == nil || state.Replication.Term == term) && wakeup.Sleep(ctx, timing.MinResponseTimeout) {
			err = nil
		}
	}
	// The follower may have completed a switch that an earlier call began.
	if state, _ := standby.FetchState(ctx); state != nil && store.IsPrimary(state) && state.Replication.Term == term+1 {
		return state, nil
	}
	return nil, fmt.Errorf("the primary may be fenced, and the standby takes over once it has the last batch; "+
		"run the command again: %w", err)
}

// waitUntilCaughtUp returns nil once standby has applied a batch of primary within maxSwitchLag, or if the switch from
// term has begun.
func waitUntilCaughtUp(ctx context.Context, standby, primary Cluster, term uint64) error {
	var head *pb.State
	for headTime := (time.Time{}); ; {
		state, err := standby.FetchState(ctx)
		if err != nil {
			return err
		}
		switch replication := state.Replication; {
		case replication.Term != term:
			return nil
		case replication.Role != pb.Replication_ROLE_STANDBY:
			return txn.ErrInvalidArgument.Withf("expected a standby: %v", store.NewStandbyError(state))
		case replication.Failure != "":
			return txn.ErrIncompatible.Withf("the standby has stopped: %s", replication.Failure)
		case replication.Copy != nil:
			return txn.ErrUnavailable.Withf("the standby is still copying")
		case time.Since(headTime) > maxSwitchLag:
			headTime = time.Now()
			if head, err = primary.FetchState(ctx); err != nil || !store.IsPrimary(head) {
				return err
			}
		case replication.Position.Sequence >= head.Sequence:
			return nil
		case !wakeup.Sleep(ctx, timing.MinResponseTimeout):
			return txn.ErrUnavailable.Withf("the standby is at version %d, and does not reach the primary's version %d within %s",
				state.Version, head.Version, maxSwitchLag)
		}
	}
}

// takeOver makes standby the primary, if it has applied the last batch of primary, whose state is fenced.
func takeOver(ctx context.Context, standby Cluster, primary *pb.PeerCluster, fenced *pb.State) (*pb.State, error) {
	return standby.sendUpdate(ctx, 0, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_TAKE_OVER, Term: fenced.Replication.Term, Peer: primary,
		Position: &pb.ReplicationPosition{Sequence: fenced.Sequence, Version: fenced.Version},
	})
}

// endSuccession tells predecessor that successor has become the primary with replication.
func endSuccession(ctx context.Context, successor, predecessor Cluster, replication *pb.Replication) error {
	if _, err := predecessor.sendUpdate(ctx, 0, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_YIELD, Term: replication.Term, Peer: successor.describe(),
		Succession: replication.Succession,
	}); err != nil {
		return err
	}
	_, err := successor.sendUpdate(ctx, 0, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_END_SUCCESSION, Term: replication.Term, Peer: replication.Succession.Predecessor,
	})
	return err
}

// waitForSequencer returns nil once a node holds the lease of cluster, a new primary.
func waitForSequencer(ctx context.Context, cluster Cluster) error {
	for {
		state, err := cluster.FetchState(ctx)
		if err == nil && state.Holder != nil {
			return nil
		} else if err == nil && !store.IsPrimary(state) {
			return store.NewStandbyError(state)
		} else if !wakeup.Sleep(ctx, timing.MinResponseTimeout) {
			return txn.ErrUnavailable.Withf("the cluster is the primary now, but has no sequencer yet")
		}
	}
}

// Promote makes cluster, a standby or a fenced primary, the primary of a new history, and waits for its sequencer. It
// refuses while the primary answers. A repetition returns the same result.
func Promote(ctx context.Context, cluster *Connection) (*pb.Promotion, error) {
	state, err := cluster.FetchState(ctx)
	if err == nil && !store.IsPrimary(state) {
		err = checkPrimaryIsGone(ctx, cluster, state)
	}
	for err == nil && !store.IsPrimary(state) {
		if err = commitPromotion(ctx, cluster.Cluster, state); err == nil || errors.Is(err, txn.ErrFenced) {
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
	// A node whose estimate of cluster time is behind would create IDs that precede the promotion.
	wakeup.Sleep(ctx, time.Duration(state.RestoreTime-cluster.Client.Now())*time.Microsecond+clustertime.MaxError)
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
	} else if state.Restoring {
		return txn.ErrInvalidArgument.Withf("cannot promote a standby that has not completed its copy")
	}
	return nil
}

// commitPromotion returns txn.ErrFenced if state is outdated.
func commitPromotion(ctx context.Context, cluster Cluster, state *pb.State) error {
	if err := checkCanPromote(state); err != nil {
		return err
	}
	state, err := cluster.sendUpdate(ctx, state.Epoch, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_ACQUIRE, Term: state.Replication.Term, Peer: state.Replication.Peer,
	})
	if err != nil {
		return err
	}
	// The lost IDs are dated by the other cluster, whose clock may be ahead.
	now, position := cluster.log.Now(), state.Replication.Position
	peerTime := now - position.GetClockLead()
	if state.Replication.Role == pb.Replication_ROLE_FENCED {
		peerTime = now + position.GetClockLead()
	}
	batch := store.NewRestartBatch(state, state.Version, 0, max(now, peerTime, position.GetTime()))
	batch.Replicated = &pb.ReplicatedChanges{IsPromotion: true}
	result := make(chan error, 1)
	cluster.log.Commit(batch, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return txn.AsError(ctx.Err())
	}
}
