package store

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// State.RecordedRanges lists the keys whose previous values a watch or a consumer has asked for. A batch that writes
// such a key has its state before the batch in Batch.PreviousValues, and a feed derives those of later writes in the
// batch. See journal/previous-values.md.

// Every view and lease renewal carries the recorded ranges.
const (
	maxRecordedRanges     = 64
	maxRecordedRangeBytes = 16 << 10
)

// GetRecordedKeys returns the keys of recorded.
func GetRecordedKeys(recorded *pb.RecordedRange) txn.Range {
	return txn.Range{Start: recorded.GetStart(), End: recorded.GetEnd()}
}

// IsSameRecording reports whether a and b have the same owner and keys.
func IsSameRecording(a, b *pb.RecordedRange) bool {
	return a.Owner == b.Owner && bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End)
}

// CheckRecordingSupport refuses an update of KIND_RECORD while a process may be unable to apply it.
func CheckRecordingSupport(state *pb.State) error {
	if state.GetClusterVersion() < wire.ClusterVersion7 {
		return txn.ErrIncompatible.Withf("previous values require cluster version %d, but the cluster has version %d; "+
			"run 'seqkv upgrade finalize'", wire.ClusterVersion7, state.GetClusterVersion())
	}
	return nil
}

// applyRecording applies an update of KIND_RECORD, which adds a range or sets its expire time.
func applyRecording(state *pb.State, request *pb.RecordedRange) error {
	if err := CheckRecordingSupport(state); err != nil {
		return err
	} else if request == nil {
		return txn.ErrMalformed.Withf("update has no recorded_range")
	} else if err := GetRecordedKeys(request).Validate(); err != nil {
		return err
	}
	added := request.CloneVT()
	added.PendingUpdateCount, added.RequestTime = state.UpdateCount+1, 0
	ranges, byteCount := []*pb.RecordedRange{added}, added.SizeVT()
	for _, existing := range state.RecordedRanges {
		switch {
		case existing.ExpireTime <= request.RequestTime:
		case IsSameRecording(existing, request):
			added.PendingUpdateCount = existing.PendingUpdateCount
		default:
			ranges, byteCount = append(ranges, existing), byteCount+existing.SizeVT()
		}
	}
	if len(ranges) > maxRecordedRanges || byteCount > maxRecordedRangeBytes {
		return txn.ErrInvalidArgument.Withf("the cluster would record previous values for %d ranges of %d bytes, limits are %d "+
			"and %d; a consumer or a watch of a wider prefix covers those within it", len(ranges), byteCount,
			maxRecordedRanges, maxRecordedRangeBytes)
	}
	state.RecordedRanges = ranges
	return nil
}

// confirmRecordings follows an update that shows that the holder has seen the state with updateCount.
func confirmRecordings(state *pb.State, updateCount uint64) {
	for index, recorded := range state.RecordedRanges {
		if recorded.PendingUpdateCount != 0 && recorded.PendingUpdateCount <= updateCount {
			state.RecordedRanges = slices.Clone(state.RecordedRanges)
			state.RecordedRanges[index] = recorded.CloneVT()
			state.RecordedRanges[index].PendingUpdateCount = 0
		}
	}
}

// AppendPreviousValue appends one element to Batch.PreviousValues.
func AppendPreviousValue(encoded, key []byte, previous *txn.PreviousValue) []byte {
	return txn.AppendPreviousValue(txn.AppendBytes(encoded, key), previous)
}

// previousValues has the state of each recorded key of a batch, as of some write of it. It is nil if there are none.
type previousValues struct {
	byKey map[string]*txn.PreviousValue
	// sortedKeys is nil until a range delete needs it.
	sortedKeys []string
}

func validatePreviousValues(encoded []byte) error {
	reader := txn.NewReader(encoded)
	for reader.Len() > 0 {
		reader.ReadBytes()
		reader.ReadPreviousValue()
	}
	if reader.Failed() {
		return txn.ErrMalformed.Withf("previous values of %d bytes are truncated", len(encoded))
	}
	return nil
}

// decodePreviousValues decodes a valid Batch.PreviousValues. The first element for a key counts.
func decodePreviousValues(encoded []byte) *previousValues {
	if len(encoded) == 0 {
		return nil
	}
	values := &previousValues{byKey: map[string]*txn.PreviousValue{}}
	for reader := txn.NewReader(encoded); reader.Len() > 0; {
		if key, previous := reader.ReadBytes(), reader.ReadPreviousValue(); values.byKey[string(key)] == nil {
			values.byKey[string(key)] = previous
		}
	}
	return values
}

// absentValue must not be modified.
var absentValue = &txn.PreviousValue{}

// applyWrite returns the state of the key of write before it, or nil if that is not recorded.
func (v *previousValues) applyWrite(write *Write) *txn.PreviousValue {
	if write.Kind == txn.MutationDeleteRange {
		v.deleteRange(txn.Range{Start: write.Key, End: write.Value})
		return nil
	}
	previous := v.byKey[string(write.Key)]
	if previous != nil && write.Kind == txn.MutationDelete {
		v.byKey[string(write.Key)] = absentValue
	} else if previous != nil {
		v.byKey[string(write.Key)] = &txn.PreviousValue{
			Exists: true, Value: write.Value, Version: write.Version, ExpireTime: write.ExpireTime,
		}
	}
	return previous
}

func (v *previousValues) deleteRange(keyRange txn.Range) {
	if v.sortedKeys == nil {
		for key := range v.byKey {
			v.sortedKeys = append(v.sortedKeys, key)
		}
		slices.Sort(v.sortedKeys)
	}
	first, _ := slices.BinarySearch(v.sortedKeys, string(keyRange.Start))
	for _, key := range v.sortedKeys[first:] {
		if len(keyRange.End) > 0 && key >= string(keyRange.End) {
			return
		}
		v.byKey[key] = absentValue
	}
}
