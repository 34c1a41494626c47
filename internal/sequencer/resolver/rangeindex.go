package resolver

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
)

const (
	runFanout   = 4
	maxRunLevel = 5
	// recordsPerVisit sets when a run is sorted: after one visit per this many records, which is
	// when the visits have cost about as much as sorting does.
	recordsPerVisit = 16
	// positionUnknown is the result of a search that has used up its steps.
	positionUnknown = math.MaxUint64
)

// run is consecutive records of a rangeIndex.
type run struct {
	// first and last are the positions of the oldest and the newest record.
	first, last uint64
	recordCount int
	level       int
	visitCount  int
	// children is empty for a leaf.
	children []*run
	// positions has the low 32 bits of the positions, in key order if isSorted. It is empty in a
	// run that has children and is not sorted.
	positions []uint32
	isSorted  bool
	// widest[i], in a sorted run of intervals, is the one in positions[:i+1] with the highest end.
	widest []uint32
}

// rangeIndex finds records of a recordLog by key range. Records are grouped by age into tiers of
// runs. A run is sorted only once searches visit it often, so a workload without ranges pays four
// bytes per record, and no search pays for sorting the whole log.
type rangeIndex struct {
	// hasIntervals says that each record stands for the keys from its key up to its value.
	hasIntervals bool
	leafRecords  int
	// roots are in position order. The last one is the leaf that receives new records.
	roots []*run
	// recordCount is the sum of those of roots.
	recordCount int
}

// query is a search for a record at or after from that overlaps the keys from start to end.
type query struct {
	log  *recordLog
	from uint64
	// end is exclusive, and empty for no upper bound. isPoint means the single key start.
	start, end []byte
	isPoint    bool
	// steps, unless it is nil, is the number of records that the search may still visit or sort.
	steps *int
}

// takeSteps reports whether q may do count more steps, and if so counts them.
func (q *query) takeSteps(count int) bool {
	if q.steps == nil {
		return true
	}
	if *q.steps < count {
		return false
	}
	*q.steps -= count
	return true
}

func (q *query) isBeforeEnd(key []byte) bool {
	if q.isPoint {
		return bytes.Compare(key, q.start) <= 0
	}
	return len(q.end) == 0 || bytes.Compare(key, q.end) < 0
}

func (x *rangeIndex) add(log *recordLog, position uint64) {
	last := len(x.roots) - 1
	// A leaf that starts before the log is closed, so that its positions stay within 4 GiB.
	if last < 0 || x.roots[last].recordCount == x.leafRecords || x.roots[last].first < log.start {
		x.groupRoots()
		last = len(x.roots)
		x.roots = append(x.roots, &run{first: position, positions: make([]uint32, 0, x.leafRecords)})
	}
	leaf := x.roots[last]
	leaf.positions, leaf.last = append(leaf.positions, uint32(position)), position
	leaf.recordCount++
	x.recordCount++
}

func (x *rangeIndex) groupRoots() {
	for len(x.roots) >= runFanout {
		children := x.roots[len(x.roots)-runFanout:]
		oldest, newest := children[0], children[runFanout-1]
		if oldest.level != newest.level || oldest.level == maxRunLevel {
			return
		}
		parent := &run{
			first: oldest.first, last: newest.last, level: oldest.level + 1, children: slices.Clone(children),
		}
		for _, child := range children {
			parent.recordCount += child.recordCount
		}
		x.roots = append(slices.Delete(x.roots, len(x.roots)-runFanout, len(x.roots)), parent)
	}
}

// truncate discards the runs that end before position.
func (x *rangeIndex) truncate(position uint64) {
	for len(x.roots) > 0 && x.roots[0].last < position {
		x.recordCount -= x.roots[0].recordCount
		x.roots[0] = nil
		x.roots = x.roots[1:]
	}
}

// findStartWithin returns the lowest position from which x has whole runs of at most maxRecords records in all.
func (x *rangeIndex) findStartWithin(maxRecords int) (position uint64) {
	for index, count := 0, x.recordCount; count > maxRecords; index++ {
		position, count = x.roots[index].last+1, count-x.roots[index].recordCount
	}
	return position
}

// hasRecordsFrom reports whether any record is at or after position.
func (x *rangeIndex) hasRecordsFrom(position uint64) bool {
	return len(x.roots) > 0 && x.roots[len(x.roots)-1].last >= position
}

// find returns the position of a record that matches q, 0 or positionUnknown.
func (x *rangeIndex) find(q *query) uint64 { return x.searchRuns(x.roots, q) }

func (x *rangeIndex) searchRuns(runs []*run, q *query) uint64 {
	for index := len(runs) - 1; index >= 0 && runs[index].last >= q.from; index-- {
		if position := x.searchRun(runs[index], q); position != 0 {
			return position
		}
	}
	return 0
}

func (x *rangeIndex) searchRun(r *run, q *query) uint64 {
	if !r.isSorted && r.first >= q.from && r.recordCount >= x.leafRecords {
		r.visitCount++
		if r.visitCount*recordsPerVisit >= r.recordCount && q.takeSteps(r.countSortSteps()) {
			x.sortRun(r, q.log)
		}
	}
	if r.isSorted && r.first >= q.log.start {
		if !q.takeSteps(bits.Len(uint(r.recordCount))) {
			return positionUnknown
		}
		// A match that is too old says nothing about the newer records, which are searched below.
		if position := x.searchSorted(r, q); position == 0 || position >= q.from {
			return position
		}
	}
	if len(r.children) > 0 {
		return x.searchRuns(r.children, q)
	}
	if !q.takeSteps(len(r.positions)) {
		return positionUnknown
	}
	for _, low := range r.positions {
		if position := q.log.widen(low); position >= q.from && x.isMatch(q.log.getRecord(position), q) {
			return position
		}
	}
	return 0
}

func (x *rangeIndex) isMatch(r record, q *query) bool {
	if x.hasIntervals {
		return bytes.Compare(r.getValue(), q.start) > 0 && q.isBeforeEnd(r.getKey())
	}
	return bytes.Compare(r.getKey(), q.start) >= 0 && q.isBeforeEnd(r.getKey())
}

// searchSorted returns the position of a record of any age that overlaps q, or 0.
func (x *rangeIndex) searchSorted(r *run, q *query) uint64 {
	low, high := 0, len(r.positions)
	for low < high {
		middle := (low + high) / 2
		if q.isBeforeEnd(q.log.getRecord(q.log.widen(r.positions[middle])).getKey()) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low == 0 {
		return 0
	}
	candidates := r.positions
	if x.hasIntervals {
		candidates = r.widest
	}
	if position := q.log.widen(candidates[low-1]); x.isMatch(q.log.getRecord(position), q) {
		return position
	}
	return 0
}

// countSortSteps returns about the number of comparisons of sortRun.
func (r *run) countSortSteps() (count int) {
	if r.isSorted {
		return 0
	}
	if len(r.children) == 0 {
		return r.recordCount * bits.Len(uint(r.recordCount))
	}
	for _, child := range r.children {
		count += child.countSortSteps()
	}
	return count + r.recordCount*bits.Len(runFanout-1)
}

func (x *rangeIndex) sortRun(r *run, log *recordLog) {
	if len(r.children) == 0 {
		slices.SortFunc(r.positions, func(a, b uint32) int {
			return bytes.Compare(log.getRecord(log.widen(a)).getKey(), log.getRecord(log.widen(b)).getKey())
		})
	} else {
		r.positions = x.mergeRuns(r.children, log)
	}
	r.isSorted = true
	if !x.hasIntervals {
		return
	}
	r.widest = make([]uint32, len(r.positions))
	var widest uint32
	var highestEnd []byte
	for index, low := range r.positions {
		if end := log.getRecord(log.widen(low)).getValue(); bytes.Compare(end, highestEnd) > 0 {
			widest, highestEnd = low, end
		}
		r.widest[index] = widest
	}
}

// mergeRuns returns the positions of runs in key order. Equal keys stay in position order.
func (x *rangeIndex) mergeRuns(runs []*run, log *recordLog) []uint32 {
	if len(runs) == 1 {
		if !runs[0].isSorted {
			x.sortRun(runs[0], log)
		}
		return runs[0].positions
	}
	older, newer := x.mergeRuns(runs[:len(runs)/2], log), x.mergeRuns(runs[len(runs)/2:], log)
	merged := make([]uint32, 0, len(older)+len(newer))
	for len(older) > 0 && len(newer) > 0 {
		if bytes.Compare(log.getRecord(log.widen(older[0])).getKey(),
			log.getRecord(log.widen(newer[0])).getKey()) <= 0 {
			merged, older = append(merged, older[0]), older[1:]
		} else {
			merged, newer = append(merged, newer[0]), newer[1:]
		}
	}
	return append(append(merged, older...), newer...)
}
