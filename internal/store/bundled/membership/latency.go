package membership

import (
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/wire"
)

// Each report echoes the time of the receiver's last one, which gives the round trip without further messages. A peer
// that sends no echo is pinged. A slow machine has a long delay to most of its peers, and a healthy one only to the
// slow ones, so the delay of a process is the median of its links'. Package health draws the conclusions.

const (
	// Messages between processes are collected for one and a half idle round trips, up to the maximum.
	// With a round trip below the minimum, a timer would cost more than the packets that it saves.
	minCoalescingInterval = 500 * time.Microsecond
	MaxCoalescingInterval = 4 * time.Millisecond
	// maxEchoIntervals is the age, in report intervals, up to which a report is echoed, and an echo replaces a ping.
	maxEchoIntervals = 2
)

var (
	delayGauge = metrics.NewGauge("seqkv_store_delay_seconds",
		"Median over this store's peers of the shortest round trip in the last second, plus 20 ms per percent of loss.")
	penaltyGauge = metrics.NewGauge("seqkv_store_slowness_percent",
		"Share of its nodes that this store sheds because its delay or its read delay exceeds its peers'.")
)

// IsSlow reports whether work should go to other processes than the sender of report, which may be nil.
func IsSlow(report *clusterpb.Report) bool { return report.GetPenalty() >= health.SlowPenalty }

// GetDelay returns the delay of the sender of report, or zero if report is nil or has none.
func GetDelay(report *clusterpb.Report) time.Duration {
	// The mean round trip that protocol version 4 reports is an upper bound of the delay.
	return time.Duration(max(report.GetDelay(), report.GetLatency())) * time.Microsecond
}

// GetMedianDelay is GetDelay with queueing.
func GetMedianDelay(report *clusterpb.Report) time.Duration {
	return max(GetDelay(report), time.Duration(report.GetMedianDelay())*time.Microsecond)
}

// GetCoalescingInterval returns the time for which messages to p wait for others to share their packet.
func (p *Peer) GetCoalescingInterval() time.Duration {
	if roundTrip := p.GetRoundTrip(); roundTrip >= minCoalescingInterval {
		return min(roundTrip*3/2, MaxCoalescingInterval)
	}
	return 0
}

// roundTripMeter measures the delay to one peer, for the lifetime of its links.
type roundTripMeter struct {
	peer *Peer

	mutex sync.Mutex
	meter health.Meter
	stats wire.LinkStats
	// lastEchoTime is when a report last had an echo.
	lastEchoTime time.Time
}

// addRoundTrip subtracts the wait at this machine's network interface. A leader whose own traffic fills its link has a
// standing queue there, which no message passes. It requires m.mutex.
func (m *roundTripMeter) addRoundTrip(now time.Time, roundTrip time.Duration) {
	m.meter.AddSample(now, roundTrip-m.stats.SendQueueDelay, m.stats.LossRate)
	m.peer.delay.Store(int64(m.meter.GetDelay()))
	m.peer.medianDelay.Store(int64(m.meter.GetMedianDelay()))
}

// addEcho records the round trip of a report that has just arrived.
func (m *roundTripMeter) addEcho(roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastEchoTime = time.Now()
	m.addRoundTrip(m.lastEchoTime, roundTrip)
}

// tick sets the statistics for further round trips, and sends a ping on link unless there are echoes.
func (m *roundTripMeter) tick(link *wire.Caller, stats wire.LinkStats, reportInterval time.Duration) {
	m.mutex.Lock()
	m.stats = stats
	hasEchoes := time.Since(m.lastEchoTime) < maxEchoIntervals*reportInterval
	m.mutex.Unlock()
	if hasEchoes {
		return
	}
	start := time.Now()
	link.Start(wire.Frame{Type: wire.TypePing}, nil, func(_ wire.Frame, err error) {
		if now := time.Now(); err == nil {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.addRoundTrip(now, now.Sub(start))
		}
	})
	link.Flush()
}

// getEchoTime returns Report.EchoTime for p, which may be nil.
func (p *Peer) getEchoTime() int64 {
	if p == nil {
		return 0
	}
	if last := p.report.Load(); last != nil && last.SendTime != 0 &&
		time.Since(last.time) < maxEchoIntervals*getReportInterval(last.IsPaced) {
		return last.SendTime + time.Since(last.time).Nanoseconds()
	}
	return 0
}

// readSendTime returns Report.SendTime. It starts at the wall clock, so that it fits an echo from before a restart.
func (t *Tracker) readSendTime() int64 {
	return t.startTime.UnixNano() + time.Since(t.startTime).Nanoseconds()
}

// AddLatencyToReport sets the delay, the faults and the penalty of report, which has its lag and its read latencies.
// The goroutine of BuildView calls it.
func (t *Tracker) AddLatencyToReport(report *clusterpb.Report, now time.Time) {
	view := t.GetView()
	var linkDelays, medianDelays []time.Duration
	stores := []health.Store{{}}
	if view.plan != nil {
		for _, process := range view.plan.comparable {
			if peer := view.Reports[process.Name]; peer != nil {
				stores = append(stores, view.describeStore(peer))
			}
		}
		for _, process := range view.plan.direct {
			if p := view.Peers[process.Name]; p != nil && view.IsLive(process.Name) {
				linkDelays = append(linkDelays, time.Duration(p.delay.Load()))
				medianDelays = append(medianDelays, time.Duration(p.medianDelay.Load()))
			}
		}
	}
	report.Delay = health.GetLowerMedian(linkDelays).Microseconds()
	report.MedianDelay = health.GetLowerMedian(medianDelays).Microseconds()
	stores[0] = view.describeStore(report)
	report.Penalty = t.penalty.Update(now, stores)
	report.StalledPeers = view.stalledPeers
	t.readFaults.update(view, report, now)
	t.isLeaseAvoided.Store(t.readFaults.leaseBackoff.IsActive(now) || view.IsUnableToReceive(t.name))
	t.queueCutOff.update(now, view.isCutOffFromQueue())
	cannotEnqueue := t.queueCutOff.hasExpired() ||
		(view.isStalled(view.QueueLeader.Name) && !view.IsUnableToReceive(view.QueueLeader.Name))
	if cannotEnqueue || t.readFaults.describeProblem() != "" {
		// The other stores can serve the nodes.
		report.Penalty = health.MaxPenalty
	}
	delayGauge.Set(GetDelay(report).Seconds())
	penaltyGauge.Set(float64(report.Penalty))
}

func (v *View) describeStore(report *clusterpb.Report) health.Store {
	store := health.Store{Name: report.Name, Delay: GetDelay(report), CPUShare: report.CpuShare}
	if report.Lag != LagReplaying && !v.plan.getProcess(report.Name).GetIsLogOnly() {
		store.ServesReads, store.Lag = true, time.Duration(report.Lag)*time.Microsecond
		store.ReadLatency = time.Duration(report.ReadLatency) * time.Microsecond
	}
	return store
}
