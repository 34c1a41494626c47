package partition

import (
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/timing"
)

// The cost of a relay to a replica of the commit log is mostly per packet. So while the replicas pace its read rounds, a
// relay sends at most one block per round, in the same write as the probe. The interval that limits the probes then also
// limits the blocks, and the verdicts and reports of commits that follow from them. The reply to the probe carries TCP's
// acknowledgement of the block. See journal/log-packets.md.

const (
	// minSharedInterval is the interval between read rounds from which blocks follow them. Up to eight busy relays stay
	// below it.
	minSharedInterval = 1500 * time.Microsecond
	// maxSharedBytes limits the block that shares a write, because the next probe may wait behind it.
	maxSharedBytes = 64 << 10
	// roundIntervalLifetime is the time after a read round for which its interval applies to blocks.
	roundIntervalLifetime = timing.StallTimeout
	// maxSharedReplyDelay is the time for which the leader's reply to such a block waits for the reply to a probe.
	maxSharedReplyDelay = timing.TickInterval
)

// roundSchedule describes the read rounds of this process. Enqueuer.mutex guards it.
type roundSchedule struct {
	// interval is zero unless blocks follow the rounds. It applies until expiry.
	interval time.Duration
	expiry   time.Time
	// isPending says that a round waits for the end of interval, and isSending that SendWithRound is about to be called.
	isPending, isSending bool
	// nextTime is the end of the current interval if the last round had to wait. Another one is then likely.
	nextTime time.Time
}

// ScheduleRound takes the current interval between read rounds, and whether a round waits for its end or is sent now.
// It reports whether that round should use membership.LinkEnqueue and call SendWithRound.
func (e *Enqueuer) ScheduleRound(view *membership.View, interval time.Duration, isPending bool) (sharesLink bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if leader := view.QueueLeader; interval < minSharedInterval || leader.Partition != 0 || leader.IsLocal {
		e.rounds = roundSchedule{}
		return false
	}
	sharesLink = e.largePendingBytes == 0 && e.inFlightBytes < maxBlockBytes && (len(e.waiting) == 0 || e.waiting[0].canShareWrite())
	r, now := &e.rounds, time.Now()
	if r.isPending && !isPending {
		r.nextTime = now.Add(interval)
	}
	r.interval, r.expiry = interval, now.Add(roundIntervalLifetime)
	r.isPending, r.isSending = sharesLink && isPending, sharesLink && !isPending
	return sharesLink
}

// SendWithRound sends the waiting block, unless its own pacing lets it wait for the next round. The caller has written
// the probes of a round, and flushes them afterwards.
func (e *Enqueuer) SendWithRound() {
	e.mutex.Lock()
	e.rounds.isSending = false
	e.sendWithinAndUnlock(e.rounds.interval)
}

// getInterval returns the least time between next and the previous block that the rounds require, or zero.
func (r *roundSchedule) getInterval(next *block, now time.Time) time.Duration {
	if !next.canShareWrite() || now.After(r.expiry) {
		return 0
	}
	return r.interval
}

// getDelay returns the time for which next should wait for a round. It may be negative.
func (r *roundSchedule) getDelay(next *block, now time.Time) time.Duration {
	if r.isPending || r.isSending {
		// This delay elapses only if that round is not sent.
		return r.interval + maxBlockInterval - next.getAge(now)
	}
	return r.nextTime.Sub(now)
}

// canShareWrite is false with bulk entries, whose window measures the time until the reply.
func (b *block) canShareWrite() bool { return len(b.data) <= maxSharedBytes && len(b.fragments) == 0 }
