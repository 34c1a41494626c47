package shard

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/timing"
)

const (
	// The baseline follows the latency within about these numbers of intervals: soon while nothing is imported, and
	// otherwise so late that only a lasting change of the workload becomes the baseline.
	idleBaselineIntervals, busyBaselineIntervals = 20, 1200
	// The share of the copy rate falls by slowdownFactor, or rises by speedupStep, per interval.
	slowdownFactor, speedupStep = 0.8, 0.02
	// A shard that lacks a copy is imported at minRebuildShare of the copy rate or more.
	minMoveShare, minRebuildShare = 0.125, 0.5
	// An import of minPacedRate bytes per second is not what makes reads slow, so none is slowed down below that.
	minPacedRate = 1 << 20
	// While some store is cold, moves run at minPacedRate, but for at most maxMovePause. They may be what the cluster
	// needs to recover.
	maxMovePause = 2 * time.Minute
)

// pacer slows the imports of this process while the reads of the cluster's nodes are slower than without imports.
type pacer struct {
	// moves and rebuilds limit the imports for shards that have all their copies, and for the others.
	moves, rebuilds *rate.Limiter
	copyRate        float64

	// The remaining fields belong to the caller of update. baseline is in microseconds.
	share, baseline float64
	// lastWarm is the last update at which no store was cold.
	lastUpdate, lastWarm time.Time
}

func newPacer(copyRate rate.Limit) *pacer {
	return &pacer{
		moves: rate.NewLimiter(copyRate, maxCopyBurstBytes), rebuilds: rate.NewLimiter(copyRate, maxCopyBurstBytes),
		copyRate: float64(copyRate), share: 1,
	}
}

// update takes the reports of the live processes.
func (p *pacer) update(now time.Time, reports map[string]*clusterpb.Report) {
	if now.Sub(p.lastUpdate) < timing.MaintenanceInterval {
		return
	}
	p.lastUpdate = now
	var sum, count int64
	baselineIntervals := idleBaselineIntervals
	isAnyCold := false
	for _, report := range reports {
		isAnyCold = isAnyCold || report.MissDelay > 0 || membership.IsWarming(report)
		if report.ReadLatency > 0 {
			sum, count = sum+report.ReadLatency, count+1
		}
		if report.Import != nil {
			baselineIntervals = busyBaselineIntervals
		}
	}
	latency := float64(sum / max(count, 1))
	if p.baseline == 0 {
		p.baseline = latency
	} else if count > 0 {
		p.baseline += (latency - p.baseline) / float64(baselineIntervals)
	}
	// Imports slow down while the read latency exceeds its baseline by more than noise.
	if latency > p.baseline*1.25+float64(health.DelayTolerance.Microseconds()) {
		p.share = max(p.share*slowdownFactor, minMoveShare, min(minPacedRate/p.copyRate, 1))
	} else {
		p.share = min(p.share+speedupStep, 1)
	}
	if !isAnyCold || p.lastWarm.IsZero() {
		p.lastWarm = now
	}
	moveRate := p.copyRate * p.share
	if isAnyCold && now.Sub(p.lastWarm) < maxMovePause {
		moveRate = min(moveRate, minPacedRate)
	}
	p.moves.SetLimit(rate.Limit(moveRate))
	p.rebuilds.SetLimit(rate.Limit(p.copyRate * max(p.share, minRebuildShare)))
	copyRatePercent.Set(100 * p.share)
}

// getLimiter returns the limit of one kind of import.
func (p *pacer) getLimiter(isRebuild bool) *rate.Limiter {
	if isRebuild {
		return p.rebuilds
	}
	return p.moves
}
