package recent

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/txn"
)

// A query that exceeds one of these limits gets no answer.
const (
	// maxAnswerBytes limits the writes for one query, and maxReplyBytes those for all queries of a probe.
	maxAnswerBytes = 32 << 10
	maxReplyBytes  = 256 << 10
	// maxReplySteps limits the writes and batches that are visited for all queries of a probe.
	maxReplySteps = 1 << 17
	// maxScanWrites limits the writes in the range of one query.
	maxScanWrites = 512
	// maxScanBatches is the number of batches that an answer with a range covers. Each costs a binary search.
	maxScanBatches = 128
)

// lookup answers the queries of one probe under the read lock of its Index.
type lookup struct {
	*Index
	// covered is the part of Index.batches that the reply covers, starting with its floor.
	covered        []*indexedBatch
	remainingSteps int
	// writes and positions are reused by each query.
	writes    []byte
	positions []uint64
}

// Answer returns the writes through head, a committed batch, that queries ask for. It returns nil unless x has head.
func (x *Index) Answer(head partition.Head, queries [][]byte) *clusterpb.RecentWrites {
	if x.GetHead().Sequence < head.Sequence {
		return nil
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	headIndex := head.Sequence - x.batches[0].Sequence
	if headIndex >= uint64(len(x.batches)) || x.batches[headIndex].Head != head {
		return nil
	}
	after := head.Sequence
	for _, query := range queries {
		queryAfter, _ := binary.Uvarint(query)
		after = min(after, queryAfter)
	}
	reply, floorIndex := &clusterpb.RecentWrites{Answers: make([][]byte, len(queries))}, headIndex
	for ; floorIndex > 0 && x.batches[floorIndex].Sequence > after &&
		len(reply.Ranges)+len(x.batches[floorIndex].ranges) <= maxRangeBytes; floorIndex-- {
		reply.Ranges = append(reply.Ranges, x.batches[floorIndex].ranges...)
		reply.Horizon = max(reply.Horizon, x.batches[floorIndex].horizon)
	}
	l := lookup{Index: x, covered: x.batches[floorIndex : headIndex+1], remainingSteps: maxReplySteps}
	reply.FloorVersion = l.covered[0].Version
	buffer := make([]byte, 0, 8*len(queries))
	for index, encoded := range queries {
		if query, isValid := decodeQuery(encoded, head.Version); isValid && len(buffer) < maxReplyBytes {
			start := len(buffer)
			buffer = l.appendAnswer(buffer, &query)
			reply.Answers[index] = buffer[start:]
		}
	}
	return reply
}

// appendAnswer appends nothing unless query has a covered snapshot and is within the limits.
func (l *lookup) appendAnswer(buffer []byte, query *decodedQuery) []byte {
	last := sort.Search(len(l.covered), func(index int) bool { return l.covered[index].Version > query.version }) - 1
	if last < 0 || l.covered[last].Version != query.version {
		return buffer
	}
	first := int(min(max(query.after, l.covered[0].Sequence)-l.covered[0].Sequence, uint64(last)))
	if query.hasScan {
		first = max(first, last-maxScanBatches)
	}
	batches := l.covered[first : last+1]
	l.writes = l.writes[:0]
	l.loadBuckets(query.hashes)
	l.loadSlots(query.hashes, batches[0].endPosition)
	for hashes := query.hashes; len(hashes) > 0; hashes = hashes[hashBytes:] {
		if !l.emitKeyWrites(binary.LittleEndian.Uint32(hashes), batches[0].endPosition, l.covered[last].endPosition) {
			return buffer
		}
	}
	keyWriteBytes := len(l.writes)
	if query.hasScan && !l.emitRangeWrites(query.keyRange, batches) {
		return buffer
	}
	buffer = txn.AppendBytes(binary.AppendUvarint(buffer, batches[0].Sequence), l.writes[:keyWriteBytes])
	return append(buffer, l.writes[keyWriteBytes:]...)
}

func (l *lookup) takeStep() bool {
	l.remainingSteps--
	return l.remainingSteps >= 0
}

func (l *lookup) emitWrite(position uint64) bool {
	l.writes = append(l.writes, l.getWrite(position)...)
	return l.takeStep() && len(l.writes) <= maxAnswerBytes
}

// emitKeyWrites emits the last write at a position in [start, end) to each key with hash. Earlier writes to those keys may
// follow it. It returns false at a limit.
func (l *lookup) emitKeyWrites(hash uint32, start, end uint64) bool {
	var emittedKey []byte
	for position := l.getBucket(hash).position; position >= start; position = l.getSlot(position).next {
		if !l.takeStep() {
			return false
		} else if l.getSlot(position).hash != hash {
			continue
		}
		visible := position
		for ; visible >= end; visible = l.getSlot(visible).older {
			l.remainingSteps--
		}
		if visible >= start && !bytes.Equal(l.getKey(visible), emittedKey) {
			if emittedKey = l.getKey(visible); !l.emitWrite(visible) {
				return false
			}
		}
	}
	return true
}

// emitRangeWrites emits the last write to each key in keyRange by batches[1:], in key order. It returns false at a limit.
func (l *lookup) emitRangeWrites(keyRange txn.Range, batches []*indexedBatch) bool {
	l.positions = l.positions[:0]
	l.isScanned.Store(true)
	for index, batch := range batches[1:] {
		start := batches[index].endPosition
		if !l.takeStep() || batch.rowCount > maxSortedWrites {
			return false
		}
		batch.sortOnce.Do(func() { batch.sorted = l.sortBatch(start, batch.rowCount) })
		getKey := func(entry uint64) []byte { return l.getKey(start + entry&offsetMask) }
		for _, entry := range batch.sorted.findRange(keyRange, getKey) {
			if l.positions = append(l.positions, start+entry&offsetMask); !l.takeStep() || len(l.positions) > maxScanWrites {
				return false
			}
		}
	}
	return !slices.ContainsFunc(selectLastWrites(l.positions, l.getKey), func(position uint64) bool {
		return !l.emitWrite(position)
	})
}
