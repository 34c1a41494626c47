package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// appendBytes commits about byteCount bytes in entries of entryBytes.
func (s *simulator) appendBytes(leader *simulatedNode, byteCount, entryBytes int) {
	for range byteCount / entryBytes {
		if _, err := leader.propose(make([]byte, entryBytes), false); err != nil {
			s.failf("cannot propose: %v", err)
		}
		s.processOutput(leader)
		s.runFor(time.Millisecond)
	}
	s.commitEntry()
}

// Fetches and links are scaled down by the same factor, which leaves all times as they are.
func TestCopyFillsTheLinkWithoutQueueing(t *testing.T) {
	const scale = 16
	for _, link := range []struct {
		bytesPerSecond int64
		roundTrip      time.Duration
	}{
		{125e6, time.Millisecond}, {125e6, 14 * time.Millisecond}, {600e6, 3 * time.Millisecond},
		{30e6, time.Millisecond},
	} {
		t.Run(fmt.Sprint(link.bytesPerSecond, "/", link.roundTrip), func(t *testing.T) {
			t.Parallel()
			s, leader, followers := startGroup(1, 3, "")
			s.fetchBytes = defaultFetchBytes / scale
			returning, byteCount := followers[0], int(3*link.bytesPerSecond/scale)
			s.stopNode(returning, false)
			s.appendBytes(leader, byteCount, 7500)
			s.bytesPerSecond, s.minLatency, s.maxLatency = link.bytesPerSecond/scale, link.roundTrip/2,
				100*time.Microsecond
			s.maxSyncTime = 5 * time.Millisecond
			start := s.now
			var longestQueue time.Duration
			s.startNode(returning)
			s.requireProgress("copy", func() bool {
				longestQueue = max(longestQueue, leader.sendingUntil-s.now, followers[1].sendingUntil-s.now)
				return returning.recovery == nil
			})
			utilization := float64(byteCount) / float64(s.bytesPerSecond) / (s.now - start).Seconds()
			t.Logf("utilization %.2f, longest queue %v", utilization, longestQueue)
			require.Greater(t, utilization, 0.7)
			fetchTime := defaultFetchBytes * time.Second / time.Duration(link.bytesPerSecond)
			require.Less(t, longestQueue, 2*(fetchTime+link.roundTrip))
		})
	}
}

// A slow disk must not open the window, which would fill the link's queue once the disk is fast again.
func TestCopyDoesNotQueueAfterSlowSyncs(t *testing.T) {
	const scale, bytesPerSecond = 16, 30e6
	s, leader, followers := startGroup(1, 3, "")
	s.fetchBytes = defaultFetchBytes / scale
	returning := followers[0]
	s.stopNode(returning, false)
	s.appendBytes(leader, 6*bytesPerSecond/scale, 7500)
	s.bytesPerSecond = bytesPerSecond / scale
	s.startNode(returning)
	var longestQueue time.Duration
	slowUntil := s.now + 5*time.Second
	s.requireProgress("copy", func() bool {
		returning.stalledUntil = min(s.now+100*time.Millisecond, slowUntil)
		longestQueue = max(longestQueue, leader.sendingUntil-s.now, followers[1].sendingUntil-s.now)
		return returning.recovery == nil
	})
	t.Logf("longest queue %v", longestQueue)
	require.Less(t, longestQueue, 4*defaultFetchBytes*time.Second/bytesPerSecond)
}

// The leader is lost for good while a member that it had demoted copies the log.
func TestCopySurvivesLossOfTheLeader(t *testing.T) {
	for seed := range uint64(10) {
		s, leader, followers := startDemotingGroup(seed, 3, "")
		s.fetchBytes = 1
		returning := followers[0]
		s.stopNode(returning, false)
		s.awaitVoterCount(2)
		s.appendBytes(leader, 1000, 1)
		s.startNode(returning)
		s.awaitVoterCount(3)
		require.Equal(t, stageCopy, returning.recovery.stage)
		returning.recovery.source = leader.address
		s.stopNode(leader, seed%2 == 0)
		s.commitEntry()
		s.healAndVerify()
	}
}

// The only other holder of an entry is lost during the copy. The remaining peer is no replacement.
func TestCopyDoesNotResumeFromShorterLog(t *testing.T) {
	runScenario := func(bug plantedBug) error {
		return catchViolation(func() {
			s, leader, followers := startGroup(1, 3, bug)
			s.fetchBytes = 1
			forgetful, stale := followers[0], followers[1]
			s.dropLinks(leader, stale)
			s.appendBytes(leader, 100, 1)
			s.stopNode(forgetful, true)
			s.damageDisk(forgetful, 0)
			s.startNode(forgetful)
			s.requireProgress("copy", func() bool { return forgetful.recovery.stage == stageCopy })
			s.stopNode(leader, false)
			s.runFor(5 * time.Second)
			s.healAndVerify()
		})
	}
	require.NoError(t, runScenario(""))
	require.ErrorContains(t, runScenario(bugAnySourceAccepted), "was committed")
}
