package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
)

const (
	bugAnnouncementsIgnored    plantedBug = "vote of a leader without its announcements"
	bugPairedFollowerIgnored   plantedBug = "vote of the paired follower not awaited"
	bugAcknowledgementsIgnored plantedBug = "vote of a follower without its acknowledgements"
	bugVoteTermIgnored         plantedBug = "votes of different terms"
	bugVoteMembershipIgnored   plantedBug = "votes counted among the first members"
	bugRecoveredLogIgnored     plantedBug = "vote without the log of an earlier process"
	bugAnnouncedTermIgnored    plantedBug = "announcement and acknowledgement of different terms"
)

// collectVotes starts a fresh read. It asks every node after a random delay, and checks that no subset of their votes
// proves an index below what any replica had applied when the read began.
func (s *simulator) collectVotes() {
	expected, mode := s.getCommittedIndex(), ReadConfirmedByMajority
	if s.voteRandom.IntN(4) == 0 {
		mode = ReadConfirmedByLeader
	}
	var votes []ReadVote
	for _, node := range s.nodes {
		maxDelay := []time.Duration{1, 1, s.maxLatency + 1, 500 * time.Millisecond}[s.voteRandom.IntN(4)]
		s.schedule(time.Duration(s.voteRandom.Int64N(int64(maxDelay))), func() {
			if vote, isValid := s.castVote(node, mode); isValid {
				s.checkVotes([]ReadVote{vote}, votes, expected)
				votes = append(votes, vote)
			}
		})
	}
}

// checkVotes checks the union of selected with each subset of others.
func (s *simulator) checkVotes(selected, others []ReadVote, expected uint64) {
	if offset := SelectReadVote(selected); offset >= 0 {
		if selected[offset].Index < expected {
			s.failf("votes %+v prove index %d, but %d was applied before the read", selected, selected[offset].Index, expected)
		}
		if !selected[offset].IsLeader {
			s.followerReadCount++
		}
	}
	for offset, other := range others {
		s.checkVotes(append(selected, other), others[offset+1:], expected)
	}
}

func (s *simulator) castVote(node *simulatedNode, mode ReadMode) (ReadVote, bool) {
	if node.replica == nil {
		return ReadVote{}, false
	}
	if s.bug == bugRecoveredLogIgnored {
		node.recoveredIndex = 0
	}
	vote, isValid := node.getReadVote(mode)
	switch {
	case s.bug == bugAnnouncementsIgnored && vote.IsLeader:
		vote.Index = node.commit
	case s.bug == bugPairedFollowerIgnored:
		vote.PairedIndex = 0
	case s.bug == bugAcknowledgementsIgnored && vote.AcknowledgedIndex != 0:
		vote.Index, vote.AcknowledgedIndex = node.commit, 0
	case s.bug == bugVoteTermIgnored:
		vote.Term = 1
	case s.bug == bugVoteMembershipIgnored && vote.Index != 0:
		vote.Voters = s.firstVoters
		if !vote.IsLeader {
			vote.MembershipIndex = BootstrapIndex
		}
	}
	return vote, isValid
}

func TestSimulationDetectsPlantedBugsInVotes(t *testing.T) {
	requireDetection(t, true, bugAnnouncementsIgnored, bugPairedFollowerIgnored, bugAcknowledgementsIgnored,
		bugVoteTermIgnored, bugAnnouncedTermIgnored)
}

// startPairedGroup returns a group of three in which pair commit works.
func startPairedGroup(bug plantedBug) (s *simulator, leader *simulatedNode, followers []*simulatedNode) {
	s, leader, followers = startGroup(1, 3, bug)
	s.hasPairCommit = true
	s.runFor(2 * heartbeatTicks * timing.TickInterval)
	return s, leader, followers
}

// selectIndex returns the index that the current votes of nodes prove, or zero.
func (s *simulator) selectIndex(nodes ...*simulatedNode) uint64 {
	var votes []ReadVote
	for _, node := range nodes {
		if vote, isValid := s.castVote(node, ReadConfirmedByMajority); isValid {
			votes = append(votes, vote)
		}
	}
	if offset := SelectReadVote(votes); offset >= 0 {
		return votes[offset].Index
	}
	return 0
}

func TestFollowersConfirmWhatTheLeaderDoesNotKnow(t *testing.T) {
	s, leader, followers := startPairedGroup("")
	s.holdLinks(followers[0], leader)
	s.holdLinks(followers[1], leader)
	proposed := s.proposeEntry(leader)
	s.requireProgress("pair commit", func() bool { return min(followers[0].commit, followers[1].commit) == proposed.index })
	require.Less(t, leader.commit, proposed.index)
	require.Equal(t, proposed.index, s.selectIndex(followers...))
	require.Equal(t, proposed.index, s.selectIndex(leader, followers[0]))
	require.Zero(t, s.selectIndex(followers[0]))
}

// commitWithOneFollower returns an entry that only the first of followers knows to be committed. The second is lagging.
func (s *simulator) commitWithOneFollower(leader *simulatedNode, followers []*simulatedNode) position {
	s.dropLinks(leader, followers[1])
	s.commitEntry()
	s.runFor(3 * timing.TickInterval)
	s.links[followers[0].number][leader.number].isDropping = true
	proposed := s.proposeEntry(leader)
	s.requireProgress("pair commit", func() bool { return followers[0].commit == proposed.index })
	return proposed
}

func TestLeaderDoesNotWaitBesideLaggingFollower(t *testing.T) {
	s, leader, followers := startPairedGroup("")
	proposed := s.commitWithOneFollower(leader, followers)
	vote, _ := leader.getReadVote(ReadConfirmedByMajority)
	require.Less(t, vote.Index, proposed.index)
	require.Equal(t, proposed.index, s.selectIndex(leader, followers[0]))
	require.Zero(t, s.selectIndex(leader, followers[1]))
}

// A follower reports a commit and loses its disk. It recovers the entry, but not the knowledge of its commit.
func TestVoteCoversTheCommitsOfAnEarlierProcess(t *testing.T) {
	selectIndex := func(bug plantedBug) (actual, expected uint64) {
		s, leader, followers := startPairedGroup(bug)
		proposed, restarted := s.commitWithOneFollower(leader, followers), followers[0]
		s.rollBackNode(restarted, 0)
		s.releaseLinks(restarted, leader)
		s.requireProgress("recovery", func() bool { return restarted.recovery == nil })
		s.requireProgress("catch-up", func() bool {
			s.links[leader.number][restarted.number].queues[1] = nil
			return restarted.isCaughtUp
		})
		require.Less(t, leader.commit, proposed.index)
		return s.selectIndex(leader, restarted), proposed.index
	}
	actual, _ := selectIndex("")
	require.Zero(t, actual)
	actual, expected := selectIndex(bugRecoveredLogIgnored)
	require.Equal(t, expected-1, actual)
}

func TestSimulationDetectsVotesAmongFormerMembers(t *testing.T) {
	t.Parallel()
	// These seeds have three voters at the start, and changes of members.
	for seed := uint64(0); seed < 6000; seed += 6 {
		if _, err := runScenario(seed, bugVoteMembershipIgnored, true); err != nil {
			require.ErrorContains(t, err, "was applied before the read", "seed %d", seed)
			return
		}
	}
	t.Fatal("no violation")
}
