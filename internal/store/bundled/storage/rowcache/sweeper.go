package rowcache

import (
	"context"
	"slices"
)

// maxMergedLeaves is the size up to which adjacent segments are merged.
const maxMergedLeaves = maxSegmentLeaves / 4

// EvictionPolicy selects among the rows that the base has too.
type EvictionPolicy int

const (
	// EvictTombstones removes only rows that carry no information.
	EvictTombstones EvictionPolicy = iota
	// EvictUnaccessed is CLOCK: it also removes rows without a reference bit, and clears the bit.
	EvictUnaccessed
	// evictUnmarked is the same, but leaves the bits.
	evictUnmarked
	EvictAll
)

// Sweeper evicts rows from one table, a segment at a time, and packs the rest into fewer leaves.
type Sweeper struct {
	table *Table
	// hand is the key at which the next sweep starts.
	hand []byte
	// wrapCount counts how often hand has returned to the start of the table.
	wrapCount int

	leaves, garbage []pageID
	prefetcher      prefetcher
}

// SweepPass is one visit of all segments, from wherever the hand was.
type SweepPass struct {
	sweeper   *Sweeper
	hand      []byte
	wrapCount int
}

func (t *Table) NewSweeper() *Sweeper { return &Sweeper{table: t} }

func (w *Sweeper) StartPass() SweepPass { return SweepPass{w, w.hand, w.wrapCount} }

func (p SweepPass) IsComplete() bool {
	wraps := p.sweeper.wrapCount - p.wrapCount
	return wraps > 1 || (wraps == 1 && !IsBelow(p.sweeper.hand, p.hand))
}

// Purge sweeps all segments whose last delete has at least the stamp minDelete.
func (w *Sweeper) Purge(ctx context.Context, policy EvictionPolicy, minDelete Stamp) {
	for pass := w.StartPass(); !pass.IsComplete() && ctx.Err() == nil; {
		w.SweepSegment(policy, minDelete)
	}
}

// EvictRange evicts the rows without a reference bit that the base has, from the segments that overlap [start, end).
func (w *Sweeper) EvictRange(ctx context.Context, start, end []byte) {
	w.sweepRange(ctx, evictUnmarked, start, end)
}

// PackRange moves the rows of the sparse segments that overlap [start, end) into fewer leaves.
func (w *Sweeper) PackRange(ctx context.Context, start, end []byte) {
	w.sweepRange(ctx, EvictTombstones, start, end)
}

func (w *Sweeper) sweepRange(ctx context.Context, policy EvictionPolicy, start, end []byte) {
	w.hand = start
	for wrapCount := w.wrapCount; w.wrapCount == wrapCount && IsBelow(w.hand, end) && ctx.Err() == nil; {
		w.SweepSegment(policy, 0)
	}
}

// SweepSegment sweeps the segment at the hand, moves the hand, and returns the freed page count.
func (w *Sweeper) SweepSegment(policy EvictionPolicy, minDelete Stamp) (freedPages int) {
	s := w.table.lockSegment(w.hand, false)
	if s.lastDelete >= minDelete {
		// A merge first lets the segment's leaves be packed together with those of its neighbour.
		s = w.mergeWithNext(s)
		w.prefetcher.loadLeaves(w.table.pool, s.leaves[:s.leafCount])
		// The base is read under the lock: see PopulateWindow.
		base := w.table.getBaseStamp()
		if policy == EvictUnaccessed {
			w.table.shareAccess(s)
		}
		if w.isWorthPacking(s, policy, base) {
			freedPages = w.pack(s, policy, base)
		}
		if policy == EvictUnaccessed {
			w.table.visitRows(s, func(_ *leaf, r *row) { r.flagsAndValueLength &^= flagAccessed })
		}
	}
	w.hand = s.upper
	if !IsBelow(w.hand, MaxKey) {
		w.hand = nil
		w.wrapCount++
	}
	s.mutex.Unlock()
	return freedPages
}

// releasePredecessor reports whether s is without a predecessor that a snapshot may still read.
func (w *Sweeper) releasePredecessor(s *segment) bool {
	if s.predecessor != nil && s.predecessor.segments.Load() == nil {
		s.predecessor, s.predecessorEnd = nil, 0
	}
	return s.predecessor == nil
}

func (w *Sweeper) mergeWithNext(s *segment) *segment {
	for w.releasePredecessor(s) && s.leafCount < maxMergedLeaves && IsBelow(s.upper, MaxKey) {
		// Segments are locked in ascending order, here and in replaceRange.
		next := w.table.lockSegment(s.upper, false)
		if !w.releasePredecessor(next) || s.leafCount+next.leafCount > maxMergedLeaves {
			next.mutex.Unlock()
			break
		}
		merged := w.table.newLockedSegment(
			s.lower,
			next.upper,
			slices.Concat(s.leaves[:s.leafCount], next.leaves[:next.leafCount]),
			s,
			next,
		)
		w.table.replaceSegments([]*segment{s, next}, merged)
		s = merged
	}
	return s
}

// isSettled reports whether no readable snapshot needs the stamp of gap.
func isSettled(gap, base Stamp) bool { return gap <= base || gap == gapUncached }

// selectRow reports whether policy removes r, and whether the gap that then results is empty.
func selectRow(r *row, previousGap Stamp, policy EvictionPolicy, base Stamp) (isRemoved, isGapEmpty bool) {
	if r.getStamp() > base || !isSettled(previousGap, base) || !isSettled(r.getGap(), base) {
		return false, false
	}
	isGapEmpty = r.version == VersionAbsent && previousGap <= base && r.getGap() <= base
	return isGapEmpty || policy == EvictAll || (policy != EvictTombstones && !r.isAccessed()), isGapEmpty
}

// isWorthPacking estimates whether pack would free a page.
func (w *Sweeper) isWorthPacking(s *segment, policy EvictionPolicy, base Stamp) bool {
	keptBytes, removedCount, freesChain, previousGap := 0, 0, false, gapUncached
	w.table.visitRows(s, func(_ *leaf, r *row) {
		if isRemoved, _ := selectRow(r, previousGap, policy, base); isRemoved {
			removedCount++
			freesChain = freesChain || r.hasOverflow()
		} else {
			keptBytes += r.getSize() + slotBytes
		}
		previousGap = r.getGap()
	})
	// Packing without removals pays off only well below the density that it achieves.
	usableBytes := PageBytes * 3 / 4
	if removedCount > 1 {
		usableBytes = PageBytes * 15 / 16
	}
	return freesChain || keptBytes <= (s.leafCount-1)*usableBytes
}

// pack copies the remaining rows of s into new, full leaves. Filling leaves in order never takes
// more of them than s has.
func (w *Sweeper) pack(s *segment, policy EvictionPolicy, base Stamp) (freedPages int) {
	pool := w.table.pool
	w.leaves, w.garbage = w.leaves[:0], append(w.garbage[:0], s.leaves[:s.leafCount]...)
	var target *leaf
	var previous *row
	w.table.visitRows(s, func(source *leaf, r *row) {
		previousGap := gapUncached
		if previous != nil {
			previousGap = previous.getGap()
		}
		if isRemoved, isGapEmpty := selectRow(r, previousGap, policy, base); isRemoved {
			w.garbage = pool.appendChain(w.garbage, r)
			if previous != nil {
				if !isGapEmpty {
					previous.setGap(gapUncached)
				}
				return
			}
			// The first row defines the segment's bound, so it loses only its value.
			r.version, r.flagsAndValueLength = VersionUncached, 0
			r.setStamp(0)
		}
		if target == nil || !target.hasRoom(r.getSize()) {
			w.leaves = append(w.leaves, pool.allocate())
			target = pool.getLeaf(w.leaves[len(w.leaves)-1])
			target.reset(0)
		}
		target.lastWrite = max(target.lastWrite, source.lastWrite)
		previous = target.appendRow(r)
	})
	w.table.setLeaves(s, w.leaves)
	pool.free(w.garbage...)
	return len(w.garbage) - len(w.leaves)
}
