package resolver

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxReplayedSkips is the number of skipped entries that a standby remembers until their resends are decided. It covers
// those that a long reservation defers, those that wait for reads, and others that are skipped meanwhile.
const maxReplayedSkips = 2*reservation.MaxLongDeferrals + maxWaitingEntries

// skipKey identifies an entry that another sequencer skipped, possibly to defer it.
type skipKey struct {
	id     txn.ID
	origin uint64
}

type replayedSkip struct {
	// order is lower for an earlier skip.
	order uint64
	time  time.Duration
}

// replayedSkips drops a generation at a time.
type replayedSkips struct {
	current, previous map[skipKey]replayedSkip
	lastOrder         uint64
}

func (r *Resolver) rememberSkip(it *item, now time.Duration) {
	r.rememberFirstEnqueue(it)
	s := &r.replayedSkips
	if s.current == nil || len(s.current) == maxReplayedSkips {
		s.previous, s.current = s.current, map[skipKey]replayedSkip{}
	}
	s.lastOrder++
	s.current[skipKey{it.transaction.ID, it.entry.Origin()}] = replayedSkip{order: s.lastOrder, time: now}
}

// forgetSkip is called for an entry that has an outcome, which its node looks up after a failover.
func (s *replayedSkips) forgetSkip(it *item) {
	key := skipKey{it.transaction.ID, it.entry.Origin()}
	delete(s.current, key)
	delete(s.previous, key)
}

// TakeResendRequests returns a request to resend each entry that the previous holder may have
// deferred without telling its node. A node ignores one for an entry that it does not wait for.
func (r *Resolver) TakeResendRequests() (verdicts []store.Verdict) {
	skips := map[skipKey]replayedSkip{}
	maps.Copy(skips, r.replayedSkips.previous)
	maps.Copy(skips, r.replayedSkips.current)
	compareOrder := func(a, b skipKey) int { return cmp.Compare(skips[a].order, skips[b].order) }
	for _, key := range slices.SortedFunc(maps.Keys(skips), compareOrder) {
		// MaxDelay covers the commit of the batch that would have carried the request.
		if r.now-skips[key].time <= txn.MaxQueueWait+reservation.MaxDelay {
			verdicts = append(verdicts, store.Verdict{Origin: key.origin, Record: txn.NewDeferredRecord(key.id)})
		}
	}
	r.replayedSkips = replayedSkips{}
	return verdicts
}
