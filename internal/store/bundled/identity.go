package bundled

import (
	"log/slog"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/wire"
)

// identityKeeper keeps the identity file of a Backend current. It belongs to runPlacement.
type identityKeeper struct {
	*Backend
	// hasSeenOldVersion says that the cluster had a version below wire.MinVersion while this process ran.
	hasSeenOldVersion bool
}

// adoptTopology adopts the newest known topology. It reports whether the adopted one is both stored and confirmed.
//
// The replay of the commit log offers old topologies, by which the logs and shards of this process may belong to
// others. Only the identity file shows that they are old. So without that file, they are adopted but not stored, and
// nothing is deleted for them.
func (k *identityKeeper) adoptTopology() (isConfirmed bool, err error) {
	isConfirmed = k.isTopologyConfirmed()
	offered := k.cluster.GetOfferedTopology()
	if offered == nil {
		return false, nil
	}
	isNew, lacksIdentity := offered.Version > k.cluster.GetTopology().GetVersion(), k.directory.LacksIdentity()
	format := k.getMinFormat(k.cluster.GetState(), offered)
	if (lacksIdentity && isConfirmed) || (!lacksIdentity && (isNew || format > k.directory.GetIdentityFormat())) {
		if err := k.directory.WriteIdentity(offered, format); err != nil {
			return false, err
		}
	}
	if isNew {
		k.cluster.AdoptTopology(offered)
		slog.Info("adopted topology", "cluster_id", offered.ClusterId, "version", offered.Version)
	}
	return isConfirmed, nil
}

// getMinFormat returns the lowest format version of the identity file that every release refuses which could not open
// the data.
func (k *identityKeeper) getMinFormat(state *pb.State, layout *clusterpb.Topology) byte {
	k.hasSeenOldVersion = k.hasSeenOldVersion || (state != nil && state.ClusterVersion < wire.MinVersion)
	switch {
	case state.GetClusterVersion() >= wire.ClusterVersion7:
		return datadir.IdentityFormat4
	case state.GetClusterVersion() >= wire.ClusterVersion6:
		return datadir.IdentityFormat3
	case (k.hasSeenOldVersion && state.GetClusterVersion() >= wire.MinVersion) ||
		slices.ContainsFunc(layout.Partitions, (*clusterpb.Partition).GetIsClosed):
		return datadir.IdentityFormat2
	default:
		return codec.FormatVersion
	}
}

// isTopologyConfirmed reports whether the offered topology is at least the one that was committed when this process
// started: the local commit log has caught up with a leader, or a ready peer has sent its topology.
func (b *Backend) isTopologyConfirmed() bool {
	if local := b.replicas.GetReplica(0); local != nil && local.Log.CheckReady() == nil {
		return true
	}
	offeredVersion := b.cluster.GetOfferedTopology().GetVersion()
	for _, report := range b.cluster.GetView().Reports {
		// A report can precede its topology.
		if membership.IsReady(report) && report.TopologyVersion <= offeredVersion {
			return true
		}
	}
	return false
}

// describeMissingFiles returns why this process is not ready, if it lacks its identity file or a log of layout.
func (b *Backend) describeMissingFiles(layout *clusterpb.Topology) string {
	if b.directory.LacksIdentity() {
		return "the identity file is missing or damaged, and no current store has confirmed the topology yet"
	}
	return b.replicas.DescribeUnreadableLog(layout)
}
