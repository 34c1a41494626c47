// Package sequencer runs the standby and the holder of the lease in a node.
//
// Package resolver decides transactions, and package machine has the life cycle and the batch
// pipeline. Both are deterministic. This package connects them to goroutines, a clock and a store.
package sequencer

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/machine"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
)

// Log is a store.Log on dedicated connections.
type Log interface {
	store.Log
	Close()
}

// Config configures a Member. Each function is called by one goroutine at a time.
type Config struct {
	Candidate *pb.Candidate
	// Limits defaults to resolver.DefaultLimits.
	Limits resolver.Limits
	// OpenLog is called once for each attempt to take a lease slot.
	OpenLog func() Log
	// Publish pushes durable verdicts. It must not block or retain its argument.
	Publish func([]store.Verdict)
	// Holder may be nil.
	Holder VerdictHolder
	// OnSequencing, if not nil, is called before the node claims a lease slot, and when it has none.
	OnSequencing func(active bool)
	// MeasureLossRate, if not nil, returns the share of this node's recent packets that were lost.
	MeasureLossRate func(now time.Time) float64
}

// Member is the sequencer role of one node. It has no goroutine, timer or large allocation while it
// has no lease slot. It is safe for concurrent use.
type Member struct {
	config Config

	mutex sync.Mutex
	view  *pb.View
	// driver is the current attempt, or nil.
	driver *driver
	// hasOffer says that an offer arrived before the first view or during an attempt.
	hasOffer   bool
	isShutDown bool
	// handover belongs to the goroutine of driver, if there is one.
	handover health.Handover
	// lastDeclineTime is when an offer of the vacant standby slot was last declined.
	lastDeclineTime time.Time
}

// New returns a Member without a lease slot.
func New(config Config) *Member {
	config.Limits = cmp.Or(config.Limits, resolver.DefaultLimits)
	return &Member{config: config}
}

// SetCandidate replaces Config.Candidate with one of the same origin. It does not block.
func (m *Member) SetCandidate(candidate *pb.Candidate) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.config.Candidate = candidate
	if m.driver != nil {
		m.driver.post(machine.CandidateEvent{Candidate: candidate})
	}
}

// ObserveView reports a view, which may be stale and must not be modified later. It does not block.
func (m *Member) ObserveView(view *pb.View) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if view.GetState().GetUpdateCount() >= m.view.GetState().GetUpdateCount() {
		m.view = view
	}
	if m.driver != nil {
		m.driver.post(machine.ViewEvent{View: view})
	}
	m.startIfOffered()
}

// AcceptOffer tries to claim the standby slot. It does not block.
func (m *Member) AcceptOffer() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasOffer = true
	m.startIfOffered()
}

// shouldDeclineOffer leaves the standby slot to the other candidates, whatever their rank, during a backoff.
// No holder would hand over to this node.
func (m *Member) shouldDeclineOffer(now time.Time) bool {
	if !m.handover.Backoff.IsActive(now) {
		return false
	}
	if m.view.GetState().GetStandby() != nil {
		return true
	}
	// A store repeats an offer that no candidate has accepted after timing.StallTimeout.
	isRepeated := now.Sub(m.lastDeclineTime) < 2*timing.StallTimeout
	m.lastDeclineTime = now
	return !isRepeated
}

func (m *Member) startIfOffered() {
	if !m.hasOffer || m.driver != nil || m.view == nil || m.isShutDown {
		return
	}
	m.hasOffer = false
	if m.shouldDeclineOffer(time.Now()) {
		return
	}
	d, view := newDriver(m.config), m.view
	m.driver = d
	go func() {
		d.run(view, &m.handover)
		m.mutex.Lock()
		m.driver = nil
		m.startIfOffered()
		m.mutex.Unlock()
		close(d.done)
	}()
}

// Shutdown hands over the lease and refuses later offers. If ctx ends first, it abandons the
// batches in flight, as a crash would. Publish is not called after Shutdown returns.
func (m *Member) Shutdown(ctx context.Context) {
	m.mutex.Lock()
	m.isShutDown = true
	d := m.driver
	m.mutex.Unlock()
	if d == nil {
		return
	}
	d.post(machine.ShutdownEvent{})
	defer context.AfterFunc(ctx, d.cancel)()
	<-d.done
}

// GetJobPause returns the delay of flow.JobPause.
func (m *Member) GetJobPause() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.driver == nil {
		return 0
	}
	return time.Duration(m.driver.jobPause.Load())
}

// GetQueueDelay returns the standing wait of entries for a batch.
func (m *Member) GetQueueDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.driver == nil {
		return 0
	}
	return time.Duration(m.driver.queueDelay.Load())
}
