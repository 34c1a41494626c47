package rowcache

import (
	"bytes"
	"sync"
	"sync/atomic"
)

// maxSegmentLeaves bounds the time for which eviction holds the lock of a segment.
const maxSegmentLeaves = 128

// segment is the leaves of the key range [lower, upper), and the unit of locking. Its first row
// has the key lower, so every key in the range is a row or lies in the gap after one. The bounds
// are immutable: a split or a merge replaces the segment.
type segment struct {
	mutex sync.Mutex
	// isReplaced tells a goroutine that waited for mutex to search the directory again.
	isReplaced bool
	// mayOverflow is false if no row has an overflow chain.
	mayOverflow  bool
	leafCount    int
	prefixLength int
	lower, upper []byte
	// shortBounds backs lower and upper if they fit, which saves a cache miss.
	shortBounds [96]byte
	// lastWrite is the highest stamp of a write, and lastDelete that of a delete.
	lastWrite, lastDelete Stamp
	// predecessor is what a range delete replaced at predecessorEnd. It covers at least this
	// segment's range, and earlier snapshots read it instead.
	predecessor    *replacedRun
	predecessorEnd Stamp
	// heads has getHead of the first key of each leaf, after the common prefix of the bounds.
	heads  [maxSegmentLeaves]uint64
	leaves [maxSegmentLeaves]pageID
}

func (s *segment) getLower() []byte { return s.lower }

// Table is the ordered in-memory part of one keyspace: every row written after the base
// checkpoint, and a cache of the rest.
type Table struct {
	getBaseStamp func() Stamp
	pool         *pagePool
	root         atomic.Pointer[directory]
	// rootMutex serializes updates of root. It is taken after segment locks.
	rootMutex sync.Mutex
}

// newTable returns a table that is known to be empty, or else one that has nothing cached.
func newTable(pool *pagePool, isEmpty bool, getBaseStamp func() Stamp) *Table {
	t := &Table{pool: pool, getBaseStamp: getBaseStamp}
	first := newRow(VersionUncached, gapUncached)
	if isEmpty {
		first = newRow(VersionAbsent, gapEmpty)
	}
	s := t.newLockedSegment(nil, MaxKey, []pageID{t.newLeaf(first, nil)})
	s.mutex.Unlock()
	t.root.Store(newRangeList(newRangeList(s)))
	return t
}

// newLeaf returns a leaf with one row, which has no value.
func (t *Table) newLeaf(header row, key []byte) pageID {
	id := t.pool.allocate()
	l := t.pool.getLeaf(id)
	l.reset(header.getStamp())
	header.setKeyLength(len(key))
	r := l.insert(0, header.getSize())
	*r = header
	copy(r.getKey(), key)
	return id
}

func (t *Table) visitRows(s *segment, visit func(*leaf, *row)) {
	for _, id := range s.leaves[:s.leafCount] {
		l := t.pool.getLeaf(id)
		for slot := range l.getRowCount() {
			visit(l, l.getRow(slot))
		}
	}
}

// newLockedSegment returns a segment that inherits from sources, of which only a single one
// may have a predecessor.
func (t *Table) newLockedSegment(lower, upper []byte, leaves []pageID, sources ...*segment) *segment {
	s := &segment{prefixLength: GetCommonPrefixLength(lower, upper)}
	bounds := append(append(s.shortBounds[:0], lower...), upper...)
	s.lower, s.upper = bounds[:len(lower):len(lower)], bounds[len(lower):len(bounds):len(bounds)]
	for _, source := range sources {
		s.lastWrite, s.lastDelete = max(s.lastWrite, source.lastWrite), max(s.lastDelete, source.lastDelete)
		s.mayOverflow = s.mayOverflow || source.mayOverflow
		s.predecessor, s.predecessorEnd = source.predecessor, source.predecessorEnd
	}
	t.setLeaves(s, leaves)
	s.mutex.Lock()
	return s
}

func (t *Table) getFirstKey(id pageID) []byte { return t.pool.getLeaf(id).getRow(0).getKey() }

func (t *Table) setLeaves(s *segment, leaves []pageID) {
	s.leafCount = copy(s.leaves[:], leaves)
	for index, id := range leaves {
		s.heads[index] = getHead(t.getFirstKey(id), s.prefixLength)
	}
}

// findSegment returns the segment that contains key, or with isStrict the keys just below it.
func (t *Table) findSegment(key []byte, isStrict bool) *segment {
	root := t.root.Load()
	segments := root.items[root.search(key, isStrict)]
	return segments.items[segments.search(key, isStrict)]
}

// lockSegment locks and returns the result of findSegment.
func (t *Table) lockSegment(key []byte, isStrict bool) *segment {
	for {
		s := t.findSegment(key, isStrict)
		s.mutex.Lock()
		if !s.isReplaced {
			return s
		}
		s.mutex.Unlock()
	}
}

// replaceSegments publishes replacements for old, adjacent locked segments, and unlocks old.
func (t *Table) replaceSegments(old []*segment, replacements ...*segment) {
	t.rootMutex.Lock()
	root := t.root.Load()
	for _, s := range old[1:] {
		root = replaceSegment(root, s)
	}
	t.root.Store(replaceSegment(root, old[0], replacements...))
	t.rootMutex.Unlock()
	for _, s := range old {
		s.isReplaced = true
		s.mutex.Unlock()
	}
}

// splitSegment replaces s, which is locked, with two locked segments, of which left has leafCount leaves.
func (t *Table) splitSegment(s *segment, leafCount int) (left, right *segment) {
	middle := t.getFirstKey(s.leaves[leafCount])
	left = t.newLockedSegment(s.lower, middle, s.leaves[:leafCount], s)
	right = t.newLockedSegment(middle, s.upper, s.leaves[leafCount:s.leafCount], s)
	t.replaceSegments([]*segment{s}, left, right)
	return left, right
}

func IsBelow(a, b []byte) bool { return bytes.Compare(a, b) < 0 }
