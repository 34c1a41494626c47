package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

type versionSample struct {
	time    time.Time
	version uint64
}

// leaderState is what a controller has learned since its process began to lead partition 0.
type leaderState struct {
	*Controller
	tasks    *sync.WaitGroup
	lastSeen map[string]time.Time
	// blockedSince has the processes on whose full disks a copy waits.
	blockedSince map[string]time.Time
	// versions has one sample per pass. The first is the latest that is older than txn.SnapshotAge.
	versions []versionSample
	planner  *topology.Planner
	replacer topology.PartitionReplacer
	// queueSizer had its last round at lastSizing.
	queueSizer *topology.QueueSizer
	lastSizing time.Time
	// usages is not nil while they are being fetched.
	usages    chan map[string]*clusterpb.Usage
	lastFetch time.Time
}

func (c *Controller) newLeaderState(tasks *sync.WaitGroup) *leaderState {
	return &leaderState{
		Controller: c, tasks: tasks, lastSeen: make(map[string]time.Time), versions: []versionSample{{}},
		planner: topology.NewPlanner(c.config.MinShardBytes), queueSizer: topology.NewQueueSizer(c.config.PartitionRate),
	}
}

// planTopology returns a copy of the topology of view with the changes that are due.
func (l *leaderState) planTopology(ctx context.Context, view *membership.View) *clusterpb.Topology {
	now, next := time.Now(), view.Topology.CloneVT()
	for _, process := range next.Processes {
		if view.IsLive(process.Name) || l.lastSeen[process.Name].IsZero() {
			l.lastSeen[process.Name] = now
		}
	}
	l.versions = append(l.versions, versionSample{now, l.config.Cluster.GetState().GetVersion()})
	for now.Sub(l.versions[1].time) > txn.SnapshotAge {
		l.versions = l.versions[1:]
	}
	topology.UpdateZones(next, view.Reports)
	topology.AssignReadGroups(next)
	topology.PlanProgress(next, view.Reports, view.LastReports, l.versions[0].version)
	bulkLoad := l.config.Cluster.GetState().GetBulkLoad()
	topology.KeepStagedCopies(next, view.Topology, bulkLoad, view.Reports)
	topology.KeepFallbackCopies(next, view.Topology, l.config.Cluster.GetState().GetReplication(), view.Reports)
	// view.Lost excludes pauses of this process, and lastSeen excludes the time before it became the leader.
	isLost := func(name string) bool {
		return slices.Contains(view.Lost, name) && now.Sub(l.lastSeen[name]) > l.config.RebuildDelay
	}
	if state := l.config.Cluster.GetState(); state != nil {
		l.replacer.ReplaceLostPartitions(next, view.Reports, state, isLost)
	}
	topology.AssignMembers(next, view.GetAvailability().CanTakeOver, isLost, l.planner.GetSizes())
	l.reassignBlockedCopies(next, view, now)
	if state := l.config.Cluster.GetState(); state != nil {
		topology.RemoveReleasedPartitions(next, view.Reports, state)
	}
	if now.Sub(l.lastSizing) >= l.config.BalanceInterval {
		l.lastSizing = now
		queueing := l.config.TakeProposalDuration() - 2*membership.GetDelay(view.Local)
		l.queueSizer.PlanRound(next, view.Reports, queueing, now)
	}
	l.planner.ShardLimit = l.getShardLimit()
	select {
	case usages := <-l.usages:
		l.usages = nil
		// A part of a load or of a standby's copy says nothing about the sizes of its shards.
		if !store.IsBulkLoadOpen(bulkLoad) && !l.config.Cluster.GetState().GetRestoring() {
			l.planner.PlanRound(next, view.Reports, usages)
		}
	default:
	}
	if l.usages == nil && now.Sub(l.lastFetch) >= l.config.BalanceInterval && view.IsSharded {
		usages, request := make(chan map[string]*clusterpb.Usage, 1), l.planner.GetUsageRequest()
		l.usages, l.lastFetch = usages, now
		l.tasks.Go(func() { usages <- l.fetchUsages(ctx, view, request) })
	}
	return next
}
