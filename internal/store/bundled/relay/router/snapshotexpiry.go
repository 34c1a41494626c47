package router

import (
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// A process answers txn.ErrSnapshotExpired for any snapshot that it lacks, although others may have it.

func isExpired(result *pb.ReadResult) bool {
	return result.Error.GetReason() == txn.ErrSnapshotExpired.Reason
}

// checkExpiryConfirmed replaces txn.ErrSnapshotExpired, which nodes do not retry, while a process that has not
// answered may have the snapshot.
func (part *readPart) checkExpiryConfirmed(table *routingTable) {
	isLong := part.request.SnapshotId != 0
	confirmedCopies := part.answeredCopies
	if isLong {
		confirmedCopies = part.expiredCopies
	}
	hasConfirmed := func(name string) bool {
		index := slices.Index(table.copies[part.shard], table.Peers[name])
		// A live process is missing from the copies only beyond maxTriedCopies.
		return table.IsLive(name) && (index < 0 || confirmedCopies&(1<<index) != 0)
	}
	isSettled := func(name string) bool { return hasConfirmed(name) || slices.Contains(table.Lost, name) }
	holders := topology.GetHolders(table.Topology.Shards[part.shard].Placement)
	awaited := slices.DeleteFunc(slices.Clone(holders), isSettled)
	switch {
	case !slices.ContainsFunc(holders, hasConfirmed) || table.IsQuorumUnreachable:
		// This process may be the one that is cut off, so no holder counts as lost.
		awaited = slices.DeleteFunc(holders, hasConfirmed)
	case isLong:
		// A pin stays where it is when its shard moves.
		for _, process := range table.Topology.Processes {
			if !process.IsLogOnly && !slices.Contains(holders, process.Name) && !isSettled(process.Name) {
				awaited = append(awaited, process.Name)
			}
		}
	case 2*len(awaited) < len(holders):
		// The snapshot of a transaction expires on all copies within seconds, and its retry must not wait for one
		// store that is down.
		return
	}
	if len(awaited) > 0 {
		part.result = store.NewFailedResult(
			txn.ErrUnavailable.Withf("no store that answered has the snapshot, but %q may have it", awaited))
	}
}
