package resolver

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/script"
	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Each script may use freeScriptSteps, which is comparable to the work for any other entry. The steps beyond that come
// from a token bucket. While it is empty, a script that needs more is interrupted without effect and waits in a queue,
// which asks for resends at the rate of the bucket. So costly scripts delay only each other. See journal/scripts.md.

const (
	freeScriptSteps = 2500
	// sharedStepInterval is the time in which the bucket gains a step, which takes about a tenth of that.
	sharedStepInterval = 100 * time.Nanosecond
	// maxSharedSteps is the capacity of the bucket. The last script that it admits can overdraw it.
	maxSharedSteps = script.MaxSteps / 2
	fillDuration   = maxSharedSteps * sharedStepInterval
	// maxWaitingScripts and maxScriptWait limit the queue. Beyond either, a new script is aborted.
	maxWaitingScripts = 256
	maxScriptWait     = time.Second
)

// waitingScript is an interrupted entry.
type waitingScript struct {
	id     txn.ID
	origin uint64
}

type scriptShare struct {
	// emptyTime is the monotonic time at which the bucket was or will be at zero.
	emptyTime time.Duration
	waiting   []waitingScript
	// releaseTime is the monotonic time by which the bucket has gained the expected steps of the released scripts.
	releaseTime time.Duration
	// meanSteps is a moving average of the steps that a script takes from the bucket.
	meanSteps int
	// compilingID is the last script that has paid for a compilation in the background. Its release is not paced.
	compilingID txn.ID
}

// getStepLimit returns the limit of the next script. While scripts wait, only a resend may use the bucket.
func (s *scriptShare) getStepLimit(now time.Duration, isResend bool) int {
	if now >= s.emptyTime && (isResend || len(s.waiting) == 0) {
		return script.MaxSteps
	}
	return freeScriptSteps
}

func (s *scriptShare) charge(now time.Duration, stepCount int) {
	if steps := stepCount - freeScriptSteps; steps > 0 {
		s.emptyTime = max(s.emptyTime, now-fillDuration) + time.Duration(steps)*sharedStepInterval
		s.meanSteps += (steps - s.meanSteps) / 4
	}
}

// addWaiting reports whether the queue has taken it. A resend has waited before, so it goes first.
func (s *scriptShare) addWaiting(it *item) bool {
	waiting, index := waitingScript{id: it.transaction.ID, origin: it.entry.Origin()}, 0
	if slices.Contains(s.waiting, waiting) {
		return true
	}
	if it.isNew {
		index = len(s.waiting)
	}
	if index >= maxWaitingScripts || len(s.waiting) >= 2*maxWaitingScripts ||
		time.Duration(index*s.meanSteps)*sharedStepInterval > maxScriptWait {
		return false
	}
	s.waiting = slices.Insert(s.waiting, index, waiting)
	return true
}

// getDeadline returns the monotonic time at which the next request to resend is due.
func (s *scriptShare) getDeadline() time.Duration {
	if len(s.waiting) == 0 {
		return reservation.NoDeadline
	}
	return max(s.releaseTime, s.emptyTime)
}

// appendResendRequests releases the scripts that are due at now.
func (s *scriptShare) appendResendRequests(verdicts []store.Verdict, now time.Duration) []store.Verdict {
	for len(s.waiting) > 0 && s.getDeadline() <= now {
		if s.waiting[0].id == s.compilingID {
			s.compilingID = txn.ID{}
		} else {
			s.releaseTime = max(s.releaseTime, now-fillDuration) + time.Duration(s.meanSteps)*sharedStepInterval
		}
		verdicts = s.releaseFirst(verdicts)
	}
	return verdicts
}

func (s *scriptShare) releaseFirst(verdicts []store.Verdict) []store.Verdict {
	first := s.waiting[0]
	s.waiting = s.waiting[1:]
	return append(verdicts, store.Verdict{Origin: first.origin, Record: txn.NewDeferredRecord(first.id)})
}
