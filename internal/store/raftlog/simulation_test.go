package raftlog

import (
	"encoding/binary"
	"flag"
	"fmt"
	"runtime"
	"slices"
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

func runRandomScenario(seed uint64, bug plantedBug) (s *simulator, err error) {
	voterCount, hasMembershipChanges := 3+2*int(seed%2), seed%3 == 0
	scenario := &randomScenario{maxDamaged: voterCount / 2}
	faults := []func(){
		scenario.crashOne, scenario.crashOne, scenario.crashAll, scenario.damageOne, scenario.damageOne, scenario.pauseOne,
		scenario.stallDisk, scenario.cutLinks, scenario.cutLinks, scenario.isolateOne, scenario.transferLeader, scenario.compactOne,
	}
	nodeCount := voterCount
	if hasMembershipChanges {
		nodeCount, scenario.maxDamaged = voterCount+2, 1
	}
	s = newSimulator(seed, nodeCount, bug)
	scenario.simulator = s
	return s, catchViolation(func() {
		s.bootstrapGroup(voterCount)
		s.maxLatency, s.maxSyncTime = s.drawDuration(20*time.Millisecond), s.drawDuration(20*time.Millisecond)
		for _, fault := range faults {
			if s.random.IntN(4) > 0 {
				scenario.repeat(500*time.Millisecond+s.drawDuration(8*time.Second), fault)
			}
		}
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
	var entryCount, readCount, crashCount, termCount atomic.Int64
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
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d seeds: %d committed entries, %d reads, %d crashes, %d leaders",
		*seedCount, entryCount.Load(), readCount.Load(), crashCount.Load(), termCount.Load())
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
	const maxSeedCount = 2000
	for _, bug := range []plantedBug{bugRecoverySkipped, bugAcknowledgeBeforeSync, bugUnconfirmedRead, bugCopySkipped} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				// A bug may also stop progress, but the expected result is a wrong answer.
				if _, err := runRandomScenario(seed, bug); err != nil && !strings.Contains(err.Error(), "timeout") {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatalf("no violation in %d seeds", maxSeedCount)
		})
	}
}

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
			s.requireProgress("recovery", func() bool { return forgetful.recovery == nil })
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

// The limits are in simulated time, with up to 1 ms for each message and each sync.
func TestStallAfterLeaderFault(t *testing.T) {
	cases := map[string]struct {
		limit  time.Duration
		inject func(*simulator, *simulatedNode)
	}{
		"transfer":     {15 * time.Millisecond, func(s *simulator, leader *simulatedNode) { _ = leader.transferLeadership("") }},
		"kill":         {100 * time.Millisecond, func(s *simulator, leader *simulatedNode) { s.stopNode(leader, false) }},
		"power loss":   {time.Second, func(s *simulator, leader *simulatedNode) { s.stopNode(leader, true) }},
		"pause":        {time.Second, func(s *simulator, leader *simulatedNode) { leader.pausedUntil = s.now + time.Minute }},
		"partition":    {time.Second, (*simulator).isolateNode},
		"cannot send":  {time.Second, func(s *simulator, leader *simulatedNode) { s.holdLinks(leader, s.nodes...) }},
		"stalled disk": {15 * time.Millisecond, func(s *simulator, leader *simulatedNode) { leader.stalledUntil = s.now + time.Minute }},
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

func TestHealthyRestartKeepsTheLeader(t *testing.T) {
	for seed := range uint64(20) {
		s, leader, followers := startGroup(seed, 3+2*int(seed%2), "")
		term := leader.term
		s.stopNode(followers[0], false)
		s.commitEntry()
		s.startNode(followers[0])
		require.True(t, s.runUntil(20*time.Millisecond, func() bool { return s.areReady(followers[0]) }), "seed %d", seed)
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
	require.Equal(t, []Member{exportMember(findMemberByName(followers[1].getMembership(), leader.config.Name))}, followers[0].getStatus().Awaited)
	followers[0].recovery.forceTick = followers[0].now + requestTicks
	s.commitEntry()

	// The returning replica replays its own history until recovery stops it.
	current := s.history
	s.history = slices.Clone(current[:survivingIndex+1])
	s.startNode(leader)
	s.history = current
	require.ErrorContains(t, catchViolation(func() { s.runFor(time.Second) }), "empty the data directory")
}
