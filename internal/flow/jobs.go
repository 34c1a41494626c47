package flow

import (
	"math"
	"math/rand/v2"
	"time"
)

// Jobs yield to the other transactions. The sequencer sees the latency of those and the commits of all jobs, so it
// sets one pause for the cluster. A node lets that pause pass before it answers a job's commit. See journal/jobs.md.

const (
	// pauseCost is the txn.Transaction.GetJobCost for which JobPause is the pause.
	pauseCost = 1024
	// JobPause is zero, or between minJobPause and maxJobPause.
	minJobPause = time.Millisecond
	maxJobPause = 16 * time.Second
	// toleratedSlowdown is the factor by which jobs may raise the geometric mean of the latency.
	toleratedSlowdown = 1.2
	// An adjustment needs jobInterval and minJobSamples. Without those in maxJobInterval, no one needs protection.
	jobInterval    = 100 * time.Millisecond
	maxJobInterval = time.Second
	minJobSamples  = 16
	// freeJobRate is the cost per second that jobs always get. The latency at or below it is the baseline.
	freeJobRate = 10_000
	// jobGain is the relative change of the pause, per relative excess of the latency, in the time that it needs to
	// take effect. That is reportDelay and the pause of the previous commit.
	jobGain     = 3
	reportDelay = 200 * time.Millisecond
	// smoothingIntervals is the number of adjustments over which the latency is averaged for the baseline.
	smoothingIntervals = 6
	// While jobs run, the pause is briefly multiplied by probeFactor once per probeInterval. It is then also
	// probeLatencyFactor times the latency, which ends a queue that the jobs have caused.
	probeLatencyFactor = 24
	probeFactor        = 3
	probeInterval      = 15 * time.Second
	// jobEndDelay is the time without a job's commit after which the pause is zero. It exceeds a node's longest pause.
	jobEndDelay = 3 * time.Second
)

// JobController is the state machine that sets the pause of jobs. It does no I/O and reads no clock. Its times are
// durations since any fixed instant, and its zero value is ready to use.
type JobController struct {
	pause time.Duration
	// The latencies are natural logarithms of seconds, and valid if hasBaseline is set.
	baseline, smoothed float64
	hasBaseline        bool
	lastJobTime        time.Duration
	// probePause, unless it is zero, replaces pause until probeEnd. probeBaseline is the baseline before it.
	probePause, probeEnd, nextProbe time.Duration
	probeBaseline                   float64
	// smoothedRate is the recent cost per second, whose lag may extend into this interval.
	smoothedRate float64

	// These cover the time since intervalStart.
	intervalStart     time.Duration
	latencySum        float64
	sampleCount, cost int
}

// GetPause returns the delay of the resource JobPause.
func (c *JobController) GetPause() time.Duration { return max(c.pause, c.probePause) }

// ObserveLatency takes the latency of a transaction that is not a job's.
func (c *JobController) ObserveLatency(latency time.Duration) {
	latency = max(latency, time.Microsecond)
	c.latencySum, c.sampleCount = c.latencySum+math.Log(latency.Seconds()), c.sampleCount+1
}

// ObserveBatch takes the cost of the jobs' commits in a batch, after the latencies of its other entries.
func (c *JobController) ObserveBatch(now time.Duration, cost int) {
	if c.cost += cost; cost > 0 {
		c.lastJobTime = now
	}
	elapsed := now - c.intervalStart
	switch {
	case elapsed >= jobInterval && c.sampleCount >= minJobSamples:
		c.adjustPause(now, elapsed)
	case elapsed >= maxJobInterval:
		// A stall has no samples either, so one such interval does not end the pause.
		c.pause, c.probePause = c.pause/4, 0
	default:
		return
	}
	if c.pause < minJobPause || now-c.lastJobTime > jobEndDelay {
		c.pause = 0
	}
	c.intervalStart, c.latencySum, c.sampleCount, c.cost = now, 0, 0, 0
}

func (c *JobController) adjustPause(now, elapsed time.Duration) {
	latency, rate := c.latencySum/float64(c.sampleCount), float64(c.cost)/elapsed.Seconds()
	c.smoothedRate += (rate - c.smoothedRate) / smoothingIntervals
	isQuiet := rate <= freeJobRate
	c.updateBaseline(now, latency, isQuiet && c.smoothedRate <= freeJobRate || c.pause == maxJobPause)
	if c.advanceProbe(now, isQuiet) {
		return
	}
	excess := -math.Log(toleratedSlowdown)
	if !isQuiet {
		excess += min(max(latency-c.baseline, 0), 1)
	}
	if excess > 0 {
		// A job without a pause repeats at its latency, so a much shorter pause would change nothing.
		c.pause = max(c.pause, minJobPause, convertLatency(latency)-convertLatency(c.baseline))
	}
	loopCount := float64(min(elapsed, 2*jobInterval)) / float64(c.getLoopDelay())
	c.pause = min(time.Duration(float64(c.pause)*math.Exp(jobGain*excess*loopCount)), maxJobPause)
}

func convertLatency(logarithm float64) time.Duration {
	return time.Duration(math.Exp(logarithm) * float64(time.Second))
}

// getLoopDelay returns the time in which a new pause takes effect, for a typical cost.
func (c *JobController) getLoopDelay() time.Duration {
	return reportDelay + min(c.pause/2, time.Second)
}

// updateBaseline follows the latency without jobs. If the load has raised that, the pause grows until jobs are
// within freeJobRate, or as slow as a pause can make them.
func (c *JobController) updateBaseline(now time.Duration, latency float64, isWithoutJobs bool) {
	if !c.hasBaseline {
		c.baseline, c.smoothed, c.hasBaseline = latency, latency, true
	}
	c.smoothed += (latency - c.smoothed) / smoothingIntervals
	if isWithoutJobs {
		c.baseline += (latency - c.baseline) / smoothingIntervals
		c.nextProbe = now + probeInterval
	} else {
		c.baseline = min(c.baseline, c.smoothed)
	}
}

// advanceProbe reports whether jobs are being slowed further for a moment. That shows if they hide a lower baseline:
// they began before the first measurement, or the load has fallen since the last.
func (c *JobController) advanceProbe(now time.Duration, isQuiet bool) bool {
	if c.probePause > 0 && now >= c.probeEnd {
		c.nextProbe = now + probeInterval
		if c.probeBaseline-c.baseline > math.Log(toleratedSlowdown) {
			c.pause, c.nextProbe = c.probePause/2, now
		}
		c.probePause = 0
	}
	if c.probePause == 0 && !isQuiet && now >= c.nextProbe {
		c.probePause = min(max(probeFactor*c.pause, probeLatencyFactor*convertLatency(c.smoothed)), maxJobPause)
		c.probeEnd, c.probeBaseline = now+c.getLoopDelay()+smoothingIntervals*jobInterval, c.baseline
	}
	return c.probePause > 0
}

// DrawJobPause returns the time from a job's commit of cost to its answer, at most limit. It is random, so that clients
// which have started together do not stay together.
func (d *Delays) DrawJobPause(cost int, limit time.Duration) time.Duration {
	pause := min(d[JobPause]*time.Duration(cost)/pauseCost, limit*4/5)
	if pause <= 0 {
		return 0
	}
	return pause*3/4 + rand.N(pause/2+1)
}
