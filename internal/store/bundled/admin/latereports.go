package admin

import (
	"context"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// maxReportPolls limits the wait of one request for late reports. It is a count, so that a pause of this process does
// not use it up.
const maxReportPolls = int(membership.MaxDetectionDelay / timing.SlowPollInterval)

// planFunc modifies next. It treats the processes in presumedNames as able to take copies, whatever view reports.
type planFunc func(next *clusterpb.Topology, view *membership.View, presumedNames []string) error

// requestPlanner plans the topology of one request. Nothing plans a request again, so a process whose report is merely
// late would be left out permanently.
type requestPlanner struct {
	cluster Cluster
	// isAwaited reports whether the process with name cannot take copies in view, but may soon.
	isAwaited func(view *membership.View, name string) bool
	pollCount int
}

// isReportLate reports whether the process with name is silent, although it is not lost and had disk space, or
// has missed the reports of the commit log, as after a pause.
func isReportLate(view *membership.View, name string) bool {
	return (!view.IsLive(name) || view.GetAvailability().IsCutFromLog(name)) && !slices.Contains(view.Lost, name) &&
		!view.LastReports[name].GetIsDiskFull()
}

// refusesCopies reports whether the process with name is silent, stopping or out of disk space.
func refusesCopies(view *membership.View, name string) bool {
	return !topology.AcceptsCopies(view.Reports[name])
}

// planTopology returns the offered topology, and a copy to which it has applied plan. While awaited processes would
// change the result, it waits for them, for up to maxReportPolls in all calls together.
func (p *requestPlanner) planTopology(ctx context.Context, plan planFunc) (offered, next *clusterpb.Topology, err error) {
	for {
		view := p.cluster.GetView()
		if offered = p.cluster.GetOfferedTopology(); offered == nil {
			return nil, nil, membership.ErrNotInitialized
		}
		var awaitedNames []string
		for _, process := range offered.Processes {
			if p.isAwaited(view, process.Name) {
				awaitedNames = append(awaitedNames, process.Name)
			}
		}
		next = offered.CloneVT()
		if err = plan(next, view, nil); len(awaitedNames) == 0 || p.pollCount >= maxReportPolls {
			return offered, next, err
		}
		presumed := offered.CloneVT()
		if plan(presumed, view, awaitedNames) != nil || (err == nil && presumed.EqualVT(next)) {
			return offered, next, err
		}
		if err := p.waitForAny(ctx, awaitedNames); err != nil {
			return nil, nil, err
		}
	}
}

// waitForAny returns once one of names is no longer awaited, or after maxReportPolls.
func (p *requestPlanner) waitForAny(ctx context.Context, names []string) error {
	for p.pollCount < maxReportPolls {
		if p.pollCount++; !wakeup.Sleep(ctx, timing.SlowPollInterval) {
			return txn.AsError(ctx.Err())
		}
		view := p.cluster.GetView()
		if slices.ContainsFunc(names, func(name string) bool { return !p.isAwaited(view, name) }) {
			break
		}
	}
	return nil
}
