package machine

import (
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// A successor that has seen no batch has an empty conflict window, in which the transactions that
// were in progress at the failure would conflict. It therefore reads the last batches, derives the
// state before them, and replays them as a standby would have. timing.ResponseTimeout bounds all of that.

const (
	// maxRewoundBatches and maxRewoundEntries keep the replay to a few tens of milliseconds.
	maxRewoundBatches = 256
	maxRewoundEntries = 16384
	// rewindDivisor shortens the next attempt if the log is truncated.
	rewindDivisor = 8
)

// rewind is the part of a Machine that finds the start of that replay.
type rewind struct {
	// rewindCount is the number of batches that followStream was asked for, or 0 outside a rewind.
	rewindCount uint64
	// rewound has the batches that have arrived, without their results.
	rewound []*pb.Batch
}

// startRewind requests up to batchCount batches before acquiredState.
func (m *Machine) startRewind(batchCount uint64) {
	m.discardState()
	m.rewindCount = min(batchCount, m.acquiredState.Sequence)
	if m.rewindCount > 0 {
		m.followStream = m.environment.Follow(
			&pb.FollowRequest{AfterSequence: m.acquiredState.Sequence - m.rewindCount})
	}
}

func (m *Machine) addRewoundBatch(batch *pb.Batch) {
	m.followStream.Release(getBatchBytes(batch))
	header := &pb.Batch{FirstVersion: batch.FirstVersion, Time: store.GetClusterTime(batch), Spans: batch.Spans}
	m.rewound = append(m.rewound, header)
	if batch.Restore != nil || batch.Replicated != nil {
		m.rewound = nil
	}
	if batch.Sequence == m.acquiredState.Sequence {
		m.startFollowing(m.getRewoundState())
	}
}

// getRewoundState returns the state before the rewound batches that are within the limits. It keeps
// the later MaxIdTime, which only makes more IDs be looked up in the store.
func (m *Machine) getRewoundState() *pb.State {
	state, entryCount := m.acquiredState.CloneVT(), 0
	for _, batch := range slices.Backward(m.rewound) {
		if entryCount >= maxRewoundEntries || m.now.Cluster-batch.Time > txn.SnapshotAge.Microseconds() {
			break
		}
		state.Sequence, state.Version = state.Sequence-1, batch.FirstVersion-1
		for _, span := range batch.Spans {
			state.Cursors[span.Partition] = span.Start
			entryCount += int(span.Count)
		}
	}
	return state
}
