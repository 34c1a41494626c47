package barrier

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

const pending, failed = "pending", "failed"

// testVote is the reply of the replica with name. It has failed if reply is nil.
type testVote struct {
	name  string
	reply *clusterpb.ProbeReply
}

// runProbe passes votes to a probe of three replicas, which "a" leads. It returns the sequence of the result, or a state.
func runProbe(t *testing.T, round *Round, mode consensus.ReadMode, votes []testVote) (actual any) {
	actual = pending
	round.onFinish = func() { actual = int(round.result.Sequence) }
	p := &probe{round: round, mode: mode, leaderName: "a", pendingCount: 3, onFailure: func(error) {
		require.Equal(t, pending, actual)
		actual = failed
	}}
	for _, vote := range votes {
		if vote.reply == nil {
			p.addVote(vote.name, nil, membership.ErrNoLeader)
		} else {
			p.addVote(vote.name, vote.reply, nil)
		}
	}
	return actual
}

func newTermVote(name string, term uint64) testVote {
	return testVote{name, &clusterpb.ProbeReply{Term: term}}
}

func TestProbeEndsWithFirstMajorityThatIncludesLeader(t *testing.T) {
	// This is the reply of protocol version 5.
	newLeader := func(voters ...string) testVote {
		return testVote{"a", &clusterpb.ProbeReply{Term: 5, Head: &clusterpb.Head{Sequence: 7, Version: 9}, Voters: voters}}
	}
	leader := newLeader("a", "b", "c")
	for _, test := range []struct {
		name     string
		votes    []testVote
		isFresh  bool
		expected any
	}{
		{"leader alone", []testVote{leader}, true, pending},
		{"leader alone, for a known snapshot", []testVote{leader}, false, 7},
		{"followers alone", []testVote{newTermVote("b", 5), newTermVote("c", 5)}, true, pending},
		{"first follower", []testVote{newTermVote("b", 5), leader}, true, 7},
		{"second follower, in an earlier term", []testVote{leader, newTermVote("c", 4)}, true, 7},
		{"one follower fails", []testVote{{name: "b"}, leader, newTermVote("c", 5)}, true, 7},
		{"later term", []testVote{leader, newTermVote("b", 6), {name: "c"}}, true, failed},
		{"follower is no voter", []testVote{newLeader("a", "c"), newTermVote("b", 5)}, true, pending},
		{"two of five", []testVote{newLeader("a", "b", "c", "d", "e"), newTermVote("b", 5)}, true, pending},
		{"leader fails", []testVote{{name: "a"}}, true, failed},
		{"leader has stepped down", []testVote{newTermVote("a", 5), newTermVote("b", 5)}, true, failed},
	} {
		round := newRound()
		round.isFresh = test.isFresh
		require.Equal(t, test.expected, runProbe(t, round, consensus.ReadConfirmedByLeader, test.votes), test.name)
	}
}

func TestProbeEndsWithAnyMajorityThatCoversAllCommits(t *testing.T) {
	// The batch at each index has that sequence.
	newVote := func(vote consensus.ReadVote) testVote {
		vote.Term, vote.Voters = cmp.Or(vote.Term, 5), []string{"a", "b", "c"}
		reply := encodeVote(&vote)
		reply.Head = &clusterpb.Head{Sequence: vote.Index}
		return testVote{vote.Name, reply}
	}
	newFollower := func(name string, index, acknowledgedIndex uint64) testVote {
		return newVote(consensus.ReadVote{Name: name, Index: index, AcknowledgedIndex: acknowledgedIndex, MembershipIndex: 1})
	}
	leader := newVote(consensus.ReadVote{Name: "a", IsLeader: true, Index: 7})
	paired := newVote(consensus.ReadVote{Name: "a", IsLeader: true, Index: 7, PairedName: "b", PairedIndex: 9})
	b := newFollower("b", 8, 8)
	for _, test := range []struct {
		name     string
		votes    []testVote
		expected any
	}{
		{"one follower", []testVote{b}, pending},
		{"two followers", []testVote{newFollower("c", 9, 9), b}, 9},
		{"two followers, after the leader has failed", []testVote{{name: "a"}, b, newFollower("c", 6, 7)}, 8},
		{"acknowledged entry is not covered", []testVote{b, newFollower("c", 8, 9)}, pending},
		{"other term", []testVote{b, newVote(consensus.ReadVote{Name: "c", Term: 4, Index: 9, MembershipIndex: 1})}, pending},
		{"other membership", []testVote{b, newVote(consensus.ReadVote{Name: "c", Index: 9, MembershipIndex: 2})}, pending},
		{"changing membership", []testVote{b, newVote(consensus.ReadVote{Name: "c", Index: 9})}, pending},
		{"leader covers its announcements", []testVote{leader, newFollower("c", 6, 9)}, 7},
		{"paired follower is missing", []testVote{paired, newFollower("c", 8, 8)}, pending},
		{"paired follower has no index", []testVote{paired, newTermVote("b", 5), newTermVote("c", 5)}, failed},
		{"paired follower is ahead", []testVote{paired, b}, 8},
		{"paired follower is behind", []testVote{paired, newFollower("b", 6, 6)}, 7},
		{"other follower covers the announcement", []testVote{paired, newFollower("c", 9, 9)}, 9},
	} {
		round := newRound()
		round.isFresh = true
		require.Equal(t, test.expected, runProbe(t, round, consensus.ReadConfirmedByMajority, test.votes), test.name)
	}
	round := newRound()
	round.minSequence = 8
	require.Equal(t, 8, runProbe(t, round, consensus.ReadUnconfirmed, []testVote{leader, b}))
}

func TestRoundGivesNoAnswerIndexBeyondItsLimit(t *testing.T) {
	round, query := newRound(), make([]byte, maxRoundQueryBytes/3)
	require.Equal(t, 0, round.addRequest(Request{Queries: [][]byte{query, query}}))
	require.Negative(t, round.addRequest(Request{Queries: [][]byte{query, query}, IsFresh: true}))
	require.Equal(t, 2, round.addRequest(Request{Queries: [][]byte{query}}))
	require.Len(t, round.queries, 3)
	require.True(t, round.isFresh)
}
