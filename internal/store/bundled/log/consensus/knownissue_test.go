package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/knownissue"
)

// Fetches and links are scaled down by backlogScale, which leaves all times as they are.
const (
	backlogScale          = 16
	backlogBytesPerSecond = 30e6 / backlogScale
	// backlogDuration is the time for which the entries that a restarted follower lacks fill one link.
	backlogDuration = 4 * time.Second
)

// restartFollowerWithBacklog returns a group in which returning has begun to copy the log.
func restartFollowerWithBacklog(seed uint64) (s *simulator, leader, returning, follower *simulatedNode) {
	s, follower, others := startGroup(seed, 3, "")
	// Among equal logs the lowest address is the source, and the first leader usually has that.
	s.stopNode(follower, false)
	s.commitEntry()
	s.startNode(follower)
	s.requireProgress("return of the first leader", func() bool { return s.areReady(s.nodes...) })
	if leader, returning = others[0], others[1]; s.findLeader() == returning {
		leader, returning = returning, leader
	}
	s.fetchBytes = defaultFetchBytes / backlogScale
	s.stopNode(returning, false)
	s.appendBytes(leader, int(backlogDuration.Seconds()*backlogBytesPerSecond), 7500)
	s.bytesPerSecond = backlogBytesPerSecond
	s.startNode(returning)
	s.requireProgress("start of the copy", func() bool {
		return returning.recovery == nil || returning.recovery.stage == stageCopy
	})
	return s, leader, returning, follower
}

// The only other follower sends all streams to storage, so the copy must leave most of its link to those. The seed
// decides whether that follower reports as many entries as the leader.
func TestKnownIssueLogCopyFillsLinkOfStorageSource(t *testing.T) {
	const maxUtilization = 0.4
	var symptom error
	for seed := uint64(0); seed < 6 && symptom == nil; seed++ {
		s, _, returning, follower := restartFollowerWithBacklog(seed)
		start, lastTime, busyDuration := s.now, s.now, time.Duration(0)
		s.requireProgress("copy", func() bool {
			busyDuration += max(follower.sendingUntil-max(lastTime, s.now), 0)
			lastTime = max(lastTime, follower.sendingUntil)
			return returning.recovery == nil
		})
		if utilization := busyDuration.Seconds() / (s.now - start).Seconds(); utilization > maxUtilization {
			symptom = fmt.Errorf("with seed %d, the copy used %.0f%% of the other follower's link for %s, expected at most %.0f%%",
				seed, 100*utilization, (s.now - start).Round(time.Millisecond), 100*maxUtilization)
		}
	}
	knownissue.ExpectFailure(t, "LogCopyFillsLinkOfStorageSource", symptom)
}

func TestKnownIssueLeaderLossDuringCatchUpStallsCommits(t *testing.T) {
	const maxStall = time.Second
	measureStall := func(isCopyComplete bool) time.Duration {
		s, leader, returning, _ := restartFollowerWithBacklog(1)
		if isCopyComplete {
			s.requireProgress("copy", func() bool { return s.areReady(returning) })
		}
		s.stopNode(leader, false)
		start := s.now
		s.commitEntry()
		return (s.now - start).Round(time.Millisecond)
	}
	normalStall := measureStall(true)
	if normalStall > maxStall {
		t.Fatalf("commits stalled for %s after a complete copy, expected at most %s", normalStall, maxStall)
	}
	var symptom error
	if stall := measureStall(false); stall > maxStall {
		symptom = fmt.Errorf("commits stalled for %s, against %s after a complete copy", stall, normalStall)
	}
	knownissue.ExpectFailure(t, "LeaderLossDuringCatchUpStallsCommits", symptom)
}
