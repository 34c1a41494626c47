package consensus

import (
	"encoding/binary"
	"flag"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("simulation.seed", 0, "first seed of TestSimulation")
	seedCount = flag.Uint64("simulation.count", 200, "number of seeds of TestSimulation")
)

const faultDuration = 10 * time.Second

// randomScenario is a run with random load and faults. The seed also selects the group size,
// whether members change, the speed of links and disks, and the mix of faults.
type randomScenario struct {
	*simulator
	// maxDamaged is the number of disks that may have lost synced data at one time.
	maxDamaged int
	isOver     bool
}

func runRandomScenario(seed uint64, bug plantedBug) (*simulator, error) {
	return runScenario(seed, bug, false)
}

// runScenario collects votes with hasPairCommit, and otherwise requests read indexes.
func runScenario(seed uint64, bug plantedBug, hasPairCommit bool) (*simulator, error) {
	return runConfiguredScenario(seed, bug, func(s *randomScenario) { s.hasPairCommit = hasPairCommit })
}

// runConfiguredScenario calls configure before the group starts.
func runConfiguredScenario(seed uint64, bug plantedBug, configure func(*randomScenario)) (s *simulator, err error) {
	voterCount, hasMembershipChanges := 3+2*int(seed%2), seed%3 == 0
	scenario := &randomScenario{maxDamaged: voterCount / 2}
	faults := []func(){
		scenario.crashOne, scenario.crashOne, scenario.crashAll, scenario.damageOne,
		scenario.damageOne, scenario.pauseOne,
		scenario.stallDisk, scenario.cutLinks, scenario.cutLinks, scenario.isolateOne, scenario.transferLeader,
		scenario.compactOne,
	}
	nodeCount := voterCount
	if hasMembershipChanges {
		nodeCount, scenario.maxDamaged = voterCount+2, 1
	}
	s = newSimulator(seed, nodeCount, bug)
	scenario.simulator = s
	configure(scenario)
	return s, catchViolation(func() {
		s.bootstrapGroup(voterCount)
		s.maxLatency, s.maxSyncTime = s.drawDuration(20*time.Millisecond), s.drawDuration(20*time.Millisecond)
		if seed%7 < 3 {
			s.fetchBytes = 1 + s.random.Int64N(2000)
		}
		if seed%5 != 0 {
			// The faults are shorter than Config.DemotionDelay can be.
			s.demotionTicks = 2*heartbeatTicks + s.random.Int64N(80)
		}
		for _, fault := range faults {
			if s.random.IntN(4) > 0 {
				scenario.repeat(500*time.Millisecond+s.drawDuration(8*time.Second), fault)
			}
		}
		scenario.repeat(100*time.Millisecond, scenario.revealCommit)
		if hasMembershipChanges {
			scenario.repeat(300*time.Millisecond, scenario.changeMembership)
		}
		scenario.repeat(40*time.Millisecond, func() {
			for _, node := range s.nodes {
				s.proposeEntry(node)
			}
		})
		scenario.repeat(40*time.Millisecond, func() { s.startRead(scenario.drawNode()) })
		s.runFor(faultDuration)
		scenario.isOver = true
		s.healAndVerify()
	})
}

func (s *randomScenario) repeat(maxInterval time.Duration, action func()) {
	s.schedule(s.drawDuration(maxInterval), func() {
		if !s.isOver {
			action()
			s.repeat(maxInterval, action)
		}
	})
}

// drawNode prefers the leader.
func (s *randomScenario) drawNode() *simulatedNode {
	if leader := s.findLeader(); leader != nil && s.random.IntN(3) == 0 {
		return leader
	}
	return s.nodes[s.random.IntN(len(s.nodes))]
}

// drawFaultDuration is spread over several orders of magnitude.
func (s *randomScenario) drawFaultDuration() time.Duration {
	return s.drawDuration(2 * time.Second >> (2 * s.random.IntN(4)))
}

func (s *randomScenario) restartNode(node *simulatedNode, isPowerLoss bool) {
	s.stopNode(node, isPowerLoss)
	s.schedule(s.drawFaultDuration(), func() {
		if node.replica == nil {
			s.startNode(node)
		}
	})
}

func (s *randomScenario) crashOne() { s.restartNode(s.drawNode(), s.random.IntN(2) == 0) }

func (s *randomScenario) crashAll() {
	for _, node := range s.nodes {
		s.restartNode(node, true)
	}
}

// damageOne empties a disk, or rolls it back by a little or by a lot.
func (s *randomScenario) damageOne() {
	node, damagedCount := s.drawNode(), 0
	for _, other := range s.nodes {
		// A node that is not a member does not recover until it is added.
		if other.isDamaged && other != node && s.mayBeMember(other) {
			damagedCount++
		}
	}
	if damagedCount < s.maxDamaged {
		s.restartNode(node, s.random.IntN(2) == 0)
		lengths := []int{0, s.random.IntN(len(node.disk) + 1), max(0, len(node.disk)-s.random.IntN(400))}
		s.damageDisk(node, lengths[s.random.IntN(len(lengths))])
	}
}

// mayBeMember is false only if every node runs and none lists node.
func (s *randomScenario) mayBeMember(node *simulatedNode) bool {
	for _, other := range s.nodes {
		if other.replica == nil {
			return true
		}
		for _, membership := range other.log.getMembershipsFrom(other.commit) {
			if findMemberByName(membership, node.config.Name) != nil {
				return true
			}
		}
	}
	return false
}

func (s *randomScenario) pauseOne() {
	node := s.drawNode()
	node.pausedUntil = max(node.pausedUntil, s.now+s.drawFaultDuration())
	// A resumed leader is asked for a read before it can learn of its successor.
	s.schedule(node.pausedUntil-s.now, func() { s.startRead(node) })
}

func (s *randomScenario) stallDisk() { s.drawNode().stalledUntil = s.now + s.drawFaultDuration() }

func (s *randomScenario) cutLink(from, to *simulatedNode, duration time.Duration) {
	link := &s.links[from.number][to.number]
	link.isHeld = s.random.IntN(3) > 0
	link.isDropping = !link.isHeld
	s.schedule(duration, func() { s.releaseLinks(from, to) })
}

// cutLinks affects random directions of one node, each for its own duration.
func (s *randomScenario) cutLinks() {
	node := s.drawNode()
	for _, other := range s.nodes {
		for _, pair := range [][2]*simulatedNode{{node, other}, {other, node}} {
			if s.random.IntN(2) == 0 {
				s.cutLink(pair[0], pair[1], s.drawFaultDuration())
			}
		}
	}
}

func (s *randomScenario) isolateOne() {
	node, duration := s.drawNode(), s.drawFaultDuration()
	for _, other := range s.nodes {
		s.cutLink(node, other, duration)
		s.cutLink(other, node, duration)
	}
}

func (s *randomScenario) transferLeader() {
	if leader := s.findLeader(); leader != nil {
		_ = leader.transferLeadership("")
		s.processOutput(leader)
	}
}

func (s *randomScenario) compactOne() {
	for _, node := range s.nodes {
		if s.isRunning(node) && node.applied > 0 && s.random.IntN(2) == 0 {
			index := node.applied - s.random.Uint64N(min(node.applied, 5))
			_ = node.compact(index, binary.LittleEndian.AppendUint32(nil, s.history[index].checksum))
			s.processOutput(node)
		}
	}
}

// revealCommit tells a node of a recent committed entry, as the commit log does for a queue partition.
func (s *randomScenario) revealCommit() {
	node, index := s.drawNode(), s.getCommittedIndex()-s.random.Uint64N(min(s.getCommittedIndex(), 3))
	if !s.isRunning(node) || !s.hasPairCommit {
		return
	}
	entry := position{term: s.history[index].term, index: index}
	if s.bug == bugCommittedTermIgnored && index <= node.log.getLastIndex() {
		entry.term = node.log.getTerm(index)
	}
	node.observeCommitted(entry)
	s.processOutput(node)
}

func (s *randomScenario) changeMembership() {
	leader, node := s.findLeader(), s.drawNode()
	if leader == nil {
		return
	}
	if s.random.IntN(3) > 0 {
		_ = leader.stepAddMember(node.config.Name, node.config.Address)
	} else if len(newConfState(leader.getMembership()).Voters) > 3 {
		_ = leader.stepRemoveMember(node.config.Name)
	}
	s.processOutput(leader)
}

func TestSimulation(t *testing.T) {
	var entryCount, readCount, crashCount, termCount, demotionCount atomic.Int64
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			s, err := runRandomScenario(seed, "")
			if err != nil {
				return fmt.Errorf("replay with -simulation.seed=%d -simulation.count=1: %w", seed, err)
			}
			entryCount.Add(int64(len(s.history)))
			readCount.Add(int64(s.readCount))
			crashCount.Add(int64(s.crashCount))
			termCount.Add(int64(len(s.leaders)))
			if s.hasDemoted {
				demotionCount.Add(1)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d seeds: %d committed entries, %d reads, %d crashes, %d leaders, %d seeds with a demotion",
		*seedCount, entryCount.Load(), readCount.Load(), crashCount.Load(), termCount.Load(), demotionCount.Load())
}

func TestSimulationReplaysFromItsSeed(t *testing.T) {
	t.Parallel()
	traces := map[uint32]bool{}
	for seed := range uint64(6) {
		first, _ := runRandomScenario(seed, "")
		second, _ := runRandomScenario(seed, "")
		require.Equal(t, first.trace, second.trace, "seed %d", seed)
		traces[first.trace] = true
	}
	require.Len(t, traces, 6)
}

func TestSimulationDetectsPlantedBugs(t *testing.T) {
	requireDetection(t, false, bugRecoverySkipped, bugAcknowledgeBeforeSync, bugUnconfirmedRead, bugCopySkipped)
}

func requireDetection(t *testing.T, hasPairCommit bool, bugs ...plantedBug) {
	const maxSeedCount = 2000
	for _, bug := range bugs {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				// A bug may also stop progress, but the expected result is a wrong answer.
				if _, err := runScenario(seed, bug, hasPairCommit); err != nil &&
					!strings.Contains(err.Error(), "timeout") {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatalf("no violation in %d seeds", maxSeedCount)
		})
	}
}
