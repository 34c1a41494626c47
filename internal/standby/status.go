package standby

import (
	"strings"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// Values of Status.State. Both clusters describe the standby, and the primary does so as of its last report.
const (
	// StateNone is that of a primary without a standby, and of a deposed cluster.
	StateNone      = "none"
	StateCopying   = "copying"
	StateFollowing = "following"
	StateBehind    = "behind"
	// StateStopped needs an operator. Status.Failure has the cause.
	StateStopped = "stopped"
)

// Status describes one cluster of a pair.
type Status struct {
	// Role is "primary", "standby", "fenced" or "deposed".
	Role  string `json:"role"`
	Term  uint64 `json:"term"`
	State string `json:"state"`
	// Version is the last one of this cluster, and AppliedVersion that of the standby.
	Version        uint64   `json:"version"`
	AppliedVersion uint64   `json:"applied_version"`
	LagSeconds     *float64 `json:"lag_seconds"`
	Failure        string   `json:"failure,omitempty"`
	PeerClusterID  string   `json:"peer_cluster_id,omitempty"`
	PeerStores     []string `json:"peer_stores,omitempty"`
	// CanPromote is set on a standby that has all rows or a fallback, and on a fenced primary.
	CanPromote bool `json:"can_promote"`
	// FallbackVersion is the version to which a promotion returns while the standby copies again.
	FallbackVersion *uint64 `json:"fallback_version,omitempty"`
	// UnfencedClusterID is the former primary that has not heard of its promoted successor, and may still take commits.
	UnfencedClusterID string `json:"unfenced_cluster_id,omitempty"`
}

// NewStatus describes the cluster with state at its cluster time now.
func NewStatus(state *pb.State, now int64) Status {
	replication := state.GetReplication()
	status := Status{
		Role: strings.ToLower(strings.TrimPrefix(replication.GetRole().String(), "ROLE_")), Term: replication.GetTerm(),
		Version: state.GetVersion(), AppliedVersion: replication.GetPosition().GetVersion(), Failure: replication.GetFailure(),
		PeerClusterID: replication.GetPeer().GetClusterId(), PeerStores: replication.GetPeer().GetAddresses(),
		CanPromote: state != nil && store.CanPromote(state),
	}
	if unfenced := store.ListUnfenced(replication); len(unfenced) > 0 {
		status.UnfencedClusterID = unfenced[0].Predecessor.GetClusterId()
	}
	if fallback := replication.GetFallback(); fallback != nil {
		status.FallbackVersion = new(fallback.Position.GetVersion())
	}
	isCopying := replication.GetCopy() != nil || replication.GetIsStandbyCopying()
	lag, isKnown := store.GetStandbyLag(replication, now)
	if isKnown && !isCopying {
		status.LagSeconds = new(lag.Seconds())
	}
	switch {
	case replication.GetPeer() == nil || replication.Role == pb.Replication_ROLE_DEPOSED:
		status.State = StateNone
	case status.Failure != "":
		status.State = StateStopped
	case isCopying:
		status.State = StateCopying
	case lag > store.MaxStandbyLag:
		status.State = StateBehind
	default:
		status.State = StateFollowing
	}
	return status
}
