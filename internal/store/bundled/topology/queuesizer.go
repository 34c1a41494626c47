package topology

import (
	"cmp"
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
	// A single log whose records wait for saturationQueueing is saturated. Nodes then admit less than they are offered, so
	// its rate may never reach partitionRate.
	saturationQueueing = 25 * time.Millisecond
)

// QueueSizer keeps as few partitions open as the enqueued bytes need, because they cost two hops and a sync. See
// journal/partition-count.md.
type QueueSizer struct {
	// partitionRate is the bytes per second for which one partition suffices.
	partitionRate float64
	// enqueuedBytes has each process's count at lastRound.
	enqueuedBytes map[string]uint64
	lastRound     time.Time
	// rates has the bytes per second of up to closeRounds rounds, ending with the latest.
	rates []float64
	// saturatedRoundCount rises in each round in which a single log is saturated, up to openRounds, and falls in the others.
	saturatedRoundCount int
	// singleLogRate replaces partitionRate as the limit of one log while the partitions that a saturation has opened are
	// open. It is zero otherwise.
	singleLogRate float64
}

// NewQueueSizer returns a QueueSizer that has measured nothing.
func NewQueueSizer(partitionRate int64) *QueueSizer {
	return &QueueSizer{partitionRate: float64(partitionRate)}
}

// PlanRound measures the bytes since the previous round from reports, which are of the live processes, and opens or
// closes partitions of topology. queueing is the time that this process, as a leader, has taken for a record beyond its
// round trips.
func (s *QueueSizer) PlanRound(
	topology *clusterpb.Topology, reports map[string]*clusterpb.Report, queueing time.Duration, now time.Time,
) {
	s.measureRate(reports, now)
	openCount := CountOpenPartitions(topology)
	switch {
	case openCount > 1:
		s.saturatedRoundCount = 0
	case queueing < saturationQueueing:
		s.saturatedRoundCount = max(s.saturatedRoundCount-1, 0)
	default:
		s.saturatedRoundCount = min(s.saturatedRoundCount+1, openRounds)
	}
	if !topology.HasDefaultPartitionCount || len(s.rates) < openRounds {
		return
	}
	recentRates := slices.Sorted(slices.Values(s.rates[len(s.rates)-openRounds:]))
	openingRate := recentRates[0]
	if s.saturatedRoundCount == openRounds {
		// Admission makes the rate of a saturated log oscillate, so its lowest says little about the demand.
		s.singleLogRate, openingRate = s.partitionRate/sharedLoadFactor, recentRates[openRounds/2]
	} else if openCount == 1 {
		s.singleLogRate = 0
	}
	if count := s.getPartitionCount(topology, openingRate); count > openCount {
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
	if rate <= cmp.Or(s.singleLogRate, s.partitionRate) || count <= 1 || !IsSharded(topology) {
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
