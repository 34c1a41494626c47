package router

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// silentHedgeDelay is the wait after which a part goes to another copy if its peer has sent
	// nothing at all, and timing.ResponseTimeout the wait in any case, within the budget.
	silentHedgeDelay = 25 * time.Millisecond
	// silentHedgeFactor raises silentHedgeDelay to a multiple of the peer's usual latency.
	silentHedgeFactor = 4
	// Of partsPerHedge parts, one may be hedged for a busy copy, and maxSavedHedges can be saved up. More would
	// add to an overload, in which every copy is busy.
	partsPerHedge  = 20
	maxSavedHedges = 1000
)

// hedgeBudget counts the parts that have been sent. Its zero value has maxSavedHedges.
type hedgeBudget struct{ missingPartCount atomic.Int64 }

func (b *hedgeBudget) addParts(partCount int) {
	if b.missingPartCount.Load() > 0 {
		b.missingPartCount.Add(-int64(partCount))
	}
}

// takeHedges reports whether partCount parts may be hedged, and charges them if so.
func (b *hedgeBudget) takeHedges(partCount int) bool {
	if b.missingPartCount.Load() >= maxSavedHedges*partsPerHedge {
		return false
	}
	b.missingPartCount.Add(int64(partCount) * partsPerHedge)
	return true
}

// takeSpareHedges is takeHedges, but leaves half of the saved ones.
func (b *hedgeBudget) takeSpareHedges(partCount int) bool {
	return b.missingPartCount.Load() < maxSavedHedges*partsPerHedge/2 && b.takeHedges(partCount)
}

var errNoCopyAnswered = txn.ErrUnavailable.Withf("no copy of a shard answered")

// readPart is the part of a read that lies within one shard.
type readPart struct {
	shard   int
	request *pb.ReadRequest
	// isEarly says that the copy waits for no batch. See early.go.
	isEarly bool
	// result is the definite result, or else the most specific error so far.
	result *pb.ReadResult
	isDone bool
	// triedCopies is a bit set over table.copies[shard].
	triedCopies  uint64
	pendingCount int
	// damagedCount is the number of copies that answered engine.ErrCorrupt.
	damagedCount int
	// answeredCopies is the subset of triedCopies that have returned a result, and expiredCopies the subset whose
	// result was txn.ErrSnapshotExpired.
	answeredCopies, expiredCopies uint64
}

// partCall is the parts that were sent to one process together.
type partCall struct {
	// target is nil for this process.
	target   *membership.Peer
	parts    []*readPart
	requests []*pb.ReadRequest
	start    time.Time
	// isSettled is set once the call has returned or its parts were sent elsewhere.
	isSettled bool
	// isPaced says that the call is small and crosses a network. tail then gets its latency.
	isPaced bool
	tail    *tailMeter
	// isHedged says that its parts were also sent elsewhere because it was late.
	isHedged bool

	results []*pb.ReadResult
	err     error
	// returned gets the call once results or err is set, and has room for it.
	returned chan<- *partCall
}

// partExecution reads parts from the first copies that answer.
type partExecution struct {
	shards         LocalShards
	barrier        barrier.Barrier
	budget         *hedgeBudget
	tail           *tailMeter
	ctx            context.Context
	table          *routingTable
	calls          []*partCall
	returned       chan *partCall
	remainingCount int
	// logLatency is zero unless the read also waits for the log.
	logLatency time.Duration
}

// executeParts sets the result of each of parts.
func (r *Router) executeParts(ctx context.Context, table *routingTable, parts []*readPart) {
	r.executePartsBeside(ctx, table, parts, nil)
}

// executePartsBeside is executeParts for a caller that also needs roundDone, if that is not nil. The log usually answers
// last, so waiting for it first saves a wake-up for each copy.
func (r *Router) executePartsBeside(
	ctx context.Context, table *routingTable, parts []*readPart, roundDone <-chan struct{},
) {
	if len(parts) == 0 {
		return
	}
	maxCallCount := 0
	for _, part := range parts {
		maxCallCount += len(table.copies[part.shard])
	}
	e := &partExecution{
		shards:         r.config.Shards,
		barrier:        r.config.Barrier,
		budget:         &r.hedges,
		tail:           &r.tail,
		ctx:            ctx,
		table:          table,
		returned:       make(chan *partCall, maxCallCount),
		remainingCount: len(parts),
	}
	r.hedges.addParts(len(parts))
	if roundDone != nil {
		e.logLatency = r.logLatency.get()
	}
	start := time.Now()
	e.sendParts(parts)
	timer := time.NewTimer(silentHedgeDelay)
	defer timer.Stop()
	if e.logLatency = 0; roundDone != nil {
		select {
		case <-roundDone:
		case <-timer.C:
			timer.Reset(0)
		case <-ctx.Done():
		}
		r.logLatency.observe(min(time.Since(start), silentHedgeDelay))
		for len(e.returned) > 0 {
			e.completeCall(<-e.returned)
		}
	}
	lateDelay := r.tail.getLateDelay()
	if e.remainingCount > 0 && lateDelay > 0 && lateDelay < silentHedgeDelay {
		timer.Reset(lateDelay - time.Since(start))
	}
	// The timeout is a last resort. A copy that is behind fails within timing.AttemptTimeout and a silent peer within
	// timing.LinkTimeout, so a longer call is producing a large result.
	for e.remainingCount > 0 && ctx.Err() == nil && time.Since(start) < timing.TransferTimeout {
		select {
		case call := <-e.returned:
			e.completeCall(call)
		case <-timer.C:
			e.hedgeCalls()
			e.hedgeLateCalls(lateDelay)
			// Thousands of reads can wait for cold copies, and a fixed interval would take a quarter of the CPU.
			timer.Reset(max(time.Since(start)/4, silentHedgeDelay-time.Since(start)))
		case <-ctx.Done():
		}
	}
	for _, part := range parts {
		switch {
		case part.result == nil:
			part.result = store.NewFailedResult(errNoCopyAnswered)
		case isDamaged(part.result):
			part.checkAllCopiesDamaged(table)
		case isExpired(part.result):
			part.checkExpiryConfirmed(table)
		}
	}
}

// checkAllCopiesDamaged replaces engine.ErrCorrupt, which nodes do not retry, unless every holder has answered with
// it. Any other copy may be intact.
func (part *readPart) checkAllCopiesDamaged(table *routingTable) {
	holders := topology.GetHolders(table.Topology.Shards[part.shard].Placement)
	if part.damagedCount >= len(holders) {
		return
	}
	message := "no intact copy of a shard answered: " + part.result.Error.Message
	if unreachable := slices.DeleteFunc(holders, table.IsLive); len(unreachable) > 0 {
		message += fmt.Sprintf("; unreachable stores: %q", unreachable)
	}
	part.result = store.NewFailedResult(txn.ErrUnavailable.Withf("%s", message))
}

// recordFailure records that the copy at copyIndex has answered result, which is not definite.
func (part *readPart) recordFailure(copyIndex int, result *pb.ReadResult) {
	part.answeredCopies |= 1 << copyIndex
	if isDamaged(result) {
		part.damagedCount++
	} else if isExpired(result) {
		part.expiredCopies |= 1 << copyIndex
	}
}

func isDamaged(result *pb.ReadResult) bool {
	return result.Error.GetReason() == engine.ErrCorrupt.Reason
}

// selectCopy marks and returns the next copy for part.
func (e *partExecution) selectCopy(part *readPart, now time.Time) (target *membership.Peer, isFound bool) {
	selected := e.table.findCopy(part.shard, part.triedCopies, now)
	if selected < 0 {
		return nil, false
	}
	part.triedCopies |= 1 << selected
	return e.table.copies[part.shard][selected], true
}

// sendParts sends each unfinished part to its next copy, with one call per process.
func (e *partExecution) sendParts(parts []*readPart) {
	now, firstCall := time.Now(), len(e.calls)
	for _, part := range parts {
		if part.isDone {
			continue
		}
		if part.request.IsMemoryOnly && e.table.isBehind[part.shard] {
			// The other reads of its group would wait with it.
			part.result = store.NewFailedResult(store.ErrCacheMiss)
			e.finishPart(part)
			continue
		}
		if part.triedCopies != 0 {
			hedgedReads.Inc()
		}
		target, isFound := e.selectCopy(part, now)
		if !isFound {
			if part.pendingCount == 0 {
				e.finishPart(part)
			}
			continue
		}
		index := slices.IndexFunc(e.calls[firstCall:], func(call *partCall) bool { return call.target == target })
		if index < 0 {
			index, e.calls = len(e.calls)-firstCall, append(e.calls,
				&partCall{target: target, start: now, returned: e.returned, tail: e.tail})
		}
		call := e.calls[firstCall+index]
		call.parts, call.requests = append(call.parts, part), append(call.requests, part.request)
		part.pendingCount++
	}
	var local *partCall
	for _, call := range e.calls[firstCall:] {
		if call.target == nil {
			local = call
		} else {
			e.table.forwarders[call.target].forwardCall(call, e.barrier.GetMinInterval(), e.logLatency)
		}
	}
	if local != nil {
		e.startLocalCall(local)
	}
}

func (e *partExecution) startLocalCall(call *partCall) {
	if call.results = e.shards.ReadImmediately(e.ctx, call.requests); call.results != nil {
		e.returned <- call
		return
	}
	go func() {
		call.results = e.shards.ReadParts(e.ctx, call.requests)
		e.returned <- call
	}()
}

func (e *partExecution) finishPart(part *readPart) {
	part.isDone = true
	e.remainingCount--
}

func (e *partExecution) completeCall(call *partCall) {
	call.isSettled = true
	for index, part := range call.parts {
		part.pendingCount--
		if part.isDone || call.err != nil {
			continue
		}
		result := call.results[index]
		if part.isEarly && result.Sequence != 0 && call.target != nil {
			e.table.forwarders[call.target].appliedSequence.Store(result.Sequence)
		}
		if isDefinite(result) {
			e.finishPart(part)
		} else {
			part.recordFailure(slices.Index(e.table.copies[part.shard], call.target), result)
		}
		if part.isDone || part.result == nil || result.Error.Code != uint32(txn.CodeUnavailable) {
			part.result = result
		}
	}
	e.sendParts(call.parts)
}

// hedgeLateCalls sends the parts of the small calls that are older than lateDelay to a second copy.
func (e *partExecution) hedgeLateCalls(lateDelay time.Duration) {
	for _, call := range e.calls {
		if call.isPaced && !call.isSettled && !call.isHedged && lateDelay > 0 && time.Since(call.start) >= lateDelay &&
			bits.OnesCount64(call.parts[0].triedCopies) == 1 && e.budget.takeSpareHedges(len(call.parts)) {
			call.isHedged = true
			e.sendParts(call.parts)
		}
	}
}

func (e *partExecution) hedgeCalls() {
	now := time.Now()
	for _, call := range e.calls {
		age := now.Sub(call.start)
		if call.isSettled || age < silentHedgeDelay {
			continue
		}
		caller := call.target.GetLink(membership.LinkRead)
		isSilent := caller != nil && min(age, caller.GetIdleTime()) >=
			max(silentHedgeDelay, silentHedgeFactor*e.table.forwarders[call.target].getLatency())
		if isSilent {
			call.target.MarkSuspect()
		}
		if isSilent || (age >= timing.ResponseTimeout && e.budget.takeHedges(len(call.parts))) {
			call.isSettled = true
			e.sendParts(call.parts)
		}
	}
}
