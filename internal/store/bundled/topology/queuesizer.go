package topology

import (
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

const (
	// Partitions are opened for the lowest rate of the last openRounds, and closed for closeHeadroom times the highest
	// of the last closeRounds.
	openRounds    = 10
	closeRounds   = 120
	closeHeadroom = 1.25
	// Once one log does not suffice, its stores' other work leaves a partition 1/sharedLoadFactor of partitionRate.
	sharedLoadFactor = 1.5
)

// QueueSizer keeps as few partitions open as the enqueued bytes need, because each one streams to every process. See
// journal/partition-count.md.
type QueueSizer struct {
	// partitionRate is the bytes per second for which one partition suffices.
	partitionRate float64
	// enqueuedBytes has each process's count at lastRound.
	enqueuedBytes map[string]uint64
	lastRound     time.Time
	// rates has the bytes per second of up to closeRounds rounds, ending with the latest.
	rates []float64
}

// NewQueueSizer returns a QueueSizer that has measured nothing.
func NewQueueSizer(partitionRate int64) *QueueSizer {
	return &QueueSizer{partitionRate: float64(partitionRate)}
}

// PlanRound measures the bytes since the previous round from reports, which are of the live processes, and opens or
// closes partitions of topology.
func (s *QueueSizer) PlanRound(
	topology *clusterpb.Topology, reports map[string]*clusterpb.Report, now time.Time,
) {
	s.measureRate(reports, now)
	if !topology.HasDefaultPartitionCount || len(s.rates) < openRounds {
		return
	}
	openCount := CountOpenPartitions(topology)
	if count := s.getPartitionCount(topology, slices.Min(s.rates[len(s.rates)-openRounds:])); count > openCount {
		openPartitions(topology, count, reports)
	} else if count := s.getPartitionCount(topology, closeHeadroom*slices.Max(s.rates)); count < openCount &&
		len(s.rates) == closeRounds {
		setOpenPartitionCount(topology, count)
	}
}

func (s *QueueSizer) measureRate(reports map[string]*clusterpb.Report, now time.Time) {
	var byteCount uint64
	counts := make(map[string]uint64)
	for name, report := range reports {
		// A restart resets the count.
		if previous, isKnown := s.enqueuedBytes[name]; isKnown && report.EnqueuedBytes >= previous {
			byteCount += report.EnqueuedBytes - previous
		}
		counts[name] = report.EnqueuedBytes
	}
	if s.enqueuedBytes != nil {
		s.rates = append(s.rates[max(len(s.rates)+1-closeRounds, 0):], float64(byteCount)/now.Sub(s.lastRound).Seconds())
	}
	s.enqueuedBytes, s.lastRound = counts, now
}

// getPartitionCount returns the open partitions for rate, in bytes per second. That is one while every process has
// every entry anyway, and at most one per process. A dedicated log takes entries only while it is the only one.
func (s *QueueSizer) getPartitionCount(topology *clusterpb.Topology, rate float64) int {
	count := min(int(math.Ceil(sharedLoadFactor*rate/s.partitionRate)), len(getShardProcesses(topology.Processes)))
	if rate <= s.partitionRate || count <= 1 || !IsSharded(topology) {
		return 1
	}
	if slices.ContainsFunc(topology.Processes, (*clusterpb.Process).GetIsLogOnly) {
		count++
	}
	return min(count, getMaxPartitionCount(topology))
}

// openPartitions raises the number of open partitions to count, if the processes with reports can take them.
func openPartitions(topology *clusterpb.Topology, count int, reports map[string]*clusterpb.Report) {
	next := topology.CloneVT()
	setOpenPartitionCount(next, count)
	AssignMembers(next, func(name string) bool { return AcceptsCopies(reports[name]) }, isNeverLost, nil)
	// A zone may have no available process.
	if !slices.ContainsFunc(GetPartitionPlacements(next), func(placement *clusterpb.Placement) bool {
		return len(placement.Members) < int(next.ReplicaCount)
	}) {
		topology.Partitions = next.Partitions
	}
}
