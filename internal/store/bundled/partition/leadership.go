package partition

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

const (
	// leaderReturnDelay is how long the first member of a partition must be ready, without a penalty, before
	// it gets the leadership back.
	leaderReturnDelay = 5 * time.Second
	// A slow leader hands over to a member whose latency, times slowLatencyRatio plus slowLatencyMargin, is
	// below its own.
	slowLatencyRatio  = 2
	slowLatencyMargin = 2 * time.Millisecond
	// A process may be slow only because it leads. So after slowMoveBurst moves in a row, a group makes one
	// per slowMoveInterval.
	slowMoveBurst    = 3
	slowMoveInterval = time.Minute
)

// leaderPolicy decides when the leader of one partition hands over. Every replica runs it on each view, so
// a new leader knows of the earlier moves. See journal/slow-roles.md.
type leaderPolicy struct {
	partition uint32
	// leaderName is the last leader seen.
	leaderName string
	slowMoves  *rate.Limiter
	// firstMemberUnfitAt is the last time at which the first member could not have taken over from this process.
	firstMemberUnfitAt time.Time
}

func newLeaderPolicy(partition uint32, now time.Time) *leaderPolicy {
	return &leaderPolicy{
		partition: partition, firstMemberUnfitAt: now,
		slowMoves: rate.NewLimiter(rate.Every(slowMoveInterval), slowMoveBurst),
	}
}

func isFitToLead(report *clusterpb.Report) bool {
	return membership.IsReady(report) && !report.IsStopRequested
}

// selectSuccessor returns the member to which this process should transfer its leadership now, or "".
func (p *leaderPolicy) selectSuccessor(view *membership.View, now time.Time) string {
	leader, members := view.GetLeader(p.partition), view.Topology.Partitions[p.partition].Placement.Members
	if leader.Name != "" && leader.Name != p.leaderName {
		if membership.IsSlow(view.Reports[p.leaderName]) {
			p.slowMoves.AllowN(now, 1)
		}
		p.leaderName = leader.Name
	}
	if first := view.Reports[members[0]]; !leader.IsLocal || !isFitToLead(first) || first.Penalty > 0 {
		p.firstMemberUnfitAt = now
	}
	switch {
	case !leader.IsLocal:
		return ""
	case membership.IsSlow(view.Local):
		if p.slowMoves.TokensAt(now) < 1 {
			return ""
		}
		return findFasterMember(view, members)
	case p.partition != 0 && members[0] != view.Local.Name && now.Sub(p.firstMemberUnfitAt) > leaderReturnDelay:
		// The first members are spread over the processes, and a leader carries the most bytes.
		p.firstMemberUnfitAt = now
		return members[0]
	default:
		return ""
	}
}

// findFasterMember returns the one of members with the lowest penalty that is clearly faster than this
// process, or "". The first release reports no latency, and is never chosen.
func findFasterMember(view *membership.View, members []string) string {
	faster := slices.DeleteFunc(slices.Clone(members), func(name string) bool {
		report := view.Reports[name]
		return !isFitToLead(report) || membership.IsSlow(report) || report.Latency == 0 ||
			slowLatencyRatio*report.Latency+slowLatencyMargin.Microseconds() > view.Local.Latency
	})
	if len(faster) == 0 {
		return ""
	}
	return slices.MinFunc(faster, func(left, right string) int {
		return int(view.Reports[left].Penalty) - int(view.Reports[right].Penalty)
	})
}
