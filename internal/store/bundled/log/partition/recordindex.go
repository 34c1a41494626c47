package partition

import (
	"slices"
	"sort"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
)

// recordRef locates one record. It has no pointers, so a long index costs the collector nothing.
type recordRef struct {
	logIndex uint64
	// The record has the elements at positions [start, end).
	start, end uint64
	// offset is the total expanded size of the records before this one, from an arbitrary origin.
	offset uint64
	time   int64
	// version is the last version after a batch.
	version uint64
}

// recordIndex maps the positions of queue entries, or of batches, to Raft indexes. Elements of
// refs are never modified, so a subslice stays valid without the replica's mutex.
type recordIndex struct {
	refs []recordRef
	// The log has the positions in [start, end).
	start, end uint64
	endOffset  uint64
	// published follows end after each Apply.
	published waitlist.List
}

func (x *recordIndex) reset(position uint64) { x.refs, x.start, x.end = nil, position, position }

// setEnd makes position, which no record straddles, the next one. It keeps the earlier records unless a gap follows them.
func (x *recordIndex) setEnd(position uint64) {
	if position < x.start || position > x.end {
		x.reset(position)
	}
	// Without spare capacity, add cannot overwrite an element that a reader still has.
	x.refs, x.end = slices.Clip(x.refs[:len(x.refs)-len(x.findFrom(position))]), position
}

func (x *recordIndex) add(logIndex uint64, data record, clusterTime int64, version uint64) {
	start := x.end
	x.end += uint64(data.getCount())
	x.refs = append(
		x.refs,
		recordRef{
			logIndex: logIndex, start: start, end: x.end, offset: x.endOffset, time: clusterTime, version: version,
		},
	)
	x.endOffset += uint64(data.getExpandedBytes())
}

// findFrom returns the records from the one that has position.
func (x *recordIndex) findFrom(position uint64) []recordRef {
	return x.refs[sort.Search(len(x.refs), func(index int) bool { return x.refs[index].end > position }):]
}

// findChunk returns the records that hold one chunk from position.
func (x *recordIndex) findChunk(position uint64) []recordRef {
	refs := x.findFrom(position)
	count := min(len(refs), 1)
	for count < len(refs) && refs[count].start < position+store.MaxChunkEntries &&
		refs[count].offset-refs[0].offset < store.MaxChunkBytes {
		count++
	}
	return refs[:count]
}

// countThrough returns the number of records at or below logIndex.
func (x *recordIndex) countThrough(logIndex uint64) int {
	return sort.Search(len(x.refs), func(index int) bool { return x.refs[index].logIndex > logIndex })
}

// truncate forgets the records at or below logIndex.
func (x *recordIndex) truncate(logIndex uint64) {
	if count := x.countThrough(logIndex); count > 0 {
		x.start, x.refs = x.refs[count-1].end, x.refs[count:]
	}
}
