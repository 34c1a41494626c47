package barrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
)

// testVote is the reply of the replica with name. It has failed if reply is nil.
type testVote struct {
	name  string
	reply *clusterpb.ProbeReply
}

func TestProbeEndsWithFirstMajorityThatIncludesLeader(t *testing.T) {
	const confirmed, pending, failed = "confirmed", "pending", "failed"
	newLeader := func(voters ...string) testVote {
		return testVote{"a", &clusterpb.ProbeReply{Term: 5, Head: &clusterpb.Head{Sequence: 7, Version: 9}, Voters: voters}}
	}
	newFollower := func(name string, term uint64) testVote { return testVote{name, &clusterpb.ProbeReply{Term: term}} }
	leader := newLeader("a", "b", "c")
	for _, test := range []struct {
		name     string
		votes    []testVote
		isFresh  bool
		expected string
	}{
		{"leader alone", []testVote{leader}, true, pending},
		{"leader alone, for a known snapshot", []testVote{leader}, false, confirmed},
		{"followers alone", []testVote{newFollower("b", 5), newFollower("c", 5)}, true, pending},
		{"first follower", []testVote{newFollower("b", 5), leader}, true, confirmed},
		{"second follower, in an earlier term", []testVote{leader, newFollower("c", 4)}, true, confirmed},
		{"one follower fails", []testVote{{name: "b"}, leader, newFollower("c", 5)}, true, confirmed},
		{"later term", []testVote{leader, newFollower("b", 6), {name: "c"}}, true, failed},
		{"follower is no voter", []testVote{newLeader("a", "c"), newFollower("b", 5)}, true, pending},
		{"two of five", []testVote{newLeader("a", "b", "c", "d", "e"), newFollower("b", 5)}, true, pending},
		{"leader fails", []testVote{{name: "a"}}, true, failed},
		{"leader has stepped down", []testVote{newFollower("a", 5), newFollower("b", 5)}, true, failed},
	} {
		actual, round := pending, newRound()
		round.isFresh, round.onFinish = test.isFresh, func() { actual = confirmed }
		p := &probe{round: round, leaderName: "a", pendingCount: 3, onFailure: func(error) {
			require.Equal(t, pending, actual, test.name)
			actual = failed
		}}
		for _, vote := range test.votes {
			if vote.reply == nil {
				p.addVote(vote.name, nil, membership.ErrNoLeader)
			} else {
				p.addVote(vote.name, vote.reply, nil)
			}
		}
		require.Equal(t, test.expected, actual, test.name)
		if actual == confirmed {
			require.Equal(t, partition.Head{Sequence: 7, Version: 9}, round.result.Head, test.name)
		}
	}
}

func TestRoundGivesNoAnswerIndexBeyondItsLimit(t *testing.T) {
	round, query := newRound(), make([]byte, maxRoundQueryBytes/3)
	require.Equal(t, 0, round.addRequest(Request{Queries: [][]byte{query, query}}))
	require.Negative(t, round.addRequest(Request{Queries: [][]byte{query, query}, IsFresh: true}))
	require.Equal(t, 2, round.addRequest(Request{Queries: [][]byte{query}}))
	require.Len(t, round.queries, 3)
	require.True(t, round.isFresh)
}
