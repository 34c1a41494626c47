package membership

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/wire"
)

// Each process pings its peers, and adds a delay for lost packets. A slow machine, whether by its CPU or its
// network, has a long round trip to most of them, and a healthy one only to the slow ones. So a process
// compares its median with that of the whole cluster and reports a penalty, which nodes, reads and roles all
// follow. Storage that lags or reads slowly adds to the same penalty (readdelay.go). If every machine is slow, none
// has a penalty. See journal/slow-machines.md.

const (
	pingInterval = 100 * time.Millisecond
	// latencySamples is the number of pings over which a round trip is averaged.
	latencySamples = 8
	// maxLatencySample keeps one pause from counting as a slow machine for long.
	maxLatencySample = 100 * time.Millisecond

	// The penalty grows while a process's round trip exceeds the cluster's by a quarter and by
	// latencyTolerance, and shrinks while it is within half of that.
	latencyTolerance = time.Millisecond
	// penaltyRiseTime is the time to MaxPenalty at twice the tolerated excess or more. penaltyFallTime
	// is longer, because a process looks faster once it has less work.
	penaltyRiseTime = 3 * time.Second
	penaltyFallTime = 20 * time.Second

	// MaxPenalty is the highest clusterpb.Report.Penalty, at which a process gets no nodes.
	MaxPenalty = 100
	// slowPenalty is the penalty from which reads and streams prefer other processes.
	slowPenalty = MaxPenalty / 2

	// Messages between processes are collected for one and a half idle round trips, up to the maximum.
	// With a round trip below the minimum, a timer would cost more than the packets that it saves.
	minCoalescingInterval = 500 * time.Microsecond
	MaxCoalescingInterval = 4 * time.Millisecond
)

var penaltyGauge = metrics.NewGauge("seqkv_store_slowness_percent",
	"Share of its nodes that this store sheds because its round trip or its read delay exceeds its peers'.")

// IsSlow reports whether work should go to other processes than the sender of report, which may be nil.
func IsSlow(report *clusterpb.Report) bool { return report.GetPenalty() >= slowPenalty }

// GetCoalescingInterval returns the time for which messages to p wait for others to share their packet.
func (p *Peer) GetCoalescingInterval() time.Duration {
	if roundTrip := p.GetRoundTrip(); roundTrip >= minCoalescingInterval {
		return min(roundTrip*3/2, MaxCoalescingInterval)
	}
	return 0
}

// sendPing measures one round trip on link, and counts it as maxLatencySample if it takes longer.
func (p *Peer) sendPing(link *wire.Caller) {
	start := time.Now()
	link.Start(wire.Frame{Type: wire.TypePing}, nil, func(_ wire.Frame, err error) {
		if sample := min(time.Since(start), maxLatencySample); err == nil {
			p.latency.Add((int64(sample) - p.latency.Load()) / latencySamples)
		}
	})
	link.Flush()
}

// getLowerMedian sorts values. Of two values it returns the lower, so that one slow peer does not count.
func getLowerMedian(values []int64) int64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// penalty is the slowness of this process, from 0 to 1.
type penalty struct {
	value      float64
	lastUpdate time.Time
}

// getLatencyExcess returns how far this process's latency exceeds the cluster's, in units of the tolerated difference.
func getLatencyExcess(local, cluster time.Duration) float64 {
	return float64(local-cluster) / float64(cluster/4+latencyTolerance)
}

// update raises p while excess is above 1, and lowers it while excess is below half of that.
func (p *penalty) update(now time.Time, excess float64) {
	elapsed := min(now.Sub(p.lastUpdate), 2*TickInterval).Seconds()
	p.lastUpdate = now
	switch {
	case excess > 1:
		p.value = min(p.value+min(excess-1, 1)*elapsed/penaltyRiseTime.Seconds(), 1)
	case excess < 0.5:
		p.value = max(p.value-elapsed/penaltyFallTime.Seconds(), 0)
	}
}

// AddLatencyToReport sets the latency and the penalty of report, which has its lag and its read latency. The
// goroutine of BuildView calls it.
func (t *Tracker) AddLatencyToReport(report *clusterpb.Report, now time.Time) {
	var measured, reported []int64
	report.QueueDelay = t.config.Endpoint.LaneActivity.GetQueueDelay().Microseconds()
	// A peer's entries fill the links of their leader, not its own.
	queueDelay := report.QueueDelay
	for _, p := range t.GetView().Peers {
		if p.isLive() {
			queueDelay = max(queueDelay, p.report.Load().QueueDelay)
			measured = append(measured, time.Duration(p.latency.Load()+p.lossDelay.Load()).Microseconds())
			if latency := p.report.Load().Latency; latency > 0 {
				reported = append(reported, latency)
			}
		}
	}
	report.Latency = getLowerMedian(measured)
	cluster := getLowerMedian(append(reported, report.Latency))
	local := time.Duration(report.Latency-queueDelay) * time.Microsecond
	excess := getLatencyExcess(local, time.Duration(cluster)*time.Microsecond)
	t.penalty.update(now, max(excess, t.readDelays.measureExcess(now, report, t.GetView())))
	report.Penalty = uint32(t.penalty.value * MaxPenalty)
	penaltyGauge.Set(float64(report.Penalty))
}
