package grpc

import (
	"bytes"
	"slices"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxWatchResponseBytes is the receive limit that the API asks clients to set.
const maxWatchResponseBytes = 5 << 20

// encodeBoundedEvent returns the message of event, whose changes are clipped to keyRange. Only the repeated bounds of
// clipped range deletes can make it much larger than its transaction. If it is too large, those are merged.
func encodeBoundedEvent(event *txn.Event, keyRange txn.Range) *seqkvv1.WatchResponse {
	if message := convert.EncodeEvent(event); message.SizeVT() <= maxWatchResponseBytes {
		return message
	}
	merged := *event
	merged.Changes = mergeClippedDeletes(event.Changes, keyRange)
	return convert.EncodeEvent(&merged)
}

// mergeClippedDeletes returns changes with the same effect and at most one range delete at each bound of keyRange.
// Those come first, so it omits each change of a key that they had overwritten.
func mergeClippedDeletes(changes []txn.Change, keyRange txn.Range) (merged []txn.Change) {
	// Each is the widest such delete after the current change, or nil.
	var atStart, atEnd *txn.Change
	for index := range slices.Backward(changes) {
		switch change := &changes[index]; {
		case change.Kind != txn.MutationDeleteRange:
			if (atStart == nil || bytes.Compare(change.Key, atStart.End) >= 0) &&
				(atEnd == nil || bytes.Compare(change.Key, atEnd.Key) < 0) {
				merged = append(merged, *change)
			}
		case bytes.Equal(change.End, keyRange.End):
			if atEnd == nil || bytes.Compare(change.Key, atEnd.Key) < 0 {
				atEnd = change
			}
		case bytes.Equal(change.Key, keyRange.Start):
			if atStart == nil || bytes.Compare(change.End, atStart.End) > 0 {
				atStart = change
			}
		default:
			merged = append(merged, *change)
		}
	}
	for _, widest := range []*txn.Change{atEnd, atStart} {
		if widest != nil {
			merged = append(merged, *widest)
		}
	}
	slices.Reverse(merged)
	return merged
}
