package bundled

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// absentPeerTimeout limits the wait of a shutdown for an unreachable peer. It covers the restart of
// that peer, or else the demotion that this stop causes, after which this process can recover
// without it.
const absentPeerTimeout = 10 * time.Second

// handoverGap separates the handoff of the lease from the transfer of the leadership.
const handoverGap = timing.ResponseTimeout

// AwaitSafeStop keeps serving until the cluster stays available without this process, or until ctx ends. It
// does not wait if the whole cluster is stopping, and only briefly for peers that are unreachable.
func (b *Backend) AwaitSafeStop(ctx context.Context) {
	b.cluster.RequestStop()
	defer b.cluster.MarkStopping()
	if layout := b.cluster.GetView().Topology; topology.FindProcess(layout, b.name) == nil || layout.ReplicaCount == 1 {
		return
	}
	start, requestTime := time.Now(), b.clock.Now()
	// The processes that get a signal together first hear of each other.
	wakeup.Sleep(ctx, timing.HeartbeatInterval)
	b.awaitNewReports(ctx)
	for time.Since(start) < membership.MaxDetectionDelay && isAnyPeerStaying(b.cluster.GetView()) &&
		b.cluster.GetView().GetAvailability().MayHideFailure(requestTime) && wakeup.Sleep(ctx, timing.PollInterval) {
	}
	var absences absenceTimer
	for isLogged := false; ; isLogged = true {
		view := b.cluster.GetView()
		err := view.GetAvailability().CheckStopInTurn(b.name)
		if !errors.Is(err, txn.ErrUnavailable) || !isAnyPeerStaying(view) {
			return
		}
		if !isLogged {
			slog.Info("waiting until this store can stop", "reason", err)
		}
		if (absences.measureLongest(view, time.Now()) > absentPeerTimeout && !view.IsNeededForRebuild()) ||
			!wakeup.Sleep(ctx, timing.PollInterval) {
			slog.Warn("stopping although the cluster needs this store", "reason", err)
			return
		}
	}
}

// absenceTimer measures for how long each peer that shares a partition or a shard with this process has been
// unreachable without interruption.
type absenceTimer struct{ startTimes map[string]time.Time }

// measureLongest returns the longest absence that continues in view.
func (t *absenceTimer) measureLongest(view *membership.View, now time.Time) (longest time.Duration) {
	startTimes := make(map[string]time.Time)
	for _, placement := range topology.GetPlacements(view.Topology) {
		if !topology.IsHolder(placement, view.Local.Name) {
			continue
		}
		for _, name := range slices.DeleteFunc(topology.GetHolders(placement), view.IsLive) {
			startTimes[name] = cmp.Or(t.startTimes[name], now)
			longest = max(longest, now.Sub(startTimes[name]))
		}
	}
	t.startTimes = startTimes
	return longest
}

// awaitNewReports returns once each live peer has sent another report or has timed out. The last report of a machine
// that has just lost power would allow a stop from which this process cannot recover. That report may arrive late, so
// its cluster time counts. Only the local report and those of peers that are not current have none.
func (b *Backend) awaitNewReports(ctx context.Context) {
	start := b.clock.Now()
	hasOldReport := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(b.cluster.GetView().Reports)),
			func(report *clusterpb.Report) bool { return report.Time != 0 && report.Time < start })
	}
	for hasOldReport() && wakeup.Sleep(ctx, timing.PollInterval) {
	}
}

func isAnyPeerStaying(view *membership.View) bool {
	for _, report := range view.Reports {
		if report != view.Local && !report.IsStopRequested && !report.IsStopping {
			return true
		}
	}
	return false
}

// PrepareShutdown implements store.Backend.
func (b *Backend) PrepareShutdown(ctx context.Context) error {
	b.cluster.MarkStopping()
	// The lease has just left. The transactions that waited for that must not wait for the transfer too. See
	// journal/planned-handover.md.
	if view := b.cluster.GetView(); view.GetLeader(0).IsLocal && isAnyPeerStaying(view) {
		wakeup.Sleep(ctx, handoverGap)
	}
	return b.replicas.PrepareShutdown(ctx)
}
