package barrier

import (
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/wire"
)

// probeTimeout is the wait after which a barrier is made by a read index instead.
const probeTimeout = 40 * time.Millisecond

// probe is a barrier in one round trip, where asking the leader for a read index takes two.
// It asks the leader of partition 0 and enough followers for a quorum at once. If no follower has a
// higher term, then no later leader had committed anything when the call began, so the leader's
// committed batch is at or after every acknowledged one.
type probe struct {
	// asked starts with the leader.
	asked []*membership.Peer
	// filters is nil, or gets the filters from the leader's report.
	filters *partition.FilterHistory
	done    func(result partition.Head, isValid bool)

	mutex sync.Mutex
	// reports has nil for each peer that has not answered.
	reports []*clusterpb.Vote
	timer   *time.Timer
	isDone  bool
}

// probeQuorum runs a probe without a goroutine of its own. It calls done once, possibly on the calling goroutine.
func (b *Quorum) probeQuorum(done func(result partition.Head, isValid bool)) {
	asked := selectQuorum(b.getView())
	if asked == nil {
		done(partition.Head{}, false)
		return
	}
	p := &probe{asked: asked, filters: b.getFilters(), done: done, reports: make([]*clusterpb.Vote, len(asked))}
	known := &clusterpb.Head{}
	if p.filters != nil {
		known.Sequence = p.filters.Published.GetValue()
	}
	p.mutex.Lock()
	p.timer = time.AfterFunc(probeTimeout, p.expire)
	p.mutex.Unlock()
	for index, peer := range asked {
		caller := peer.GetLink(membership.LinkControl)
		if caller == nil {
			p.addReport(index, nil, membership.ErrNoLeader)
			return
		}
		caller.Start(wire.Frame{Type: transport.TypeProbeTerm}, known, func(frame wire.Frame, err error) {
			report := &clusterpb.Vote{}
			if err == nil {
				err = caller.Parse(frame, report)
			}
			p.addReport(index, report, err)
		})
		caller.Flush()
	}
}

// selectQuorum returns the leader of partition 0 and the followers to ask, or nil if there are too few.
func selectQuorum(view *membership.View) []*membership.Peer {
	leader, now := view.GetLeader(0).Peer, time.Now()
	if leader == nil || leader.IsSuspect(now) {
		return nil
	}
	followers := slices.DeleteFunc(
		view.FindSources(0),
		func(source *membership.Peer) bool { return source == leader || source.IsSuspect(now) },
	)
	if len(followers) < topology.GetQuorum(view.Topology)-1 {
		return nil
	}
	return slices.Concat([]*membership.Peer{leader}, followers)[:topology.GetQuorum(view.Topology)]
}

// addReport ends p after an error or the last report.
func (p *probe) addReport(index int, report *clusterpb.Vote, err error) {
	p.mutex.Lock()
	if p.isDone {
		p.mutex.Unlock()
		return
	}
	p.reports[index] = report
	isDone := err != nil || !slices.Contains(p.reports, nil)
	p.isDone = isDone
	p.mutex.Unlock()
	if !isDone {
		return
	}
	p.timer.Stop()
	if err != nil {
		p.done(partition.Head{}, false)
		return
	}
	p.done(p.evaluateReports())
}

// expire ends p, and blames the first peer that has not answered.
func (p *probe) expire() {
	p.mutex.Lock()
	index := slices.Index(p.reports, nil)
	isDone := p.isDone
	p.isDone = true
	p.mutex.Unlock()
	if !isDone {
		p.asked[index].MarkSuspect()
		p.done(partition.Head{}, false)
	}
}

func (p *probe) evaluateReports() (result partition.Head, isValid bool) {
	leader := p.reports[0]
	if leader.Head == nil {
		return partition.Head{}, false
	}
	if p.filters != nil {
		p.filters.AddListed(leader.Filters)
	}
	count := 0
	for index, report := range p.reports {
		if report.Term <= leader.Term && slices.Contains(leader.Voters, p.asked[index].GetName()) {
			count++
		}
	}
	return partition.Head{Sequence: leader.Head.Sequence, Version: leader.Head.Version}, count > len(leader.Voters)/2
}

// ServeProbe answers a peer's transport.TypeProbeTerm request.
func (b *Quorum) ServeProbe(conn *wire.Conn, frame wire.Frame) error {
	local, err := b.replicas.RequireReplica(0)
	if err != nil {
		return err
	}
	var known clusterpb.Head
	if err := conn.Parse(frame, &known); err != nil {
		return err
	}
	// In this order, an entry of the leader's term is at or below the commit index.
	appliedTerm := local.GetAppliedTerm()
	status := local.Log.GetStatus()
	report := &clusterpb.Vote{Term: status.Leader.Term}
	switch {
	case status.Role == consensus.RoleFollower:
		conn.Reply(frame, report, nil)
	case status.Role == consensus.RoleLeader && appliedTerm == report.Term:
		for _, member := range status.Members {
			if !member.IsLearner {
				report.Voters = append(report.Voters, member.Name)
			}
		}
		local.NotifyHead(status.CommitIndex, func(committed partition.Head, err error) {
			report.Head = &clusterpb.Head{Sequence: committed.Sequence, Version: committed.Version}
			if known.Sequence > 0 {
				report.Filters = local.Filters.List(known.Sequence, committed.Sequence)
			}
			conn.Reply(frame, report, err)
		})
	default:
		// A recovering replica may have forgotten a higher term.
		return membership.ErrNoLeader
	}
	return nil
}
