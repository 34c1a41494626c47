package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Checkpoints and imports wait while level 0 has too many sublevels. Pebble schedules compactions by
// another measure: the number of tables that contain one key. A chain of tables, each of which
// overlaps only its predecessor, adds sublevels at a depth of 2, and Pebble never compacts it. So the
// engine forces the compaction that it waits for. See journal/compaction-progress.md.

// minScheduledFillFactor is the fill factor of level 0 from which Pebble is certain to compact it once
// the levels below are within their target sizes.
const minScheduledFillFactor = 2

// Pebble also leaves tombstones above the rows that they delete for as long as no level is full. The
// engine compacts a table whose tombstones free at least minGarbageBytes, and a share of the bytes in
// its key range. The share is higher under writes, whose compactions soon free the space anyway.
const (
	minGarbageBytes       = 1 << 20
	minIdleGarbagePercent = 15
	minGarbagePercent     = 50
	// Pebble has no event for the end of a snapshot or for a new estimate of garbage.
	garbagePollInterval = 2 * time.Second
)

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
	for {
		select {
		case <-e.compactionSignal:
		case <-poll.C:
		case <-e.lifetime.Done():
			return
		}
		sample := e.db.Metrics()
		garbage := sample.Table.Garbage
		hasGarbage := garbage.PointDeletionsBytesEstimate+garbage.RangeDeletionsBytesEstimate >= minGarbageBytes
		var err error
		switch {
		case e.isLevel0Stalled(sample):
			err = e.compactLongestChain()
		// A snapshot other than the base may need the deleted rows.
		case hasGarbage && sample.Compact.NumInProgress == 0 && sample.Snapshots.Count == 1:
			err = e.compactGarbage()
		}
		if err != nil {
			e.reportCompactionError(err)
		}
	}
}

// isLevel0Stalled reports whether level 0 has urgentSublevels, and no compaction is about to reduce them.
func (e *Engine) isLevel0Stalled(sample *pebble.Metrics) bool {
	return sample.Levels[0].Sublevels >= urgentSublevels && !e.compactions.isAnyRunning(readsLevel0) &&
		(sample.Levels[0].FillFactor < minScheduledFillFactor || sample.Compact.NumInProgress == 0)
}

func (e *Engine) compactLongestChain() error {
	levels, err := e.db.SSTables()
	if err != nil || len(levels[0]) == 0 {
		return err
	}
	chain := findLongestChain(levels[0])
	return e.startCompaction(chain.start, chain.last, readsLevel0)
}

// compactGarbage starts a compaction of the first table of rows that is worth it, if there is one.
// Pebble itself compacts the tombstones that have reached the last level.
func (e *Engine) compactGarbage() error {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(rowKeyspace.getBounds()))
	if err != nil {
		return err
	}
	minPercent := uint64(minIdleGarbagePercent)
	if e.history.getCheckpointAge() > 0 {
		minPercent = minGarbagePercent
	}
	for _, table := range slices.Concat(levels[:len(levels)-1]...) {
		garbageBytes := table.TableStats.PointDeletionsBytesEstimate + table.TableStats.RangeDeletionsBytesEstimate
		if garbageBytes < minGarbageBytes {
			continue
		}
		start, last := table.Smallest.UserKey, table.Largest.UserKey
		totalBytes, err := e.db.EstimateDiskUsage(start, last)
		if err != nil {
			return err
		}
		if garbageBytes*100 >= totalBytes*minPercent {
			return e.startCompaction(start, last, func(pebble.CompactionInfo) bool { return true })
		}
	}
	return nil
}

// startCompaction requests a compaction of the keys from start through last out of the highest level
// that has them. It returns once a compaction that satisfies isSufficient has begun.
func (e *Engine) startCompaction(start, last []byte, isSufficient func(pebble.CompactionInfo) bool) error {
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
	if err := e.db.Compact(ctx, start, getSuccessor(last), false); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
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
