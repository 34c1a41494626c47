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
	// Resends may fill it to twice maxWaitingScripts, which a standby must remember.
	maxWaitingScripts = maxWaitingEntries / 2
	maxScriptWait     = time.Second
	// scriptWaitTimeout ends a wait that has turned out longer than its estimate.
	scriptWaitTimeout = 2 * maxScriptWait
)

// waitingScript is an interrupted entry.
type waitingScript struct {
	id     txn.ID
	origin uint64
}

// waitingGroup is the scripts that need the bucket once together: one script, or all calls of a source that is not
// compiled yet.
type waitingGroup struct {
	scripts []waitingScript
	// sourceHash is the hashKey of that source, or 0.
	sourceHash uint64
	// deadline is the monotonic time at which scriptWaitTimeout has passed.
	deadline time.Duration
}

type scriptShare struct {
	// emptyTime is the monotonic time at which the bucket was or will be at zero.
	emptyTime time.Duration
	waiting   []*waitingGroup
	// groupsBySource has the groups of waiting that have a sourceHash, and waitingScripts the scripts of all.
	groupsBySource map[uint64]*waitingGroup
	waitingScripts map[waitingScript]bool
	// timedOutScripts were released at their deadline, and are refused if their resend is interrupted too.
	timedOutScripts map[waitingScript]bool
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
func (s *scriptShare) addWaiting(it *item, needsCompilation bool, now time.Duration) bool {
	waiting, index, maxCount := waitingScript{id: it.transaction.ID, origin: it.entry.Origin()}, 0, 2*maxWaitingScripts
	if s.waitingScripts[waiting] {
		return true
	}
	if it.isNew {
		index, maxCount = len(s.waiting), maxWaitingScripts
	}
	if len(s.waitingScripts) >= maxCount || s.timedOutScripts[waiting] {
		delete(s.timedOutScripts, waiting)
		return false
	}
	if s.waitingScripts == nil {
		s.waitingScripts, s.groupsBySource = map[waitingScript]bool{}, map[uint64]*waitingGroup{}
	}
	var sourceHash uint64
	if needsCompilation {
		sourceHash = hashKey([]byte(it.transaction.Script.Source))
	}
	group := s.groupsBySource[sourceHash]
	if group == nil {
		if time.Duration(index*s.meanSteps)*sharedStepInterval > maxScriptWait {
			return false
		}
		group = &waitingGroup{sourceHash: sourceHash, deadline: now + scriptWaitTimeout}
		if s.waiting = slices.Insert(s.waiting, index, group); sourceHash != 0 {
			s.groupsBySource[sourceHash] = group
		}
	}
	group.scripts, s.waitingScripts[waiting] = append(group.scripts, waiting), true
	return true
}

// getDeadline returns the monotonic time at which the next request to resend is due.
func (s *scriptShare) getDeadline() time.Duration {
	if len(s.waiting) == 0 {
		return reservation.NoDeadline
	}
	return min(max(s.releaseTime, s.emptyTime), s.waiting[0].deadline)
}

// appendResendRequests releases the scripts that are due at now.
func (s *scriptShare) appendResendRequests(verdicts []store.Verdict, now time.Duration) []store.Verdict {
	for len(s.waiting) > 0 && s.getDeadline() <= now {
		switch first := s.waiting[0]; {
		case max(s.releaseTime, s.emptyTime) > now:
			s.rememberTimeouts(first.scripts)
		case first.scripts[0].id == s.compilingID:
			s.compilingID = txn.ID{}
		default:
			s.releaseTime = max(s.releaseTime, now-fillDuration) + time.Duration(s.meanSteps)*sharedStepInterval
		}
		verdicts = s.releaseFirst(verdicts)
	}
	return verdicts
}

func (s *scriptShare) rememberTimeouts(scripts []waitingScript) {
	// A script whose resend has run stays in the map.
	if s.timedOutScripts == nil || len(s.timedOutScripts) >= 2*maxWaitingScripts {
		s.timedOutScripts = map[waitingScript]bool{}
	}
	for _, waiting := range scripts {
		s.timedOutScripts[waiting] = true
	}
}

func (s *scriptShare) releaseFirst(verdicts []store.Verdict) []store.Verdict {
	first := s.waiting[0]
	s.waiting[0], s.waiting = nil, s.waiting[1:]
	delete(s.groupsBySource, first.sourceHash)
	for _, waiting := range first.scripts {
		delete(s.waitingScripts, waiting)
		verdicts = append(verdicts, store.Verdict{Origin: waiting.origin, Record: txn.NewDeferredRecord(waiting.id)})
	}
	return verdicts
}
