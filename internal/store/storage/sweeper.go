package storage

import (
	"slices"
)

// maxMergedLeaves is the size up to which adjacent segments are merged.
const maxMergedLeaves = maxSegmentLeaves / 4

// evictionPolicy selects among the rows that the base has too.
type evictionPolicy int

const (
	// evictTombstones removes only rows that carry no information.
	evictTombstones evictionPolicy = iota
	// evictUnaccessed is CLOCK: it also removes rows without a reference bit, and clears the bit.
	evictUnaccessed
	evictAll
)

// sweeper evicts rows from one table, a segment at a time, and packs the rest into fewer leaves.
type sweeper struct {
	engine *Engine
	table  *table
	// hand is the key at which the next sweep starts.
	hand []byte
	// wrapCount counts how often hand has returned to the start of the table.
	wrapCount int

	leaves, garbage []pageID
	prefetcher      prefetcher
}

// sweepPass is one visit of all segments, from wherever the hand was.
type sweepPass struct {
	sweeper   *sweeper
	hand      []byte
	wrapCount int
}

func (w *sweeper) startPass() sweepPass { return sweepPass{w, w.hand, w.wrapCount} }

func (p sweepPass) isComplete() bool {
	wraps := p.sweeper.wrapCount - p.wrapCount
	return wraps > 1 || (wraps == 1 && !isBelow(p.sweeper.hand, p.hand))
}

// purge sweeps all segments whose last delete has at least the stamp minDelete.
func (w *sweeper) purge(policy evictionPolicy, minDelete stamp) {
	for pass := w.startPass(); !pass.isComplete() && w.engine.lifetime.Err() == nil; {
		w.sweepSegment(policy, minDelete)
	}
}

// sweepSegment sweeps the segment at the hand, moves the hand, and returns the freed page count.
func (w *sweeper) sweepSegment(policy evictionPolicy, minDelete stamp) (freedPages int) {
	s := w.table.lockSegment(w.hand, false)
	if s.lastDelete >= minDelete {
		// A merge first lets the segment's leaves be packed together with those of its neighbour.
		s = w.mergeWithNext(s)
		w.prefetcher.loadLeaves(w.table.pool, s.leaves[:s.leafCount])
		// The base is read under the lock: see canPopulate.
		base := w.engine.base.Load().stamp
		if w.isWorthPacking(s, policy, base) {
			freedPages = w.pack(s, policy, base)
		}
		if policy == evictUnaccessed {
			w.table.visitRows(s, func(_ *leaf, r *row) { r.flagsAndValueLength &^= flagAccessed })
		}
	}
	if w.hand = s.upper; !isBelow(w.hand, maxKey) {
		w.hand = nil
		w.wrapCount++
	}
	s.mutex.Unlock()
	return freedPages
}

// releasePredecessor reports whether s is without a predecessor that a snapshot may still read.
func (w *sweeper) releasePredecessor(s *segment) bool {
	if s.predecessor != nil && s.predecessor.segments.Load() == nil {
		s.predecessor, s.predecessorEnd = nil, 0
	}
	return s.predecessor == nil
}

func (w *sweeper) mergeWithNext(s *segment) *segment {
	for w.releasePredecessor(s) && s.leafCount < maxMergedLeaves && isBelow(s.upper, maxKey) {
		// Segments are locked in ascending order, here and in replaceRange.
		next := w.table.lockSegment(s.upper, false)
		if !w.releasePredecessor(next) || s.leafCount+next.leafCount > maxMergedLeaves {
			next.mutex.Unlock()
			break
		}
		merged := w.table.newLockedSegment(s.lower, next.upper, slices.Concat(s.leaves[:s.leafCount], next.leaves[:next.leafCount]), s, next)
		w.table.replaceSegments([]*segment{s, next}, merged)
		s = merged
	}
	return s
}

// isSettled reports whether no readable snapshot needs the stamp of gap.
func isSettled(gap, base stamp) bool { return gap <= base || gap == gapUncached }

// selectRow reports whether policy removes r, and whether the gap that then results is empty.
func selectRow(r *row, previousGap stamp, policy evictionPolicy, base stamp) (isRemoved, isGapEmpty bool) {
	if r.getStamp() > base || !isSettled(previousGap, base) || !isSettled(r.getGap(), base) {
		return false, false
	}
	isGapEmpty = r.version == versionAbsent && previousGap <= base && r.getGap() <= base
	return isGapEmpty || policy == evictAll || (policy == evictUnaccessed && !r.isAccessed()), isGapEmpty
}

// isWorthPacking estimates whether pack would free a page.
func (w *sweeper) isWorthPacking(s *segment, policy evictionPolicy, base stamp) bool {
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
	usableBytes := pageBytes * 3 / 4
	if removedCount > 1 {
		usableBytes = pageBytes * 15 / 16
	}
	return freesChain || keptBytes <= (s.leafCount-1)*usableBytes
}

// pack copies the remaining rows of s into new, full leaves. Filling leaves in order never takes
// more of them than s has.
func (w *sweeper) pack(s *segment, policy evictionPolicy, base stamp) (freedPages int) {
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
			r.version, r.flagsAndValueLength = versionUncached, 0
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
