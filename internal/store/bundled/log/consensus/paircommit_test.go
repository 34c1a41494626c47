package consensus

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/timing"
)

func TestSimulationWithPairCommit(t *testing.T) {
	var pairCommitCount, followerReadCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		group.Go(func() error {
			s, err := runScenario(seed, "", true)
			assert.NoError(t, err, "replay with -simulation.seed=%d -simulation.count=1", seed)
			pairCommitCount.Add(int64(s.pairCommitCount))
			followerReadCount.Add(int64(s.followerReadCount))
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.Positive(t, pairCommitCount.Load())
	require.Positive(t, followerReadCount.Load())
}

// This seed once lost an applied entry, by the fault of TestRestartedLeaderWithdrawsItsAnnouncement.
func TestSeedThatHasFailed(t *testing.T) {
	_, err := runScenario(2196, "", true)
	require.NoError(t, err)
}

func TestSimulationDetectsPlantedBugsInQueuePartitions(t *testing.T) {
	requireDetection(t, true, bugUnsyncedAnnounced, bugCommittedTermIgnored)
}

// The leader announces an entry and loses its disk. The entry reaches the follower only after that has
// told the recovering leader that its log ends before it.
func TestRestartedLeaderWithdrawsItsAnnouncement(t *testing.T) {
	runScenario := func(bug plantedBug) error {
		return catchViolation(func() {
			s, leader, followers := startGroup(1, 3, bug)
			s.hasPairCommit = true
			s.runFor(2 * timing.TickInterval)
			late := followers[0]
			s.dropLinks(leader, followers[1])
			s.proposeEntry(leader)
			s.holdLinks(leader, late)
			s.runFor(3 * time.Millisecond)
			bulk := &s.links[leader.number][late.number].queues[1]
			delayed := *bulk
			*bulk = nil
			s.releaseLinks(leader, followers...)
			s.rollBackNode(leader, 0)
			s.requireProgress("recovery", func() bool { return leader.recovery == nil })
			s.isolateNode(late)
			for _, message := range delayed {
				message.run()
			}
			s.commitEntry()
			s.healAndVerify()
		})
	}
	require.NoError(t, runScenario(""))
	require.ErrorContains(t, runScenario(bugAnnouncementKept), "was committed")
}
