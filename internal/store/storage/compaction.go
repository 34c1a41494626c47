package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/wakeup"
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
	// onLevel0Begin, if set, is called when a compaction of level 0 begins.
	onLevel0Begin func()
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
	if t.onLevel0Begin != nil && readsLevel0(info) {
		t.onLevel0Begin()
	}
}

func (t *compactionTracker) recordEnd(info pebble.CompactionInfo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.running, info.JobID)
}

func (t *compactionTracker) setLevel0Callback(callback func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.onLevel0Begin = callback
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
	for {
		select {
		case <-e.compactionSignal:
		case <-e.lifetime.Done():
			return
		}
		if !e.isLevel0Stalled() {
			continue
		}
		if err := e.compactLongestChain(); err != nil {
			e.reportCompactionError(err)
			e.sleep(checkpointRetryDelay)
			wakeup.Notify(e.compactionSignal)
		}
	}
}

// isLevel0Stalled reports whether level 0 has urgentSublevels, and no compaction is about to reduce them.
func (e *Engine) isLevel0Stalled() bool {
	if e.sublevelCount.Load() < urgentSublevels || e.compactions.isAnyRunning(readsLevel0) {
		return false
	}
	sample := e.db.Metrics()
	return sample.Levels[0].Sublevels >= urgentSublevels &&
		(sample.Levels[0].FillFactor < minScheduledFillFactor || sample.Compact.NumInProgress == 0)
}

// compactLongestChain returns once a compaction of level 0 has begun.
func (e *Engine) compactLongestChain() error {
	levels, err := e.db.SSTables()
	if err != nil || len(levels[0]) == 0 {
		return err
	}
	chain := findLongestChain(levels[0])
	// Compact would go on to rewrite the range in every lower level. Cancellation stops it there, and
	// does not affect a compaction that has begun.
	ctx, cancel := context.WithCancel(e.lifetime)
	defer cancel()
	e.compactions.setLevel0Callback(cancel)
	defer e.compactions.setLevel0Callback(nil)
	forcedCompactionCounter.Inc()
	if err = e.db.Compact(ctx, chain.start, getSuccessor(chain.last), false); errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// tableChain is a sequence of tables, each of which overlaps the previous one and is newer. Its keys
// are from start through last.
type tableChain struct {
	length      int
	start, last []byte
}

// findLongestChain returns the chain that determines the sublevel count of tables, which is not empty.
func findLongestChain(tables []pebble.SSTableInfo) tableChain {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.LargestSeqNum, b.LargestSeqNum) })
	// chains[index] is the longest chain that ends with tables[index].
	chains := make([]tableChain, len(tables))
	for index, table := range tables {
		start, last := table.Smallest.UserKey, table.Largest.UserKey
		previous := tableChain{start: start, last: last}
		for olderIndex, older := range tables[:index] {
			overlaps := !isBelow(older.Largest.UserKey, start) && !isBelow(last, older.Smallest.UserKey)
			if overlaps && chains[olderIndex].length > previous.length {
				previous = chains[olderIndex]
			}
		}
		chains[index] = tableChain{
			length: previous.length + 1,
			start:  slices.MinFunc([][]byte{previous.start, start}, bytes.Compare),
			last:   slices.MaxFunc([][]byte{previous.last, last}, bytes.Compare),
		}
	}
	return slices.MaxFunc(chains, func(a, b tableChain) int { return cmp.Compare(a.length, b.length) })
}
