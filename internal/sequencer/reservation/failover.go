package reservation

import (
	"slices"
	"time"
)

// Reservations end with their holder, and the backlog of a failover can close a key before its waiters have retried. So
// a standby remembers the recent losers, and as the holder does not refuse one retry for each. The same goes for the
// losers in that backlog, whose nodes may look up the withheld verdicts and retry before their turns.

const (
	// maxLossAge is the longest time from a loss to a retry that keeps its position.
	maxLossAge = MaxQueuedWait + MaxDelay
	// maxRetryCounts limits formerLosers.retryCounts.
	maxRetryCounts = 4 * maxCount * maxSignatures
)

type replayedLoss struct {
	signatures signatures
	time       time.Duration
}

type formerLosers struct {
	// losses has the last maxCount or more that were replayed, oldest first.
	losses []replayedLoss
	// retryCounts has, for a signature, the number of retries that are not refused until expireTime.
	retryCounts map[uint64]int
	expireTime  time.Duration
}

// ReplayLoss records that attempt has conflicted in a batch of another sequencer.
func (t *Table) ReplayLoss(attempt *Attempt, now time.Duration) {
	f := &t.formerLosers
	if len(f.losses) == 2*maxCount {
		f.losses = slices.Delete(f.losses, 0, maxCount)
	}
	f.losses = append(f.losses, replayedLoss{signatures: attempt.Signatures, time: now})
}

// TakeOver precedes the first batch of a holder.
func (t *Table) TakeOver(now time.Duration) {
	f := &t.formerLosers
	f.retryCounts = map[uint64]int{}
	for _, loss := range f.losses {
		if f.losses[len(f.losses)-1].time-loss.time <= maxLossAge {
			f.addRetry(&loss.signatures, now)
		}
	}
	f.losses = nil
}

// AddBacklogLoss records that attempt, which was enqueued during the failover, has conflicted.
func (t *Table) AddBacklogLoss(attempt *Attempt, now time.Duration) {
	if t.formerLosers.retryCounts != nil && !attempt.isFormerLoser {
		t.formerLosers.addRetry(&attempt.Signatures, now)
	}
}

func (f *formerLosers) addRetry(s *signatures, now time.Duration) {
	if len(f.retryCounts) < maxRetryCounts {
		for _, signature := range s.getValues() {
			f.retryCounts[signature]++
		}
	}
	f.expireTime = now + maxSlowAttempt
}

// takeRetry reports whether attempt may be the retry of a former loser.
func (f *formerLosers) takeRetry(attempt *Attempt, now time.Duration) bool {
	if now >= f.expireTime {
		clear(f.retryCounts)
	}
	for _, signature := range attempt.Signatures.getValues() {
		if f.retryCounts[signature] > 0 {
			f.retryCounts[signature]--
			attempt.isFormerLoser = true
		}
	}
	return attempt.isFormerLoser
}
