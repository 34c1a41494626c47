package machine

import (
	"cmp"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
)

// maxVersionTimes is the number of batches for which jobMeter knows when they were resolved, and up to twice as many.
const maxVersionTimes = 4096

type versionTime struct {
	lastVersion uint64
	time        time.Duration
}

// jobMeter is the part of a Machine that measures how much jobs delay the other transactions.
type jobMeter struct {
	jobs         flow.JobController
	versionTimes []versionTime
}

// GetJobPause returns the delay of flow.JobPause.
func (m *Machine) GetJobPause() time.Duration { return m.jobs.GetPause() }

// observeJobs follows the Resolve of b. The time from the decision of a read version to that of its reader has a
// commit, a read and an enqueue, as the latency of that transaction does.
func (m *Machine) observeJobs(b *resolver.Batch, write *pb.Batch) {
	for sample := range b.ListSamples() {
		if sample.ReadVersion == 0 {
			// The wait in the queue is in cluster time, which can step.
			wait := time.Duration(max(m.now.Cluster-sample.EnqueueTime, 0)) * time.Microsecond
			if m.meanCommitDuration > 0 {
				m.jobs.ObserveLatency(wait + m.meanCommitDuration)
			}
			continue
		}
		index, isFound := slices.BinarySearchFunc(m.versionTimes, sample.ReadVersion,
			func(v versionTime, version uint64) int { return cmp.Compare(v.lastVersion, version) })
		if isFound {
			m.jobs.ObserveLatency(m.now.Monotonic - m.versionTimes[index].time)
		}
	}
	m.jobs.ObserveBatch(m.now.Monotonic, b.JobCost)
	if write.LastVersion >= write.FirstVersion {
		if len(m.versionTimes) == 2*maxVersionTimes {
			m.versionTimes = slices.Delete(m.versionTimes, 0, maxVersionTimes)
		}
		m.versionTimes = append(m.versionTimes, versionTime{write.LastVersion, m.now.Monotonic})
	}
}
