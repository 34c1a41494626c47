package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listUnusableMembers(node *simulatedNode) (names []string) {
	for _, member := range node.getStatus().Members {
		if member.IsUnusable {
			names = append(names, member.Name)
		}
	}
	return names
}

// In each case the follower is ready by its own account, but commits stop without the other follower.
func TestLeaderReportsFollowerThatCannotHelpToCommit(t *testing.T) {
	for name, inject := range map[string]func(s *simulator, leader, follower *simulatedNode) (heal func()){
		"unheard": func(s *simulator, leader, follower *simulatedNode) func() {
			s.holdLinks(follower, leader)
			return func() { s.releaseLinks(follower, leader) }
		},
		"stalled disk": func(s *simulator, _, follower *simulatedNode) func() {
			follower.stalledUntil = s.now + 4*time.Second
			return func() {}
		},
		"full disk": func(_ *simulator, _, follower *simulatedNode) func() {
			follower.isDiskFull = true
			return func() { follower.isDiskFull = false }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := startGroup(1, 3, "")
			commitFor := func(seconds int) {
				for range 10 * seconds {
					s.commitEntry()
					s.runFor(100 * time.Millisecond)
				}
			}
			commitFor(3)
			require.Empty(t, listUnusableMembers(leader))
			heal := inject(s, leader, followers[0])
			commitFor(3)
			require.NoError(t, followers[0].checkReady())
			require.Equal(t, []string{followers[0].name}, listUnusableMembers(leader))
			require.Empty(t, listUnusableMembers(followers[1]))
			heal()
			s.requireProgress("catch-up", func() bool { return listUnusableMembers(leader) == nil })
		})
	}
}

func TestDemotedMemberIsUnusableUntilItsPromotion(t *testing.T) {
	s, leader, followers := startDemotingGroup(1, 3, "")
	absent := followers[0]
	s.holdLinks(absent, leader, followers[1])
	s.awaitVoterCount(2)
	require.Equal(t, []string{absent.name}, listUnusableMembers(leader))
	s.releaseLinks(absent, leader, followers[1])
	s.requireProgress("catch-up", func() bool { return listUnusableMembers(leader) == nil })
	require.Len(t, getVoters(leader.getMembership()), 3)
}

func TestRemovalNeedsAQuorumThatWrites(t *testing.T) {
	for name, inject := range map[string]func(*simulator, *simulatedNode){
		"full disks":    func(_ *simulator, node *simulatedNode) { node.isDiskFull = true },
		"stalled disks": func(s *simulator, node *simulatedNode) { node.stalledUntil = s.now + time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := startGroup(1, 5, "")
			inject(s, followers[0])
			inject(s, followers[1])
			s.commitEntry()
			s.runFor(500 * time.Millisecond)
			require.ErrorContains(t, leader.stepRemoveMember(followers[2].name), "only 2 of the voters")
			require.ErrorIs(t, leader.stepRemoveMember(followers[0].name), errMembershipBusy)
			s.processOutput(leader)
			s.awaitVoterCount(4)
		})
	}
}

// With four voters, the second absent member is not demoted, and in an idle group it lacks no entry.
func TestSilentVoterOfIdleGroupIsUnusable(t *testing.T) {
	s, leader, followers := startDemotingGroup(1, 5, "")
	names := []string{followers[0].name, followers[1].name}
	s.stopNode(followers[0], true)
	s.awaitVoterCount(4)
	s.runFor(3 * time.Second)
	require.Equal(t, names[:1], listUnusableMembers(leader))
	s.stopNode(followers[1], true)
	s.runFor(3 * time.Second)
	require.ElementsMatch(t, names, listUnusableMembers(leader))
}
