// Package upgrade completes a rolling upgrade.
package upgrade

import (
	"context"
	"fmt"
	"strings"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wire"
)

// Finalize raises the cluster version to wire.MaxVersion and returns it. It refuses while a store
// process or a node runs an older binary, or while a store process does not answer.
func Finalize(ctx context.Context, source *client.Client) (uint32, error) {
	status, err := source.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	if version := status.State.GetClusterVersion(); version >= wire.MaxVersion {
		return version, nil
	}
	var nodes *pb.SequencerStatus
	// Every node is linked to the holder. Without a holder, no candidate is running.
	if holder := status.State.GetHolder(); holder != nil {
		if nodes, err = verdict.FetchStatus(ctx, source.GetEndpoint(), holder.Candidate.GetAddress()); err != nil {
			return 0, fmt.Errorf("ask sequencer %q for the versions of the nodes: %w", holder.Candidate.GetName(), err)
		}
	}
	if blockers := listBlockers(status, nodes); len(blockers) > 0 {
		return 0, txn.ErrIncompatible.Withf("cannot finalize cluster version %d: %s", wire.MaxVersion,
			strings.Join(blockers, "; "))
	}
	log := source.OpenLog()
	defer log.Close()
	state, err := log.Update(ctx, &pb.Update{Kind: pb.Update_KIND_FINALIZE, ClusterVersion: wire.MaxVersion})
	return state.GetClusterVersion(), err
}

func listBlockers(stores *pb.StoreStatus, nodes *pb.SequencerStatus) (blockers []string) {
	for _, member := range stores.Members {
		if member.MaxVersion == 0 {
			blockers = append(blockers, fmt.Sprintf("store %q does not answer", member.Name))
		} else if member.MaxVersion < wire.MaxVersion {
			blockers = append(blockers, fmt.Sprintf("store %q speaks up to version %d", member.Name, member.MaxVersion))
		}
	}
	for _, version := range nodes.GetVersions() {
		if version.MaxVersion < wire.MaxVersion {
			blockers = append(blockers, fmt.Sprintf("%d nodes of build %q speak up to version %d", version.NodeCount,
				version.Build, version.MaxVersion))
		}
	}
	return blockers
}
