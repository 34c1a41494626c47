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
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

var errNoMajority = txn.ErrUnavailable.Withf("no majority of the commit log has confirmed the term of its leader")

// probe is one attempt of a round. If each voter of a majority is seen in the leader's term or an earlier one after
// the round was sent, then no later leader had committed anything when its reads began. The leader's committed batch is
// then at or after every acknowledged one.
type probe struct {
	round      *Round
	leaderName string
	// onFailure is called at most once, if the probe cannot finish round.
	onFailure func(error)

	mutex sync.Mutex
	// leader is nil until the leader has answered.
	leader *clusterpb.ProbeReply
	terms  []observedTerm
	// pendingCount is the number of outstanding votes, or zero once the probe has ended.
	pendingCount int
}

// observedTerm is the term in which the replica on the process with name was seen.
type observedTerm struct {
	name string
	term uint64
}

// startProbe runs a probe without a goroutine of its own. Unless mustAskAll is set, a follower whose own term completes
// the quorum asks only the leader. onFailure may run on the calling goroutine.
func (b *Quorum) startProbe(round *Round, view *membership.View, mustAskAll bool, onFailure func(error)) {
	leader := view.GetLeader(0)
	if leader.Name == "" {
		onFailure(membership.ErrNoLeader)
		return
	}
	followers := make([]string, 0, 4)
	switch local := b.replicas.GetReplica(0); {
	case !round.isFresh:
	case !mustAskAll && !leader.IsLocal && local != nil && topology.GetQuorum(view.Topology) == 2:
		followers = append(followers, view.Local.Name)
	default:
		followers = slices.DeleteFunc(topology.GetHolders(view.Topology.Partitions[0].Placement),
			func(name string) bool { return name == leader.Name })
	}
	p := &probe{round: round, leaderName: leader.Name, onFailure: onFailure, pendingCount: 1 + len(followers)}
	for _, name := range followers {
		b.requestVote(p, view, name, nil)
	}
	b.requestVote(p, view, leader.Name, round.queries)
}

// requestVote passes the vote of the replica on the process with name to p.
func (b *Quorum) requestVote(p *probe, view *membership.View, name string, queries [][]byte) {
	if name == view.Local.Name {
		b.castVote(queries, func(vote *clusterpb.ProbeReply, err error) { p.addVote(name, vote, err) })
		return
	}
	caller := view.Peers[name].GetLink(membership.LinkControl)
	if caller == nil {
		p.addVote(name, nil, membership.ErrNoLeader)
		return
	}
	request := &clusterpb.Probe{Queries: queries}
	caller.Start(wire.Frame{Type: transport.TypeProbeTerm}, request, func(frame wire.Frame, err error) {
		vote := &clusterpb.ProbeReply{}
		if err == nil {
			err = caller.Parse(frame, vote)
		}
		p.addVote(name, vote, err)
	})
	caller.Flush()
}

// addVote ends p once it has a majority, or can no longer get one.
func (p *probe) addVote(name string, vote *clusterpb.ProbeReply, err error) {
	p.mutex.Lock()
	if p.pendingCount == 0 {
		p.mutex.Unlock()
		return
	}
	p.pendingCount--
	if err == nil {
		p.terms = append(p.terms, observedTerm{name: name, term: vote.Term})
	}
	if name == p.leaderName && err == nil && vote.Head != nil {
		p.leader = vote
	} else if name == p.leaderName {
		p.pendingCount = 0
	}
	isConfirmed := p.leader != nil && (!p.round.isFresh || p.hasMajority())
	if isConfirmed {
		p.pendingCount = 0
	}
	hasEnded := p.pendingCount == 0
	p.mutex.Unlock()
	switch {
	case isConfirmed:
		head := partition.Head{Sequence: p.leader.Head.Sequence, Version: p.leader.Head.Version}
		interval := time.Duration(p.leader.Interval) * time.Microsecond
		p.round.finish(Result{Head: head, Writes: p.leader.Writes, interval: interval}, nil)
	case hasEnded && err != nil:
		p.onFailure(err)
	case hasEnded:
		p.onFailure(errNoMajority)
	}
}

// hasMajority requires p.mutex and p.leader.
func (p *probe) hasMajority() bool {
	count := 0
	for _, observed := range p.terms {
		if observed.term <= p.leader.Term && slices.Contains(p.leader.Voters, observed.name) {
			count++
		}
	}
	return count > len(p.leader.Voters)/2
}

// castVote calls done, possibly on the calling goroutine, with what the local replica of partition 0 knows now. Only a
// leader answers queries.
func (b *Quorum) castVote(queries [][]byte, done func(*clusterpb.ProbeReply, error)) {
	local, err := b.replicas.RequireReplica(0)
	if err != nil {
		done(nil, err)
		return
	}
	// In this order, an entry of the leader's term is at or below the commit index.
	appliedTerm := local.GetAppliedTerm()
	status := local.Log.GetStatus()
	vote := &clusterpb.ProbeReply{Term: status.Leader.Term}
	switch {
	case status.Role == consensus.RoleFollower, status.Role == consensus.RoleCandidate:
		done(vote, nil)
	case status.Role == consensus.RoleLeader && appliedTerm == vote.Term:
		for _, member := range status.Members {
			if !member.IsLearner {
				vote.Voters = append(vote.Voters, member.Name)
			}
		}
		local.NotifyHead(status.CommitIndex, func(committed partition.Head, err error) {
			vote.Head = &clusterpb.Head{Sequence: committed.Sequence, Version: committed.Version}
			if err != nil || len(queries) == 0 {
				done(vote, err)
				return
			}
			b.index.Answer(committed, queries, func(writes *clusterpb.RecentWrites) {
				vote.Writes = writes
				done(vote, nil)
			})
		})
	default:
		// A recovering replica may have forgotten a higher term.
		done(nil, membership.ErrNoLeader)
	}
}

// ServeProbe answers a peer's transport.TypeProbeTerm request.
func (b *Quorum) ServeProbe(conn *wire.Conn, frame wire.Frame) error {
	if len(frame.Body) > maxProbeBytes {
		return txn.ErrMalformed.Withf("probe has %d bytes, limit is %d", len(frame.Body), maxProbeBytes)
	}
	var request clusterpb.Probe
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	interval := b.intervals.addProbe(time.Now())
	b.castVote(request.Queries, func(vote *clusterpb.ProbeReply, err error) {
		if err == nil && vote.Head != nil {
			vote.Interval = uint32(interval.Microseconds())
		}
		conn.Reply(frame, vote, err)
	})
	return nil
}
