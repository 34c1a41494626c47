package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// splitGroup has two histories. The discarded one has replaced the members of the recovered one, except returning[0].
type splitGroup struct {
	*simulator
	recovered, returning []*simulatedNode
	// otherHistory is the one against which the simulator does not check.
	otherHistory []historyEntry
	// lastEntry is committed in the recovered history.
	lastEntry position
}

// newSplitGroup returns a group whose nodes are stopped, and which checks against the recovered history.
func newSplitGroup(seed uint64) *splitGroup {
	s := newSimulator(seed, 5, "")
	s.bootstrapGroup(3)
	s.commitEntry()
	s.runFor(time.Second)
	g := &splitGroup{simulator: s, recovered: s.nodes[1:3], returning: []*simulatedNode{s.nodes[0], s.nodes[3], s.nodes[4]}}
	s.stopNode(g.recovered[0], false)
	survivingIndex := s.getCommittedIndex()
	for index, replaced := range g.recovered {
		added := g.returning[index+1].config
		for _, step := range []func(*simulatedNode) error{
			func(leader *simulatedNode) error { return leader.stepAddMember(added.Name, added.Address) },
			func(leader *simulatedNode) error { return leader.stepRemoveMember(replaced.config.Name) },
		} {
			s.requireProgress("change of members", func() bool {
				leader := s.findLeader()
				if leader == nil {
					return false
				}
				defer s.processOutput(leader)
				return step(leader) == nil
			})
			// A leader does not remove itself.
			s.stopNode(replaced, false)
		}
	}
	s.runFor(time.Second)
	g.stopNodes(s.nodes)
	s.runFor(time.Second)
	s.damageDisk(g.recovered[1], 0)
	g.otherHistory, s.history = slices.Clone(s.history), s.history[:survivingIndex+1]
	g.startNodes(g.recovered)
	s.runFor(time.Second)
	s.forceRecovery(g.recovered...)
	s.runFor(time.Second)
	g.lastEntry = s.findLeader().log.getLastPosition()
	g.stopNodes(s.nodes)
	s.runFor(time.Second)
	if seed%2 == 0 {
		// Each history then dials only its own members.
		for _, node := range s.nodes {
			node.config.Seeds = nil
		}
	}
	return g
}

func (g *splitGroup) swapHistories() { g.history, g.otherHistory = g.otherHistory, g.history }

func (g *splitGroup) startNodes(nodes []*simulatedNode) {
	for _, node := range nodes {
		g.startNode(node)
	}
}

func (g *splitGroup) stopNodes(nodes []*simulatedNode) {
	for _, node := range nodes {
		g.stopNode(node, false)
	}
}

// runWithExits runs for duration, in which only a returning node may exit.
func (g *splitGroup) runWithExits(t *testing.T, duration time.Duration) {
	for end := g.now + duration; g.now < end; {
		if err := catchViolation(func() { g.runFor(end - g.now) }); err != nil {
			index := slices.IndexFunc(g.returning, func(node *simulatedNode) bool { return node.replica != nil && node.err != nil })
			require.GreaterOrEqual(t, index, 0, err)
			require.ErrorContains(t, err, "empty the data directory")
			g.stopNode(g.returning[index], false)
		}
	}
}

// startReturningNodes lets the discarded history commit.
func (g *splitGroup) startReturningNodes(nodes []*simulatedNode) {
	g.swapHistories()
	g.startNodes(nodes)
	if len(nodes) == len(g.returning) {
		g.commitEntry()
	}
	g.runFor(time.Second)
	g.swapHistories()
}

func (g *splitGroup) requireNoReturningVoter(t *testing.T) {
	for _, node := range g.returning {
		require.True(t, node.replica == nil || node.raft == nil || node.log.hasEntry(g.lastEntry), "node %d votes", node.number)
	}
}

func TestReturningMajorityDoesNotReplaceRecoveredLog(t *testing.T) {
	for seed := range uint64(40) {
		g := newSplitGroup(seed)
		if isEmptied := seed%4 < 2; isEmptied {
			g.damageDisk(g.returning[0], 0)
			g.startReturningNodes(g.returning[1:])
			g.startNodes(g.recovered)
			g.runFor(time.Second)
			g.startNode(g.returning[0])
		} else {
			g.startReturningNodes(g.returning)
			g.startNodes(g.recovered)
		}
		g.runWithExits(t, 5*time.Second)
		g.requireNoReturningVoter(t)
		g.stopNodes(g.returning)
		g.forceRecovery(g.recovered...)
		require.True(t, g.findLeader().log.hasEntry(g.lastEntry), "seed %d", seed)
		require.False(t, IsLossyBetween(g.lastEntry.term, g.findLeader().term), "seed %d", seed)
	}
}

// One probe of the recovered history reaches one returning node.
func TestSupersededReplicasAwaitOperatorAcrossRestarts(t *testing.T) {
	for seed := range uint64(10) {
		g := newSplitGroup(seed)
		g.startReturningNodes(g.returning)
		g.startNode(g.recovered[0])
		sender, receiver := g.recovered[0].replica, g.returning[0]
		g.stopNode(g.recovered[0], false)
		sender.recovery.floorTerm = sender.term
		sender.sendProbe(receiver.config.Address)
		receiver.receive(sender.address, sender.outbox[len(sender.outbox)-1].message)
		g.swapHistories()
		for range 2 {
			g.runFor(5 * time.Second)
			for _, node := range g.returning {
				require.ErrorContains(t, node.checkReady(), "has missed a forced recovery", "seed %d", seed)
			}
			g.stopNodes(g.returning)
			g.startNodes(g.returning)
		}

		// The forced recovery of a peer does not give up the recovered history.
		g.runFor(time.Second)
		receiver.recovery.forceTick = receiver.now + 10*requestTicks
		g.runFor(2 * time.Second)
		require.ErrorContains(t, receiver.checkReady(), "has missed a forced recovery", "seed %d", seed)

		g.forceRecovery(g.returning...)
		require.True(t, IsLossyBetween(g.lastEntry.term, g.findLeader().term), "seed %d", seed)
	}
}

// An empty replica can be a member of both histories.
func TestEmptyReplicaTakesTermOfRecoveryOnlyWithItsEvidence(t *testing.T) {
	g := newSplitGroup(1)
	empty, sender := g.returning[0], g.recovered[0]
	g.damageDisk(empty, 0)
	g.startNodes([]*simulatedNode{empty, sender})
	deliverLastMessage := func() { empty.receive(sender.address, sender.outbox[len(sender.outbox)-1].message) }
	sender.recovery.floorTerm = sender.term
	sender.sendProbe(empty.address)
	deliverLastMessage()
	require.Zero(t, empty.term)

	sender.handleProbe(empty.address, empty.outbox[len(empty.outbox)-1].message)
	sender.outbox = slices.DeleteFunc(sender.outbox, func(sent outgoingMessage) bool {
		return sent.message.Kind != logpb.Kind_KIND_PROBE_REPLY
	})
	deliverLastMessage()
	require.NotZero(t, empty.getGroupID())
	require.Equal(t, g.lastEntry.term, empty.getNewestLogTerm())
}
