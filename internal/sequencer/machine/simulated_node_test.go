package machine_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/machine"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	retransmissionDelay = 100 * time.Millisecond
	// updateAttemptTimeout is the time after which an unanswered update is sent again.
	updateAttemptTimeout = 600 * time.Millisecond
	// maxImmediateSteps detects a Machine that never waits.
	maxImmediateSteps = 10_000
)

// node is a simulated node process. It does what sequencer.Member does.
type node struct {
	*simulation
	priority  uint32
	candidate *pb.Candidate
	view      *pb.View
	session   *session
	// restartDelay is not zero while the process is stopping or down.
	restartDelay time.Duration

	pausedUntil, sendBlockedUntil, receiveBlockedUntil time.Duration
}

func (n *node) start() {
	n.lastOrigin++
	n.candidate, n.view, n.restartDelay = &pb.Candidate{Origin: n.lastOrigin, Priority: n.priority}, n.getView(), 0
	n.arbiter.AddCandidate(n.candidate)
}

// crash stops the process. The store notices at once only if closesConnections is set.
func (n *node) crash(closesConnections bool, restartDelay time.Duration) {
	if n.restartDelay == 0 {
		n.restartDelay = restartDelay
		n.endSession(closesConnections)
	}
}

func (n *node) shutDown(restartDelay time.Duration) {
	if n.session == nil {
		n.crash(true, restartDelay)
	} else if n.restartDelay == 0 {
		n.restartDelay = restartDelay
		n.session.post(machine.ShutdownEvent{})
	}
}

func (n *node) endSession(closesConnections bool) {
	if candidate := n.candidate; n.session != nil {
		n.session.machine.Close()
		n.session = nil
		if closesConnections {
			n.send(nil, func() { _, _ = n.applyUpdate(&pb.Update{Kind: pb.Update_KIND_VACATE, Candidate: candidate}) })
		}
	}
	if n.restartDelay != 0 {
		n.arbiter.RemoveCandidate(n.candidate)
		n.schedule(n.now+n.restartDelay, n.start)
	}
}

// transmit schedules deliver after a network delay and not before earliest. Messages with the same
// non-nil link, which holds the time of the last one, stay in order.
func (n *node) transmit(link *time.Duration, earliest time.Duration, deliver func()) {
	arrival := max(n.now, earliest) + n.drawDuration(n.maxDelay)
	if n.drawFault() {
		arrival += n.drawDuration(retransmissionDelay)
	}
	if link != nil {
		arrival = max(arrival, *link)
		*link = arrival
	}
	n.schedule(arrival, deliver)
}

func (n *node) send(link *time.Duration, deliver func()) {
	n.transmit(link, max(n.sendBlockedUntil, n.storePausedUntil), deliver)
}

func (n *node) receive(link *time.Duration, deliver func()) {
	n.transmit(link, max(n.receiveBlockedUntil, n.pausedUntil), deliver)
}

func (n *node) observeView(view *pb.View) {
	if view.State.UpdateCount >= n.view.State.UpdateCount {
		n.view = view
	}
	if n.session != nil {
		n.session.post(machine.ViewEvent{View: view})
	}
}

func (n *node) acceptOffer() {
	if n.session != nil || n.restartDelay != 0 {
		return
	}
	s := &session{node: n, clockStart: n.now - n.drawDuration(time.Hour)}
	config := n.config
	config.Candidate = n.candidate
	n.session, s.machine = s, machine.New(config, s, n.view, s.getTime())
	s.scheduleStep(n.now)
}

// session is one Machine with its connections. It implements machine.Environment.
type session struct {
	*node
	machine    *machine.Machine
	clockStart time.Duration
	inbox      []machine.Event
	// stepID identifies the only scheduled step that is valid.
	stepID         int
	immediateSteps int
	commitLink     time.Duration
	// outstandingReads has the requests whose results the Machine has not received.
	outstandingReads []*pb.ReadRequest
	// windowFloor is the version at which the conflict window of the Machine started.
	windowFloor uint64
}

func (s *session) getTime() resolver.Time {
	return resolver.Time{
		Monotonic: s.now - s.clockStart, Cluster: s.getClusterTime(), Steady: s.now - s.lastClockJump,
		Position: clustertime.GetPosition(s.store.State),
	}
}

func (s *session) post(event machine.Event) {
	s.inbox = append(s.inbox, event)
	s.scheduleStep(s.now)
}

func (s *session) reply(link *time.Duration, event machine.Event) {
	s.receive(link, func() { s.post(event) })
}

func (s *session) scheduleStep(instant time.Duration) {
	s.stepID++
	stepID := s.stepID
	s.schedule(instant, func() {
		if s.session == s && s.stepID == stepID {
			s.step()
		}
	})
}

func (s *session) step() {
	if s.now < s.pausedUntil {
		s.scheduleStep(s.pausedUntil)
		return
	}
	events, now := s.inbox, s.getTime()
	s.inbox = nil
	wait := min(s.machine.Step(now, events)-now.Monotonic, time.Hour)
	s.immediateSteps++
	if wait > 0 {
		s.immediateSteps = 0
	} else if s.immediateSteps > maxImmediateSteps {
		s.fail(fmt.Errorf("machine in phase %s never waits", s.machine.GetPhase()))
	}
	if s.machine.GetPhase() == machine.PhaseEnded {
		s.endSession(true)
		return
	}
	s.scheduleStep(s.now + wait)
}

// Update may apply update twice, late or not at all.
func (s *session) Update(update *pb.Update) {
	if s.drawFault() {
		s.schedule(s.now+s.drawDuration(3*time.Second), func() { _, _ = s.applyUpdate(update) })
	}
	if s.drawFault() {
		s.reply(nil, machine.UpdateEvent{Update: update, Err: txn.ErrUnavailable})
		return
	}
	s.send(nil, func() {
		state, err := s.applyUpdate(update)
		if s.receiveBlockedUntil > s.now+updateAttemptTimeout && s.session == s {
			s.schedule(s.now+updateAttemptTimeout, func() { s.Update(update) })
			return
		}
		if !s.drawFault() {
			s.reply(nil, machine.UpdateEvent{Update: update, State: state, Err: err})
			return
		}
		if err == nil && update.Kind == pb.Update_KIND_ACQUIRE {
			s.store.Coverage["repeated acquisition"]++
		}
		s.schedule(s.now+s.drawDuration(retransmissionDelay), func() { s.Update(update) })
	})
}

// Commit may repeat batch, or report an unknown result before batch is applied or lost.
func (s *session) Commit(batch *pb.Batch) {
	sendTime, floor := s.now, s.windowFloor
	s.store.ObserveSend(batch, s.outstandingReads)
	isInDoubt := s.drawFault() && s.random.IntN(20) == 0
	if isInDoubt {
		s.store.Coverage["batch in doubt"]++
		s.reply(nil, machine.CommitEvent{Sequence: batch.Sequence, Err: txn.ErrUnavailable})
		if s.random.IntN(2) == 0 {
			return
		}
	}
	var apply func()
	apply = func() {
		switch err := s.applyBatch(batch, sendTime, floor); {
		case s.drawFault():
			s.schedule(s.now+s.drawDuration(retransmissionDelay), apply)
		case !isInDoubt:
			s.reply(nil, machine.CommitEvent{Sequence: batch.Sequence, Err: err})
		}
	}
	s.send(&s.commitLink, apply)
}

// Read answers from any snapshot that a request allows.
func (s *session) Read(sequence uint64, requests []*pb.ReadRequest, _ time.Duration) {
	s.outstandingReads = append(s.outstandingReads, requests...)
	s.send(nil, func() {
		var results []*pb.ReadResult
		finishTime := s.now
		for _, request := range requests {
			result := s.store.Read(request,
				*request.MinSequence+s.random.Uint64N(s.store.State.Sequence-*request.MinSequence+1))
			if len(request.Keys) > 0 {
				finishTime = s.now + s.keyReadDuration
			}
			isUnreadable := slices.ContainsFunc(request.Keys, func(key []byte) bool { return bytes.Equal(key, s.unreadableKey) })
			if s.drawFault() || isUnreadable {
				s.store.Coverage["failed prefetch"]++
				result = s.store.FailRead(request, txn.ErrUnavailable)
			}
			results = append(results, result)
		}
		s.transmit(nil, max(finishTime, s.receiveBlockedUntil, s.pausedUntil), func() {
			s.outstandingReads = slices.DeleteFunc(s.outstandingReads, func(request *pb.ReadRequest) bool {
				return slices.Contains(requests, request)
			})
			s.post(machine.ReadEvent{Sequence: sequence, Results: results})
		})
	})
}

func (s *session) Publish(verdicts []store.Verdict) {
	for _, verdict := range verdicts {
		s.fail(s.store.CheckVerdict(verdict.Record))
		s.pushVerdict(verdict.Record.ID(), verdict.Record.Status())
		// A successor repeats the requests to resend, so they are not counted.
		if verdict.Record.Status() == txn.StatusDeferred {
			s.resendRequestIDs = append(s.resendRequestIDs, verdict.Record.ID())
		} else {
			s.verdictCount++
		}
	}
}

func (s *session) ReportPhase(phase machine.Phase, _ uint64, cause error) {
	s.store.Coverage[phase.String()]++
	switch {
	case errors.Is(cause, txn.ErrMalformed):
		s.fail(cause)
	case phase == machine.PhaseHolding && cause == nil:
		s.store.Coverage["warm takeover"]++
	case phase == machine.PhaseHolding:
		s.store.Coverage["cold takeover"]++
		s.windowFloor = s.store.State.Version
	}
}

func (s *session) Drain(request *pb.DrainRequest) machine.Stream {
	position := request.Start
	return s.openStream(func(stream *stream) bool {
		chunk := s.store.GetChunk(request.Partition, position, 1+s.random.IntN(20))
		if chunk == nil || (position < store.GetCursor(s.store.State, request.Partition) && stream.injectFault()) {
			return false
		}
		position += uint64(len(chunk.Entries))
		s.fail(s.machine.DeliverChunk(stream, chunk, stream.deliver))
		return true
	})
}

func (s *session) Follow(request *pb.FollowRequest) machine.Stream {
	sequence := request.AfterSequence
	s.windowFloor = s.store.GetVersion(sequence)
	return s.openStream(func(stream *stream) bool {
		if sequence == s.store.State.Sequence || stream.injectFault() {
			return false
		}
		s.fail(machine.DeliverBatch(stream, s.store.Batches[sequence], stream.deliver))
		sequence++
		return true
	})
}

func (s *session) openStream(sendNext func(*stream) bool) *stream {
	opened := &stream{session: s, sendNext: sendNext}
	s.send(nil, func() {
		s.streams = append(s.streams, opened)
		opened.serve()
	})
	return opened
}

// stream implements machine.Stream.
type stream struct {
	*session
	// sendNext returns false if it has sent no message.
	sendNext      func(*stream) bool
	link          time.Duration
	bufferedBytes int
	isStopped     bool
}

func (s *stream) serve() {
	for !s.isStopped && s.sendNext(s) {
	}
}

// injectFault may stall the stream alone, as a slow store process does, or report that its next
// message is truncated. It returns true if the stream has ended.
func (s *stream) injectFault() bool {
	if s.drawFault() && s.random.IntN(10) == 0 {
		s.link = max(s.link, s.now+s.drawDuration(time.Second))
	}
	if s.drawFault() && s.random.IntN(10) == 0 {
		s.store.Coverage["truncated stream"]++
		s.reply(&s.link, machine.StreamErrorEvent{Stream: s, Err: txn.ErrTruncated})
		s.isStopped = true
	}
	return s.isStopped
}

func (s *stream) deliver(event machine.Event, size int) error {
	s.bufferedBytes += size
	s.reply(&s.link, event)
	return nil
}

func (s *stream) Release(size int) {
	s.bufferedBytes -= size
	if s.bufferedBytes < 0 {
		s.fail(fmt.Errorf("stream was released %d bytes more than it delivered", -s.bufferedBytes))
	}
}

func (s *stream) Stop() { s.isStopped = true }
