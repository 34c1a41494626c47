// Package machine is the life cycle and the batch pipeline of a sequencer as a deterministic state
// machine: events and time go in, and store requests and verdicts come out.
//
// A Machine lives from one claim of the standby slot until it has no slot. It writes at most one
// epoch. When a batch is fenced or in doubt it ends without publishing, and its successor raises
// the epoch and rebuilds the state from the store.
package machine

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/store"
)

// Phase is the stage of the life cycle.
type Phase uint8

// Phases, in order. A Machine returns from PhaseAcquiring to PhaseStandby if it loses the race.
const (
	PhaseClaiming Phase = iota
	// PhaseStandby replays the holder's batches.
	PhaseStandby
	PhaseAcquiring
	// PhaseCatchingUp has the lease and replays the last batches of the previous epoch.
	PhaseCatchingUp
	PhaseHolding
	// PhaseFinishing cuts no batches and waits for those in flight.
	PhaseFinishing
	PhaseVacating
	PhaseEnded
)

func (p Phase) String() string {
	return [...]string{
		"claiming", "standby", "acquiring", "catching_up", "holding", "finishing", "vacating", "ended",
	}[p]
}

const noDeadline = time.Duration(math.MaxInt64)

// Config configures a Machine.
type Config struct {
	Candidate *pb.Candidate
	Limits    resolver.Limits
	// Depth is the number of batches in flight after which entries wait for the next one.
	Depth int
	// Seed keys the hash of transaction IDs.
	Seed uint64
	// Handover, which may be nil, is shared by the consecutive Machines of one node.
	Handover *health.Handover
	// Start and Boot are read at the monotonic time zero.
	Start time.Time
	Boot  platform.BootClock
}

// DefaultDepth is the Config.Depth of a node.
const DefaultDepth = 2

// Machine is one tenure of a node as standby and holder. It is not safe for concurrent use.
type Machine struct {
	config      Config
	environment Environment
	phase       Phase
	now         resolver.Time
	// deadline is the earliest time that the current Step has found to wait for.
	deadline time.Duration

	leaseDuration  time.Duration
	horizon        horizonTracker
	expiryClock    expiryClock
	partitionCount int
	isSharded      bool

	// resolver is nil before the claim, during a restore and after a failed replay.
	resolver *resolver.Resolver
	queue    queue
	// prefixRules are those of resolver after the last Step, for DeliverChunk.
	prefixRules atomic.Pointer[resolver.PrefixRules]

	lease
	follower
	rewind
	takeover
	logLeader
	handoff
	pipeline
	expiry
	outcomeProbe
}

// New returns a Machine that claims the standby slot. The caller must call Close.
func New(config Config, environment Environment, view *pb.View, now resolver.Time) *Machine {
	config.Handover = cmp.Or(config.Handover, &health.Handover{})
	m := &Machine{
		config: config, environment: environment, now: now,
		leaseDuration: store.DefaultLeaseDuration, partitionCount: 1, expiryClock: expiryClock{boot: config.Boot},
	}
	m.horizon.setRetention(store.DefaultOutcomeRetention, now)
	ViewEvent{View: view}.applyTo(m)
	m.claim()
	return m
}

// Step applies events and does a bounded amount of work. It returns the monotonic time by which it
// must be called again, which is now.Monotonic if work remains.
func (m *Machine) Step(now resolver.Time, events []Event) time.Duration {
	m.now, m.deadline = now, noDeadline
	for _, event := range events {
		if m.phase != PhaseEnded {
			event.applyTo(m)
		}
	}
	// The lease comes first, so that a renewal waits for at most one batch.
	m.advanceLease()
	phase := m.phase
	switch phase {
	case PhaseStandby, PhaseAcquiring, PhaseCatchingUp:
		m.advanceFollower()
	case PhaseHolding, PhaseFinishing:
		m.advancePipeline()
	}
	if m.phase != phase {
		m.requestStep()
	}
	if m.resolver != nil {
		m.prefixRules.Store(m.resolver.GetPrefixRules())
	}
	return m.deadline
}

// GetPhase returns the current phase.
func (m *Machine) GetPhase() Phase { return m.phase }

// Close stops the streams and frees the memory of m.
func (m *Machine) Close() {
	m.phase = PhaseEnded
	m.discardState()
}

func (m *Machine) setPhase(phase Phase, cause error) {
	m.phase = phase
	phaseChanges.WithLabelValues(phase.String()).Inc()
	m.environment.ReportPhase(phase, m.state.GetEpoch(), cause)
}

// hasReached reports whether the monotonic time has reached instant, and otherwise schedules a
// Step for then.
func (m *Machine) hasReached(instant time.Duration) bool {
	if m.now.Monotonic >= instant {
		return true
	}
	m.deadline = min(m.deadline, instant)
	return false
}

func (m *Machine) requestStep() { m.deadline = m.now.Monotonic }

// startFrom replaces the resolver and the drains with ones that continue from state.
func (m *Machine) startFrom(state *pb.State) {
	m.discardState()
	m.resolver = resolver.New(m.config.Limits, state, m.config.Seed)
	m.queue.startCursors = state.Cursors
	m.queue.openPartitions(m.environment, max(m.partitionCount, len(state.Cursors)))
}

func (m *Machine) discardState() {
	m.stopFollowing()
	m.queue.close()
	m.batches, m.resolvedCount, m.detachedReads = nil, 0, nil
	if m.resolver != nil {
		m.resolver.Close()
		m.resolver = nil
	}
	if m.epoch != 0 {
		queueDepth.Set(0)
		windowBytes.Set(0)
		expiryLag.Set(0)
		expiryClockLag.Set(0)
	}
}

func (e ViewEvent) applyTo(m *Machine) {
	if duration := e.View.GetLeaseDuration(); duration > 0 {
		m.leaseDuration = time.Duration(duration) * time.Microsecond
	}
	if retention := e.View.GetOutcomeRetention(); retention > 0 {
		m.horizon.setRetention(time.Duration(retention)*time.Microsecond, m.now)
	}
	m.isSharded = e.View.GetIsSharded()
	m.partitionCount = max(m.partitionCount, len(e.View.GetLeaderAddresses()))
	if m.resolver != nil {
		m.queue.openPartitions(m.environment, m.partitionCount)
	}
	m.observeState(e.View.GetState())
	m.observeLogLeader(e.View)
}

func (e segmentEvent) applyTo(m *Machine) {
	if p := m.queue.findPartition(e.stream); p != nil {
		if err := m.queue.push(p, e); err != nil {
			m.handleStreamError(err)
		}
	}
}

func (e StreamErrorEvent) applyTo(m *Machine) {
	if e.Stream == m.followStream || m.queue.findPartition(e.Stream) != nil {
		m.handleStreamError(e.Err)
	}
}

// handleStreamError ends a holder. A standby starts again from the state of its next renewal.
func (m *Machine) handleStreamError(err error) {
	if m.phase >= PhaseHolding {
		m.vacate(err)
		return
	}
	if m.rewindCount > 0 {
		m.startRewind(m.rewindCount / rewindDivisor)
		return
	}
	m.discardState()
	m.environment.ReportPhase(m.phase, m.state.GetEpoch(), err)
}
