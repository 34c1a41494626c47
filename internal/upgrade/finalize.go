// Package upgrade completes a rolling upgrade.
package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// Finalize raises the cluster version to wire.MaxVersion and returns it. It refuses while a store
// process or a node runs an older binary, or while a store process does not answer.
func Finalize(ctx context.Context, source *client.Client) (uint32, error) {
	status, err := waitForUpgradedStores(ctx, source.GetStatus)
	if err != nil {
		return 0, err
	}
	if version := status.State.GetClusterVersion(); version >= wire.MaxVersion {
		return version, nil
	}
	blockers := listStoreBlockers(status)
	if len(blockers) == 0 {
		blockers, err = listUntilStable(ctx, func() ([]string, error) { return listNodeBlockers(ctx, source) })
		if err != nil {
			return 0, err
		}
		// A store may have been rolled back meanwhile.
		if status, err = waitForUpgradedStores(ctx, source.GetStatus); err != nil {
			return 0, err
		}
		blockers = append(blockers, listStoreBlockers(status)...)
	}
	if len(blockers) > 0 {
		return 0, txn.ErrIncompatible.Withf("cannot finalize cluster version %d: %s", wire.MaxVersion,
			strings.Join(blockers, "; "))
	}
	log := source.OpenLog()
	defer log.Close()
	state, err := log.Update(ctx, &pb.Update{Kind: pb.Update_KIND_FINALIZE, ClusterVersion: wire.MaxVersion})
	return state.GetClusterVersion(), err
}

// waitForUpgradedStores polls getStatus until no store blocks the finalization or timing.LinkTimeout has passed, and
// returns the last status. A status is the view of one store, which can learn of a restarted peer after that is ready.
func waitForUpgradedStores(
	ctx context.Context, getStatus func(context.Context) (*pb.StoreStatus, error),
) (*pb.StoreStatus, error) {
	for start := time.Now(); ; {
		status, err := getStatus(ctx)
		if err != nil || status.State.GetClusterVersion() >= wire.MaxVersion || len(listStoreBlockers(status)) == 0 {
			return status, err
		}
		if time.Since(start) >= timing.LinkTimeout || !wakeup.Sleep(ctx, timing.HeartbeatInterval) {
			return status, nil
		}
	}
}

func listStoreBlockers(stores *pb.StoreStatus) (blockers []string) {
	for _, member := range stores.Members {
		if member.MaxVersion == 0 {
			blockers = append(blockers, fmt.Sprintf("store %q does not answer", member.Name))
		} else if member.MaxVersion < wire.MaxVersion {
			blockers = append(blockers, fmt.Sprintf("store %q speaks up to version %d", member.Name, member.MaxVersion))
		}
	}
	return blockers
}

// listUntilStable calls list until two results in a row are equal. The stores are asked in turn, so one result
// can omit a node that is moving between them, or count it twice.
func listUntilStable(ctx context.Context, list func() ([]string, error)) ([]string, error) {
	previous, err := list()
	for err == nil && wakeup.Sleep(ctx, timing.ResponseTimeout) {
		var current []string
		if current, err = list(); err == nil && slices.Equal(current, previous) {
			return current, nil
		}
		previous = current
	}
	return nil, cmp.Or(err, ctx.Err())
}

func listNodeBlockers(ctx context.Context, source *client.Client) (blockers []string, err error) {
	versions, err := verdict.FetchNodeVersions(ctx, source.GetEndpoint(), source.GetView())
	for _, version := range versions {
		if version.MaxVersion < wire.MaxVersion {
			blockers = append(blockers, fmt.Sprintf("%d nodes of build %q speak up to version %d, archivers included",
				version.NodeCount, version.Build, version.MaxVersion))
		}
	}
	return blockers, err
}
