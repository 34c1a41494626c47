package barrier

import (
	"slices"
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

// probeQuorum is a barrier in one round trip, where asking the leader for a read index takes two.
// It asks the leader of partition 0 and enough followers for a quorum at once. If no follower has a
// higher term, then no later leader had committed anything when the call began, so the leader's
// committed batch is at or after every acknowledged one.
func (b *Quorum) probeQuorum() (result partition.Head, isValid bool) {
	view, now := b.getView(), time.Now()
	leader := view.GetLeader(0).Peer
	if leader == nil || leader.IsSuspect(now) {
		return partition.Head{}, false
	}
	followers := slices.DeleteFunc(
		view.FindSources(0),
		func(source *membership.Peer) bool { return source == leader || source.IsSuspect(now) },
	)
	if len(followers) < topology.GetQuorum(view.Topology)-1 {
		return partition.Head{}, false
	}
	asked := slices.Concat([]*membership.Peer{leader}, followers)[:topology.GetQuorum(view.Topology)]
	reports := requestTermReports(asked)
	if reports == nil || reports[0].Head == nil {
		return partition.Head{}, false
	}
	count := 0
	for index := range reports {
		if reports[index].Term <= reports[0].Term && slices.Contains(reports[0].Voters, asked[index].GetName()) {
			count++
		}
	}
	head := partition.Head{Sequence: reports[0].Head.Sequence, Version: reports[0].Head.Version}
	return head, count > len(reports[0].Voters)/2
}

// requestTermReports returns one report per peer, or nil if any fails or is late.
func requestTermReports(asked []*membership.Peer) []clusterpb.Vote {
	reports := make([]clusterpb.Vote, len(asked))
	results := make([]chan error, len(asked))
	for index, p := range asked {
		caller := p.GetLink(membership.LinkControl)
		if caller == nil {
			return nil
		}
		results[index] = make(chan error, 1)
		caller.Start(wire.Frame{Type: transport.TypeProbeTerm}, nil, func(frame wire.Frame, err error) {
			if err == nil {
				err = caller.Parse(frame, &reports[index])
			}
			results[index] <- err
		})
		caller.Flush()
	}
	timer := time.NewTimer(probeTimeout)
	defer timer.Stop()
	for index, result := range results {
		select {
		case err := <-result:
			if err != nil {
				return nil
			}
		case <-timer.C:
			asked[index].MarkSuspect()
			return nil
		}
	}
	return reports
}

// ServeProbe answers a peer's transport.TypeProbeTerm request.
func (b *Quorum) ServeProbe(conn *wire.Conn, frame wire.Frame) error {
	local, err := b.replicas.RequireReplica(0)
	if err != nil {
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
			conn.Reply(frame, report, err)
		})
	default:
		// A recovering replica may have forgotten a higher term.
		return membership.ErrNoLeader
	}
	return nil
}
