package archive

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// foldPartCount goroutines share the keys by hash, because a write costs about three cache misses.
	foldPartCount = 16
	// foldBlockBytes is the unit in which a part allocates, so that it never copies what it has.
	foldBlockBytes = 256 << 10
	// foldedWriteBytes estimates the memory of a write beside its key and value.
	foldedWriteBytes = 80
	// maxFlushRows is the number of rows per chunk of a flush.
	maxFlushRows = 4096
)

// foldedWrite is the last change of one key. It has no pointer, so the garbage collector skips the fold.
type foldedWrite struct {
	// The key and then the value are at offset in an element of foldPart.blocks.
	blockIndex, offset int32
	// version is zero for a delete.
	version                               uint64
	expireTime                            int64
	keyLength, valueLength, valueCapacity int32
	// rangeCount is the number of range deletes before it.
	rangeCount int32
	// isMerged says that mergeRows has applied it to the base.
	isMerged bool
}

// foldPart is the net effect of consecutive transactions on a share of the keys.
type foldPart struct {
	blocks [][]byte
	// dataBytes is the size of blocks, less the free end of the last one.
	dataBytes int
	writes    []foldedWrite
	// indexes maps the hash of a key to its element of writes. A key whose hash is taken uses the next one.
	indexes map[uint64]int32
	// ranges has every range delete, whatever its keys.
	ranges     []*pb.Deletion
	rangeBytes int
	// maxExpireTime covers the changes that this part has decoded, also those of other keys.
	maxExpireTime int64
	// routed has, for each part, the changes that this one has decoded last.
	routed [foldPartCount][]routedChange
}

type routedChange struct {
	txn.Change
	hash, version uint64
}

// fold is the net effect of consecutive transactions. The zero value is empty.
type fold [foldPartCount]foldPart

func (f *fold) getByteCount() (byteCount int) {
	for index := range f {
		byteCount += f[index].dataBytes + len(f[index].writes)*foldedWriteBytes + f[index].rangeBytes
	}
	return byteCount
}

func (f *fold) runParts(task func(index int, part *foldPart)) {
	var tasks sync.WaitGroup
	for index := range f {
		tasks.Go(func() { task(index, &f[index]) })
	}
	tasks.Wait()
}

// addEvents adds the encoded events, which are valid, through maxVersion. Each part decodes a run of
// them, and then takes its keys from all runs. Puts and deletes outside keyRange are omitted.
func (f *fold) addEvents(events [][]byte, maxVersion uint64, keyRange txn.Range) {
	f.runParts(func(index int, part *foldPart) {
		part.routeEvents(events[index*len(events)/foldPartCount:(index+1)*len(events)/foldPartCount], maxVersion, keyRange)
	})
	f.runParts(func(partIndex int, part *foldPart) {
		for source := range f {
			routed := f[source].routed[partIndex]
			for index := range routed {
				if change := &routed[index]; change.Kind == txn.MutationDeleteRange {
					part.ranges = append(part.ranges,
						&pb.Deletion{Key: bytes.Clone(change.Key), End: bytes.Clone(change.End)})
					part.rangeBytes += len(change.Key) + len(change.End) + 2*foldedWriteBytes
				} else {
					part.addChange(change.hash, &change.Change, change.version)
				}
			}
		}
	})
}

// routeEvents sets p.routed to the changes of events through maxVersion.
func (p *foldPart) routeEvents(events [][]byte, maxVersion uint64, keyRange txn.Range) {
	for index := range p.routed {
		p.routed[index] = p.routed[index][:0]
	}
	var event txn.Event
	for _, encoded := range events {
		_ = event.Decode(encoded)
		if event.Version > maxVersion {
			return
		}
		for _, change := range event.Changes {
			p.maxExpireTime = max(p.maxExpireTime, change.ExpireTime)
			if change.Kind != txn.MutationDeleteRange && !keyRange.Contains(change.Key) {
				continue
			}
			routed := routedChange{Change: change, hash: xxh3.Hash(change.Key), version: event.Version}
			targets := p.routed[routed.hash%foldPartCount:][:1]
			if change.Kind == txn.MutationDeleteRange {
				targets = p.routed[:]
			}
			for index := range targets {
				targets[index] = append(targets[index], routed)
			}
		}
	}
}

func (p *foldPart) getKey(write *foldedWrite) []byte {
	return p.blocks[write.blockIndex][write.offset:][:write.keyLength]
}

func (p *foldPart) getValue(write *foldedWrite) []byte {
	return p.blocks[write.blockIndex][write.offset+write.keyLength:][:write.valueLength]
}

// findWrite returns the element of p.writes that has key, or else the first hash from hash on that is free.
func (p *foldPart) findWrite(hash uint64, key []byte) (index int32, freeHash uint64, isFound bool) {
	for ; ; hash++ {
		if index, isFound = p.indexes[hash]; !isFound || bytes.Equal(p.getKey(&p.writes[index]), key) {
			return index, hash, isFound
		}
	}
}

// storeChange copies the key and the value of change for write.
func (p *foldPart) storeChange(write *foldedWrite, change *txn.Change) {
	size, last := len(change.Key)+len(change.Value), len(p.blocks)-1
	if last < 0 || len(p.blocks[last])+size > cap(p.blocks[last]) {
		if last >= 0 {
			p.dataBytes += cap(p.blocks[last]) - len(p.blocks[last])
		}
		last, p.blocks = last+1, append(p.blocks, make([]byte, 0, max(size, foldBlockBytes)))
	}
	write.blockIndex, write.offset = int32(last), int32(len(p.blocks[last]))
	write.keyLength, write.valueCapacity = int32(len(change.Key)), int32(len(change.Value))
	p.blocks[last], p.dataBytes = append(append(p.blocks[last], change.Key...), change.Value...), p.dataBytes+size
}

func (p *foldPart) addChange(hash uint64, change *txn.Change, version uint64) {
	index, hash, isFound := p.findWrite(hash, change.Key)
	if !isFound {
		if p.indexes == nil {
			p.indexes = map[uint64]int32{}
		}
		index, p.writes = int32(len(p.writes)), append(p.writes, foldedWrite{valueCapacity: -1})
		p.indexes[hash] = index
	}
	write := &p.writes[index]
	write.valueLength = int32(len(change.Value))
	if write.valueLength > write.valueCapacity {
		p.storeChange(write, change)
	} else {
		copy(p.getValue(write), change.Value)
	}
	write.version, write.expireTime, write.rangeCount = version, change.ExpireTime, int32(len(p.ranges))
	if change.Kind == txn.MutationDelete {
		write.version = 0
	}
}

// mergeRows applies f to rows of the base, in place, and returns those that remain. It may run concurrently
// for different keys. A flush must follow the base, and its range deletes would remove a replaced row. So if
// f has any, the changed rows are left to the flush.
func (f *fold) mergeRows(rows []*pb.Row) []*pb.Row {
	return slices.DeleteFunc(rows, func(row *pb.Row) bool {
		hash := xxh3.Hash(row.Key)
		p := &f[hash%foldPartCount]
		index, _, isFound := p.findWrite(hash, row.Key)
		if !isFound || len(p.ranges) > 0 {
			return isFound
		}
		write := &p.writes[index]
		row.Value, row.Version, row.ExpireTime, write.isMerged = p.getValue(write), write.version,
			write.expireTime, true
		return write.version == 0
	})
}

// sortWrites sorts the writes of each part that mergeRows has not applied, and applies the range deletes to them. No event
// can be added afterwards.
func (f *fold) sortWrites() {
	f.runParts(func(_ int, p *foldPart) {
		p.indexes = nil
		p.writes = slices.DeleteFunc(p.writes, func(write foldedWrite) bool { return write.isMerged })
		slices.SortFunc(p.writes, func(a, b foldedWrite) int { return bytes.Compare(p.getKey(&a), p.getKey(&b)) })
		p.applyRanges()
	})
}

// flush emits the deletions, and then the rows of each part in key order. f is unusable afterwards.
func (f *fold) flush(emit func(*pb.Dump) error) error {
	f.sortWrites()
	if err := emit(&pb.Dump{Deletions: f[0].ranges}); err != nil {
		return err
	}
	for _, isDeletion := range []bool{true, false} {
		for index := range f {
			for writes := range slices.Chunk(f[index].writes, maxFlushRows) {
				if err := emit(f[index].newDump(writes, isDeletion)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// newDump returns either the deletions or the rows among writes.
func (p *foldPart) newDump(writes []foldedWrite, isDeletion bool) *pb.Dump {
	dump := &pb.Dump{}
	for index := range writes {
		w := &writes[index]
		if isDeletion && w.version == 0 {
			dump.Deletions = append(dump.Deletions, &pb.Deletion{Key: p.getKey(w)})
		} else if !isDeletion && w.version != 0 {
			row := &pb.Row{Key: p.getKey(w), Value: p.getValue(w), Version: w.version, ExpireTime: w.expireTime}
			dump.Rows = append(dump.Rows, row)
		}
	}
	return dump
}

// applyRanges turns each of the sorted writes into a delete if a later range delete covers it. Only the
// last range over a write matters, so each write is visited once however many ranges overlap.
func (p *foldPart) applyRanges() {
	// next is a disjoint-set forest that leads from an index to the first unvisited one at or after it.
	next := make([]int, len(p.writes)+1)
	for index := range next {
		next[index] = index
	}
	findUnvisited := func(index int) int {
		for ; next[index] != index; index = next[index] {
			next[index] = next[next[index]]
		}
		return index
	}
	search := func(key []byte) int {
		return sort.Search(len(p.writes), func(index int) bool {
			return bytes.Compare(p.getKey(&p.writes[index]), key) >= 0
		})
	}
	for rangeIndex, deletion := range slices.Backward(p.ranges) {
		end := search(deletion.End)
		for index := findUnvisited(search(deletion.Key)); index < end; index = findUnvisited(index) {
			next[index] = index + 1
			if int(p.writes[index].rangeCount) <= rangeIndex {
				p.writes[index].version = 0
			}
		}
	}
}
