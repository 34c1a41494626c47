package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

// stallBulkLinks delays the entries that from sends, but not its heartbeats, until duration has passed.
func (s *simulator) stallBulkLinks(from *simulatedNode, duration time.Duration, others ...*simulatedNode) {
	for _, to := range others {
		queue := &s.links[from.number][to.number].queues[1]
		*queue = append(*queue, delivery{time: s.now + duration, run: func() {}})
		s.schedule(duration, func() { s.deliverMessages(from, to) })
	}
}

func TestLeaderWhoseEntriesDoNotPassIsReplaced(t *testing.T) {
	const faultDuration = 10 * time.Second
	for seed := range uint64(20) {
		s, leader, followers := startGroup(seed, 3+2*int(seed%2), "")
		s.commitEntry()
		s.stallBulkLinks(leader, faultDuration, followers...)
		start := s.now
		s.commitEntry()
		require.Less(t, s.now-start, 2*time.Second, "seed %d", seed)
		s.runFor(faultDuration)
		require.False(t, leader.isLeader(), "seed %d", seed)
		s.healAndVerify()
	}
}

func TestLeaderDoesNotResignForFaultsOfOthers(t *testing.T) {
	const faultDuration = 5 * time.Second
	for name, inject := range map[string]func(s *simulator, leader *simulatedNode, followers []*simulatedNode){
		"all disks stall": func(s *simulator, _ *simulatedNode, _ []*simulatedNode) {
			for _, node := range s.nodes {
				node.stalledUntil = s.now + faultDuration
			}
		},
		"one follower gets no entries": func(s *simulator, leader *simulatedNode, followers []*simulatedNode) {
			s.stallBulkLinks(leader, faultDuration, followers[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireLeaderSurvives(t, func(s *simulator, leader *simulatedNode, followers []*simulatedNode) {
				inject(s, leader, followers)
				s.proposeEntry(leader)
				s.runFor(faultDuration)
			})
		})
	}
}

func TestGroupCommitsIfEveryLeaderIsSlowToReplicate(t *testing.T) {
	s, _, _ := startGroup(1, 3, "")
	var term uint64
	var proposed position
	s.requireProgress("commit", func() bool {
		if leader := s.findLeader(); leader != nil && leader.term != term {
			term = leader.term
			s.stallBulkLinks(leader, 4*time.Second, s.nodes...)
			proposed = s.proposeEntry(leader)
		}
		return s.isCommitted(proposed)
	})
}

func TestLeaderResignsOnlyIfItsFollowersReachEachOther(t *testing.T) {
	s, leader, followers := startGroup(1, 3, "")
	s.cutPair(followers[0], followers[1])
	s.runFor(2 * time.Second)
	require.ErrorIs(t, leader.resign("test"), txn.ErrUnavailable)
	require.True(t, leader.isLeader())
}
