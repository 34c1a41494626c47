package consensus

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/timing"
)

// deferEntry is proposeEntry for a deferred entry.
func (s *simulator) deferEntry(node *simulatedNode) position {
	if !s.isRunning(node) {
		return position{}
	}
	s.proposalCount++
	proposed, _ := node.proposeDeferred(fmt.Appendf(nil, "entry %d", s.proposalCount))
	s.processOutput(node)
	return proposed
}

// startGroupAfterTick returns an idle group whose leader has just ticked, and has no heartbeat in flight.
func startGroupAfterTick() (*simulator, *simulatedNode, []*simulatedNode) {
	s, leader, followers := startGroup(1, 3, "")
	tick := leader.now
	s.runUntil(time.Second, func() bool { return leader.now > tick && leader.now%heartbeatTicks == 2 })
	return s, leader, followers
}

func TestDeferredEntriesShareMessageAndWriteWithNextEntry(t *testing.T) {
	s, leader, followers := startGroupAfterTick()
	first := s.deferEntry(leader)
	s.deferEntry(leader)
	s.runFor(timing.TickInterval / 2)
	require.Nil(t, leader.writing)
	require.Less(t, followers[0].log.getLastIndex(), first.index)

	last, err := leader.propose([]byte("batch"), true)
	require.NoError(t, err)
	require.Len(t, leader.open.writes, 3)
	require.Len(t, leader.outbox, len(followers))
	for _, outgoing := range leader.outbox {
		require.Equal(t, raftpb.MsgApp, getRaftType(outgoing.message))
		require.Len(t, outgoing.message.Entries, 3)
	}
	s.processOutput(leader)
	require.True(t, s.runUntil(timing.TickInterval/2, func() bool { return s.isCommitted(last) }))
}

func TestCommitIndexPassesDeferredEntries(t *testing.T) {
	s, leader, followers := startGroupAfterTick()
	earlier, deferred := s.proposeEntry(leader), s.deferEntry(leader)
	s.runFor(timing.TickInterval * 3 / 4)
	for _, follower := range followers {
		require.Equal(t, earlier.index, follower.commit)
		require.Equal(t, earlier.index, follower.log.getLastIndex())
	}
	require.True(t, s.runUntil(timing.TickInterval, func() bool { return s.isCommitted(deferred) }), "a tick sends it")
}

func TestDeferredEntriesAreLimitedBySize(t *testing.T) {
	_, leader, followers := startGroupAfterTick()
	for _, expectedCount := range []int{0, len(followers)} {
		_, err := leader.proposeDeferred(make([]byte, maxDeferredBytes/2+1))
		require.NoError(t, err)
		require.Len(t, leader.outbox, expectedCount)
		require.Equal(t, expectedCount > 0, leader.hasBatch())
	}
}

func TestSimulationWithDeferredEntries(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		group.Go(func() error {
			_, err := runConfiguredScenario(seed, "", func(s *randomScenario) {
				s.repeat(20*time.Millisecond, func() { s.deferEntry(s.drawNode()) })
			})
			assert.NoError(t, err, "replay with -simulation.seed=%d -simulation.count=1", seed)
			return nil
		})
	}
	require.NoError(t, group.Wait())
}
