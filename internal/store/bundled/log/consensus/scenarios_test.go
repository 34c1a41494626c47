package consensus

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// startGroup returns a ready group with its leader and followers.
func startGroup(seed uint64, voterCount int, bug plantedBug) (*simulator, *simulatedNode, []*simulatedNode) {
	s := newSimulator(seed, voterCount, bug)
	s.bootstrapGroup(voterCount)
	s.commitEntry()
	s.runFor(time.Second + s.drawDuration(time.Second))
	leader := s.findLeader()
	return s, leader, slices.DeleteFunc(slices.Clone(s.nodes), func(node *simulatedNode) bool { return node == leader })
}

func (s *simulator) isolateNode(node *simulatedNode) {
	for _, other := range s.nodes {
		s.holdLinks(node, other)
		s.holdLinks(other, node)
	}
}

// The leader counts an acknowledgement that its sender forgets, and completes the quorum with a
// replica that has already told the sender that it lacks the entry.
func TestFenceStopsCommitWithForgottenAcknowledgement(t *testing.T) {
	runScenario := func(bug plantedBug) error {
		return catchViolation(func() {
			s, leader, followers := startGroup(1, 5, bug)
			forgetful, late := followers[0], followers[1]
			s.holdLinks(leader, followers[1:]...)
			s.proposeEntry(leader)
			s.runFor(20 * time.Millisecond)
			s.holdLinks(leader, forgetful)
			s.holdLinks(forgetful, leader)
			for _, follower := range followers[1:] {
				s.holdLinks(follower, leader)
			}
			s.stopNode(forgetful, true)
			s.damageDisk(forgetful, 0)
			s.startNode(forgetful)
			s.requireProgress("recovery", func() bool {
				// A timeout of the leader would raise the term as the fence does, and hide the planted bug.
				for _, follower := range followers[1:] {
					follower.leaderTick = follower.now
					leader.peers[follower.address].responseTick = leader.now
				}
				return forgetful.recovery == nil
			})
			s.isolateNode(late)
			s.releaseLinks(leader, late)
			s.releaseLinks(late, leader)
			s.runFor(20 * time.Millisecond)
			s.stopNode(leader, true)
			s.commitEntry()
			s.healAndVerify()
		})
	}
	require.NoError(t, runScenario(""))
	require.ErrorContains(t, runScenario(bugFenceIgnored), "was committed")
}

// A follower and a deposed leader are no quorum for a read unless the follower is in that leader's
// term when it asks. Here its request is misdirected to the deposed leader.
func TestReadRequestCountsOnlyInTheLeadersTerm(t *testing.T) {
	runScenario := func(bug plantedBug) error {
		return catchViolation(func() {
			s, deposed, followers := startGroup(1, 3, bug)
			s.isolateNode(deposed)
			s.links[followers[0].number][deposed.number] = simulatedLink{isDropping: true}
			s.links[followers[1].number][deposed.number] = simulatedLink{isDropping: true}
			followers[0].observeDisconnect(deposed.address)
			followers[1].observeDisconnect(deposed.address)
			s.commitEntry()
			asker := followers[0]
			if asker.isLeader() {
				asker = followers[1]
			}
			s.releaseLinks(asker, deposed)
			s.releaseLinks(deposed, asker)
			asker.addresses[asker.leaderID] = deposed.address
			s.holdLinks(s.findLeader(), asker)
			s.startRead(asker)
			s.runFor(20 * time.Millisecond)
		})
	}
	require.NoError(t, runScenario(""))
	require.ErrorContains(t, runScenario(bugReadTermIgnored), "got read index")
}

func TestFollowerReadTakesOneRoundTrip(t *testing.T) {
	s, leader, followers := startGroup(1, 3, "")
	s.isolateNode(followers[1])
	s.startRead(followers[0])
	s.holdLinks(followers[0], leader)
	request := s.links[followers[0].number][leader.number].queues[0]
	request[len(request)-1].run()
	s.runFor(s.maxLatency)
	require.Equal(t, 1, s.readCount)
}

// The first voter in turn loses its pre-vote if its log is shorter, or if it gives up the leader a tick earlier.
func TestRefusedPreVoteCostsNoStagger(t *testing.T) {
	for seed := range uint64(40) {
		s, leader, followers := startGroup(seed, 3, "")
		for range 300 {
			s.proposeEntry(leader)
			s.runFor(5 * time.Millisecond)
		}
		s.holdLinks(leader, followers[seed%2])
		s.proposeEntry(leader)
		s.runFor(2 * time.Millisecond)
		s.isolateNode(leader)
		s.requireProgress("timeout", func() bool {
			return followers[0].leaderID != leader.id && followers[1].leaderID != leader.id
		})
		start := s.now
		s.requireProgress("election", func() bool { return followers[0].isLeader() || followers[1].isLeader() })
		require.Less(t, s.now-start, 2*timing.TickInterval, "seed %d", seed)
		s.healAndVerify()
	}
}

// Proposals would wait for the timeout of the transfer.
func TestNewLeaderDoesNotHandOverToItsSilentPredecessor(t *testing.T) {
	s, former, followers := startGroup(1, 3, "")
	s.isolateNode(former)
	s.requireProgress("election", func() bool { return followers[0].isLeader() || followers[1].isLeader() })
	leader, other := followers[0], followers[1]
	if other.isLeader() {
		leader, other = other, leader
	}
	require.ErrorIs(t, leader.transferLeadership(former.name), txn.ErrUnavailable)
	require.NoError(t, leader.transferLeadership(other.name))
}

// The limits are in simulated time, with up to 1 ms for each message and each sync.
func TestStallAfterLeaderFault(t *testing.T) {
	cases := map[string]struct {
		limit  time.Duration
		inject func(*simulator, *simulatedNode)
	}{
		"transfer": {15 * time.Millisecond, func(s *simulator, leader *simulatedNode) {
			_ = leader.transferLeadership("")
		}},
		"kill": {100 * time.Millisecond, func(s *simulator, leader *simulatedNode) {
			s.stopNode(leader, false)
		}},
		"power loss": {time.Second, func(s *simulator, leader *simulatedNode) { s.stopNode(leader, true) }},
		"pause": {time.Second, func(s *simulator, leader *simulatedNode) {
			leader.pausedUntil = s.now + time.Minute
		}},
		"partition":   {time.Second, (*simulator).isolateNode},
		"cannot send": {time.Second, func(s *simulator, leader *simulatedNode) { s.holdLinks(leader, s.nodes...) }},
		"stalled disk": {15 * time.Millisecond, func(s *simulator, leader *simulatedNode) {
			leader.stalledUntil = s.now + time.Minute
		}},
		"cannot receive": {time.Second, func(s *simulator, leader *simulatedNode) {
			for _, node := range s.nodes {
				s.holdLinks(node, leader)
			}
		}},
	}
	for name, fault := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var longest time.Duration
			for seed := range uint64(100) {
				s, leader, _ := startGroup(seed, 3+2*int(seed%2), "")
				s.proposeEntry(leader)
				s.runFor(s.drawDuration(3 * time.Millisecond))
				start := s.now
				fault.inject(s, leader)
				s.commitEntry()
				longest = max(longest, s.now-start)
			}
			t.Logf("longest stall: %v", longest)
			require.LessOrEqual(t, longest, fault.limit)
		})
	}
}

func TestFormerLeaderWithStalledDiskKeepsApplying(t *testing.T) {
	s, stalled, _ := startGroup(1, 3, "")
	stalled.stalledUntil = s.now + time.Hour
	s.commitEntry()
	s.runFor(2 * time.Second)
	require.NotSame(t, stalled, s.findLeader())
	s.commitEntry()
	s.runFor(time.Second)
	require.Equal(t, s.getCommittedIndex(), stalled.applied)
}

func TestHealthyRestartKeepsTheLeader(t *testing.T) {
	for seed := range uint64(20) {
		s, leader, followers := startGroup(seed, 3+2*int(seed%2), "")
		term := leader.term
		s.stopNode(followers[0], false)
		s.commitEntry()
		s.startNode(followers[0])
		require.True(t, s.runUntil(20*time.Millisecond, func() bool { return s.areReady(followers[0]) }),
			"seed %d", seed)
		s.runFor(time.Second)
		require.Equal(t, term, followers[0].term)
	}
}

func TestLaggingFollowerGetsSnapshotWithoutRestart(t *testing.T) {
	s, leader, followers := startGroup(1, 3, "")
	s.links[leader.number][followers[0].number].isDropping = true
	s.commitEntry()
	s.commitEntry()
	require.NoError(t, leader.compact(leader.applied, binary.LittleEndian.AppendUint32(nil, leader.checksum)))
	s.healAndVerify()
	require.Equal(t, leader.log.snapshot.Index, followers[0].log.snapshot.Index)
}

func TestEmptyQuorumNeedsTheOverride(t *testing.T) {
	s, survivor, emptied := startGroup(1, 3, "")
	for _, node := range emptied {
		s.stopNode(node, false)
		s.damageDisk(node, 0)
	}
	for _, node := range emptied {
		s.startNode(node)
	}
	s.runFor(5 * time.Second)
	require.Error(t, survivor.checkReady())
	for _, node := range emptied {
		require.ErrorContains(t, node.checkReady(), "empty directories")
	}
	emptied[0].recovery.forceTick = emptied[0].now + requestTicks
	s.healAndVerify()
}

// The caller deletes the directory of a removed replica.
func TestMemberWithWrongAddressIsNotReportedAsRemoved(t *testing.T) {
	s, _, followers := startGroup(1, 3, "")
	moved := followers[0]
	s.stopNode(moved, false)
	moved.config.Address = "9"
	s.startNode(moved)
	require.Equal(t, RoleRecovering, moved.getRole())
	require.ErrorContains(t, moved.checkReady(), "its group lists it at")
}

// The override can lose entries, but a returning replica must not bring them back or diverge silently.
func TestReplicaThatDivergedFromForcedRecoveryStops(t *testing.T) {
	s, leader, followers := startGroup(1, 3, "")
	s.stopNode(followers[1], true)
	survivingIndex := s.getCommittedIndex()
	for range 3 {
		s.commitEntry()
	}
	s.stopNode(leader, true)
	s.stopNode(followers[0], true)
	s.damageDisk(followers[0], 0)
	s.history = s.history[:survivingIndex+1]
	s.startNode(followers[0])
	s.startNode(followers[1])
	s.runFor(time.Second)
	require.Equal(t, []Member{exportMember(findMemberByName(followers[1].getMembership(), leader.config.Name))},
		followers[0].getStatus().Awaited)
	followers[0].recovery.forceTick = followers[0].now + requestTicks
	s.commitEntry()

	// The returning replica replays its own history until recovery stops it.
	current := s.history
	s.history = slices.Clone(current[:survivingIndex+1])
	s.startNode(leader)
	s.history = current
	require.ErrorContains(t, catchViolation(func() { s.runFor(time.Second) }), "empty the data directory")
}

// Raft would send in one burst what the leader has appended during the copy.
func TestRecoveryCopiesEntriesAppendedDuringTheCopy(t *testing.T) {
	s, leader, followers := startGroup(1, 3, "")
	returning := followers[0]
	appendFetches := func(count int) {
		for range count {
			_, err := leader.propose(make([]byte, maxFetchBytes), false)
			require.NoError(t, err)
			s.processOutput(leader)
		}
	}
	s.stopNode(returning, false)
	appendFetches(8)
	s.runFor(100 * time.Millisecond)
	s.startNode(returning)
	s.requireProgress("start of the copy", func() bool { return returning.recovery.stage == stageCopy })
	appendFetches(3)
	lastIndex := leader.log.getLastIndex()
	s.requireProgress("end of the copy", func() bool {
		return returning.recovery == nil || returning.recovery.stage == stageSync
	})
	require.Equal(t, lastIndex, returning.log.getLastIndex())
}
