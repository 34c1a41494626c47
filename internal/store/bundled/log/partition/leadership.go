package partition

import (
	"fmt"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// leaderReturnDelay is how long the first member of a partition must be healthy before it gets the leadership back.
const leaderReturnDelay = 5 * time.Second

// storageCutOffDelay is how long another member must reach more shards than the leader of a dedicated log to replace it.
// It exceeds the time by which the members can differ in noticing that a store has returned.
const storageCutOffDelay = 2 * time.Second

// leaderPolicy decides when the leader of one partition hands over. Every replica runs it on each view. See
// journal/health.md.
type leaderPolicy struct {
	partition uint32
	handover  health.Handover
	// wasLeader and isHandoverDue describe the last view: this process led, and was to hand over because it is slow.
	wasLeader, isHandoverDue bool
	// returnTime is when the first member gets the leadership back, unless returnBackoff is active. That follows
	// a slow leader, which may have been slow only because it led.
	returnTime    time.Time
	returnBackoff health.Backoff
	// cutOffDuration is the time for which this leader has had a member that reaches more shards.
	cutOffDuration time.Duration
}

func newLeaderPolicy(partition uint32, now time.Time) *leaderPolicy {
	return &leaderPolicy{partition: partition, returnTime: now.Add(leaderReturnDelay)}
}

// describeHolder accepts a nil report.
func describeHolder(report *clusterpb.Report) health.Candidate {
	return health.Candidate{
		Name: report.GetName(), Delay: membership.GetDelay(report), MedianDelay: membership.GetMedianDelay(report),
		CPUShares: health.CPUShares{Recent: report.GetCpuShare(), Sustained: report.GetSustainedCpuShare()},
	}
}

// describeCandidate accepts a nil report, which has no delay. A successor must be faster in most of its round
// trips than the leader is in its best.
func describeCandidate(report *clusterpb.Report) health.Candidate {
	candidate := describeHolder(report)
	candidate.QueueDelay = candidate.MedianDelay - candidate.Delay
	candidate.Delay += candidate.QueueDelay
	switch {
	case !membership.IsReady(report):
		candidate.Obstacle = "that store is not ready"
	case report.IsStopRequested:
		candidate.Obstacle = "that store is about to stop"
	}
	return candidate
}

// selectSuccessor returns the member to which this process should transfer its leadership now, if any.
// isSettled says that the group has the members of its placement.
func (p *leaderPolicy) selectSuccessor(view *membership.View, isSettled bool, now time.Time) health.Decision {
	leader := view.GetLeader(p.partition)
	local := describeHolder(view.Local)
	if !leader.IsLocal {
		if p.isHandoverDue {
			p.handover.Backoff.Start(now)
		}
		p.handover.ObserveHolder(now, describeHolder(view.Reports[leader.Name]), local)
		p.wasLeader, p.isHandoverDue, p.returnTime, p.cutOffDuration = false, false, now.Add(leaderReturnDelay), 0
		return health.Decision{}
	}
	if !p.wasLeader && p.handover.HasSlowPredecessor(now) {
		p.returnBackoff.Start(now)
	}
	p.wasLeader = true
	if !isSettled {
		local.Obstacle = "the members of the group are changing"
	}
	var members []health.Candidate
	for _, name := range view.Topology.Partitions[p.partition].Placement.Members {
		member := describeCandidate(view.Reports[name])
		// The lease follows the leadership of the commit log, so any other successor would cause a second handoff.
		member.IsPreferred = p.partition == 0 && name == view.Local.State.GetStandby().GetCandidate().GetName()
		members = append(members, member)
	}
	decision := p.handover.Decide(now, local, members)
	if view.IsUnableToReceive(local.Name) && local.Obstacle == "" && !p.handover.Backoff.IsActive(now) {
		for _, member := range members {
			if member.Name != local.Name && member.Obstacle == "" {
				decision = health.Decision{Successor: member.Name, Reason: "the entries of most peers do not arrive"}
			}
		}
	}
	if successor := p.selectMemberWithMoreShards(view, members); successor != "" && local.Obstacle == "" {
		decision = health.Decision{Successor: successor, Reason: "that store reaches shards that this one does not"}
	}
	if p.isHandoverDue = decision.Successor != ""; decision.Reason != "" {
		return decision
	}
	first := members[0]
	if view.IsUnableToReceive(first.Name) {
		p.returnBackoff.Start(now)
	}
	first.Delay, first.QueueDelay = membership.GetDelay(view.Reports[first.Name]), 0
	return p.selectFirstMember(local, first, now)
}

// selectMemberWithMoreShards returns the successor of a leader of a dedicated log that is cut off from storage, or "".
// All nodes use the stores with shards, which need this leader. It counts calls, so that a pause of this process does not
// count. It needs no backoff, because each move lowers the leader's number of unreachable shards.
func (p *leaderPolicy) selectMemberWithMoreShards(view *membership.View, members []health.Candidate) (successor string) {
	best := view.Local
	for _, member := range members {
		report := view.Reports[member.Name]
		// The lease has left this process already, and follows the leadership.
		isHolder := member.Name == view.Local.State.GetHolder().GetCandidate().GetName()
		if member.Obstacle == "" && membership.ReachesMoreShards(report, view.Local) &&
			(membership.ReachesMoreShards(report, best) || (isHolder && !membership.ReachesMoreShards(best, report))) {
			best, successor = report, member.Name
		}
	}
	if successor == "" || !topology.FindProcess(view.Topology, view.Local.Name).GetIsLogOnly() {
		p.cutOffDuration = 0
	} else if p.cutOffDuration += membership.TickInterval; p.cutOffDuration >= storageCutOffDelay {
		return successor
	}
	return ""
}

// selectFirstMember spreads the leaders of the queue partitions, which carry the most bytes, over the processes.
func (p *leaderPolicy) selectFirstMember(local, first health.Candidate, now time.Time) health.Decision {
	if first.Obstacle != "" || local.Obstacle != "" || first.IsDisadvantagedAgainst(local) {
		p.returnTime = now.Add(leaderReturnDelay)
	}
	if p.partition == 0 || first.Name == local.Name || now.Before(p.returnTime) || p.returnBackoff.IsActive(now) {
		return health.Decision{}
	}
	p.returnTime = now.Add(leaderReturnDelay)
	return health.Decision{Successor: first.Name, Reason: fmt.Sprintf("%s is the first member", first.Name)}
}
