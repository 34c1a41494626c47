package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
)

// Checkpoints and imports wait while level 0 has too many sublevels. Pebble schedules compactions by
// another measure: the number of tables that contain one key. A chain of tables, each of which
// overlaps only its predecessor, adds sublevels at a depth of 2, and Pebble never compacts it. So the
// engine forces the compaction that it waits for. See journal/compaction-progress.md.

// minScheduledFillFactor is the fill factor of level 0 from which Pebble is certain to compact it once
// the levels below are within their target sizes.
const minScheduledFillFactor = 2

// compactionTracker follows Pebble's compaction events, which run under Pebble's lock.
type compactionTracker struct {
	mutex sync.Mutex
	// running has the compactions in progress by job ID.
	running map[int]pebble.CompactionInfo
	// onBegin, if set, is called when a compaction begins.
	onBegin func(pebble.CompactionInfo)
}

func readsLevel0(info pebble.CompactionInfo) bool {
	return len(info.Input) > 0 && info.Input[0].Level == 0
}

func (t *compactionTracker) recordBegin(info pebble.CompactionInfo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.running == nil {
		t.running = map[int]pebble.CompactionInfo{}
	}
	t.running[info.JobID] = info
	if t.onBegin != nil {
		t.onBegin(info)
	}
}

func (t *compactionTracker) recordEnd(info pebble.CompactionInfo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.running, info.JobID)
}

func (t *compactionTracker) setBeginCallback(callback func(pebble.CompactionInfo)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.onBegin = callback
}

// isAnyRunning reports whether a compaction in progress satisfies matches.
func (t *compactionTracker) isAnyRunning(matches func(pebble.CompactionInfo) bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, info := range t.running {
		if matches(info) {
			return true
		}
	}
	return false
}

// runForcedCompactions starts the compactions that the engine needs and Pebble does not schedule.
func (e *Engine) runForcedCompactions() {
	poll := time.NewTicker(garbagePollInterval)
	defer poll.Stop()
	garbage, stale := &garbageCompactor{engine: e}, &staleCompactionFinder{engine: e}
	for {
		select {
		case <-e.compactionSignal:
		case <-poll.C:
			garbage.isDue = true
		case <-e.lifetime.Done():
			return
		}
		sample := e.db.Metrics()
		e.tableBytes.Store(sample.Total().TablesSize)
		var err error
		if e.isLevel0Stalled(sample) {
			err = e.compactLongestChain()
		} else {
			err = errors.Join(e.compactLateOutcomes(sample), garbage.compactIfDue(sample))
		}
		if err = errors.Join(err, stale.interruptIfDue(sample)); err != nil {
			e.reportCompactionError(err)
		}
	}
}

// isLevel0Stalled reports whether level 0 has urgentSublevels, and no compaction is about to reduce them.
func (e *Engine) isLevel0Stalled(sample *pebble.Metrics) bool {
	return e.discountSublevels(sample.Levels[0].Sublevels) >= urgentSublevels &&
		!e.compactions.isAnyRunning(readsLevel0) &&
		(sample.Levels[0].FillFactor < minScheduledFillFactor || sample.Compact.NumInProgress == 0)
}

func (e *Engine) compactLongestChain() error {
	levels, err := e.db.SSTables()
	if err != nil || len(levels[0]) == 0 {
		return err
	}
	return e.startCompaction(findLongestChain(levels[0]).span, readsLevel0)
}

// startCompaction requests a compaction of span out of the highest level that has keys in it. It
// returns once a compaction that satisfies isSufficient has begun.
func (e *Engine) startCompaction(span keySpan, isSufficient func(pebble.CompactionInfo) bool) error {
	// Compact would go on to rewrite the range in every lower level. Cancellation stops it there, and
	// does not affect a compaction that has begun.
	ctx, cancel := context.WithCancel(e.lifetime)
	defer cancel()
	e.compactions.setBeginCallback(func(info pebble.CompactionInfo) {
		if isSufficient(info) {
			cancel()
		}
	})
	defer e.compactions.setBeginCallback(nil)
	forcedCompactionCounter.Inc()
	if err := e.db.Compact(ctx, span.start, span.end, false); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// tableChain is a sequence of tables, each of which overlaps the previous one and is newer.
type tableChain struct {
	length int
	span   keySpan
}

// findLongestChain returns the chain that determines the sublevel count of tables, which is not empty.
func findLongestChain(tables []pebble.SSTableInfo) tableChain {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.LargestSeqNum, b.LargestSeqNum) })
	// chains[index] is the longest chain that ends with tables[index].
	chains, spans := make([]tableChain, len(tables)), make([]keySpan, len(tables))
	for index, table := range tables {
		spans[index] = getTableSpan(table)
		var previous tableChain
		for olderIndex, older := range spans[:index] {
			overlaps := rowcache.IsBelow(spans[index].start, older.end) &&
				rowcache.IsBelow(older.start, spans[index].end)
			if overlaps && chains[olderIndex].length > previous.length {
				previous = chains[olderIndex]
			}
		}
		chains[index] = tableChain{length: previous.length + 1, span: previous.span.extend(spans[index])}
	}
	return slices.MaxFunc(chains, func(a, b tableChain) int { return cmp.Compare(a.length, b.length) })
}
