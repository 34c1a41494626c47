package machine

import (
	"log/slog"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
)

const (
	// backgroundSequence takes the place of a batch's sequence in a read for a deferred large entry.
	backgroundSequence = 1 << 63
	// largeEntryTimeout is the duration of the reads of a batch from which it starts none for a large entry.
	largeEntryTimeout = 50 * time.Millisecond
)

// backgroundReader is the part of a Machine that reads the keys of deferred large entries.
type backgroundReader struct {
	isReadingInBackground bool
	// nextBackgroundRead is the monotonic time before which a failed read is not repeated.
	nextBackgroundRead time.Duration
}

func (m *Machine) advanceBackgroundRead() {
	if m.isReadingInBackground || !m.hasReached(m.nextBackgroundRead) {
		return
	}
	if requests := m.resolver.PlanBackgroundRead(); requests != nil {
		m.isReadingInBackground = true
		m.environment.Read(backgroundSequence, requests, m.getPrefetchTimeout())
	}
}

func (m *Machine) supplyBackgroundRead(e ReadEvent) {
	m.isReadingInBackground = false
	if m.phase != PhaseHolding {
		return
	}
	if err := m.resolver.SupplyBackgroundRead(e.Results); err != nil {
		m.nextBackgroundRead = m.now.Monotonic + timing.TickInterval
		slog.Debug("background read failed", "error", err)
	}
}
