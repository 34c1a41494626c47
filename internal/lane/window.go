package lane

import (
	"context"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// targetQueueDelay is the delay that the fragments of one Window may add to their path.
	targetQueueDelay = 3 * time.Millisecond
	// minPacingDelay is the shortest wait that is worth a timer.
	minPacingDelay = time.Millisecond
	// A window has fragmentsPerWindow fragments, so that it stays full while the first is acknowledged.
	fragmentsPerWindow = 4
	minFragmentBytes   = 16 << 10
	maxFragmentBytes   = 256 << 10
	initialWindowBytes = 128 << 10
	maxWindowBytes     = 8 << 20
	// In one round trip, a window changes by adjustmentGain times the relative error of the delay, and
	// by at most maxAdjustment of its size.
	adjustmentGain = 0.7
	maxAdjustment  = 0.5
	// A busy window empties after probeRoundTrips to measure the idle delay, which it averages over
	// idleSampleCount samples.
	probeRoundTrips     = 16
	idleSampleCount     = 4
	minJointProbePeriod = 500 * time.Millisecond
)

// Window limits the unacknowledged fragments on one path, such as a connection or a replicated log, to
// what the path carries in its own delay plus targetQueueDelay. It compares the delay of each fragment
// with that of fragments that had no other ahead of them, so a path that is slow for another reason does
// not shrink it. The zero value is ready to use.
type Window struct {
	mutex sync.Mutex
	// limitBytes is zero until the first use.
	limitBytes, inFlightBytes int
	idleDelay, minDelay       time.Duration
	// lastIdle is when a fragment last entered the empty window. nextSend spreads a window over the
	// idle delay, because on a long path a burst of it would be a long queue.
	lastIdle, nextSend time.Time
	// acknowledged, if not nil, is closed by the next acknowledgement.
	acknowledged chan struct{}
	// These serve TryReserve. isNearTarget says that the last delay was above half of the tolerated one.
	isProbing, isNearTarget, isIdleDelayRising bool
}

// Fragment is bytes in flight.
type Fragment struct {
	byteCount                  int
	start                      time.Time
	queueShare, toleratedDelay time.Duration
	// wasWindowEmpty is as of start. isLimited says that the window was at least half full.
	wasWindowEmpty, isLimited bool
}

// GetFragmentBytes returns the size that the next fragment should have.
func (w *Window) GetFragmentBytes() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return min(max(w.getLimit()/fragmentsPerWindow, minFragmentBytes), maxFragmentBytes)
}

func (w *Window) getLimit() int {
	if w.limitBytes == 0 {
		w.limitBytes = initialWindowBytes
	}
	return w.limitBytes
}

// Reserve waits until byteCount more bytes may be in flight. activity is that of the process. The caller
// passes the result to Acknowledge.
func (w *Window) Reserve(ctx context.Context, byteCount int, activity *Activity) (Fragment, error) {
	if delay := w.advancePace(byteCount); delay > minPacingDelay && !wakeup.Sleep(ctx, delay) {
		return Fragment{}, context.Cause(ctx)
	}
	for {
		fragment, acknowledged := w.tryReserve(byteCount)
		if acknowledged == nil {
			fragment.queueShare = activity.getQueueShare()
			return fragment, nil
		}
		select {
		case <-acknowledged:
		case <-ctx.Done():
			return Fragment{}, context.Cause(ctx)
		}
	}
}

// TryReserve is Reserve for a caller that cannot block, and that may send several fragments as one message.
// It does not pace, it always admits minBytes in flight, and a delay of up to toleratedDelay does not shrink w.
// After a failure, the caller tries again when it has acknowledged a fragment. A Window serves either Reserve
// or TryReserve.
func (w *Window) TryReserve(byteCount, minBytes int, toleratedDelay time.Duration) (_ Fragment, isReserved bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, totalBytes := time.Now(), w.inFlightBytes+byteCount
	isProbeDue := w.isNearTarget && (w.isJointProbeDue(now) || w.isIdleDelayRising)
	if w.inFlightBytes == 0 {
		// Fragments that follow a probe could share its message, so they wait for its acknowledgement.
		w.isProbing = isProbeDue
	} else if totalBytes <= minBytes {
		w.isProbing = false
	} else if w.isProbing || isProbeDue || totalBytes > w.getLimit() {
		return Fragment{}, false
	}
	if w.isProbing || !w.isNearTarget {
		w.lastIdle = now
	}
	fragment := w.addFragment(byteCount, now, w.isProbing)
	fragment.queueShare, fragment.toleratedDelay = targetQueueDelay, toleratedDelay
	return fragment, true
}

func (w *Window) isProbeDue(now time.Time) bool {
	return now.Sub(w.lastIdle) > probeRoundTrips*(w.idleDelay+targetQueueDelay)
}

// isJointProbeDue follows the wall clock, so that the senders on one path empty their windows together. Each
// would otherwise take the queues of the others for the idle delay.
func (w *Window) isJointProbeDue(now time.Time) bool {
	period := minJointProbePeriod
	for period < probeRoundTrips/2*w.idleDelay {
		period *= 2
	}
	return w.lastIdle.Before(now.Truncate(period))
}

func (w *Window) addFragment(byteCount int, now time.Time, wasWindowEmpty bool) Fragment {
	w.inFlightBytes += byteCount
	return Fragment{byteCount: byteCount, start: now, wasWindowEmpty: wasWindowEmpty, isLimited: 2*w.inFlightBytes >= w.getLimit()}
}

// advancePace returns the time until it is the turn of byteCount more bytes.
func (w *Window) advancePace(byteCount int) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delay := max(time.Until(w.nextSend), 0)
	share := min(float64(byteCount)/float64(w.getLimit()), 1)
	w.nextSend = time.Now().Add(delay + time.Duration(share*float64(w.idleDelay)))
	return delay
}

// tryReserve returns either a fragment, or a channel that is closed when another attempt may succeed.
func (w *Window) tryReserve(byteCount int) (Fragment, <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, wasWindowEmpty := time.Now(), w.inFlightBytes == 0
	if wasWindowEmpty {
		w.lastIdle = now
	} else if w.isProbeDue(now) || w.inFlightBytes+byteCount > w.getLimit() {
		if w.acknowledged == nil {
			w.acknowledged = make(chan struct{})
		}
		return Fragment{}, w.acknowledged
	}
	return w.addFragment(byteCount, now, wasWindowEmpty), nil
}

// Acknowledge reports that fragment has left the path.
func (w *Window) Acknowledge(fragment Fragment) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inFlightBytes -= fragment.byteCount
	if w.acknowledged != nil {
		close(w.acknowledged)
		w.acknowledged = nil
	}
	delay := time.Since(fragment.start)
	if w.idleDelay == 0 {
		w.idleDelay, w.minDelay = delay, delay
	}
	w.minDelay = min(w.minDelay, delay)
	// A long path needs a larger margin to tell its queue from its jitter.
	margin := fragment.queueShare + w.minDelay/4
	if fragment.wasWindowEmpty {
		// One stall must not raise the target for long.
		w.idleDelay += (min(delay, 2*w.idleDelay+margin) - w.idleDelay) / idleSampleCount
	}
	target := w.idleDelay + margin
	if fragment.toleratedDelay > 0 {
		w.scheduleProbe(fragment, delay, margin)
		target = max(w.idleDelay+margin, fragment.toleratedDelay)
	}
	adjustment := adjustmentGain * (1 - float64(delay)/float64(target))
	if adjustment < 0 || fragment.isLimited {
		change := int(min(max(adjustment, -maxAdjustment), maxAdjustment) * float64(fragment.byteCount))
		w.limitBytes = min(max(w.limitBytes+change, minFragmentBytes), maxWindowBytes)
	}
}

// scheduleProbe takes the delay of a fragment of TryReserve. A sudden rise of the delay, or one that the lowest
// limit does not end, is probed in every round trip until the idle delay has followed it.
func (w *Window) scheduleProbe(fragment Fragment, delay, margin time.Duration) {
	w.isNearTarget = 2*delay > fragment.toleratedDelay
	if fragment.wasWindowEmpty {
		w.idleDelay = min(w.idleDelay, delay)
		w.isIdleDelayRising = w.isIdleDelayRising && delay > w.idleDelay+margin/4
	} else if 2*delay > 3*max(w.idleDelay+margin, fragment.toleratedDelay) || w.limitBytes == minFragmentBytes {
		w.isIdleDelayRising = true
	}
}
