package feed

import (
	"cmp"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// orderSequencerSources puts first the replicas of partition that learn of a commit first, because commits wait for their
// stream: the followers with consensus.Config.HasPairCommit, and otherwise the leader.
func orderSequencerSources(view *membership.View, partition uint32, replicas []*membership.Peer) {
	leader, hasPairCommit := view.GetLeader(partition).Peer, partition != 0 && view.Topology.GetReplicaCount() == 3
	membership.MoveToEnd(replicas, func(replica *membership.Peer) bool {
		return (replica == leader) == hasPairCommit || membership.IsSlow(view.Reports[replica.GetName()])
	})
}

// orderRecordSources orders the replicas of partition for a replica of the commit log, so that each sends its records
// once. The log's leader, which usually has the sequencer, takes the sequencer's source, and the standby's store another
// follower. The others serve storage, and take the partition's leader: either follower can be the slower one, but the
// leader is never more than a hop behind the faster.
func orderRecordSources(view *membership.View, state *pb.State, partition uint32, replicas []*membership.Peer) {
	slices.SortFunc(replicas, func(first, second *membership.Peer) int { return cmp.Compare(first.Address, second.Address) })
	orderSequencerSources(view, partition, replicas)
	if view.GetLeader(0).IsLocal || len(replicas) == 0 {
		return
	}
	leader, sequencerSource := view.GetLeader(partition).Peer, replicas[0]
	membership.MoveToEnd(replicas, func(replica *membership.Peer) bool { return replica != leader })
	if local := topology.FindProcess(view.Topology, view.Local.GetName()); local.GetAddress() ==
		state.GetStandby().GetCandidate().GetAddress() {
		membership.MoveToEnd(replicas, func(replica *membership.Peer) bool {
			return replica == leader || replica == sequencerSource || membership.IsSlow(view.Reports[replica.GetName()])
		})
	}
	membership.MoveToEnd(replicas, func(replica *membership.Peer) bool { return isDistant(view.Reports[replica.GetName()]) })
}
