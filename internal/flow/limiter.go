package flow

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/txn"
)

// largeWindowBytes is the highest limit for requests above lane.MaxSmallBytes, which wait for the slots of a store.
const largeWindowBytes = 16 << 20

// cpuWaitCount is how often a request waits for the node's CPU: to be sent, to be received and to be returned.
const cpuWaitCount = 3

// sizeClass selects the window of a request. A store may delay the larger classes while smaller requests pass.
type sizeClass int

const (
	classSmall sizeClass = iota
	classBulk
	classLarge
	// classBackground replaces classSmall and classBulk for a request with background priority.
	classBackground
	classCount
)

// Limiter admits the reads and commits of a node. Only the request that begins a transaction waits, so overload is
// refused before it has cost any work. It is safe for concurrent use.
type Limiter struct {
	// timeout is the wait that precedes every refusal.
	timeout   time.Duration
	getReport func(latency time.Duration) Delays
	start     time.Time
	// Wakeups is for the node to record each answer.
	Wakeups WakeupMeter
	timers  timerMeter
	// IgnoresLateness says that no queue is unreported. Set it before the first request.
	IgnoresLateness bool

	mutex    sync.Mutex
	windows  [classCount]window
	backlogs [classCount]backlog
	// hasTimer says that a call of refuseWaiters is scheduled.
	hasTimer bool
}

// Permit is the charge of one request in flight.
type Permit struct {
	class                   sizeClass
	chargedBytes, sentBytes int
	// Start is the time of the admission, which took WaitTime.
	Start    time.Time
	WaitTime time.Duration
}

// NewLimiter returns a Limiter that refuses a request after timeout. getReport returns the delays of the node's
// store and link, given the latency of recent requests, and must not block.
func NewLimiter(timeout time.Duration, getReport func(latency time.Duration) Delays) *Limiter {
	l := &Limiter{timeout: timeout, getReport: getReport, start: time.Now()}
	for class, limitBytes := range [classCount]int{maxWindowBytes, maxWindowBytes, largeWindowBytes, maxWindowBytes} {
		l.windows[class] = window{
			limitBytes: limitBytes, bottleneck: Unreported, isBackground: sizeClass(class) == classBackground,
		}
	}
	return l
}

// Admit returns a permit, which must be released, or txn.ErrOverloaded. size is that of the request.
// isContinuation says that its transaction has already begun.
func (l *Limiter) Admit(ctx context.Context, size int, isContinuation bool) (Permit, error) {
	if size > lane.MaxUnpacedBytes {
		return l.admitToClass(ctx, classBulk, size, isContinuation)
	}
	return l.admitToClass(ctx, classSmall, size, isContinuation)
}

// AdmitBackground is Admit for a request with background priority.
func (l *Limiter) AdmitBackground(ctx context.Context, size int, isContinuation bool) (Permit, error) {
	return l.admitToClass(ctx, classBackground, size, isContinuation)
}

func (l *Limiter) admitToClass(ctx context.Context, class sizeClass, size int, isContinuation bool) (Permit, error) {
	permit := Permit{class: class, chargedBytes: requestBytes + size, Start: time.Now()}
	if size > lane.MaxSmallBytes {
		permit.class = classLarge
	}
	w := &l.windows[permit.class]
	l.mutex.Lock()
	if !isContinuation {
		l.backlogs[permit.class].observeArrival(permit.Start.Sub(l.start), w.hasCapacity())
	}
	if w.hasCapacity() || (isContinuation && permit.class != classLarge && w.usedBytes < maxWindowBytes) {
		permit.sentBytes = w.addCharge(permit.chargedBytes)
		l.mutex.Unlock()
		return permit, nil
	}
	waiting := &waiter{chargedBytes: permit.chargedBytes, arrival: permit.Start.Sub(l.start), done: make(chan struct{})}
	l.backlogs[permit.class].add(waiting)
	l.scheduleRefusal(l.timeout)
	bottleneck := w.bottleneck
	if permit.class == classLarge {
		if bottleneck = BulkLog; w.limitBytes < largeWindowBytes {
			bottleneck = Sequencer
		}
	}
	l.mutex.Unlock()
	delayedRequests[bottleneck].Inc()

	select {
	case <-waiting.done:
	case <-ctx.Done():
		l.mutex.Lock()
		if waiting.element != nil {
			l.backlogs[permit.class].remove(waiting)
		}
		l.mutex.Unlock()
	}
	if permit.sentBytes = waiting.sentBytes; permit.sentBytes > 0 {
		permit.WaitTime = time.Since(permit.Start)
		permit.Start = permit.Start.Add(permit.WaitTime)
		return permit, nil
	}
	refusedRequests.Inc()
	if ctx.Err() != nil {
		return Permit{}, txn.ErrOverloaded.Withf(
			"%w while admission was limited by %s; the request was not enqueued", ctx.Err(), bottleneck)
	}
	return Permit{}, refusals[bottleneck]
}

// DrawJobPause returns the time by which to delay the answer to a job's commit of cost, which permit had admitted. No
// such call lasts longer than a refusal because of it.
func (l *Limiter) DrawJobPause(permit Permit, cost int) time.Duration {
	delays := l.getReport(0)
	return delays.DrawJobPause(cost, l.timeout-permit.WaitTime-time.Since(permit.Start))
}

// Reservation is the charge of a transaction from its admission until its first request.
type Reservation struct {
	limiter    *Limiter
	permit     Permit
	isReleased atomic.Bool
}

// Reserve waits like Admit for a small request that is not yet known. It returns nil at once if that need not wait.
// Otherwise the request is a continuation, and the caller releases the result once it is admitted.
func (l *Limiter) Reserve(ctx context.Context) (*Reservation, error) {
	l.mutex.Lock()
	hasCapacity := l.windows[classSmall].hasCapacity()
	l.mutex.Unlock()
	if hasCapacity {
		return nil, nil
	}
	permit, err := l.Admit(ctx, 0, false)
	if err != nil {
		return nil, err
	}
	return &Reservation{limiter: l, permit: permit}, nil
}

// Release accepts a nil r, and reports whether r still had its charge.
func (r *Reservation) Release() bool {
	if r == nil || r.isReleased.Swap(true) {
		return false
	}
	r.limiter.Release(r.permit)
	return true
}

// refusals has the error for each bottleneck, so that a refusal allocates nothing.
var refusals = func() (errs [resourceCount]error) {
	for resource := range resourceCount {
		errs[resource] = txn.ErrOverloaded.Withf("admission is limited by %s; the request was not enqueued", resource)
	}
	return errs
}()

// scheduleRefusal requires l.mutex. All waiters have the same timeout, so they share one timer.
func (l *Limiter) scheduleRefusal(delay time.Duration) {
	if !l.hasTimer {
		l.hasTimer = true
		time.AfterFunc(delay, l.refuseWaiters)
	}
}

func (l *Limiter) refuseWaiters() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasTimer = false
	now := time.Since(l.start)
	for class := range l.backlogs {
		b := &l.backlogs[class]
		for refused := b.takeRefused(now, l.timeout); refused != nil; refused = b.takeRefused(now, l.timeout) {
			close(refused.done)
		}
		if b.waiters.Len() > 0 {
			l.scheduleRefusal(Interval / 2)
		}
	}
}

// Release ends the request of permit, whose latency tells nothing about queues.
func (l *Limiter) Release(permit Permit) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeCharge(permit, time.Since(l.start))
}

// ReleaseAnswered ends the request of permit, which was answered after latency.
func (l *Limiter) ReleaseAnswered(permit Permit, stage Stage, latency time.Duration) {
	w, now := &l.windows[permit.class], permit.Start.Sub(l.start)+latency
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if permit.class != classLarge {
		w.observeAnswer(stage, latency, permit.sentBytes)
		if l.IgnoresLateness {
			w.unreportedDelay = 0
		}
		if w.isAdjustmentDue(now) {
			delays := l.getDelays(permit.class)
			w.adjust(now, &delays)
		}
	} else {
		w.adjustLarge(permit.chargedBytes, min(l.getReport(latency)[Sequencer], latency))
	}
	l.removeCharge(permit, now)
}

// ReleaseFailed ends the request of permit, which failed with err. A store's refusal counts as a late answer.
func (l *Limiter) ReleaseFailed(permit Permit, stage Stage, err error) {
	isRefused := errors.Is(err, txn.ErrOverloaded)
	if !isRefused && time.Since(permit.Start) < resources[Unreported].target {
		l.Release(permit)
		return
	}
	if !isRefused {
		l.mutex.Lock()
		l.windows[permit.class].observeTimeout(stage, permit.Start.Sub(l.start))
		l.mutex.Unlock()
	}
	latency := 2 * resources[Unreported].target
	permit.Start = time.Now().Add(-latency)
	l.ReleaseAnswered(permit, stage, latency)
}

// getDelays requires l.mutex.
func (l *Limiter) getDelays(class sizeClass) Delays {
	latency := l.windows[class].sumAnswers(Link).getLatency()
	delays := l.getReport(latency)
	if class == classSmall {
		delays[BulkLog] = 0
	}
	delays[NodeCPU] = cpuWaitCount * (l.Wakeups.takeSample() + l.timers.takeSample(latency))
	return delays
}

// removeCharge requires l.mutex.
func (l *Limiter) removeCharge(permit Permit, now time.Duration) {
	w, b := &l.windows[permit.class], &l.backlogs[permit.class]
	w.removeCharge(permit.chargedBytes)
	for admitted := b.takeAdmitted(now, w); admitted != nil; admitted = b.takeAdmitted(now, w) {
		close(admitted.done)
	}
}
