package feed

import (
	"errors"
	"slices"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// Each replica truncates by its own disk space and memory, so one that has truncated a position says nothing about
// the others.

// errUnconfirmedTruncation is the cause of the error for a position that only unreachable replicas may have.
var errUnconfirmedTruncation = errors.New("no reachable replica has it")

// checkTruncation requires that every reachable replica is in r.missingAt. It returns txn.ErrTruncated if no other
// holder can have the next position, and otherwise an error with the cause errUnconfirmedTruncation.
func (r *Reader) checkTruncation() error {
	view, request := r.feed.cluster.GetView(), r.request
	// Storage that has applied no batch loses nothing if it imports its shards instead.
	isLogOptional := r.policy == policySequencer || (r.policy == policyStorage && request.Start == 0 &&
		request.Kind == clusterpb.StreamRequest_KIND_BATCHES && areAllShardsOnPeers(view))
	var awaited []string
	if group := topology.FindPartition(view.Topology, request.Partition); group != nil && !isLogOptional {
		leader := topology.FindReplicaReport(view.Reports[view.GetLeader(request.Partition).Name], request.Partition)
		awaited = slices.DeleteFunc(topology.GetHolders(group.Placement), func(name string) bool {
			report := view.Reports[name]
			hasNoReplica := report.GetTopologyVersion() != 0 && topology.FindReplicaReport(report, request.Partition) == nil
			// The leader tells a lost holder from one that only this process cannot reach.
			isLost := slices.Contains(view.Lost, name) && slices.Contains(leader.GetUnusableMembers(), name)
			return slices.Contains(r.missingAt, name) || hasNoReplica || isLost
		})
	}
	if len(awaited) > 0 {
		return txn.ErrUnavailable.Withf("%w at position %d of partition %d: %w, and %q did not answer",
			store.ErrHistoryStalled, request.Start, request.Partition, errUnconfirmedTruncation, awaited)
	}
	return txn.ErrTruncated.Withf("position %d of partition %d was truncated by %q",
		request.Start, request.Partition, r.missingAt)
}

// areAllShardsOnPeers reports whether each shard has a complete, current copy in another reachable process.
func areAllShardsOnPeers(view *membership.View) bool {
	return !slices.ContainsFunc(view.Topology.GetShards(), func(shard *clusterpb.Shard) bool {
		for name, report := range view.Reports {
			extent := topology.FindExtent(report.Extents, shard.Extent)
			if name != view.Local.GetName() && extent != nil && report.Lag != membership.LagReplaying &&
				report.AppliedSequence >= max(extent.FromSequence, 1) {
				return false
			}
		}
		return true
	})
}
