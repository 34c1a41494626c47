package bundled

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/buildinfo"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// originRenewalInterval bounds the age of a running store's copy that can be restored in place without being detected.
const originRenewalInterval = time.Minute

// runMonitor collects this process's report from its parts and gives them the resulting view, at
// each tick of the tracker. It never blocks on a disk or on the network.
func (b *Backend) runMonitor() {
	var leaderSince time.Time
	var clusterVersion uint32
	for b.cluster.AwaitNextPass(b.ctx, b.monitorSignal) {
		now, layout := time.Now(), b.cluster.GetTopology()
		if version := b.cluster.GetState().GetClusterVersion(); version != clusterVersion {
			// A finalization changes the identity file.
			clusterVersion = version
			wakeup.Notify(b.placementSignal)
		}
		b.cluster.ConnectPeers(b.ctx, layout)
		leaderSince = b.startClock(now, leaderSince)
		b.clock.Adjust(b.config.WallClock(), b.cluster.GetView().AreAllLive())
		report := b.buildReport(now, layout)
		view := b.cluster.BuildView(layout, report, b.replicas.GetKnownLeader)
		// In this order, a process whose view says that it is ready also routes by that view.
		if !view.HasSameRevision(b.cluster.GetView()) {
			b.router.UpdateTable(view)
		}
		if b.config.OwnsProcess && view.GetLeader(0).IsLocal && !b.cluster.GetView().GetLeader(0).IsLocal {
			platform.AnnounceLoad()
		}
		b.enqueuer.UpdateAdmission(view)
		b.cluster.PublishView(view)
		b.commitLog.Tick(now)
		b.enqueuer.Tick(now)
		b.replicas.ExpireWaits(now)
		b.shards.ExpireWaits(now)
		b.cluster.PublishReport(now, report, layout)
	}
}

func (b *Backend) buildReport(now time.Time, layout *clusterpb.Topology) *clusterpb.Report {
	report := &clusterpb.Report{
		Name: b.name, Address: b.config.Address, TopologyVersion: layout.GetVersion(), Lag: membership.LagReplaying,
		IsDiskFull: b.directory.IsFull(), IsDiskExhausted: b.directory.IsExhausted(),
		IsStopping: b.cluster.IsStopping(), IsStopRequested: b.cluster.IsStopRequested(),
		Build: buildinfo.GetVersion(), MaxVersion: wire.MaxVersion,
		HasFeed: b.retention.HasFeed(), Zone: b.config.Zone, CpuDelay: b.cpuMeter.GetDelay().Microseconds(),
		EnqueuedBytes: b.enqueuer.GetEnqueuedBytes() + b.replicas.GetRelayedBytes(), ClientVersion: b.clientVersion.Load(),
	}
	report.HasArchiver, report.KeepsLogForArchiver = b.retention.HasArchiver(), b.retention.KeepsLogForArchiver()
	// A store of protocol version 6 would add the report to its digests at each change of this unknown field.
	if b.cluster.GetState().GetClusterVersion() >= wire.ClusterVersion7 {
		report.FreeBytes = b.directory.FindFreeBytes()
	}
	report.CpuShare, report.SustainedCpuShare = b.cpuProbe.recent.Load(), b.cpuProbe.sustained.Load()
	logProblem := cmp.Or(b.replicas.AddToReport(report, layout, now), b.describeMissingFiles(layout))
	b.router.AddToReport(report, now)
	isWarming := b.shards.AddToReport(report, now)
	b.cluster.AddLatencyToReport(report, now)
	b.router.AddProbeToReport(report, now)
	b.cluster.AddHealthToReport(report, layout, logProblem, isWarming)
	return report
}

// startClock starts cluster time on the leader of partition 0 if no process has a running clock:
// at the first start of a cluster and after a restart of all its processes. leaderSince is
// the result of the previous call: the last time at which this process was not such a leader.
func (b *Backend) startClock(now, leaderSince time.Time) time.Time {
	local, view := b.replicas.GetReplica(0), b.cluster.GetView()
	if b.clock.IsRunning() || !view.GetLeader(0).IsLocal || local == nil || !local.IsCurrent() {
		return now
	}
	isSilent := func(name string) bool { return !view.IsLive(name) }
	if slices.ContainsFunc(view.Topology.Partitions[0].Placement.Members, isSilent) &&
		now.Sub(leaderSince) < timing.ElectionGrace {
		return leaderSince
	}
	_, lastTime := local.GetState()
	b.clock.Observe(max(lastTime, b.config.WallClock().UnixMicro()))
	return leaderSince
}

// runPlacement does the disk work that follows from a new topology. The topology is durable before
// anything acts on it, so that the replay of an old log cannot delete what a newer one assigned.
func (b *Backend) runPlacement() {
	identity, mayHaveObsoleteLogs := &identityKeeper{Backend: b}, true
	isCopy, markTime := b.directory.IsCopy(), time.Time{}
	for wakeup.WaitUntilTick(b.ctx, b.placementSignal, timing.MaintenanceInterval) {
		b.directory.MeasureUsage()
		isConfirmed, err := identity.adoptTopology()
		if err != nil {
			slog.Warn("cannot write identity file", "error", err)
			continue
		}
		layout := b.cluster.GetTopology()
		if err := b.replicas.Place(b.ctx, layout); err != nil {
			b.cancel(err)
		} else if isConfirmed && mayHaveObsoleteLogs {
			if err = b.directory.RemoveObsoleteLogs(layout); err != nil {
				slog.Warn("cannot delete a log that has moved away", "error", err)
			}
			mayHaveObsoleteLogs = err != nil
		}
		// A copy that has caught up is as good as the original. The log reports the faults of this disk.
		if local := b.replicas.GetReplica(0); time.Since(markTime) > originRenewalInterval && layout != nil &&
			(!isCopy || (local != nil && local.IsCurrent())) && b.directory.MarkOriginal() == nil {
			markTime = time.Now()
		}
	}
}
