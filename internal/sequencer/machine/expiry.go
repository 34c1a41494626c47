package machine

import (
	"log/slog"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// deadlineSequence takes the place of a batch's sequence in a read of deadlines.
const deadlineSequence = 0

// expiry is the part of a Machine that loads the deadlines of keys.
type expiry struct {
	isReadingDeadlines bool
	// nextDeadlineRead is the monotonic time before which a failed read is not repeated.
	nextDeadlineRead time.Duration
}

func (m *Machine) advanceExpiry() {
	expiryLag.Set(float64(m.resolver.GetExpiryLag(m.now.GetExpiryClock())) / 1e6)
	if m.isReadingDeadlines || !m.hasReached(m.nextDeadlineRead) {
		return
	}
	requests, nextTime := m.resolver.PlanDeadlineRead(m.now.GetExpiryClock())
	m.isReadingDeadlines = requests != nil
	if m.isReadingDeadlines {
		// The timeout is long, because no batch waits for this read and its repetition starts anew.
		m.environment.Read(deadlineSequence, requests, timing.TransferTimeout)
		return
	}
	m.deadline = min(m.deadline, m.convertExpiryTime(nextTime))
}

// convertExpiryTime returns the monotonic time of expiryTime, but at most that of the next idle batch.
func (m *Machine) convertExpiryTime(expiryTime int64) time.Duration {
	now := m.now.GetExpiryClock()
	delay := min(max(expiryTime, now)-now, txn.ProgressInterval.Microseconds())
	return m.now.Monotonic + time.Duration(delay)*time.Microsecond
}

func (m *Machine) supplyDeadlines(e ReadEvent) {
	m.isReadingDeadlines = false
	if m.phase != PhaseHolding {
		return
	}
	if err := m.resolver.SupplyDeadlines(e.Results); err != nil {
		m.nextDeadlineRead = m.now.Monotonic + timing.TickInterval
		slog.Debug("read of deadlines failed", "error", err)
	}
}
