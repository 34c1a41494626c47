package flow

import (
	"math"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
)

const (
	// requestBytes is what a request is charged in addition to its size.
	requestBytes = 4 << 10
	// The limit of an adaptive window is between minWindowBytes and maxWindowBytes.
	minWindowBytes = 16 * requestBytes
	maxWindowBytes = 64 << 20
	// The window of background requests narrows to one request, at this fraction of the targets.
	backgroundTargetDivisor = 4
	// cpuShareBytes is the fair share for NodeCPU. Fewer requests take too little CPU to cause a delay, which is then
	// that of the program's other work.
	cpuShareBytes = 64 * requestBytes
	// feedbackDelay is twice the age of a report when it takes effect. A faster correction would oscillate.
	feedbackDelay = 6 * Interval
	// minLateCount is the number of consecutive late answers that shows an unreported queue. Fewer may all have
	// needed the same shard.
	minLateCount = 16
	// minStageShare is the share of a window below which the queues of a stage do not limit it.
	minStageShare = 0.1
	// maxPredictionFactor limits how far a predicted latency is above a measured one.
	maxPredictionFactor = 4
)

// Stage is the kind of a request.
type Stage int

// The answers of one stage do not hide the lateness of the other.
const (
	StageRead Stage = iota
	StageCommit
	stageCount
)

// answerSums describes recent answers. It has decaying sums: of the latency in seconds, of its square, and of that
// square times the use at which the request was sent.
type answerSums struct{ latencySum, squareSum, sentSum float64 }

func (a answerSums) add(other answerSums) answerSums {
	return answerSums{a.latencySum + other.latencySum, a.squareSum + other.squareSum, a.sentSum + other.sentSum}
}

// getLatency returns the mean latency of the requests that occupy the window, which weights each by its latency.
func (a answerSums) getLatency() time.Duration {
	if a.latencySum == 0 {
		return 0
	}
	return time.Duration(a.squareSum / a.latencySum * float64(time.Second))
}

// window is the state machine that limits the bytes of a node's requests in flight. It does no I/O and reads no
// clock. Its times are durations since any fixed instant.
type window struct {
	limitBytes, usedBytes int
	isBackground          bool
	// bottleneck is the resource that last narrowed the window, at lastNarrowing.
	bottleneck                    Resource
	lastNarrowing, lastAdjustment time.Duration
	answers                       [stageCount]answerSums
	lateCounts                    [stageCount]int
	// These cover the time since lastAdjustment.
	peakBytes       int
	unreportedDelay time.Duration
}

func (w *window) hasCapacity() bool { return w.usedBytes < w.limitBytes }

// addCharge returns the use with the new request.
func (w *window) addCharge(chargedBytes int) (usedBytes int) {
	w.usedBytes += chargedBytes
	w.peakBytes = max(w.peakBytes, w.usedBytes)
	return w.usedBytes
}

func (w *window) removeCharge(chargedBytes int) { w.usedBytes -= chargedBytes }

// observeAnswer records the latency of a request that was sent at a use of sentBytes.
func (w *window) observeAnswer(stage Stage, latency time.Duration, sentBytes int) {
	square := latency.Seconds() * latency.Seconds()
	w.answers[stage] = w.answers[stage].add(answerSums{latency.Seconds(), square, square * float64(sentBytes)})
	// If the latency is a queue, a new request waits longer by the factor by which the use has grown.
	factor := min(float64(w.usedBytes)/float64(max(sentBytes, minWindowBytes)), maxPredictionFactor)
	if predicted := time.Duration(float64(latency) * max(factor, 1)); predicted < resources[Unreported].target {
		w.lateCounts[stage] = 0
	} else if w.lateCounts[stage]++; w.lateCounts[stage] >= minLateCount {
		w.unreportedDelay = predicted
	}
}

// observeTimeout precedes observeAnswer for a request that was sent at start and has timed out. If no other
// request has been answered since then, one timeout is enough.
func (w *window) observeTimeout(stage Stage, start time.Duration) {
	if w.lastAdjustment <= start {
		w.lateCounts[stage] = minLateCount
	}
}

// sumAnswers returns the answers of the stages that can wait for resource.
func (w *window) sumAnswers(resource Resource) answerSums {
	switch resource {
	case Sequencer, Log, BulkLog:
		return w.answers[StageCommit]
	case Misses, Tables:
		return w.answers[StageRead]
	default:
		return w.answers[StageRead].add(w.answers[StageCommit])
	}
}

func (w *window) getMinBytes() int {
	if w.isBackground {
		return requestBytes
	}
	return minWindowBytes
}

// getTarget returns the delay at resource that this window accepts. That is twice the target if the limit is a fair
// share, so the nodes with the largest windows yield first.
func (w *window) getTarget(resource Resource) time.Duration {
	target, shareBytes := resources[resource].target, w.getMinBytes()/2
	switch {
	case resource == Unreported:
		shareBytes = 0
	case w.isBackground:
		target /= backgroundTargetDivisor
	case resource == NodeCPU:
		shareBytes = cpuShareBytes
	}
	return target + target*time.Duration(shareBytes)/time.Duration(w.limitBytes)
}

func (w *window) isAdjustmentDue(now time.Duration) bool { return now-w.lastAdjustment >= Interval }

// adjust moves the limit toward the one at which the most congested resource has its target delay. Only an answer
// leads to it, so a stall changes nothing.
func (w *window) adjust(now time.Duration, delays *Delays) {
	all := w.sumAnswers(Unreported)
	latency := all.getLatency()
	delays[Unreported] = w.unreportedDelay
	// A saturated resource has a constant rate, so its delay changes by the latency times the relative change of the
	// windows. change is the relative change that reaches the target.
	change, headroom, ceiling, bottleneck := 1.0, 1.0, float64(maxWindowBytes), Unreported
	for index, delay := range delays {
		resource := Resource(index)
		if resource == JobPause {
			continue
		}
		target, waiting := w.getTarget(resource), w.sumAnswers(resource)
		if waiting.latencySum < minStageShare*all.latencySum {
			waiting = answerSums{}
		}
		// A queue in which this node's requests have not waited is not theirs. But writes do not wait for their apply,
		// and a refusal may be immediate.
		if resource != Unreported && resource != Apply && resource != NodeAdmission {
			delay = min(delay, waiting.getLatency())
		}
		// The hits pass a queue of misses, which shows late. So the use must stop growing before the target is reached.
		if resource == Misses && delay >= target/4 && waiting.squareSum > 0 {
			ceiling = waiting.sentSum / waiting.squareSum * math.Sqrt(float64(target)/float64(delay))
			w.bottleneck = resource
		}
		headroom = min(headroom, 1-float64(delay)/float64(target))
		needed := float64(target-delay) / float64(max(waiting.getLatency(), delay, target))
		if needed < 0 && resource != Unreported && resource != NodeCPU && resource != NodeAdmission {
			// The other stage keeps its part of the window. And a long queue is drained in small steps, because the
			// pause in admissions that one large step causes would later leave a remote resource idle.
			needed *= waiting.latencySum / all.latencySum * float64(feedbackDelay) / float64(latency+feedbackDelay)
		}
		if needed < change {
			change, bottleneck = needed, resource
		}
	}
	elapsed, limit := min(now-w.lastAdjustment, max(latency, 2*Interval)), float64(w.limitBytes)
	if change < 0 {
		// The delay is the result of the use at which the answered requests were sent, not of the current one.
		goal := max((1+change)*all.sentSum/max(all.squareSum, math.SmallestNonzeroFloat64), float64(w.getMinBytes()))
		limit = min(limit, float64(w.peakBytes))
		limit *= math.Pow(min(goal/limit, 1), min(float64(elapsed)/float64(feedbackDelay+latency/2), 1))
		w.bottleneck, w.lastNarrowing = bottleneck, now
	} else {
		// The growth accelerates while no queue follows, up to a doubling in the time that a queue needs to show.
		loopTime := float64(latency + feedbackDelay)
		acceleration := headroom * min(float64(now-w.lastNarrowing)/loopTime/4, math.Ln2)
		limit *= math.Exp((change + acceleration) * float64(elapsed) / loopTime)
	}
	limit = min(limit, max(ceiling, float64(w.peakBytes)))
	w.limitBytes = int(min(max(limit, float64(w.getMinBytes())), maxWindowBytes))
	for stage, a := range w.answers {
		w.answers[stage] = answerSums{a.latencySum / 2, a.squareSum / 2, a.sentSum / 2}
	}
	w.lastAdjustment, w.peakBytes, w.unreportedDelay = now, w.usedBytes, 0
}

// adjustLarge is adjust for the window of the large requests, after the answer to one of chargedBytes. The stores pace
// their transfers, but not the sequencer's work. While sequencerDelay is long, each round trip halves the use.
func (w *window) adjustLarge(chargedBytes int, sequencerDelay time.Duration) {
	if sequencerDelay < timing.StallTimeout {
		w.limitBytes = min(w.limitBytes+chargedBytes, largeWindowBytes)
	} else {
		w.limitBytes = max(min(w.limitBytes, w.usedBytes)-chargedBytes/2, minWindowBytes)
	}
}
