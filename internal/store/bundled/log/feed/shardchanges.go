package feed

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// pb.ShardChanges.Items is a sequence of items. Numbers are varints, and the other fields have a length prefix.
//
//	tagBatch   | sequence - FirstSequence                             The following items belong to this batch.
//	tagOutcome | txn.Record
//	txn.MutationKind | version - Batch.FirstVersion | key | value     With flagExpiry, the deadline follows.
//
// Range deletes end at the bounds of the shard. Keys are complete, so that they alias the items after decoding.
const (
	tagBatch   = 0x20
	tagOutcome = 0x40
	flagExpiry = 0x80
)

// isSplit reports whether batch has been sent without its results, and with its changes in Chunk.Shards instead.
func isSplit(batch *pb.Batch) bool {
	return len(batch.Results) == 0 && len(batch.Spans) > 0 && batch.Spans[0].Count > 0
}

// splitSpans replace the spans of a split batch. No batch in the log has entries but no results.
var splitSpans = []*pb.Span{{Count: 1}}

// canSplit reports whether batch has changes, and is not part of a restore.
func canSplit(batch *pb.Batch) bool {
	return batch.Restore == nil && (len(batch.Results) > 0 || len(batch.Replicated.GetEvents()) > 0)
}

// markSplit removes from batch what only store.Changes.Expand and the log need.
func markSplit(batch *pb.Batch) {
	batch.Spans, batch.Results, batch.ExpiredKeys, batch.AddExpiries, batch.Guard = splitSpans, nil, nil, nil, nil
	batch.PreviousValues = nil
	if replicated := batch.Replicated; replicated != nil {
		replicated.Events, replicated.HasCompressedEvents, replicated.Outcomes = nil, false, nil
	}
}

func getExtent(changes *pb.ShardChanges) *clusterpb.Extent {
	return &clusterpb.Extent{
		Start: changes.Start, End: changes.End, SlotStart: changes.SlotStart, SlotEnd: changes.SlotEnd,
	}
}

// overlapsExtents reports whether shard has a key or a slot of extents.
func overlapsExtents(shard *clusterpb.Extent, extents topology.ExtentSet) bool {
	if first, end := findOverlappingIndexes(extents, topology.GetRange(shard)); first < end {
		return true
	}
	for index := extents.SearchSlot(shard.SlotStart); index < len(extents); index++ {
		if extent := extents[index]; extent.SlotStart < extent.SlotEnd {
			return extent.SlotStart < shard.SlotEnd
		}
	}
	return false
}

// selectShards returns the elements of shards that overlap extents. Both are in key order.
func selectShards(shards []*pb.ShardChanges, extents topology.ExtentSet) (selected []*pb.ShardChanges) {
	var indexes []int
	for _, extent := range extents {
		index, _ := slices.BinarySearchFunc(shards, extent.Start, func(shard *pb.ShardChanges, start []byte) int {
			return compareEnd(len(shard.End) == 0 || bytes.Compare(start, shard.End) < 0)
		})
		for ; index < len(shards) && (len(extent.End) == 0 || bytes.Compare(shards[index].Start, extent.End) < 0); index++ {
			indexes = append(indexes, index)
		}
		index, _ = slices.BinarySearchFunc(shards, extent.SlotStart, func(shard *pb.ShardChanges, slot uint64) int {
			return compareEnd(slot < shard.SlotEnd)
		})
		for ; index < len(shards) && shards[index].SlotStart < extent.SlotEnd; index++ {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		selected = append(selected, shards[index])
	}
	return selected
}

// compareEnd is the result of a comparison in a search for the first element that ends after a bound.
func compareEnd(isAfterBound bool) int {
	if isAfterBound {
		return 1
	}
	return -1
}

// shardEncoder collects the items of consecutive batches by shard. It is not safe for concurrent use.
type shardEncoder struct {
	// shards cover all keys and all slots. The items of one are dropped unless isNeeded is true at its index.
	shards        topology.ExtentSet
	shardIndex    *topology.ShardIndex
	isNeeded      []bool
	firstSequence uint64

	// items and lastSequences are by the index of the shard.
	items         [][]byte
	lastSequences []uint64
	changes       store.Changes
}

func (e *shardEncoder) reset(shards topology.ExtentSet, shardIndex *topology.ShardIndex, isNeeded []bool, firstSequence uint64) {
	e.shards, e.shardIndex, e.isNeeded, e.firstSequence = shards, shardIndex, isNeeded, firstSequence
	e.items = slices.Grow(e.items[:0], len(shards))[:len(shards)]
	e.lastSequences = slices.Grow(e.lastSequences[:0], len(shards))[:len(shards)]
	for index := range e.items {
		e.items[index], e.lastSequences[index] = e.items[index][:0], 0
	}
}

// countRangeParts returns the number of items for the range deletes of e.changes.
func (e *shardEncoder) countRangeParts() (partCount int) {
	for index := range e.changes.Writes {
		if write := &e.changes.Writes[index]; write.Kind == txn.MutationDeleteRange {
			first, end := findOverlappingIndexes(e.shards, txn.Range{Start: write.Key, End: write.Value})
			partCount += end - first
		}
	}
	return partCount
}

// addChanges appends the items of e.changes.
func (e *shardEncoder) addChanges() {
	shardIndex := 0
	for index := range e.changes.Writes {
		write := &e.changes.Writes[index]
		if write.Kind != txn.MutationDeleteRange {
			// Consecutive writes are usually in one shard.
			if !topology.GetRange(e.shards[shardIndex]).Contains(write.Key) {
				shardIndex = e.shardIndex.SearchKey(write.Key)
			}
			e.addWrite(shardIndex, write)
			continue
		}
		deleted, part := txn.Range{Start: write.Key, End: write.Value}, *write
		for first, end := findOverlappingIndexes(e.shards, deleted); first < end; first++ {
			overlap := topology.IntersectRanges(deleted, topology.GetRange(e.shards[first]))
			part.Key, part.Value = overlap.Start, overlap.End
			e.addWrite(first, &part)
		}
	}
	for _, outcome := range e.changes.Outcomes {
		if index := e.shardIndex.SearchSlot(topology.GetSlot(outcome[:len(txn.ID{})])); e.isNeeded[index] {
			e.items[index] = txn.AppendBytes(e.appendTag(index, tagOutcome), outcome)
		}
	}
}

func (e *shardEncoder) addWrite(shardIndex int, write *store.Write) {
	if !e.isNeeded[shardIndex] {
		return
	}
	tag := byte(write.Kind)
	if write.ExpireTime != 0 {
		tag |= flagExpiry
	}
	items := binary.AppendUvarint(e.appendTag(shardIndex, tag), write.Version-e.changes.Batch.FirstVersion)
	items = txn.AppendBytes(txn.AppendBytes(items, write.Key), write.Value)
	if write.ExpireTime != 0 {
		items = binary.AppendVarint(items, write.ExpireTime)
	}
	e.items[shardIndex] = items
}

// appendTag returns the items of a shard with the start of one more for the batch of e.changes.
func (e *shardEncoder) appendTag(shardIndex int, tag byte) []byte {
	items := e.items[shardIndex]
	if sequence := e.changes.Batch.Sequence; e.lastSequences[shardIndex] != sequence {
		e.lastSequences[shardIndex] = sequence
		items = binary.AppendUvarint(append(items, tagBatch), sequence-e.firstSequence)
	}
	return append(items, tag)
}

// joinItems returns the items that encoders, which have consecutive batches, have for one shard, or nil if they have
// none. It uses the first encoder's memory.
func joinItems(encoders []*shardEncoder, shardIndex int) *pb.ShardChanges {
	first := encoders[0]
	for _, encoder := range encoders[1:] {
		first.items[shardIndex] = append(first.items[shardIndex], encoder.items[shardIndex]...)
	}
	items, shard := first.items[shardIndex], first.shards[shardIndex]
	if len(items) == 0 {
		return nil
	}
	changes := &pb.ShardChanges{
		Start: shard.Start, End: shard.End, SlotStart: shard.SlotStart, SlotEnd: shard.SlotEnd,
		FirstSequence: first.firstSequence,
	}
	if changes.Items, changes.IsCompressed = wire.AppendCompressed(nil, items); !changes.IsCompressed {
		changes.Items = bytes.Clone(items)
	}
	return changes
}

// shardDecoder reads the items of one pb.ShardChanges, batch by batch.
type shardDecoder struct {
	items         txn.Reader
	firstSequence uint64
	// sequence is the batch of the next item.
	sequence uint64
	// extents is nil if the receiver needs the whole shard.
	extents topology.ExtentSet
}

// newShardDecoder returns a decoder of the part of changes within extents, which is not empty.
func newShardDecoder(changes *pb.ShardChanges, extents topology.ExtentSet) (decoder shardDecoder, err error) {
	items := changes.Items
	if changes.IsCompressed {
		items, err = wire.AppendDecompressed(nil, items, wire.MaxFrameBytes)
	}
	decoder = shardDecoder{items: txn.NewReader(items), firstSequence: changes.FirstSequence}
	if topology.FindExtent(extents, getExtent(changes)) == nil {
		decoder.extents = extents
	}
	return decoder, err
}

// appendChanges adds the items of changes.Batch to changes, and skips those of earlier batches.
func (d *shardDecoder) appendChanges(changes *store.Changes) error {
	if d.extents == nil {
		return d.decodeItems(changes)
	}
	unfiltered := store.Changes{Batch: changes.Batch}
	err := d.decodeItems(&unfiltered)
	filterChanges(&unfiltered, d.extents, nil)
	changes.Writes = append(changes.Writes, unfiltered.Writes...)
	changes.Outcomes = append(changes.Outcomes, unfiltered.Outcomes...)
	return err
}

func (d *shardDecoder) decodeItems(changes *store.Changes) error {
	batch, isValid := changes.Batch, true
	for d.sequence <= batch.Sequence && d.items.Len() > 0 && isValid {
		switch tag := d.items.ReadUint8(); tag {
		case tagBatch:
			d.sequence = d.firstSequence + d.items.ReadUvarint()
		case tagOutcome:
			outcome := d.items.ReadBytes()
			if isValid = len(outcome) > len(txn.ID{}); d.sequence == batch.Sequence {
				changes.Outcomes = append(changes.Outcomes, outcome)
			}
		default:
			write := store.Write{
				Kind: txn.MutationKind(tag &^ flagExpiry), Version: batch.FirstVersion + d.items.ReadUvarint(),
				Key: d.items.ReadBytes(), Value: d.items.ReadBytes(),
			}
			if tag&flagExpiry != 0 {
				write.ExpireTime = d.items.ReadVarint()
			}
			if d.sequence == batch.Sequence {
				isValid, changes.Writes = write.Version <= batch.LastVersion, append(changes.Writes, write)
			}
		}
	}
	if !isValid || d.items.Failed() {
		changes.Outcomes = nil
		return txn.ErrMalformed.Withf("changes of batch %d in a shard are malformed", d.sequence)
	}
	return nil
}
