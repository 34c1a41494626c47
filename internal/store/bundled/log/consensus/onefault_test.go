package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
)

// runOneFaultyMachine lets one machine fail in several steps and then die, in half of the seeds while the
// members change. The others must commit without an operator.
func runOneFaultyMachine(seed uint64, bug plantedBug) error {
	voterCount := 3 + 2*int(seed%4/3)
	s := newSimulator(seed, voterCount+1, bug)
	scenario := &randomScenario{simulator: s}
	return catchViolation(func() {
		s.bootstrapGroup(voterCount)
		s.hasPairCommit, s.demotionTicks = seed%5 < 2, plannedStopDemotionTicks
		faulty := s.findLeader()
		if s.random.IntN(4) == 0 {
			faulty = s.nodes[s.random.IntN(voterCount)]
		}
		scenario.repeat(100*time.Millisecond, func() {
			for _, node := range s.nodes {
				s.proposeEntry(node)
			}
		})
		for range 1 + s.random.IntN(5) {
			scenario.failOneStep(faulty)
			s.runFor(s.drawDuration(10 * time.Second >> (3 * s.random.IntN(3))))
		}
		if seed%2 == 0 {
			scenario.failDuringReplacement(faulty, voterCount)
		}
		s.stopNode(faulty, s.random.IntN(2) == 0)
		s.runFor(2 * time.Second)
		s.commitEntry()
		scenario.isOver = true
		s.healAndVerify()
	})
}

func (s *randomScenario) failOneStep(faulty *simulatedNode) {
	peer, duration := s.nodes[s.random.IntN(len(s.nodes))], s.drawDuration(20*time.Second)
	switch s.random.IntN(8) {
	case 0:
		faulty.pausedUntil = max(faulty.pausedUntil, s.now+duration/2)
	case 1:
		faulty.stalledUntil = s.now + duration/2
	case 2:
		s.rollBackNode(faulty, s.random.IntN(faulty.syncedLength+1))
	case 3:
		s.cutLink(faulty, peer, duration)
	case 4:
		s.cutLink(peer, faulty, duration)
	default:
		s.cutLink(faulty, peer, duration)
		s.cutLink(peer, faulty, duration)
	}
}

// failDuringReplacement replaces a healthy voter by the spare node. The links of faulty fail one by one while
// the removal commits.
func (s *randomScenario) failDuringReplacement(faulty *simulatedNode, voterCount int) {
	spare := s.nodes[voterCount]
	leaving := s.nodes[(faulty.number+1+s.random.IntN(voterCount-1))%voterCount]
	for deadline := s.now + 2*time.Second; s.now < deadline; s.runFor(timing.PollInterval) {
		leader := s.findLeader()
		if leader == nil {
			continue
		}
		isAdded := leader.stepAddMember(spare.name, spare.address) == nil
		if isAdded {
			_ = leader.stepRemoveMember(leaving.name)
		}
		s.processOutput(leader)
		if isAdded {
			break
		}
	}
	for _, peer := range s.nodes {
		s.schedule(s.drawDuration(3*time.Millisecond), func() { s.dropLinks(faulty, peer) })
	}
	s.runFor(10 * time.Millisecond)
}

func TestOneFaultyMachineNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		require.NoError(t, runOneFaultyMachine(seed, ""), "replay with -simulation.seed=%d -simulation.count=1", seed)
	}
}

func TestOneFaultyMachineDetectsPlantedBugs(t *testing.T) {
	const maxSeedCount = 2000
	for _, bug := range []plantedBug{bugLeaderDemotesAlone, bugMembershipCommitLost} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				if err := runOneFaultyMachine(seed, bug); err != nil {
					require.ErrorContains(t, err, "timeout: commit")
					require.NoError(t, runOneFaultyMachine(seed, ""))
					t.Logf("seed %d", seed)
					return
				}
			}
			t.Fatalf("no outage in %d seeds", maxSeedCount)
		})
	}
}
