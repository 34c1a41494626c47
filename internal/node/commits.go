package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// largeFallbackDelay is the delay of the last-resort timer for a large entry, which may wait at two gates.
	largeFallbackDelay = 3500 * time.Millisecond
	// fallbackResendRate limits the resends of late entries per second. The store reports a failed enqueue, so
	// many late entries mean a backlog, which their copies would lengthen.
	fallbackResendRate = 32
)

var entryBuffers = sync.Pool{New: func() any { return new(txn.Entry) }}

// submission has what the sequencer has said about an entry, apart from its outcome.
type submission struct {
	// wasDeferred says that it has requested a resend.
	wasDeferred bool
	// refusal is set if it has discarded the only copy of the entry. There is then no outcome.
	refusal *txn.Refusal
}

// Commit enqueues transaction and waits for its outcome.
func (n *Node) Commit(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	if err := transaction.Validate(); err != nil {
		return nil, err
	}
	if err := n.checkScriptSupport(transaction); err != nil {
		return nil, err
	}
	size := transaction.GetSize()
	admitted, err := n.admit(ctx, size, transaction.HasReadVersion, transaction.Background)
	if err != nil {
		return nil, err
	}
	ctx, cancel := limitContext(ctx, admitted)
	defer cancel()
	buffer := entryBuffers.Get().(*txn.Entry)
	*buffer = n.addLabel(txn.EncodeEntryInto(*buffer, transaction, n.origin), transaction.Label)
	jobCost := transaction.GetJobCost(size)
	if jobCost > 0 && n.supportsJobEntries() {
		buffer.SetJobCost(jobCost)
	}
	var submitted submission
	outcome, err := n.decideEntry(ctx, *buffer, &submitted)
	// A connection copies a small entry at once, but may still be sending a large one.
	if cap(*buffer) <= lane.MaxSmallBytes {
		entryBuffers.Put(buffer)
	}
	switch {
	case err != nil:
		n.limiter.ReleaseFailed(admitted, flow.StageCommit, err)
	case submitted.refusal != nil:
		n.limiter.Release(admitted)
		return nil, n.reportRefusal(ctx, transaction, submitted.refusal, admitted.Start)
	case outcome.Status == txn.StatusAborted && outcome.Script != nil:
		n.limiter.Release(admitted)
		wakeup.Sleep(ctx, contentionRefusalDelay-time.Since(admitted.Start))
		return nil, txn.ErrOverloaded.Withf("%s; the request has no effect", outcome.Script.Result).WithID(outcome.ID)
	case outcome.Status == txn.StatusConflict || submitted.wasDeferred:
		// The sequencer may have withheld the verdict, so the latency does not show the load.
		n.limiter.Release(admitted)
	default:
		n.limiter.ReleaseAnswered(admitted, flow.StageCommit, time.Since(admitted.Start))
	}
	if jobCost > 0 && err == nil && outcome.Status == txn.StatusCommitted {
		n.pauseJob(ctx, admitted, jobCost)
	}
	return outcome, err
}

// GetOutcome returns the final outcome of id, aborting it if it is undecided.
func (n *Node) GetOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	// A decided ID needs no sequencer.
	if outcome, err := n.LookupOutcome(ctx, id); outcome != nil || err != nil {
		return outcome, err
	}
	return n.decideEntry(ctx, txn.EncodeQuery(id, n.origin), new(submission))
}

// LookupOutcome returns the outcome of id, or nil while it is undecided.
func (n *Node) LookupOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	if err := id.Validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	results, err := n.lookUpResults(ctx, []txn.ID{id}, lane.MaxSmallBytes)
	if errors.Is(err, store.ErrLargeResult) {
		results, err = n.lookUpResults(ctx, []txn.ID{id}, txn.MaxReadBytes)
	}
	if err != nil {
		return nil, txn.AsError(err).WithID(id)
	}
	if len(results) == 0 {
		return nil, nil
	}
	return checkResult(results[0], txn.Hash{})
}

// lookUpResults returns the results of the decided and the expired IDs among ids. maxBytes selects the lane,
// and is zero on the commit path.
func (n *Node) lookUpResults(ctx context.Context, ids []txn.ID, maxBytes uint32) ([]verdict.Result, error) {
	request := &pb.ReadRequest{OutcomeIds: make([][]byte, len(ids)), MaxBytes: maxBytes}
	for index := range ids {
		request.OutcomeIds[index] = ids[index][:]
	}
	answer, err := store.ReadInParts(ctx, n.store.Read, request)
	if err != nil {
		return nil, err
	}
	var results []verdict.Result
	for _, record := range answer.Outcomes {
		if len(record) > 0 {
			result, err := verdict.DecodeRecord(record)
			if err != nil {
				return nil, err
			}
			results = append(results, result)
		}
	}
	return results, nil
}

// checkResult returns the outcome for a caller whose content has hash. A zero hash, on either
// side, belongs to a query and matches any content.
func checkResult(result verdict.Result, hash txn.Hash) (*txn.Outcome, error) {
	switch {
	case result.Outcome.Status == txn.StatusExpired:
		return nil, txn.ErrIDExpired.WithID(result.Outcome.ID)
	case hash != result.Hash && hash != txn.Hash{} && result.Hash != txn.Hash{}:
		return nil, txn.ErrIDReused.WithID(result.Outcome.ID)
	}
	return result.Outcome, nil
}

func (n *Node) checkIDLead(id txn.ID) error {
	if lead := id.Time() - n.store.Now(); lead > txn.MaxIDLead.Microseconds() {
		return txn.ErrInvalidArgument.Withf("transaction_id %s is dated %d s ahead of cluster time, limit is %s", id,
			lead/1e6, txn.MaxIDLead)
	}
	return nil
}

func (n *Node) decideEntry(ctx context.Context, entry txn.Entry, submitted *submission) (*txn.Outcome, error) {
	id := entry.ID()
	if n.checkIDLead(id) != nil {
		// Cluster time can step forward when all stores restart, and another node may have seen that first.
		start := time.Now()
		if err := n.store.RefreshClock(ctx); err != nil {
			return nil, err.WithID(id)
		}
		if err := n.checkIDLead(id); err != nil {
			return nil, err
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, start.Add(timing.CallTimeout))
		defer cancel()
	}
	if ctx.Err() != nil {
		return nil, txn.AsError(ctx.Err()).WithID(id)
	}
	result, err := n.submitEntry(ctx, entry, submitted)
	if err != nil {
		return nil, err.WithID(id)
	}
	if result.Outcome.Status == txn.StatusCommitted {
		n.store.GetEndpoint().Confirmed.ObserveVersion(result.Outcome.Version)
	}
	return checkResult(result, entry.Hash())
}

// isRefusal reports whether err means that the request that it answers appended nothing.
func isRefusal(err error) bool {
	return errors.Is(err, txn.ErrOverloaded) || errors.Is(err, txn.ErrDiskFull) ||
		errors.Is(err, txn.ErrInvalidArgument) || errors.Is(err, txn.ErrMalformed) || errors.Is(err, txn.ErrStandby)
}

// submitEntry sends entry, again after each failure, until it has a result or time runs out. It fills in
// submitted.
func (n *Node) submitEntry(ctx context.Context, entry txn.Entry, submitted *submission) (verdict.Result, *txn.Error) {
	start, startState := time.Now(), n.store.GetView().GetState()
	w := n.waiters.add(entry.ID(), entry.Hash())
	sent := n.store.Enqueue(entry, w.deliverFailure)
	defer func() { n.waiters.remove(w, sent.Forget()) }()
	n.requestStoreWait()
	firstSent := sent

	// fallbackStartAge is the last age at which the delay had a known cause or a fallback was made.
	var fallbackStartAge, lastSendAge time.Duration
	// Once an attempt has an unknown effect, lastErr is set, and a refusal no longer ends the call.
	var lastErr error
	var retry <-chan struct{}
	// mayHaveCopy says that the queue may have entry twice. The first deferral has consumed its copy.
	var isRefused, mayHaveCopy bool
	isLarge := len(entry) > lane.MaxSmallBytes
	for w.timer.Reset(n.commitLatency.GetTimeout(timing.LinkTimeout)); ; {
		select {
		case event := <-w.events:
			latency := time.Since(start)
			if event.err == nil {
				n.limiter.Wakeups.ObserveWakeup(event.receiveTime)
			}
			if event.result.Refusal != nil && (mayHaveCopy || mayRelayHaveResent(ctx, start, firstSent, sent)) {
				// The other copy may get an outcome, which a refusal would deny. The resend gets that one, or its own.
				if n.getState().GetClusterVersion() < wire.ClusterVersion7 {
					// A process may be unable to decode the result of RequireOutcome.
					ctx, cancel := context.WithDeadline(ctx, start.Add(timing.CallTimeout))
					defer cancel()
					return n.submitEntry(ctx, txn.EncodeQuery(entry.ID(), n.origin), submitted)
				}
				entry, mayHaveCopy = entry.RequireOutcome(), true
				n.waiters.link(w)
				wakeup.Notify(w.deferred)
				continue
			}
			if event.err == nil {
				commitSeconds.Observe(latency.Seconds())
				// The sequencer may have withheld a conflict.
				if lastErr == nil && fallbackStartAge == 0 && !isLarge &&
					event.result.Outcome.Status != txn.StatusConflict {
					n.commitLatency.Observe(latency)
				}
				submitted.refusal = event.result.Refusal
				// This call may have run the entry, and its outcome may have been dropped since.
				if event.result.Outcome.Status == txn.StatusExpired && (lastErr != nil || event.isLookedUp) &&
					entry.Hash() != (txn.Hash{}) &&
					entry.ID().Time() >= max(startState.GetHorizon(), startState.GetRestoreTime()) {
					return verdict.Result{}, errExpiredDuringCall
				}
				return event.result, nil
			}
			if lastErr == nil && isRefusal(event.err) {
				return verdict.Result{}, txn.AsError(event.err)
			}
			// An overloaded store passes every verification, so a refused resend waits for the timer.
			lastErr, isRefused = event.err, isRefusal(event.err)
			if !isRefused {
				retry = n.store.RequestRetry(sent)
			}
		case <-retry:
			resends.Inc()
			mayHaveCopy = true
			retry, lastSendAge, sent = nil, time.Since(start), n.store.Enqueue(entry, w.deliverFailure)
		case <-w.deferred:
			// A new sequencer repeats the requests of the previous one, which may have been followed.
			mayHaveCopy, submitted.wasDeferred = mayHaveCopy || submitted.wasDeferred, true
			// Otherwise the enqueue has failed, which leads to a resend too.
			if sent.Forget() {
				lastErr, lastSendAge, sent = errDeferred, time.Since(start), n.store.Enqueue(entry, w.deliverFailure)
			}
		case <-w.timer.C:
			age := time.Since(start)
			if age >= timing.CallTimeout || n.store.IsClosed() {
				return verdict.Result{}, n.store.NewTimeoutError(ctx, lastErr)
			}
			if store.IsPrimary(startState) && !store.IsPrimary(n.getState()) {
				return verdict.Result{}, txn.ErrUnavailable.Withf("%w", errRoleLost)
			}
			sent.ReportLate()
			n.requestStoreWait()
			if isRefused {
				isRefused, retry = false, n.store.RequestRetry(sent)
			}
			// While a link is down, waitOnStore or the pending retry covers the delay.
			// The last-resort timer looks up and resends an entry that has no verdict although no failure was noticed.
			fallbackDelay := timing.AttemptTimeout + n.commitLatency.GetTimeout(timing.LinkTimeout)
			if isLarge {
				fallbackDelay = largeFallbackDelay
			}
			if !n.store.IsRelaying() || retry != nil {
				fallbackStartAge = age
			} else if age-fallbackStartAge >= fallbackDelay {
				fallbackLookups.Inc()
				n.lookups.add([]txn.ID{entry.ID()})
				fallbackStartAge = age
			}
			// No lookup finds an entry that was deferred, so this also applies while a link is down.
			needsResend := age-lastSendAge >= fallbackDelay || (!isLarge && n.isLateAfterGap(start.Add(lastSendAge)))
			if needsResend && retry == nil && n.fallbackResends.Allow() && sent.Forget() {
				lastErr, retry = errNoVerdict, n.store.RequestRetry(sent)
			}
			w.timer.Reset(client.GetCheckDelay(age))
		case <-ctx.Done():
			return verdict.Result{}, n.store.NewTimeoutError(ctx, lastErr)
		}
	}
}

// mayRelayHaveResent reports whether a relay may have appended an entry twice, as it does after a change of the leader.
// The call that began at start has enqueued that entry only with first and last, which may be equal.
func mayRelayHaveResent(ctx context.Context, start time.Time, first, last client.Request) bool {
	ctx, cancel := context.WithTimeout(ctx, min(timing.LinkTimeout, timing.CallTimeout-time.Since(start)))
	defer cancel()
	return first.CheckEnqueuedOnce(ctx) != nil || (last != first && last.CheckEnqueuedOnce(ctx) != nil)
}

// isLateAfterGap reports whether verdicts may have been missed since sendTime, and the link has since been up for
// longer than a commit takes. The missed verdict can be a request to resend, which no lookup finds.
func (n *Node) isLateAfterGap(sendTime time.Time) bool {
	gapTime := n.lastGapTime.Load()
	return gapTime != nil && gapTime.After(sendTime) && n.store.IsRelaying() &&
		time.Since(*gapTime) >= n.commitLatency.GetTimeout(timing.LinkTimeout)
}

var (
	errExpiredDuringCall = txn.ErrUnavailable.Withf("the ID became older than outcome retention before its verdict arrived")

	errNoVerdict = errors.New("the sequencer sent no verdict")
	errDeferred  = errors.New("the sequencer deferred the entry for an older retry or for a read from storage")
)
