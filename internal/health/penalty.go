package health

import (
	"slices"
	"time"
)

const (
	// MaxPenalty is the highest result of Penalty.Update, at which a store gets no nodes.
	MaxPenalty = 100
	// SlowPenalty is the penalty from which reads and streams prefer other stores.
	SlowPenalty = MaxPenalty / 2

	// DelayTolerance, plus a quarter of the usual delay, is the excess that counts as noise.
	DelayTolerance = time.Millisecond
	// A read delay is tolerated up to twice the cluster's, because a follower's barrier takes twice as long as the
	// leader's, plus slowMargin. maxLag keeps one pause from dominating its average.
	maxLag = 2 * maxRoundTrip
	// penaltyRiseTime is the time to MaxPenalty at twice the tolerated excess or more. penaltyFallTime
	// is longer, because a store looks faster once it has less work.
	penaltyRiseTime = 3 * time.Second
	penaltyFallTime = 20 * time.Second
)

// Store is what one store process has reported.
type Store struct {
	Name  string
	Delay time.Duration
	// CPUShare is CPUShares.Recent.
	CPUShare uint32
	// Lag is the age of the oldest batch that storage has not applied, and ReadLatency the mean duration of its
	// reads. Either alone can hide a slow store: reads are fast again once they go to other copies, and a slow
	// disk causes no lag. Both count only if ServesReads.
	Lag, ReadLatency time.Duration
	ServesReads      bool
}

func (s Store) getReadDelay() time.Duration { return min(s.Lag, maxLag) + s.ReadLatency }

// Penalty is the share of its nodes that a store sheds. The zero value is no penalty.
type Penalty struct {
	stopwatch
	// share is from 0 to 1.
	share float64
	// readDelays has the average read delay over a sampleWindow of each store that serves reads. The lag comes
	// in steps, so each of several equally lagging stores would often be above their raw median.
	readDelays map[string]time.Duration
}

// Update takes the reports of the live stores, of which the first is this one, and returns the penalty. That rises
// while a delay exceeds the cluster's by more than is tolerated, and falls while it is within half of that.
func (p *Penalty) Update(now time.Time, stores []Store) uint32 {
	elapsed := p.measureElapsed(now)
	switch excess := max(getDelayExcess(stores), getCPUShareExcess(stores), p.measureReadExcess(elapsed, stores)); {
	case excess > 1:
		p.share = min(p.share+min(excess-1, 1)*elapsed.Seconds()/penaltyRiseTime.Seconds(), 1)
	case excess < 0.5:
		p.share = max(p.share-elapsed.Seconds()/penaltyFallTime.Seconds(), 0)
	}
	return uint32(p.share * MaxPenalty)
}

// getDelayExcess returns how far the delay of stores[0] exceeds the cluster's, in units of the tolerated difference.
func getDelayExcess(stores []Store) float64 {
	delays := make([]time.Duration, len(stores))
	for index, store := range stores {
		delays[index] = store.Delay
	}
	cluster := GetLowerMedian(delays)
	return float64(stores[0].Delay-cluster) / float64(cluster/4+DelayTolerance)
}

// getCPUShareExcess is getDelayExcess for the CPU share. It is 1 at throttledRatio times the cluster's.
func getCPUShareExcess(stores []Store) float64 {
	var shares []uint32
	for _, store := range stores {
		if store.CPUShare > 0 {
			shares = append(shares, store.CPUShare)
		}
	}
	if stores[0].CPUShare == 0 {
		return 0
	}
	slices.Sort(shares)
	return (float64(shares[len(shares)/2])/float64(stores[0].CPUShare) - 1) / (1/throttledRatio - 1)
}

// measureReadExcess is getDelayExcess for the read delay.
func (p *Penalty) measureReadExcess(elapsed time.Duration, stores []Store) float64 {
	previous := p.readDelays
	p.readDelays = make(map[string]time.Duration, len(stores))
	var averages []time.Duration
	for _, store := range stores {
		if !store.ServesReads {
			continue
		}
		average, exists := previous[store.Name]
		if exists {
			average += (store.getReadDelay() - average) * elapsed / sampleWindow
		} else {
			average = store.getReadDelay()
		}
		// An idle store has no read delay, and must count in the median.
		p.readDelays[store.Name], averages = average, append(averages, max(average, time.Microsecond))
	}
	// A delay that has ended adds no more to the penalty.
	delay, cluster := min(p.readDelays[stores[0].Name], stores[0].getReadDelay()), GetLowerMedian(averages)
	return float64(delay-cluster) / float64(cluster+slowMargin)
}
