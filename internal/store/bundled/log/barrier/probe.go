package barrier

import (
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

var errNoMajority = txn.ErrUnavailable.Withf("no majority of the commit log has confirmed its last batch")

// probe is one attempt of a round. consensus.SelectReadVote decides whether its votes make a head fresh.
type probe struct {
	round *Round
	mode  consensus.ReadMode
	// leaderName is the replica without which a probe of consensus.ReadConfirmedByLeader fails.
	leaderName string
	// link carries the requests.
	link membership.LinkKind
	// beforeFlush may be nil. It is called once the requests are written, so that other frames can share their packets.
	beforeFlush func()
	// onFailure is called at most once, if the probe cannot finish round.
	onFailure func(error)
	// onFollowerVotes may be nil. It is called once all replicas but the leader have voted or failed, even after the end
	// of round. isConfirmed says that their votes alone would have finished it.
	onFollowerVotes func(isConfirmed bool)

	mutex sync.Mutex
	// votes and replies have the same order.
	votes   []consensus.ReadVote
	replies []*clusterpb.ProbeReply
	// pendingCount is the number of outstanding votes, of which pendingFollowerCount are not the leader's.
	pendingCount, pendingFollowerCount int
	hasEnded                           bool
}

// startProbe asks the replicas with names, without a goroutine of its own. p.onFailure may run on the calling goroutine.
func (b *Quorum) startProbe(p *probe, view *membership.View, names []string) {
	p.leaderName, p.pendingCount = view.GetLeader(0).Name, len(names)
	if p.pendingFollowerCount = len(names); slices.Contains(names, p.leaderName) {
		p.pendingFollowerCount--
	}
	if p.leaderName == "" {
		p.onFailure(membership.ErrNoLeader)
		return
	}
	callers := make([]*wire.Caller, 0, 8)
	for _, name := range names {
		if name == view.Local.Name {
			continue
		} else if caller := selectLink(view.Peers[name], p.link); caller != nil {
			requestVote(p, caller, name)
			callers = append(callers, caller)
		} else {
			p.addVote(name, nil, membership.ErrNoLeader)
		}
	}
	if p.beforeFlush != nil {
		p.beforeFlush()
	}
	for _, caller := range callers {
		caller.Flush()
	}
	// The local replica is last, so that its lookups delay no message.
	if name := view.Local.Name; slices.Contains(names, name) {
		b.castVote(p.mode, p.round.queries, p.round.isPaced, func(reply *clusterpb.ProbeReply, err error) {
			p.addVote(name, reply, err)
		})
	}
}

// selectLink returns the link of kind to peer, or LinkControl if that has a backlog. It returns nil without a connection.
func selectLink(peer *membership.Peer, kind membership.LinkKind) *wire.Caller {
	if caller := peer.GetLink(kind); caller == nil || kind == membership.LinkControl || caller.GetBacklogBytes() == 0 {
		return caller
	}
	return peer.GetLink(membership.LinkControl)
}

// requestVote passes the vote of the replica on the peer with name to p, once the caller has flushed the link.
func requestVote(p *probe, caller *wire.Caller, name string) {
	request := &clusterpb.Probe{Mode: uint32(p.mode)}
	if name == p.leaderName || p.mode != consensus.ReadConfirmedByLeader {
		request.Queries = p.round.queries
	}
	caller.Start(wire.Frame{Type: transport.TypeProbeTerm}, request, func(frame wire.Frame, err error) {
		reply := &clusterpb.ProbeReply{}
		if err == nil {
			err = caller.Parse(frame, reply)
		}
		p.addVote(name, reply, err)
	})
}

// addVote ends p once it has a result, or can no longer get one.
func (p *probe) addVote(name string, reply *clusterpb.ProbeReply, err error) {
	p.mutex.Lock()
	p.pendingCount--
	if err == nil {
		p.votes, p.replies = append(p.votes, decodeVote(name, reply)), append(p.replies, reply)
	}
	if name != p.leaderName {
		if p.pendingFollowerCount--; p.pendingFollowerCount == 0 && p.onFollowerVotes != nil {
			followers := slices.DeleteFunc(slices.Clone(p.votes), func(vote consensus.ReadVote) bool { return vote.IsLeader })
			defer p.onFollowerVotes(consensus.SelectReadVote(followers) >= 0)
		}
	}
	if p.hasEnded {
		p.mutex.Unlock()
		return
	}
	var result Result
	selected := p.selectReply()
	if selected >= 0 {
		result = p.newResult(p.replies[selected])
	}
	hasEnded := selected >= 0 || p.pendingCount == 0 ||
		(name == p.leaderName && p.mode == consensus.ReadConfirmedByLeader && reply.GetHead() == nil)
	p.hasEnded = hasEnded
	p.mutex.Unlock()
	switch {
	case selected >= 0:
		p.round.finish(result, nil)
	case hasEnded && err != nil:
		p.onFailure(err)
	case hasEnded:
		p.onFailure(errNoMajority)
	}
}

// selectReply returns the index of the reply that finishes the round, or -1. It requires p.mutex.
func (p *probe) selectReply() int {
	if p.round.isFresh {
		return consensus.SelectReadVote(p.votes)
	}
	return slices.IndexFunc(p.replies, func(reply *clusterpb.ProbeReply) bool {
		return reply.Head != nil && (reply.Head.Sequence >= p.round.minSequence || p.pendingCount == 0)
	})
}

// newResult requires p.mutex.
func (p *probe) newResult(selected *clusterpb.ProbeReply) Result {
	result := Result{
		Head: partition.Head{Sequence: selected.Head.Sequence, Version: selected.Head.Version}, Writes: selected.Writes,
		roleGeneration:  selected.Head.RoleGeneration,
		isWithoutLeader: !slices.ContainsFunc(p.votes, func(vote consensus.ReadVote) bool { return vote.IsLeader }),
	}
	for _, reply := range p.replies {
		result.interval = max(result.interval, time.Duration(reply.Interval)*time.Microsecond)
		// A replica that has only just been asked has no index yet.
		if result.Writes == nil && reply.Head.EqualVT(selected.Head) {
			result.Writes = reply.Writes
		}
	}
	return result
}
