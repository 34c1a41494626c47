package standby

import (
	"context"
	"log/slog"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// A forced recovery can return a cluster to a role that it has given up. Its successor has ended the succession by then, and
// does not dial it again. So the recovered cluster asks its peer.

// getUnconfirmedRecovery returns Recovery.BaseVersion if the cluster with state has a peer and may take commits, or else zero.
func getUnconfirmedRecovery(state *pb.State) uint64 {
	if replication := state.Replication; replication.GetPeer() == nil || isPassive(replication) {
		return 0
	}
	return state.Recovery.GetBaseVersion()
}

// isPassive reports whether a cluster with replication takes no commit in its term.
func isPassive(replication *pb.Replication) bool {
	return replication.GetRole() == pb.Replication_ROLE_STANDBY || replication.GetRole() == pb.Replication_ROLE_DEPOSED
}

// confirmRecoveredRole repeats yieldIfSuperseded until that succeeds. The peer reports any later change of roles by itself.
func (a *Agent) confirmRecoveredRole(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a.repeatTask(ctx, "ask the other cluster for its role after a forced recovery", func(ctx context.Context) error {
		err := a.yieldIfSuperseded(ctx)
		if err == nil {
			cancel()
		}
		return err
	})
}

// yieldIfSuperseded deposes this cluster if its peer has succeeded it.
func (a *Agent) yieldIfSuperseded(ctx context.Context) error {
	state, err := a.local.FetchState(ctx)
	if err != nil || getUnconfirmedRecovery(state) == 0 {
		return err
	}
	peer, err := connectToPeer(ctx, a.config.Endpoint, state.Replication.Peer)
	if err != nil {
		return err
	}
	defer peer.Client.Close()
	peerState, err := peer.FetchState(ctx)
	if err != nil {
		return err
	}
	succession := findLostSuccession(a.local.describe(), state, peerState.Replication)
	if succession == nil {
		return nil
	}
	yielded, err := a.local.sendUpdate(ctx, 0, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_YIELD, Term: peerState.Replication.Term, Peer: peer.describe(), Succession: succession,
	})
	if err == nil && !store.IsPrimary(yielded) {
		slog.Warn("the forced recovery has lost a change of roles, so this cluster yields to the other one",
			"cluster_id", state.Replication.Peer.ClusterId, "recovered_term", state.Replication.Term, "term", yielded.Replication.Term)
	}
	return err
}

// findLostSuccession returns the succession by which peer has replaced the recovered cluster with identity and state. It
// returns nil if there is none, or if peer still has it to report.
func findLostSuccession(identity *pb.PeerCluster, state *pb.State, peer *pb.Replication) *pb.Succession {
	isPending := func(succession *pb.Succession) bool {
		return succession.Predecessor.GetClusterId() == identity.ClusterId
	}
	if peer.GetTerm() <= state.Replication.Term || isPassive(peer) && peer.Peer.GetClusterId() == identity.ClusterId ||
		peer.Role == pb.Replication_ROLE_PRIMARY && slices.ContainsFunc(listSuccessions(peer), isPending) {
		return nil
	}
	// After a switch, the successor has every commit that the recovery has kept.
	succession := &pb.Succession{
		Predecessor: identity, IsPromotion: true, Version: state.Recovery.BaseVersion, PredecessorSequence: state.Recovery.Sequence + 1,
	}
	if promotion := peer.Promotion; promotion != nil && promotion.LastVersion < state.Recovery.Version {
		succession.Version, succession.PredecessorSequence = promotion.LastVersion, state.Replication.Position.GetSequence()
	}
	return succession
}
