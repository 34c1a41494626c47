package machine

import (
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxReplayedEntries bounds the work of one Step.
const maxReplayedEntries = 4096

// follower is the part of a Machine that replays the batches of other sequencers.
type follower struct {
	followStream Stream
	followStart  time.Duration
	// followed has the committed batches that wait for their queue entries.
	followed []*pb.Batch
	// renewedSequence is the head of the commit log at the last renewal. isLagging says that the
	// replay had not reached it by the next one.
	renewedSequence uint64
	isLagging       bool
	// acquiredState is the state that the acquisition returned.
	acquiredState *pb.State
}

// ensureFollowing is called with the state of each claim and renewal of a standby.
func (m *Machine) ensureFollowing(state *pb.State) {
	if m.resolver == nil {
		if state.Restoring {
			return
		}
		m.startFollowing(state)
	}
	m.isLagging, m.renewedSequence = m.resolver.GetSequence() < m.renewedSequence, state.Sequence
}

func (m *Machine) startFollowing(state *pb.State) {
	m.startFrom(state)
	m.followStream = m.environment.Follow(&pb.FollowRequest{AfterSequence: state.Sequence})
	m.followStart, m.renewedSequence = m.now.Monotonic, 0
}

func (m *Machine) stopFollowing() {
	if m.followStream != nil {
		m.followStream.Stop()
	}
	m.followStream, m.followed, m.rewind = nil, nil, rewind{}
}

func (m *Machine) isWarm() bool {
	// The window then covers the read versions of almost all queued transactions.
	return m.resolver != nil && !m.isLagging && m.hasReached(m.followStart+timing.ResponseTimeout)
}

func (e batchEvent) applyTo(m *Machine) {
	switch {
	case e.stream != m.followStream:
	case m.rewindCount > 0:
		m.addRewoundBatch(e.batch)
	default:
		m.followed = append(m.followed, e.batch)
	}
}

func (m *Machine) advanceFollower() {
	followedCount := len(m.followed)
	for budget := maxReplayedEntries; len(m.followed) > 0 && m.queue.hasEntries(m.followed[0].Spans); {
		if budget <= 0 {
			m.requestStep()
			break
		}
		entryCount, err := m.replayNextBatch()
		if err != nil {
			m.handleStreamError(err)
		}
		budget -= entryCount + 1
	}
	if m.phase != PhaseCatchingUp {
		m.trackWaitingWork(len(m.followed) != followedCount)
		return
	}
	state := m.acquiredState
	switch {
	case m.resolver != nil && m.resolver.GetSequence() == state.Sequence:
		m.stopFollowing()
		m.startPipeline(nil)
	case (m.resolver == nil && m.rewindCount == 0) || m.hasReached(m.phaseDeadline):
		m.startFrom(state)
		m.startPipeline(txn.ErrUnavailable.Withf("batches up to %d were not replayed; the conflict window starts "+
			"at version %d", state.Sequence, state.Version))
	}
}

func (m *Machine) replayNextBatch() (entryCount int, err error) {
	write := m.followed[0]
	m.followed[0], m.followed = nil, m.followed[1:]
	m.followStream.Release(getBatchBytes(write))
	b := m.resolver.NewBatch()
	for _, span := range write.Spans {
		p := m.queue.partitions[span.Partition]
		if p.cursor != span.Start {
			return 0, txn.ErrBatchGap.Withf("batch %d starts partition %d at position %d, cursor is %d",
				write.Sequence, span.Partition, span.Start, p.cursor)
		}
		for range span.Count {
			m.queue.moveEntry(p, b)
		}
		entryCount += int(span.Count)
	}
	return entryCount, m.resolver.Replay(b, write, m.now.Monotonic)
}
