package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxSwitchLag is the time within which a standby must apply a batch of the primary before that is fenced.
const maxSwitchLag = timing.AttemptTimeout

var errNotDeposed = errors.New("it has removed this standby or has been promoted itself, so it is not deposed and may take " +
	"commits; stop the stores of one of the two clusters")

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
	// DiscardsFallback makes a standby that is copying again give up its last complete state, and the disk space of that.
	// It is off by default because the standby then cannot be promoted until it has all rows. Set it when the disks
	// cannot hold both states. See journal/standby-copy.md.
	DiscardsFallback bool
}

// Start makes standby, a new cluster, copy and follow primary. The stores of standby do that by themselves afterwards.
// A repetition only updates the addresses of primary.
func Start(ctx context.Context, standby, primary *Connection, options StartOptions) error {
	standbyPeer, primaryPeer := standby.describe(), primary.describe()
	if standbyPeer.ClusterId == primaryPeer.ClusterId {
		return txn.ErrInvalidArgument.Withf("the standby and the primary are the same cluster, %q", standbyPeer.ClusterId)
	}
	for _, connection := range []*Connection{standby, primary} {
		if status, err := connection.Client.GetStatus(ctx); err != nil {
			return err
		} else if bulkload.CheckSupport(status) != nil || status.GetState().GetClusterVersion() < wire.ClusterVersion7 {
			return txn.ErrIncompatible.Withf("a standby requires the bundled store at cluster version 7, but cluster %q has "+
				"the backend %q and version %d; to raise that, upgrade its processes and run 'seqkv upgrade finalize'",
				status.ClusterId, status.Backend, status.GetState().GetClusterVersion())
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
	} else if err := checkEqualRetention(standby.Client.GetView(), primary.Client.GetView()); isNew && err != nil {
		return err
	}
	primaryState, err := primary.FetchState(ctx)
	if err != nil {
		return err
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
	if options.DiscardsFallback && !isNew {
		begin.Action = pb.ReplicationUpdate_ACTION_DISCARD_FALLBACK
	}
	_, err = standby.sendUpdate(ctx, 0, begin)
	if errors.Is(err, txn.ErrFenced) && primaryState.Replication.GetPeer() == nil {
		request.Action = pb.ReplicationUpdate_ACTION_DETACH
		_, detachErr := primary.sendUpdate(ctx, 0, request)
		return errors.Join(err, detachErr)
	}
	return err
}

// checkEqualRetention refuses a standby that would keep outcomes for another time than its primary, once it has taken over.
func checkEqualRetention(standby, primary *pb.View) error {
	if standby.OutcomeRetention != primary.OutcomeRetention {
		return txn.ErrInvalidArgument.Withf("--outcome-retention is %s on the standby and %s on the primary, expected equal "+
			"values; restart the stores of the standby with that of the primary",
			time.Duration(standby.OutcomeRetention)*time.Microsecond, time.Duration(primary.OutcomeRetention)*time.Microsecond)
	}
	return nil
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

// Removal is the result of Remove.
type Removal struct {
	ClusterID string
	// IsStandby is false for a former primary.
	IsStandby bool
}

// Remove makes primary forget the cluster with clusterID: its standby, which then stops, or a predecessor that it has not
// deposed. clusterID may be empty if there is only one such cluster.
func Remove(ctx context.Context, primary *Connection, clusterID string) (Removal, error) {
	state, err := primary.FetchState(ctx)
	if err != nil {
		return Removal{}, err
	} else if !store.IsPrimary(state) {
		return Removal{}, txn.ErrInvalidArgument.Withf("only a primary can remove its standby: %v", store.NewStandbyError(state))
	}
	request, err := planRemoval(state.Replication, clusterID)
	if err != nil {
		return Removal{}, err
	}
	_, err = primary.sendUpdate(ctx, 0, request)
	return Removal{ClusterID: request.Peer.ClusterId, IsStandby: request.Action == pb.ReplicationUpdate_ACTION_DETACH}, err
}

// planRemoval returns the update of Remove for a primary with replication.
func planRemoval(replication *pb.Replication, clusterID string) (*pb.ReplicationUpdate, error) {
	var matches []*pb.ReplicationUpdate
	var descriptions []string
	addCandidate := func(action pb.ReplicationUpdate_Action, peer *pb.PeerCluster, kind string) {
		descriptions = append(descriptions, fmt.Sprintf("the %s %q", kind, peer.ClusterId))
		if clusterID == "" || clusterID == peer.ClusterId {
			matches = append(matches, &pb.ReplicationUpdate{Action: action, Term: replication.Term, Peer: peer})
		}
	}
	if peer := replication.GetPeer(); peer != nil {
		addCandidate(pb.ReplicationUpdate_ACTION_DETACH, peer, "standby")
	}
	for _, succession := range listSuccessions(replication) {
		// The predecessor of a switch is also the standby.
		if succession.Predecessor.ClusterId != replication.Peer.GetClusterId() {
			addCandidate(pb.ReplicationUpdate_ACTION_END_SUCCESSION, succession.Predecessor, "former primary")
		}
	}
	switch {
	case len(descriptions) == 0:
		return nil, txn.ErrInvalidArgument.Withf("the cluster has no standby")
	case len(matches) == 0:
		return nil, txn.ErrInvalidArgument.Withf("--cluster-id is %q, expected %s", clusterID, strings.Join(descriptions, " or "))
	case len(matches) > 1 && clusterID == "":
		return nil, txn.ErrInvalidArgument.Withf("nothing was removed: set --cluster-id to %s", strings.Join(descriptions, " or "))
	}
	return matches[0], nil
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
		if err := endSuccession(ctx, standby.Cluster, peer.Cluster, state.Replication.Term, state.Replication.Succession); err != nil {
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
	if err == nil {
		if err = waitForLastBatch(ctx, standby, fenced); err != nil && CancelSwitch(context.WithoutCancel(ctx), primary) == nil {
			return nil, fmt.Errorf("the switch was canceled, and the primary takes commits again: %w", err)
		}
	}
	if err == nil {
		var state *pb.State
		if state, err = takeOver(ctx, standby, primary, fenced); err == nil {
			return state, nil
		}
	}
	// The follower may have completed a switch that an earlier call began.
	if state, _ := standby.FetchState(ctx); state != nil && store.IsPrimary(state) && state.Replication.Term == term+1 {
		return state, nil
	}
	return nil, fmt.Errorf("the primary may be fenced, and the standby takes over once it has the last batch; "+
		"run the command again, or 'seqkv standby cancel-switch': %w", err)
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

// takeOver makes standby the primary. It must have applied the last batch of primary, whose state is fenced. The release
// comes first, so a primary that is not released knows that it has no successor.
func takeOver(ctx context.Context, standby, primary Cluster, fenced *pb.State) (*pb.State, error) {
	request := &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_RELEASE, Term: fenced.Replication.Term, Peer: standby.describe(),
		Position: &pb.ReplicationPosition{Sequence: fenced.Sequence, Version: fenced.Version},
	}
	if err := copyRecordings(ctx, standby, fenced); err != nil {
		return nil, err
	} else if _, err := primary.sendUpdate(ctx, 0, request); err != nil {
		return nil, err
	}
	return standby.sendUpdate(ctx, 0, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_TAKE_OVER, Term: request.Term, Peer: primary.describe(), Position: request.Position,
		Inherited: store.ListUnfenced(fenced.Replication),
	})
}

// listSuccessions returns the changes of roles of which a primary with replication must still inform the predecessors.
func listSuccessions(replication *pb.Replication) []*pb.Succession {
	if replication.GetSuccession() == nil {
		return replication.GetInherited()
	}
	return append([]*pb.Succession{replication.Succession}, replication.Inherited...)
}

// endSuccession tells predecessor of succession, and that primary is the primary of term. It returns errNotDeposed, and
// keeps succession, if predecessor ignores a promotion.
func endSuccession(ctx context.Context, primary, predecessor Cluster, term uint64, succession *pb.Succession) error {
	state, err := predecessor.sendUpdate(ctx, 0, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_YIELD, Term: term, Peer: primary.describe(), Succession: succession,
	})
	if err != nil {
		return err
	} else if succession.IsPromotion && state.Replication.GetRole() != pb.Replication_ROLE_DEPOSED {
		return fmt.Errorf("cluster %q, with the role %s in term %d: %w", succession.Predecessor.GetClusterId(),
			NewStatus(state, 0).Role, state.Replication.GetTerm(), errNotDeposed)
	}
	_, err = primary.sendUpdate(ctx, 0, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_END_SUCCESSION, Term: term, Peer: succession.Predecessor,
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
