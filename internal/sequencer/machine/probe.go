package machine

import (
	"math"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
)

// probeSequence takes the place of a batch's sequence in a probe of unreadable outcomes.
const probeSequence = math.MaxUint64

// outcomeProbe is the part of a Machine that finds out when an outcome can be read again.
type outcomeProbe struct {
	isProbing bool
	// probeDelay grows while probes fail. nextProbe is the monotonic time before which no ID is probed again.
	probeDelay, nextProbe time.Duration
}

func (m *Machine) advanceProbe() {
	if m.isProbing {
		return
	}
	if requests := m.resolver.PlanOutcomeProbe(m.hasReached(m.nextProbe)); requests != nil {
		m.isProbing = true
		m.environment.Read(probeSequence, requests, m.getPrefetchTimeout())
	}
}

func (m *Machine) supplyProbe(e ReadEvent) {
	m.isProbing = false
	if m.phase != PhaseHolding {
		return
	}
	if m.resolver.SupplyOutcomeProbe(e.Results) {
		m.probeDelay = 0
	} else {
		m.probeDelay = max(timing.DoubleRetryDelay(m.probeDelay), timing.MinRetryDelay)
	}
	m.nextProbe = m.now.Monotonic + m.probeDelay
	if e.Results[0].Error == nil {
		m.firstReadTimeout = 0
	} else {
		m.recordReadTimeout()
	}
}
