package partition

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

const testRoundInterval = 5 * time.Millisecond

// commitSentRecords completes the records that e has sent, and returns their number.
func commitSentRecords(e *Enqueuer) int {
	synctest.Wait()
	sent := takeSentRecords(e)
	for _, item := range sent {
		item.done(nil, nil)
	}
	return len(sent)
}

func TestBlocksLeaveOnlyWithPacedRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, view := newLeaderlessEnqueuer(t), &membership.View{}
		for range 20 {
			require.True(t, e.ScheduleRound(view, testRoundInterval, true))
			for range 10 {
				e.Enqueue(newSizedEntry(100), func(error) {})
				time.Sleep(testRoundInterval / 10)
			}
			require.Zero(t, commitSentRecords(e))
			require.True(t, e.ScheduleRound(view, testRoundInterval, false))
			e.Enqueue(newSizedEntry(100), func(error) {})
			require.Zero(t, commitSentRecords(e))
			e.SendWithRound()
			require.Equal(t, 1, commitSentRecords(e))
		}
	})
}

func TestRoundIntervalLimitsBlocksWithoutRoundsUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newLeaderlessEnqueuer(t)
		countBlocks := func() (blockCount int) {
			for start := time.Now(); time.Since(start) < roundIntervalLifetime; time.Sleep(time.Millisecond) {
				e.Enqueue(newSizedEntry(100), func(error) {})
				blockCount += commitSentRecords(e)
			}
			return blockCount
		}
		e.ScheduleRound(&membership.View{}, testRoundInterval, false)
		e.SendWithRound()
		require.InDelta(t, int(roundIntervalLifetime/testRoundInterval), countBlocks(), 5)
		require.InDelta(t, int(roundIntervalLifetime/time.Millisecond), countBlocks(), 5)
	})
}

func TestBlockDoesNotWaitForRoundsOfOtherClusters(t *testing.T) {
	for name, test := range map[string]struct {
		leader   membership.Leader
		interval time.Duration
	}{
		"few relays":      {interval: minSharedInterval - 1},
		"local leader":    {leader: membership.Leader{IsLocal: true}, interval: testRoundInterval},
		"other partition": {leader: membership.Leader{Partition: 1}, interval: testRoundInterval},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := newLeaderlessEnqueuer(t)
				require.False(t, e.ScheduleRound(&membership.View{QueueLeader: test.leader}, test.interval, true))
				e.Enqueue(newSizedEntry(100), func(error) {})
				require.Equal(t, 1, commitSentRecords(e))
			})
		})
	}
}

func TestBlockLeavesIfItsRoundIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newLeaderlessEnqueuer(t)
		e.ScheduleRound(&membership.View{}, testRoundInterval, true)
		e.Enqueue(newSizedEntry(100), func(error) {})
		require.Zero(t, commitSentRecords(e))
		time.Sleep(testRoundInterval + maxBlockInterval)
		require.Equal(t, 1, commitSentRecords(e))
	})
}

func TestProbesAvoidTheLinkOfLargeBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, view := newLeaderlessEnqueuer(t), &membership.View{}
		for range 2 * maxBlockBytes / (lane.MaxUnpacedBytes / 2) {
			e.Enqueue(newSizedEntry(lane.MaxUnpacedBytes/2), func(error) {})
		}
		require.False(t, e.ScheduleRound(view, testRoundInterval, true))
		for commitSentRecords(e) > 0 {
		}
		require.True(t, e.ScheduleRound(view, testRoundInterval, true))
	})
}
