package archive

import (
	"bytes"
	"slices"
	"sort"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// foldedWriteBytes estimates the memory of a write beside its key and value.
	foldedWriteBytes = 160
	// maxFlushRows is the number of rows per chunk of a flush.
	maxFlushRows = 4096
)

// foldedWrite is the last change of one key.
type foldedWrite struct {
	key, value []byte
	// version is zero for a delete.
	version    uint64
	expireTime int64
	// rangeCount is the number of range deletes before it.
	rangeCount int
}

// fold is the net effect of consecutive transactions.
type fold struct {
	writes []foldedWrite
	// indexes maps a key to its element of writes.
	indexes   map[string]int
	ranges    []*pb.Deletion
	byteCount int
}

func newFold() *fold { return &fold{indexes: map[string]int{}} }

func (f *fold) addEvent(event *txn.Event) {
	for index := range event.Changes {
		change := &event.Changes[index]
		if change.Kind == txn.MutationDeleteRange {
			f.ranges = append(f.ranges, &pb.Deletion{Key: bytes.Clone(change.Key), End: bytes.Clone(change.End)})
			f.byteCount += len(change.Key) + len(change.End) + foldedWriteBytes
			continue
		}
		writeIndex, isFound := f.indexes[string(change.Key)]
		if !isFound {
			writeIndex, f.indexes[string(change.Key)] = len(f.writes), len(f.writes)
			f.writes = append(f.writes, foldedWrite{key: bytes.Clone(change.Key)})
			f.byteCount += 2*len(change.Key) + foldedWriteBytes
		}
		write := &f.writes[writeIndex]
		f.byteCount += max(len(change.Value)-cap(write.value), 0)
		write.value, write.version = append(write.value[:0], change.Value...), event.Version
		write.expireTime, write.rangeCount = change.ExpireTime, len(f.ranges)
		if change.Kind == txn.MutationDelete {
			write.version = 0
		}
	}
}

// flush emits the deletions, and then the rows in key order, and empties f.
func (f *fold) flush(emit func(*pb.Dump) error) error {
	defer func() { *f = *newFold() }()
	slices.SortFunc(f.writes, func(a, b foldedWrite) int { return bytes.Compare(a.key, b.key) })
	f.applyRanges()
	if err := emit(&pb.Dump{Deletions: f.ranges}); err != nil {
		return err
	}
	for _, isDeletion := range []bool{true, false} {
		for writes := range slices.Chunk(f.writes, maxFlushRows) {
			dump := &pb.Dump{}
			for _, w := range writes {
				if isDeletion && w.version == 0 {
					dump.Deletions = append(dump.Deletions, &pb.Deletion{Key: w.key})
				} else if !isDeletion && w.version != 0 {
					dump.Rows = append(dump.Rows, &pb.Row{Key: w.key, Value: w.value, Version: w.version, ExpireTime: w.expireTime})
				}
			}
			if err := emit(dump); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyRanges turns each of the sorted writes into a delete if a later range delete covers it. Only the
// last range over a write matters, so each write is visited once however many ranges overlap.
func (f *fold) applyRanges() {
	// next is a disjoint-set forest that leads from an index to the first unvisited one at or after it.
	next := make([]int, len(f.writes)+1)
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
		return sort.Search(len(f.writes), func(index int) bool { return bytes.Compare(f.writes[index].key, key) >= 0 })
	}
	for rangeIndex, deletion := range slices.Backward(f.ranges) {
		end := search(deletion.End)
		for index := findUnvisited(search(deletion.Key)); index < end; index = findUnvisited(index) {
			if next[index] = index + 1; f.writes[index].rangeCount <= rangeIndex {
				f.writes[index].version = 0
			}
		}
	}
}
