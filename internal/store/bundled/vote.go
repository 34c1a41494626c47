package bundled

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/consensus"
	"github.com/seqkv/seqkv/internal/wire"
)

// voteTimeout is the wait after which a barrier is made without votes.
const voteTimeout = 40 * time.Millisecond

// collectVotes is a barrier in one round trip, where asking the leader for a read index takes two.
// It asks the leader of partition 0 and enough followers for a quorum at once. If no follower has a
// higher term, then no later leader had committed anything when the call began, so the leader's
// committed batch is at or after every acknowledged one.
func (b *Backend) collectVotes() (result head, isValid bool) {
	routing, now := b.routing.Load(), time.Now()
	leader := routing.getLeader(0).peer
	if leader == nil || leader.isSuspect(now) {
		return head{}, false
	}
	followers := slices.DeleteFunc(routing.findSources(0), func(source *peer) bool { return source == leader || source.isSuspect(now) })
	if len(followers) < getQuorum(routing.topology)-1 {
		return head{}, false
	}
	first := routing.rank % max(len(followers), 1)
	asked := slices.Concat([]*peer{leader}, followers[first:], followers[:first])[:getQuorum(routing.topology)]
	votes := requestVotes(asked)
	if votes == nil || votes[0].Head == nil {
		return head{}, false
	}
	count := 0
	for index := range votes {
		if votes[index].Term <= votes[0].Term && slices.Contains(votes[0].Voters, asked[index].getName()) {
			count++
		}
	}
	return head{sequence: votes[0].Head.Sequence, version: votes[0].Head.Version}, count > len(votes[0].Voters)/2
}

// requestVotes returns one vote per peer, or nil if any fails or is late.
func requestVotes(asked []*peer) []clusterpb.Vote {
	votes := make([]clusterpb.Vote, len(asked))
	results := make([]chan error, len(asked))
	for index, p := range asked {
		caller := p.getLink(linkControl)
		if caller == nil {
			return nil
		}
		results[index] = make(chan error, 1)
		caller.Start(wire.Frame{Type: typeVote}, nil, func(frame wire.Frame, err error) {
			if err == nil {
				err = caller.Parse(frame, &votes[index])
			}
			results[index] <- err
		})
		caller.Flush()
	}
	timer := time.NewTimer(voteTimeout)
	defer timer.Stop()
	for index, result := range results {
		select {
		case err := <-result:
			if err != nil {
				return nil
			}
		case <-timer.C:
			asked[index].markSuspect()
			return nil
		}
	}
	return votes
}

func (b *Backend) serveVote(conn *wire.Conn, frame wire.Frame) error {
	local, err := b.requireReplica(0)
	if err != nil {
		return err
	}
	// In this order, an entry of the leader's term is at or below the commit index.
	appliedTerm := local.appliedTerm.Load()
	status := local.log.GetStatus()
	vote := &clusterpb.Vote{Term: status.Leader.Term}
	switch {
	case status.Role == consensus.RoleFollower:
		conn.Reply(frame, vote, nil)
	case status.Role == consensus.RoleLeader && appliedTerm == vote.Term:
		for _, member := range status.Members {
			if !member.IsLearner {
				vote.Voters = append(vote.Voters, member.Name)
			}
		}
		local.applied.notifyAt(status.CommitIndex, readTimeout, func(err error) {
			committed := local.getHead(status.CommitIndex)
			vote.Head = &clusterpb.Head{Sequence: committed.sequence, Version: committed.version}
			conn.Reply(frame, vote, err)
		})
	default:
		// A recovering replica may have forgotten a higher term.
		return errNoLeader
	}
	return nil
}
